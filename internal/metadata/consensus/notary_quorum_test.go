package consensus

import (
	"math/bits"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// Node 1 restarts on an old disk. Any of the others may be old too, as far as the set bears that.
func TestARestartHearsOfEveryNoteThatCounts(t *testing.T) {
	among := func(nodes uint) func(transport.Peer) bool {
		return func(peer transport.Peer) bool { return nodes>>(peer.Node-1)&1 == 1 }
	}
	for _, set := range []Notaries{
		wideSet("abcdabcdabcd", 1), wideSet("abcabcabcabc", 2), wideSet("abcdefghi", 1), PlainNotaries(peersOf([]int{1, 2, 3, 4})),
		strictSet("abcab", Silence{}), strictSet("abcabcabc", Silence{Nodes: 2}), strictSet("abcabcabcab", Silence{Nodes: 3, Zone: true}), strictSet("abcdabcdabc", WidestSilence()),
	} {
		for answering := range uint(1) << len(set) {
			if !set.CanAnswer(id(1).Peer(), among(answering)) {
				continue
			}
			for noting := range uint(1) << len(set) {
				if bits.OnesCount(noting&answering&^1) < max(1, set.field(oldDisksField)) && set.CanNote(among(noting)) {
					t.Fatalf("of %v, %b answer for a note that %b have", set, answering, noting)
				}
			}
		}
	}
}
