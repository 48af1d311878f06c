package commit

import (
	"bytes"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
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

// overtakeAttempt is overtake for a client that can ask again.
func (r *rig) overtakeAttempt(to string, options *varvepb.CommitOptions, meanwhile func(), changes ...*varvepb.Change) (*varvepb.Outcome, error) {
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

func TestAnOvertakenRollbackAppliesOnceUnderItsIDAndItsKey(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	r.put(Destination{}, "d/z", random(100))
	r.put(Destination{}, "d/a", random(100))
	later := random(100)
	attempt := func(id *varvepb.RequestId, key string, meanwhile func()) (*varvepb.Outcome, error) {
		for {
			outcome, err := r.overtakeAttempt("", &varvepb.CommitOptions{RequestId: id, IdempotencyKey: key}, meanwhile, restoreOf("d/", "v1"))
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

// Each version is read at once, but all that ~150 could come to mean are in too many packs for that.
func TestAWriteToABranchFromASlidingSourceEndsWhileTheHeadMoves(t *testing.T) {
	t.Parallel()
	const back, attempts = 150, 50
	r := newCopiesRig(t)
	commit := func() { r.put(Destination{}, "z", random(wholeBlock)) }
	for range back + 1 {
		commit()
	}
	var copies []*varvepb.Change
	for i := range 2000/back + 1 {
		copies = append(copies, copyOf("z", fmt.Sprint("copy", i), false))
		copies[i].GetCopy().FromRef = fmt.Sprint("~", back)
	}
	branch := r.beginRef("branch")
	r.readingPatience = time.Nanosecond
	write := func(changes ...*varvepb.Change) (err error) {
		options := &varvepb.CommitOptions{RequestId: r.mintForAttempts()}
		for range attempts {
			if _, err = r.overtakeAttempt(branch, options, commit, changes...); !errs.Is(err, errs.Overloaded) && !errs.Is(err, errs.Unavailable) {
				break
			}
			r.readings.mu.Lock()
			for _, reading := range r.readings.open {
				<-reading.done
			}
			r.readings.mu.Unlock()
		}
		return err
	}
	must(t, write(copies[0]))
	must(t, write(copies...))
}

func TestASmallCommitFromASlidingSourceCountsBackFromItsOwnVersion(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	var written sync.Map
	write := func() {
		data := random(100)
		outcome, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("z")}, upload.Whole{Reader: bytes.NewReader(data)})
		if err != nil {
			t.Error(err)
		}
		written.Store(outcome.GetVersion(), data)
	}
	change := copyOf("z", "copy", false)
	change.GetCopy().FromRef = "~1"
	for range 10 {
		write()
		write()
		var writing sync.WaitGroup
		var done atomic.Bool
		outcome, err := r.overtakeAttempt("", &varvepb.CommitOptions{}, func() {
			write()
			writing.Go(func() {
				for !done.Load() {
					write()
				}
			})
		}, change)
		done.Store(true)
		writing.Wait()
		must(t, err)
		got, err := r.read("copy", read.Range{Length: math.MaxUint64})
		must(t, err)
		if want, _ := written.Load(outcome.Version - 2); !bytes.Equal(got, want.([]byte)) {
			t.Fatalf("version %d has copied from ~1, and not got the file of version %d", outcome.Version, outcome.Version-2)
		}
	}
}
