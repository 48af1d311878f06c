package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// Three of six would see just what the survivors of the other three do, who go on serving. Only the operator's word says that they have stopped.
func TestTwoRemovedMachinesOfSixConfirmNoRemovedSnapshotToEachOther(t *testing.T) {
	s := newSalvaging(t, "abcabc", 3, func(s *site) {
		s.replaceAfter, s.adjustFounded = time.Hour, func(config *node.Config) { config.RepairAfter = time.Hour }
	})
	s.cite(s.nodes[0], "draft")
	replicas := s.replicasAt(s.nodes[0])
	// The machine that has no voter of the root is among those that go, so the root keeps its majority.
	voters, others := s.byRoot(s.nodes)
	outside := without(slices.Concat(others, voters), replicas...)
	replicas = without(slices.Concat(others, voters), outside...)
	gone, via := []*process{outside[0], replicas[0]}, replicas[1]
	read := func() error {
		_, err := s.client(gone[1]).Stat(t.Context(), client.Address{Namespace: "tiles", Ref: "draft", Path: "a"})
		return err
	}
	must(t, read())
	s.partition(func(from, to string) bool {
		isGone := func(address string) bool {
			return slices.ContainsFunc(gone, func(p *process) bool { return p.Advertise == address })
		}
		return from != tester && isGone(from) != isGone(to)
	})
	s.await("the nodes are removed", func() bool {
		_, err := s.client(via).RemoveNodes(t.Context(), namesOfAll(gone), client.RemoveOptions{Force: true})
		return err == nil
	})
	s.await("the removal is acknowledged", func() bool {
		err := s.client(via).DeleteSnapshot(t.Context(), "tiles", "draft")
		return err == nil || client.Code(err) == client.NotFound
	})
	if err := read(); client.Code(err) != client.Unavailable {
		t.Errorf("removed machines give %v for a snapshot whose removal has succeeded", err)
	}
}
