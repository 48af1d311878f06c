package commit

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *rig) mintForAttempts() *varvepb.RequestId {
	ns, err := r.namespaces.Lookup(r.t.Context(), tiles)
	must(r.t, err)
	clock, err := r.readClock(r.t.Context(), ns)
	must(r.t, err)
	return clock.mint()
}

// changeSourceOfAttempt is changeSource for a client that can ask again.
func (r *rig) changeSourceOfAttempt(to string, options *varvepb.CommitOptions, meanwhile func(), changes ...*varvepb.Change) (*varvepb.Outcome, error) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: to}, 0)
	must(r.t, err)
	defer p.Close()
	for _, change := range changes {
		must(r.t, p.Add(change.CloneVT(), nil))
	}
	request, err := r.newRequest(r.t.Context(), p.ns, options.RequestId)
	must(r.t, err)
	_, err = p.confirmPiece(request, false)
	must(r.t, err)
	meanwhile()
	outcome, err := p.commitConfirmed(request, logged(r.t.Context(), options), false)
	if errs.Is(err, errs.Overloaded) && errs.From(err, "").InProgress {
		p.readings = nil // As in Commit.
	}
	return outcome, err
}

func TestARollbackWhoseSourceChangesAppliesOnceUnderItsIDAndItsKey(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	r.put(Destination{}, "d/z", random(100))
	r.put(Destination{}, "d/a", random(100))
	later := random(100)
	attempt := func(id *varvepb.RequestId, key string, meanwhile func()) (*varvepb.Outcome, error) {
		for {
			outcome, err := r.changeSourceOfAttempt("", &varvepb.CommitOptions{RequestId: id, IdempotencyKey: key}, meanwhile, restoreOf("d/", "v1"))
			if err == nil || !errs.From(err, "").InProgress {
				return outcome, err
			}
			meanwhile = func() {}
		}
	}
	overwrite, id := func() { r.put(Destination{}, "d/z", later) }, r.mintForAttempts()
	for _, id := range []*varvepb.RequestId{id, id, r.mintForAttempts()} {
		if outcome, err := attempt(id, "key", overwrite); err != nil || outcome.Version != 4 {
			t.Fatalf("got %v, %v for a rollback that made version 4", outcome, err)
		}
	}
	settled := r.mintForAttempts()
	if _, err := attempt(settled, "", func() {
		overwrite()
		if _, err := r.Settle(t.Context(), &varvepb.SettleRequest{Namespace: tiles, RequestId: settled}); err == nil {
			t.Error("a request that never reached the log is settled as applied")
		}
	}); err == nil {
		t.Error("a rollback applies after it was settled as cancelled")
	}
	r.wantFile("d/z", later)
}

func TestALargeWriteToABranchKeepsTheVersionOfItsFirstAttemptWhileTheHeadMoves(t *testing.T) {
	t.Parallel()
	r, named := newCopiesRig(t), random(100)
	r.manyPacks("d/")
	r.put(Destination{}, "d/z", named)
	r.readingTimeout = time.Nanosecond
	to, options := Destination{Transaction: r.beginRef("branch")}, &varvepb.CommitOptions{RequestId: r.mintForAttempts()}
	r.eventually("the copy is acknowledged", func() bool {
		_, err := r.publish(to, options, &pb.Change{Change: copyOfFolder("d/", "~0", "e/")}, nil)
		if r.put(Destination{}, "d/z", random(100)); err != nil && !errs.From(err, "").InProgress {
			t.Fatal(err)
		}
		return err == nil
	})
	must(t, r.merge(to.Transaction, ""))
	r.wantFile("e/z", named)
}

func TestAllTheSourcesOfOneCommitCountBackFromOneVersionAndItsKeyGoesByTheRefs(t *testing.T) {
	t.Parallel()
	r, first, second := newCopiesRig(t), random(100), random(100)
	for _, data := range [][]byte{first, second, random(100)} {
		r.put(Destination{}, "d/z", data)
	}
	for range 2 {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
		must(t, err)
		t.Cleanup(p.Close)
		must(t, p.Add(copyOfFolder("d/", "~1", "one/"), nil))
		r.put(Destination{}, "d/z", random(100))
		must(t, p.Add(copyOfFolder("d/", "~2", "two/"), nil))
		if outcome, err := p.Commit(&varvepb.CommitOptions{IdempotencyKey: "key"}); outcome.GetVersion() != 5 {
			t.Fatalf("got %v, %v", outcome, err)
		}
		r.wantFile("one/z", second)
		r.wantFile("two/z", first)
	}
}
