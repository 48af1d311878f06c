package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestFiveMachinesReadWithoutAVoterAndTwoOthers(t *testing.T) {
	o := newOutage(t, "abcab")
	o.end(true, append(o.nonVoters(), o.voters[0])...)
	knownbug.Expect(t, "replica-and-two-copies-lost", !o.reads(o.voters[1], "", 6*time.Second), "the two machines that are left do not read the newest version")
}

func TestTwoOfThreeMachinesReadSnapshotsAfterAPowerCut(t *testing.T) {
	o := newOutageWith(t, "abc", 2*patience)
	o.snapshot("paper")
	o.run(o.end(true, o.everyone()...)[1:]...)
	knownbug.Expect(t, "restarted-in-an-outage", !o.reads(o.voters[1], "paper", 10*time.Second), "two replicas that have the snapshot refuse to read it")
}

func TestStatusWarnsFourMachinesOfTheirZoneOfTwo(t *testing.T) {
	o := newOutage(t, "abca")
	o.await("status says that a zone's loss would stop every group", func() bool {
		return o.hasProblem(o.client(o.nodes["n1"]), "TOO_FEW_ZONES", "(root), tiles")
	})
}

func TestReplicasThatRunOnBehindACutAcknowledgeNothingAfterAForcedRecovery(t *testing.T) {
	s := newSalvaging(t, "abcdefg", 3)
	old := s.replicasAt(s.nodes[0])
	via := without(s.nodes, old...)[0]
	s.cite(via, "paper")
	isOld := func(address string) bool {
		return slices.ContainsFunc(old, func(p *process) bool { return p.Advertise == address })
	}
	s.partition(func(from, to string) bool { return from != tester && isOld(from) != isOld(to) })
	if _, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true}); client.Code(err) != client.Conflict {
		must(t, err)
	}
	s.recoverWith(via, client.RecoverNamespaceOptions{Force: true})

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	outcome, err := s.client(old[0]).Publish(ctx, "tiles", []client.Change{client.Put("b", client.Bytes(nil))}, client.PublishOptions{})
	knownbug.ExpectSometimes(t, "recover-beside-running", err == nil && outcome.Version == 2, "the old replicas acknowledge a commit in the era that has ended")
}
