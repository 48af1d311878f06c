package node_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// imageOf returns a stopped node's configuration, with a copy of its disk.
func (s *site) imageOf(p *process) node.Config {
	config := p.Config
	config.FS = vfs.NewMem()
	_, err := vfs.Clone(p.FS, config.FS, p.Dir, config.Dir)
	must(s.t, err)
	return config
}

func (s *site) rot(p *process, name string) {
	file, err := p.FS.OpenReadWrite(p.FS.PathJoin(p.Dir, name), vfs.WriteCategoryUnspecified)
	must(s.t, err)
	_, err = file.WriteAt([]byte("rot"), 5)
	must(s.t, err)
	must(s.t, file.Close())
}

// restartWitnessed starts a stopped node, and waits until its watchers would know an image from before.
// It waits for its replicas too: a group with one voter away and another still recovering rightly stops, which is no caller's subject.
func (s *site) restartWitnessed(p *process) *process {
	p = s.start(p.Config)
	s.await("its watchers know of the start", func() bool {
		_, metrics := s.request("GET", p, "/metrics")
		return !strings.Contains(metrics, "\nvarve_disk_counter_witnessed 0\n")
	})
	s.awaitRecovered(p)
	return p
}

// awaitRecovered is for a node that serves already. Until then the figure is 0 too.
func (s *site) awaitRecovered(p *process) {
	s.t.Helper()
	s.await("the replicas of "+p.Name+" have recovered", func() bool {
		_, metrics := s.request("GET", p, "/metrics")
		return strings.Contains(metrics, "\nvarve_replicas_recovering 0\n")
	})
}

func (s *site) expectIncarnation(nodes []*process, name string, want uint32) {
	s.t.Helper()
	s.await(name+" has been admitted", func() bool { return s.mapAt(nodes[0]).NodeNamed(name).GetIncarnation() >= want })
	s.awaitSettled(nodes)
	if got := s.mapAt(nodes[0]).NodeNamed(name).Incarnation; got != want {
		s.t.Fatalf("%s is at incarnation %d, want %d", name, got, want)
	}
}

func TestEitherCopyOfTheIdentityIsMendedAndWithoutBothTheNodeJoinsAnew(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	for _, c := range []struct {
		rotten []string
		want   uint32
	}{{[]string{"identity"}, 1}, {[]string{"identity.spare"}, 1}, {[]string{"identity", "ledger"}, 1}, {[]string{"identity", "identity.spare"}, 2}} {
		must(t, nodes[2].stop())
		for _, name := range c.rotten {
			s.rot(nodes[2], name)
		}
		nodes[2].Join = nil
		nodes[2] = s.start(nodes[2].Config)
		s.expectIncarnation(nodes, "n3", c.want)
	}
}

func TestARunningNodeMendsItsIdentityBeforeAStartNeedsIt(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	must(t, nodes[2].stop())
	nodes[2].CompareEvery = 100 * time.Millisecond
	nodes[2] = s.restartWitnessed(nodes[2])
	copies := []string{"identity", "identity.spare"}
	for _, name := range copies {
		s.rot(nodes[2], name)
	}
	s.await("both copies are sound", func() bool {
		return !slices.ContainsFunc(copies, func(name string) bool {
			return membership.LoadRecord(nodes[2].FS, nodes[2].Dir, name, &membershippb.Identity{}) != nil
		})
	})
	must(t, nodes[2].stop())
	nodes[2] = s.start(nodes[2].Config)
	s.expectIncarnation(nodes, "n3", 1)
}

func TestANodeWhoseFirstStartWasCutShortSetsDamagedTablesAside(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcd")
	p := nodes[3]
	must(t, p.stop())
	identity, err := membership.LoadIdentity(p.FS, p.Dir)
	must(t, err)
	identity.HasRun = false
	must(t, membership.SaveIdentity(p.FS, p.Dir, identity))
	names, err := p.FS.List("/node/meta/tables")
	must(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			s.rot(p, "meta/tables/"+name)
		}
	}
	nodes[3] = s.start(p.Config)
	s.expectIncarnation(nodes, "n4", 1)
}

func TestAStoreThatHasLostAPartOwnsUpButOneThatMayBeUnmountedDoesNotStart(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	must(t, nodes[2].stop())
	unmounted := s.imageOf(nodes[2])
	must(t, unmounted.FS.RemoveAll("/node/store"))
	must(t, unmounted.FS.MkdirAll("/node/store/lost+found", 0o700))
	s.expectEnd(s.start(unmounted), "is its volume mounted")

	for _, part := range []string{"segments", "large"} {
		crashes := s.mapAt(nodes[0]).NodeNamed("n3").Crashes
		must(t, nodes[2].stop())
		must(t, nodes[2].FS.RemoveAll("/node/store/"+part))
		nodes[2] = s.start(nodes[2].Config)
		s.await("the namespaces are told to check it", func() bool { return s.mapAt(nodes[0]).NodeNamed("n3").GetCrashes() > crashes })
		s.expectIncarnation(nodes, "n3", 1)
	}
}

// expectNamespace waits until a namespace's group answers a fresh read.
func (s *site) expectNamespace(p *process, name string) {
	s.t.Helper()
	c := s.client(p)
	s.await(name+" answers", func() bool {
		_, err := c.GetNamespace(s.t.Context(), name)
		return err == nil
	})
}

func TestAFaultInTheStoreCostsNoReplicaWhileAnotherVoterIsDead(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcde")
	ns, err := s.client(nodes[0]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	s.expectNamespace(nodes[0], "tiles")
	voters := slices.DeleteFunc(slices.Clone(nodes[1:]), func(p *process) bool { return !slices.Contains(ns.Replicas, p.Name) })
	harmed, dead := voters[0], voters[1]
	s.await("it has its replica", func() bool {
		_, metrics := s.request("GET", harmed, "/metrics")
		return strings.Contains(metrics, "\nvarve_replicas 2\n")
	})
	must(t, harmed.stop())
	must(t, dead.stop())
	must(t, harmed.FS.RemoveAll("/node/store/segments"))
	s.awaitSettled(without(nodes, harmed, dead))
	s.expectIncarnation(append(without(nodes, harmed, dead), s.start(harmed.Config)), harmed.Name, 1)
	_, err = s.client(nodes[0]).RemoveNode(t.Context(), dead.Name, client.RemoveOptions{Force: true})
	must(t, err)
	s.expectNamespace(nodes[0], "tiles")
}

func TestTwoNodesThatFindDamageAtOnceSetTheirReplicasAsideInTurn(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	_, err := s.client(nodes[0]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	for i, p := range nodes {
		must(t, p.stop())
		// Nobody is marked down during the cut, so each of the two finds the other fit to count on.
		p.ScrubEvery, p.DownAfter = 300*time.Millisecond, 6*time.Second
		nodes[i] = s.start(p.Config)
	}
	s.awaitSettled(nodes)
	s.expectNamespace(nodes[0], "tiles")
	generation := s.mapAt(nodes[0]).Namespace("tiles").ReplicaSet.Generation
	s.partition(func(string, string) bool { return true })
	for _, p := range nodes[1:] {
		names, err := p.FS.List("/node/meta/tables")
		must(t, err)
		s.rot(p, "meta/tables/"+slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })))
	}
	for _, p := range nodes[1:] {
		s.await(p.Name+" has found it", func() bool {
			_, metrics := s.request("GET", p, "/metrics")
			return strings.Contains(metrics, "\nvarve_meta_damage_total 1\n")
		})
	}
	s.heal()
	s.await("both have new replicas", func() bool {
		m := s.mapAt(nodes[0])
		ns := m.Namespace("tiles")
		return ns.GetReplicaSet().GetGeneration() >= generation+2 && len(ns.Replicas) == 3 && !slices.ContainsFunc(m.Nodes(), (*clusterpb.Node).GetSettingAside)
	})
	s.expectNamespace(nodes[0], "tiles")
}

func TestAReplacedDiskThatComesBackToItsAddressJoinsAnew(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	old := nodes[2]
	must(t, old.stop())
	nodes[2] = s.start(blank("n3", "c", "n1:1"))
	s.expectIncarnation(nodes, "n3", 2)
	must(t, nodes[2].stop())
	nodes[2] = s.start(old.Config)
	s.expectIncarnation(nodes, "n3", 3)
	if _, err := old.FS.Stat("/node/meta.kept-2/log"); err != nil {
		t.Fatalf("its replicas are not kept: %v", err)
	}
}

func TestAnOldCopyOfARunningNodeStopsAndLeavesItAlone(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	must(t, nodes[2].stop())
	copied := s.imageOf(nodes[2])
	nodes[2] = s.restartWitnessed(nodes[2])
	copied.Advertise = "attic:1"
	s.expectEnd(s.start(copied), "which is up")
	s.expectIncarnation(nodes, "n3", 1)
}

func TestAnOldDiskThatTheRootCannotSpareWaitsUnchangedAndTheRightOneReturns(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	config := blank("n4", "d", "n1:1")
	config.Roles = []string{"gateway"}
	gateway := s.start(config)
	s.awaitSettled(append(nodes[:3:3], gateway))
	_, err := s.client(gateway).CreateNamespace(t.Context(), "tiles", copiesOn(3))
	must(t, err)
	must(t, nodes[2].stop())
	image := s.imageOf(nodes[2])
	nodes[2] = s.restartWitnessed(nodes[2])
	// No other node could take over the replicas of n2, so without n3 the groups would be down to one.
	must(t, nodes[1].stop())
	s.awaitSettled([]*process{nodes[0], nodes[2], gateway})
	_, err = s.client(gateway).RemoveNode(t.Context(), "n2", client.RemoveOptions{})
	must(t, err)
	must(t, nodes[2].stop())

	old := s.start(image)
	s.await("it says why it waits", func() bool {
		status, body, err := s.tryRequest("POST", old, "/v1/Status")
		return err == nil && status == http.StatusServiceUnavailable && strings.Contains(body, "cannot join its cluster yet")
	})
	must(t, old.stop())
	if _, err := image.FS.Stat("/node/meta/log"); err != nil {
		t.Fatalf("its replicas were touched: %v", err)
	}
	s.expectIncarnation([]*process{nodes[0], s.start(nodes[2].Config), gateway}, "n3", 1)
	_, err = s.client(gateway).GetNamespace(t.Context(), "tiles")
	must(t, err)
}
