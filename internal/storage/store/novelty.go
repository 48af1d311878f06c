package store

import (
	"math"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// maxWriters bounds each of the two generations of writers that are remembered.
const maxWriters = 1 << 14

// novelty knows, of nearly every run that is begun, that the index cannot have its name, and so saves the lookup.
// Leases and a writer's serials both count up, so a new name is as a rule above all that came before it.
// It is asked about every run before that is first changed, by the holder of index.editing.
type novelty struct {
	index *index
	// Every name with a lease above its namespace's floor has its writer in one of the generations.
	floors map[uint64]uint64
	// writers has the highest serial of each writer, which is a name whose Serial is zero. The newer generation is first.
	writers [2]map[block.ShardName]uint64
}

func newNovelty(x *index) *novelty {
	return &novelty{index: x, floors: map[uint64]uint64{}, writers: [2]map[block.ShardName]uint64{{}, {}}}
}

// certain reports whether a name is sure to be new. From then on it is not.
func (n *novelty) certain(name block.ShardName) bool {
	floor, known := n.floors[name.Namespace]
	if !known {
		floor = n.index.highestLease(name.Namespace)
		n.floors[name.Namespace] = floor
	}
	if name.Lease <= floor {
		return false
	}
	writer := block.ShardName{Namespace: name.Namespace, Lease: name.Lease, Writer: name.Writer}
	highest, seen := n.writers[0][writer]
	if !seen {
		highest, seen = n.writers[1][writer]
	}
	if n.writers[0][writer] = max(highest, name.Serial); len(n.writers[0]) >= maxWriters {
		n.forgetOlder()
	}
	return !seen || name.Serial > highest
}

func (n *novelty) forgetOlder() {
	for writer := range n.writers[1] {
		if _, kept := n.writers[0][writer]; !kept {
			n.floors[writer.Namespace] = max(n.floors[writer.Namespace], writer.Lease)
		}
	}
	n.writers = [2]map[block.ShardName]uint64{{}, n.writers[0]}
}

// highestLease returns a lease at or above that of every run of a namespace that Pebble has.
func (x *index) highestLease(namespace uint64) uint64 {
	rows, err := x.rowsOf(runKeys)
	if err != nil {
		return math.MaxUint64
	}
	var last block.ShardName
	end := block.ShardName{Namespace: namespace, Lease: math.MaxUint64, Writer: math.MaxUint64, Serial: math.MaxUint64}
	if rows.SeekLT(append(end.Append([]byte(runKeys)), 0)) {
		last, _ = block.ParseShardName(rows.Key()[len(runKeys):])
	}
	switch {
	case x.checked(rows.Close()) != nil:
		return math.MaxUint64
	case last.Namespace != namespace:
		return 0
	}
	return last.Lease
}
