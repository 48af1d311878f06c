package cluster_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// scripted makes a sound command for the map as it is, from three choices.
func (r *root) scripted(s *fuzztest.Script, kind byte) *clusterpb.Command {
	m := r.cache.Map()
	var groups []uint64
	for group := range m.ReplicaSets {
		groups = append(groups, group)
	}
	node, group, choice := fuzztest.Pick(s, m.Nodes()...), fuzztest.Pick(s, groups...), s.Byte()
	switch kind % 8 {
	case 0:
		return r.join(describe(fmt.Sprint("n", choice%8), fmt.Sprint(choice%3), fmt.Sprint("disk-", m.Epoch())))
	case 1:
		return r.mark(node.Id, choice%2 == 0)
	case 2:
		return reuse(100+m.Epoch(), fmt.Sprint("tiles", choice%3))
	case 3:
		return bury(group, 9, choice%2 == 0)
	case 4:
		removal := &clusterpb.RemoveNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch}
		return &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removal}}
	case 5:
		return r.enlist(group, node.Id)
	}
	replicas := m.ReplicaSet(group).Replicas
	return r.changeReplicas(group, clusterpb.Act(choice%16), replicas[len(replicas)-1-int(choice/16)%len(replicas)].Id)
}

// FuzzRootCommands holds the root to this: whatever is proposed is applied or refused, a refusal and a repeat change
// nothing, the map stays sound, and the rows and the deltas both lead to it.
func FuzzRootCommands(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 5, 3, 1, 0, 6, 0, 1, 2, 6, 0, 1, 3, 6, 0, 1, 8, 6, 0, 1, 20, 6, 0, 1, 21, 3, 0, 1, 0, 2, 0, 0, 0}, []byte{}, []byte{1})
	f.Add([]byte{0, 0, 0, 5, 1, 1, 0, 0, 0, 0, 0, 2, 4, 2, 0, 0, 5, 1, 0, 0, 6, 0, 0, 6, 6, 0, 0, 15}, fuzztest.Encode(create(7, "models", 3)), []byte{})
	f.Fuzz(func(t *testing.T, script, lastCommand, seed []byte) {
		r, follower := newRoot(t), cluster.NewCache()
		r.grow(4, "abc")
		apply := func(command []byte) {
			if read := new(clusterpb.Command); read.UnmarshalVT(command) == nil {
				command, _ = cluster.NewEntry(read)
			}
			before := r.cache.Map()
			result, after := r.applyBytes(command), r.cache.Map()
			if result.Error != nil && after != before {
				t.Fatalf("%x was refused, and changed the map", command)
			}
			if r.applyBytes(command); r.cache.Map() != after {
				t.Fatalf("%x changed the map twice", command)
			}
			if !follower.Merge(after.Since(follower.Map().Epoch())) {
				t.Fatalf("a follower refuses %v", after.Since(follower.Map().Epoch()))
			}
			checkReplicas(t, after)
		}
		for s := fuzztest.NewScript(slices.Concat(script, fuzztest.Noise(seed, 160)), 300); s.More(); {
			kind := s.Byte()
			command := r.scripted(s, kind)
			for range max(0, int(kind/32)-4) {
				fuzztest.Edit(s, command)
			}
			t.Log(command)
			apply(fuzztest.Encode(command))
		}
		apply(lastCommand)
		last := r.cache.Map()
		useMap(t, last)
		sameMap(t, "by deltas", follower.Map(), last)
		r.reopen()
		sameMap(t, "from the rows", r.cache.Map(), last)
	})
}

func checkReplicas(t *testing.T, m *cluster.Map) {
	for group, replicaSet := range m.ReplicaSets {
		var peers []string
		for _, replica := range replicaSet.Replicas {
			id := consensus.ReplicaID(replica.Id)
			if slices.Contains(peers, id.Peer().String()) || id.Generation() > replicaSet.Generation || m.Node(id.Peer().Node) == nil {
				t.Fatalf("group %d has an impossible replica: %v", group, replicaSet)
			}
			peers = append(peers, id.Peer().String())
		}
		if len(m.Leaders(group)) == 0 {
			t.Fatalf("group %d has no voter: %v", group, replicaSet)
		}
	}
}

// useMap does with a map what nodes do, and checks each placement.
func useMap(t *testing.T, m *cluster.Map) {
	for _, node := range m.Nodes() {
		m.NeededBy(node)
	}
	for _, scheme := range []*block.Scheme{{Data: 1}, {Data: 1, Parity: 2}, {Data: 2, Parity: 2}} {
		p, err := m.Place(scheme, 0, nil)
		if err != nil {
			continue
		}
		p.Substitute(0)
		for i, store := range p.Chosen {
			shares := func(other *clusterpb.Node) bool { return cluster.SameMachine(store, other) }
			if !cluster.InService(store) || store.Down || slices.ContainsFunc(p.Chosen[:i], shares) {
				t.Fatalf("%v is placed on %v", scheme, p.Chosen)
			}
		}
	}
}

// FuzzMapDeltas gives a cache what a peer or the saved file might. It must never go back, nor change on a refusal, and
// what it takes must be usable and pass on unchanged.
func FuzzMapDeltas(f *testing.F) {
	r := newRoot(f)
	r.grow(4, "abc")
	r.expect("", create(100, "tiles", 0))
	old := r.cache.Map()
	r.grow(7, "abc")
	r.expect("", bury(100, 1, false))
	r.expect("", reuse(101, "tiles"))
	r.expect("", r.mark(2, true))
	f.Add([]byte{}, []byte{})
	f.Add([]byte{1, 1, 0}, fuzztest.Encode(old.Since(3)))
	f.Fuzz(func(t *testing.T, edits, suffix []byte) {
		delta := fuzztest.Edited(fuzztest.NewScript(edits, 60), r.cache.Map().Since(old.Epoch()))
		if delta.UnmarshalVT(suffix) != nil {
			return
		}
		cache := cluster.NewCache()
		cache.Merge(old.Since(0))
		before := cache.Map()
		fuzztest.Bounded(t, 16<<20+10_000*len(suffix), func() {
			taken, after := cache.Merge(delta), cache.Map()
			if !taken && after != before || after.Epoch() < before.Epoch() || after.ClusterID() != before.ClusterID() {
				t.Fatalf("%v led from epoch %d to %d of %q", delta, before.Epoch(), after.Epoch(), after.ClusterID())
			}
			useMap(t, after)
			if passed := cluster.NewMap(after.Since(0)); !slices.Equal(fuzztest.Encode(passed.Since(0)), fuzztest.Encode(after.Since(0))) {
				t.Fatalf("%v is passed on as %v", after.Since(0), passed.Since(0))
			}
		})
		sameMap(t, "the map before the delta", before, old)
	})
}
