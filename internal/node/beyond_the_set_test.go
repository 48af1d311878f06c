package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Two disks cannot tell dead machines from a cut beyond which a later era commits.
func TestFiveMachinesWithoutAVoterAndTwoOthersWaitUntilOneReturns(t *testing.T) {
	o := newOutage(t, "abcab")
	o.snapshot("paper")
	disks := o.end(true, append(o.nonVoters(), o.voters[0])...)
	o.expectUnavailable(o.voters[1], "", 6*time.Second)
	o.awaitWaiting(o.voters[1])
	o.run(disks[0])
	o.commit(o.voters[1])
	if !o.reads(o.voters[1], "paper", timeout) {
		t.Error("the snapshot does not read")
	}
}

func (o *outage) awaitWaiting(via string) {
	o.t.Helper()
	o.await("status says that the namespace waits", func() bool { return o.hasProblem(o.client(o.nodes[via]), "GROUP_WAITING", "tiles") })
}

// If those four committed, two of them came back old and the other two died, the rest would hold no trace of it.
func TestAMajorityThatIsCutOffFromItsNotariesWaitsUntilTheCutEnds(t *testing.T) {
	o := newOutage(t, "abcdabcdabcd")
	few := append(o.nonVoters()[:2], o.voters[:2]...)
	o.sever(func(a, b string) bool {
		return a != tester && b != tester && slices.Contains(few, a) && !slices.Contains(few, b)
	})
	o.expectUnavailable(o.voters[0], "", waitsLong)
	o.awaitWaiting(o.voters[0])
	o.expectUnavailable(o.voters[2], "", time.Second)
	o.expectNoCommit(o.voters[0])
	o.heal()
	o.commit(o.voters[0])
}

// expectNoCommit sends what the next call of commit will, so that makes one version whatever becomes of this.
func (o *outage) expectNoCommit(via string) {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), waitsLong)
	defer cancel()
	empty := []client.Change{client.Put(fmt.Sprint(o.head+1), client.Bytes(nil))} // It needs no store.
	_, err := o.client(o.nodes[via]).Publish(ctx, "tiles", empty, client.PublishOptions{Key: fmt.Sprint(o.head)})
	if code := client.Code(err); code != client.Unavailable && code != client.Unknown {
		o.t.Fatalf("a commit through %s gives %v", via, err)
	}
}

// Two old disks could be all that they hear, and a snapshot that was removed must not read.
func TestTwoOfThreeMachinesReadSnapshotsAfterAPowerCutOnlyOnceTheThirdIsBack(t *testing.T) {
	o := newOutageWith(t, "abc", 2*timeout)
	o.snapshot("paper")
	disks := o.end(true, o.everyone()...)
	o.run(disks[1:]...)
	o.expectUnavailable(o.voters[1], "paper", waitsLong)
	o.awaitNamedWait("tiles")
	o.run(disks[0])
	if !o.reads(o.voters[1], "paper", timeout) {
		t.Error("the snapshot does not read")
	}
	o.commit(o.voters[1])
}

func TestStatusWarnsFourMachinesOfTheirZoneOfTwo(t *testing.T) {
	o := newOutage(t, "abca")
	o.await("status says that a zone's loss would stop every group", func() bool {
		return o.hasProblem(o.client(o.nodes["n1"]), "TOO_FEW_ZONES", "(root), tiles")
	})
}

// The operator's word was wrong. Whether the old replicas have the notaries that they need depends on where the namespace lies.
func TestWhatReplicasAcknowledgeBehindACutAfterAForcedRecoveryIsReportedAsLost(t *testing.T) {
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
	recovery := s.recoverWith(via, client.RecoverNamespaceOptions{Force: true})

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	outcome, err := s.client(old[0]).Publish(ctx, "tiles", []client.Change{client.Put("b", client.Bytes(nil))}, client.PublishOptions{})
	if err == nil && (outcome.Version != 2 || recovery.Complete) {
		t.Errorf("the old replicas acknowledge version %d, and the recovery said %+v", outcome.Version, recovery)
	}
	t.Log("the commit behind the cut ends with", err)

	s.heal()
	for _, p := range []*process{via, old[0]} {
		s.await(p.Name+" says that version 2 is lost", func() bool {
			_, err := s.client(p).List(t.Context(), client.Address{Namespace: "tiles", Ref: "v2"}, client.ListOptions{})
			return errs.From(err, "").GetLostVersion()
		})
	}
	s.expectSnapshots(old[0], "paper")
}
