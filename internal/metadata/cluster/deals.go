package cluster

import (
	"sync"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// deals remembers which stores make the copysets. Most changes of a node's record are of its room or its down mark, which change only the
// sets' weights. So maps share one deals for as long as they agree in all else, and no commit waits for a new deal (journal 415).
type deals struct {
	// byKey has the members as places in the list of nodes that they were dealt from.
	byKey sync.Map // dealKey → []int32
}

// wholeCluster stands in the place of a cell's ID.
const wholeCluster = -1

type dealKey struct {
	among         int64
	width, parity int
}

// dealtAlike reports whether two records of a node give the same sets. A node that is new has nil for the first.
func dealtAlike(a, b *clusterpb.Node) bool {
	return a != nil && everStored(a) == everStored(b) && InService(a) == InService(b) && a.Zone == b.Zone && a.Machine == b.Machine && a.Cell == b.Cell
}

func (d *deals) membersOf(key dealKey, nodes []*clusterpb.Node, dealAnew func() []*clusterpb.Node) (members []*clusterpb.Node) {
	if known, found := d.byKey.Load(key); found {
		members = make([]*clusterpb.Node, len(known.([]int32)))
		for i, place := range known.([]int32) {
			members[i] = nodes[place]
		}
		return members
	}
	members = dealAnew()
	places := make([]int32, len(members))
	for i, member := range members {
		place, _ := findNode(nodes, member.Id)
		places[i] = int32(place)
	}
	d.byKey.Store(key, places)
	return members
}
