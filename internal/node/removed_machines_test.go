package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/node"
)

// They see just what the three survivors of six would, who must go on serving. Without a token no gateway's trust ends that.
func TestThreeRemovedMachinesOfSixConfirmNoRemovedSnapshotToEachOther(t *testing.T) {
	const trustFor = 2 * time.Second
	s := newSalvaging(t, "abcabc", 3, func(s *site) {
		s.replaceAfter, s.adjustFounded = time.Hour, func(config *node.Config) { config.TrustFor, config.RepairAfter = trustFor, time.Hour }
	})
	s.cite(s.nodes[0], "draft")
	replicas := s.replicasAt(s.nodes[0])
	// The machine that has no voter of the root is among those that go, so the root keeps its majority.
	voters, others := s.byRoot(s.nodes)
	outside := without(slices.Concat(others, voters), replicas...)
	replicas = without(slices.Concat(others, voters), outside...)
	gone, via := []*process{outside[0], outside[1], replicas[0]}, replicas[1]
	read := func() error {
		_, err := s.client(gone[2]).Stat(t.Context(), client.Address{Namespace: "tiles", Ref: "draft", Path: "a"})
		return err
	}
	must(t, read())
	time.Sleep(trustFor)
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
	time.Sleep(2 * trustFor)
	knownbug.ExpectSometimes(t, "original-serves-removed", read() == nil, "removed machines serve a removed snapshot after their trust has ended")
}
