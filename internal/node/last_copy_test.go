package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// foundWithStores starts a node that is all but a store, and three that are only stores, which get a copy each of one file.
func (s *site) foundWithStores() (head *process, stores []*process, c *client.Client) {
	return s.foundWithStoresIn("abc")
}

func (s *site) foundWithStoresIn(zones string) (head *process, stores []*process, c *client.Client) {
	config := blank("n1", "a", "n1:1")
	config.Roles = []string{"gateway", "meta"}
	head = s.start(config)
	for i, zone := range zones {
		stores = append(stores, s.addStores(string(zone), fmt.Sprint("s", i))...)
	}
	s.await("the node listens", func() bool { return s.greet(head, "") != nil })
	c = s.client(head)
	s.initAt(head, client.InitOptions{})
	s.awaitSettled(append([]*process{head}, stores...))
	s.publishCopies(c, 1)
	return head, stores, c
}

// emptySegments leaves a store without the bytes of its small shards.
func (s *site) emptySegments(p *process) {
	const dir = "/node/store/segments/"
	names, err := p.FS.List(dir)
	must(s.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".segment") {
			file, err := p.FS.Create(dir+name, vfs.WriteCategoryUnspecified)
			must(s.t, err)
			must(s.t, file.Close())
		}
	}
}

// restartEmptied starts stores again without their shards, and unable to call anyone, so that they cannot report the start.
func (s *site) restartEmptied(head *process, stores ...*process) {
	s.partition(func(from, _ string) bool { return from != head.Advertise })
	for _, p := range stores {
		must(s.t, p.stop())
		s.emptySegments(p)
		p = s.start(p.Config)
		s.await("the store serves", func() bool { return s.greet(p, s.id).GetEpoch() > 0 })
	}
}

func (s *site) wantFirstFile(c *client.Client) {
	s.t.Helper()
	s.await("the file reads", func() bool {
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
		defer cancel()
		data, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: "0"}, client.ReadOptions{})
		return err == nil && string(data) == "0"
	})
}

func TestANodeWithTheLastCopyIsNotRemovedOnTheStrengthOfStoresThatAreUnchecked(t *testing.T) {
	s := newSite(t)
	head, stores, c := s.foundWithStores()
	must(t, stores[2].stop())
	s.await("the store is marked down", func() bool { return s.mapAt(head).NodeNamed("s2").GetDown() })
	s.restartEmptied(head, stores[:2]...)
	_, err := c.RemoveNode(t.Context(), "s2", client.RemoveOptions{})
	wantRefusal(t, err, "may be lost for good")
	s.heal()
	s.start(stores[2].Config)
	s.wantFirstFile(c)
}

func TestANodeWithTheLastCopyIsNotRemovedBecauseItsGroupsWaitForIt(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	s.publishCopies(s.client(nodes[0]), 3) // The later entries tell the followers that the first is committed.
	for _, p := range []*process{nodes[2], nodes[1], nodes[0]} {
		must(t, p.stop())
	}
	for i, p := range nodes[:2] {
		s.emptySegments(p)
		nodes[i] = s.start(p.Config)
	}
	c := s.client(nodes[0])
	s.await("the namespace waits", func() bool { return s.hasProblem(c, "GROUP_WAITING", "tiles for n3") })
	s.await("the removal is refused for the sake of the packs", func() bool {
		_, err := c.RemoveNode(t.Context(), "n3", client.RemoveOptions{})
		if err == nil {
			t.Fatal("the last copy was given up")
		}
		return strings.Contains(err.Error(), "may be lost for good")
	})
	s.start(nodes[2].Config)
	s.wantFirstFile(c)
}

func TestOkToStopDoesNotCountOnStoresThatHaveYetToReportTheirStart(t *testing.T) {
	s := newSite(t)
	// The spare is there from the start, since one that joined later might be given a copy as its share.
	head, stores, c := s.foundWithStoresIn("abcd")
	for _, p := range stores {
		s.await("the store has room", func() bool { return s.mapAt(head).NodeNamed(p.Name).GetFreeBytes() > 0 })
	}
	stat, err := c.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "0"})
	must(t, err)
	holders := slices.DeleteFunc(stores, func(p *process) bool { return !slices.Contains(stat.Blocks[0].Nodes, p.Name) })
	s.restartEmptied(head, holders[:2]...)
	s.await("the stop is refused for the sake of the pack", func() bool {
		verdict, err := c.OkToStop(t.Context(), holders[2].Name)
		if must(t, err); verdict.OK {
			t.Fatal("the last copy may be stopped")
		}
		return strings.Contains(fmt.Sprint(verdict.Reasons), "packs would")
	})
}

func TestAnotherMachineDoesNotTakeTheNameOfANodeThatHasALastCopy(t *testing.T) {
	s := newSite(t)
	head, stores, c := s.foundWithStores()
	markedDown := func() bool { return s.mapAt(head).NodeNamed("s2").GetDown() }
	for _, p := range stores {
		must(t, p.stop())
	}
	s.await("the store is marked down", markedDown)
	other := blank("s2", "c", "n1:1")
	other.Advertise, other.Roles = "elsewhere:1", []string{"store"}
	successor := s.start(other)
	s.await("the other machine says why it waits", func() bool {
		if s.mapAt(head).NodeNamed("s2").GetIncarnation() > 1 {
			t.Fatal("the disk with the last copy has been shut out")
		}
		return strings.Contains(door{site: s, node: successor}.ask("GET /readyz", "").body, "may be lost for good")
	})
	must(t, successor.stop())
	stores[2] = s.start(stores[2].Config)
	s.wantFirstFile(c)

	s.awaitSettled([]*process{head, s.start(stores[0].Config), stores[2]})
	must(t, stores[2].stop())
	s.await("the store is marked down again", markedDown)
	s.start(other)
	s.await("the other machine has the name, once the file can do without", func() bool { return s.mapAt(head).NodeNamed("s2").GetIncarnation() == 2 })
}
