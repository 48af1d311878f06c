package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

func TestTheRootGrowsToFiveSpreadsOverZonesAndLeavesNoReplicaBehind(t *testing.T) {
	s := newSite(t)
	nodes := s.found("aa")
	for _, step := range []struct{ zone, want string }{
		{"a", "aaa"}, {"a", "aaa"}, {"a", "aaaaa"}, {"b", "aaaab"}, {"c", "aaabc"}, {"d", "aabcd"},
	} {
		nodes = append(nodes, s.start(blank(fmt.Sprint("n", len(nodes)+1), step.zone, nodes[len(nodes)-1].Advertise)))
		s.awaitSettled(nodes)
		voters, _ := s.byRoot(nodes)
		got := ""
		for _, voter := range voters {
			got += voter.Zone
		}
		if got != step.want {
			t.Fatalf("with %d nodes the root is in the zones %s, want %s", len(nodes), got, step.want)
		}
	}
	voters, others := s.byRoot(nodes)
	for _, p := range others {
		s.await(p.Name+" holds no replica", func() bool {
			_, metrics := s.request("GET", p, "/metrics")
			return strings.Contains(metrics, "\nvarve_replicas 0\n")
		})
	}
	// The three that were swapped in make a majority by themselves.
	must(t, voters[0].stop())
	must(t, voters[1].stop())
	s.awaitSettled(without(nodes, voters[:2]...))
}

func TestNodesAreMarkedDownEvenIfMostWatchersDieWithThemAndUpWhenTheyReturn(t *testing.T) {
	s := newSite(t)
	// With gateways alone beside them, the root's voters are their own notaries, and any three of them go on.
	founded := 0
	s.adjustFounded = func(config *node.Config) {
		if founded++; founded > 5 {
			config.Roles = []string{"gateway"}
		}
	}
	nodes := s.found("abcdabcdab")
	before := s.mapAt(nodes[0])
	voters, _ := s.byRoot(nodes)
	living := voters[2:]
	for _, p := range without(nodes, living...) {
		must(t, p.stop())
	}
	s.awaitSettled(living)
	for i, p := range nodes {
		if !slices.Contains(living, p) {
			nodes[i] = s.start(p.Config)
		}
	}
	s.awaitSettled(nodes)
	s.expectUntouched(before, living)
}

func (s *site) leaderOfRoot(nodes []*process) *process {
	s.t.Helper()
	var i int
	s.await("the root has a leader", func() bool {
		i = slices.IndexFunc(nodes, func(p *process) bool { return s.greet(p, "").GetLeadsSettledRoot() })
		return i >= 0
	})
	return nodes[i]
}

func TestACutOffRootLeaderIsMarkedDownAndMarksNobody(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcdab")
	before := s.mapAt(nodes[0])
	leader := s.leaderOfRoot(nodes)
	s.partition(func(from, to string) bool { return (from == leader.Advertise) != (to == leader.Advertise) })
	s.awaitSettled(without(nodes, leader))
	s.heal()
	s.awaitSettled(nodes)
	s.expectUntouched(before, without(nodes, leader))
}

func TestOneWayPartitionsCauseNoFlapping(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcdabcd")
	before := s.mapAt(nodes[0])
	_, others := s.byRoot(nodes)
	unreachable, mute := others[0], others[1]
	s.partition(func(from, to string) bool { return to == unreachable.Advertise || from == mute.Advertise })
	s.await("the unreachable node is marked down", func() bool { return s.mapAt(nodes[0]).NodeNamed(unreachable.Name).GetDown() })
	s.await("it knows, and so appeals", func() bool { return s.mapAt(unreachable).NodeNamed(unreachable.Name).GetDown() })
	marked := s.mapAt(unreachable)
	// All this while one appeals, and the other hears none of its peers.
	for end := time.Now().Add(2 * downAfter); time.Now().Before(end) && !t.Failed(); time.Sleep(downAfter / 10) {
		s.expectUntouched(marked, nodes)
	}
	s.heal()
	s.awaitSettled(nodes)
	s.expectUntouched(before, without(nodes, unreachable))
}

func TestAWholeClusterComesBackOnNewAddresses(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcd")
	for _, p := range nodes {
		must(t, p.stop())
	}
	for i, p := range nodes {
		p.Advertise, p.Join = "new-"+p.Advertise, []string{"new-n4:1"}
		nodes[i] = s.start(p.Config)
	}
	s.awaitSettled(nodes)
	if m := s.mapAt(nodes[0]); len(m.Nodes()) != 4 || m.Node(2).Incarnation != 1 {
		t.Fatalf("the map is %v", m.Since(0))
	}
}

func TestWhileTheRootIsDownARestartedNodeServesFromItsSavedMapOrFetchesIt(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	for _, name := range []string{"g1", "g2"} {
		config := blank(name, "d", "n1:1", "g1:1")
		config.Roles = []string{"gateway"}
		nodes = append(nodes, s.start(config))
	}
	s.awaitSettled(nodes)
	_, err := s.client(nodes[3]).CreateNamespace(t.Context(), "tiles", copiesOn(3))
	must(t, err)
	s.await("the namespace is known", func() bool { return s.mapAt(nodes[4]).Namespace("tiles") != nil })
	for _, p := range nodes {
		must(t, p.stop())
	}
	damaged, err := nodes[4].FS.OpenReadWrite("/node/map", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = damaged.WriteAt([]byte("rot"), 20)
	must(t, err)
	must(t, damaged.Close())
	for _, p := range nodes[3:] {
		again := s.start(p.Config)
		s.await(p.Name+" knows the namespace", func() bool { return s.mapAt(again).Namespace("tiles") != nil })
	}
}

// meteredFS is a disk whose free space the test decides.
type meteredFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *meteredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load()}, nil
}

func TestTheMapShowsAStoreFillingAndEmptying(t *testing.T) {
	s := newSite(t)
	first := s.found("a")[0]
	config, disk := blank("s1", "b", "n1:1"), &meteredFS{FS: vfs.NewMem()}
	config.FS, config.Roles = disk, []string{"store"}
	disk.availableBytes.Store(9 << 30)
	s.awaitSettled([]*process{first, s.start(config)})
	for _, free := range []uint64{8 << 30, 0, 2 << 30} {
		disk.availableBytes.Store(free + 1<<30)
		s.await(fmt.Sprint("the map shows ", free, " bytes"), func() bool { return s.mapAt(first).Node(2).GetFreeBytes() == free })
	}
}

func TestANodeThatReturnsFromAMoveWhichTheRootNeverRecordedIsDialledAgain(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	id := s.mapAt(nodes[0]).NodeNamed("n3").Id
	must(t, nodes[1].stop())
	must(t, nodes[2].stop())
	// This is what n3 says during a short stay at another address.
	away := &membershippb.Greeting{ClusterId: s.id, Caller: &membershippb.Whereabouts{Node: id, Incarnation: 1, Address: "away:1"}}
	if standing := membership.NewGreeter(s.dialler(tester)).GreetAll(t.Context(), []string{"n1:1"}, away)[0]; len(standing.GetMoved()) != 2 {
		t.Fatalf("the move was not noted: %v", standing)
	}
	// With n2 back empty, the root has a majority only if n1 reaches n3.
	s.awaitSettled([]*process{nodes[0], s.start(nodes[2].Config), s.start(blank("n2", "b", "n1:1"))})
}

func TestTheRootPassesOverANodeThatIsUpButCannotCatchUp(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	leader := s.leaderOfRoot(nodes).Advertise
	s.partition(func(from, to string) bool { return from == leader && to == "n4:1" })
	nodes = append(nodes, s.start(blank("n4", "d", "n1:1")))
	s.awaitSettled(nodes)
	nodes = append(nodes, s.start(blank("n5", "e", "n1:1")), s.start(blank("n6", "f", "n1:1")))
	s.awaitSettled(nodes)
	if voters, _ := s.byRoot(nodes); len(voters) != 5 {
		t.Fatalf("the root has %d voters", len(voters))
	}
}
