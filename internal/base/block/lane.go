package block

import "github.com/tidewater-imaging/varve/proto/blockpb"

// Lanes is how many parts a copyset splits into at most, however often it is repaired. With fewer, the repair of one
// store would crowd onto a few targets.
const Lanes = 16

// Lane returns a pack's lane, which it keeps for life. Packs of one lane that lie on the same stores get the same
// spares. Stored keys depend on it.
func Lane(id *blockpb.PackId) int {
	const odd = 0x9e3779b97f4a7c15
	x := uint64(0)
	for _, part := range [...]uint64{id.GetWriter(), id.GetLease(), id.GetNumber(), 0} {
		x = (x + part + 1) * odd
		x ^= x >> 32
	}
	return int(x % Lanes)
}
