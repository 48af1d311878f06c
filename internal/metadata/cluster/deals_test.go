package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// fleetOf has machines in four zones and in cells of 40, with a store for each of their disks.
func fleetOf(machines, disks int) *Map {
	delta := &clusterpb.Delta{}
	for i := range machines * disks {
		machine := i / disks
		delta.Nodes = append(delta.Nodes, &clusterpb.Node{
			Id: uint32(i + 1), Incarnation: 1, Store: true, FreeBytes: 1 << 40,
			Zone: fmt.Sprint(machine % 4), Machine: fmt.Sprint("m", machine), Cell: uint32(machine / 40),
		})
	}
	return NewMap(delta)
}

func (m *Map) afterChange(id uint32, change func(*clusterpb.Node)) *Map {
	node := m.Node(id).CloneVT()
	change(node)
	return m.with(&clusterpb.Delta{Nodes: []*clusterpb.Node{node}})
}

func TestAMapThatHasFollowedChangesHasTheCopysetsOfAFreshOne(t *testing.T) {
	m, scheme := fleetOf(80, 2), &block.Scheme{Data: 6, Parity: 3}
	for i, change := range []func(*clusterpb.Node){
		func(n *clusterpb.Node) { n.FreeBytes = 5 },
		func(n *clusterpb.Node) { n.Down = true },
		func(n *clusterpb.Node) { n.Draining = true },
		func(n *clusterpb.Node) { n.Zone = "other" },
		func(n *clusterpb.Node) { n.Machine = "m0" },
		func(n *clusterpb.Node) { n.Cell = 1 },
		func(n *clusterpb.Node) { n.Store = false },
		func(n *clusterpb.Node) { n.Id = 161 },
	} {
		m.Cell(0).copysets.forScheme(scheme).dealt()
		m = m.afterChange(uint32(9+i), change)
		got, want := m.Cell(0).copysets.forScheme(scheme).dealt(), NewMap(m.Since(0)).Cell(0).copysets.forScheme(scheme).dealt()
		if !slices.Equal(got.members, want.members) || !slices.Equal(got.weightSums, want.weightSums) {
			t.Fatalf("they differ after change %d", i)
		}
	}
}

// BenchmarkCommitAfterANodeChanges is what a gateway works out anew, among 4,800 stores.
func BenchmarkCommitAfterANodeChanges(b *testing.B) {
	for name, change := range map[string]func(*clusterpb.Node){
		"room":     func(n *clusterpb.Node) { n.FreeBytes-- },
		"draining": func(n *clusterpb.Node) { n.Draining = !n.Draining },
	} {
		b.Run(name, func(b *testing.B) {
			m := fleetOf(400, 12)
			for b.Loop() {
				m = m.afterChange(7, change)
				for _, scheme := range []*block.Scheme{{Data: 6, Parity: 3}, {Data: 1, Parity: 2}} {
					if !m.SurvivesZone(scheme) || m.UsableBytes(scheme) == 0 || m.PlaceIn([]uint32{0}, scheme, 1, nil) == nil {
						b.Fatal("it has no place")
					}
				}
			}
		})
	}
}
