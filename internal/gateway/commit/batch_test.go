package commit

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// smallPublish is one file that waits for its commit.
type smallPublish struct {
	*Publish
	path    string
	data    []byte
	outcome *varvepb.Outcome
	err     error
}

func (r *rig) beginSmall(ctx context.Context, change *varvepb.Change, size int) *smallPublish {
	s := &smallPublish{path: change.Path, data: random(size)}
	p, err := r.Begin(ctx, Destination{Namespace: tiles}, int64(size))
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(change, upload.Whole{Reader: bytes.NewReader(s.data)}))
	s.Publish = p
	return s
}

// inOneBatch has the publishes join in order, and strikes the beat itself after `meanwhile`.
func (r *rig) inOneBatch(members []*smallPublish, meanwhile func()) {
	b := &r.batches
	b.mu.Lock()
	b.lastSent, b.lastSize = time.Now().Add(time.Hour), 0
	b.mu.Unlock()
	var commits sync.WaitGroup
	for i, s := range members {
		commits.Go(func() { s.outcome, s.err = s.Commit(nil) })
		r.eventually("the publish has joined", func() bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			return len(b.waiting) > i
		})
	}
	meanwhile()
	b.onBeat()
	commits.Wait()
}

func TestSmallPublishesShareAPackAndEachHasItsOwnConditionOutcomeAndBytes(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	var members []*smallPublish
	for i := range 30 {
		// Every third wants a path to be absent that its neighbour has just made.
		change := putOf(fmt.Sprint(i - i%3/2))
		change.IfVersion = new(uint64(0))
		members = append(members, r.beginSmall(t.Context(), change, 100+i))
	}
	lease := members[0].upload.Lease()
	before := lease.NextPack().Number
	r.inOneBatch(members, func() {})
	if packs := lease.NextPack().Number - before - 1; packs != 1 {
		t.Errorf("the batch took %d packs", packs)
	}
	version := uint64(0)
	for i, s := range members {
		if i%3 == 2 {
			if e := errs.From(s.err, errs.Unknown); !errs.Is(s.err, errs.Conflict) || len(e.Paths) != 1 || e.Paths[0].Path != s.path {
				t.Fatalf("the second writer of %q got %v, %v", s.path, s.outcome, s.err)
			}
			continue
		}
		must(t, s.err)
		if version++; s.outcome.Version != version || s.outcome.LoggedMs != members[0].outcome.LoggedMs {
			t.Fatalf("publish %d got %v, want version %d of the same entry as %v", i, s.outcome, version, members[0].outcome)
		}
		r.wantFile(s.path, s.data)
	}
}

func TestPublishesWhoseBatchTheGateRefusesSucceedByThemselves(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	members := []*smallPublish{r.beginSmall(t.Context(), putOf("a"), 100), r.beginSmall(t.Context(), putOf("b"), 200)}
	// The lease under which the batch will write its pack ends, and the gateway does not know.
	lease := members[0].upload.Lease().NextPack().Lease
	r.inOneBatch(members, func() {
		_, err := r.meta.Propose(t.Context(), members[0].ns, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: lease}}}, new(route.Doubt))
		must(t, err)
	})
	for _, s := range members {
		must(t, s.err)
		r.wantFile(s.path, s.data)
		if !s.upload.Began() {
			t.Errorf("%q went in with the batch", s.path)
		}
	}
	if head := r.describe().Head; head != 2 {
		t.Errorf("two publishes have made %d versions", head)
	}
}

func TestAClientThatLeavesDoesNotStopItsBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	ctx, leave := context.WithCancel(t.Context())
	members := []*smallPublish{r.beginSmall(ctx, putOf("first"), 100), r.beginSmall(t.Context(), putOf("stays"), 200), r.beginSmall(ctx, putOf("last"), 300)}
	r.inOneBatch(members, leave)
	for _, s := range members {
		must(t, s.err)
		r.wantFile(s.path, s.data)
	}
}

func TestAFreshReadNeverDependsOnABatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	first := r.beginSmall(t.Context(), putOf("first"), 100)
	r.inOneBatch([]*smallPublish{first}, func() {})
	r.inOneBatch([]*smallPublish{r.beginSmall(t.Context(), putOf("second"), 100)}, func() {
		r.wantFile(first.path, first.data) // The batch stays until this has been answered.
	})
}

func TestABusyGatewayOfOneCoreTakesALargeBlockAtAPace(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	r.uploads.Cores, r.batches.usual = 1, time.Hour
	for range r.batches.sent {
		if r.batches.busy() {
			t.Fatal("a few batches made the gateway busy")
		}
		r.inOneBatch([]*smallPublish{r.beginSmall(t.Context(), putOf("small"), 100)}, func() {})
	}
	// 12 MiB come in and 18 go out, at 24 MiB/s. The first of each are not waited for.
	data, began := random(12<<20), time.Now()
	p := r.begin("large", data)
	if took := time.Since(began); took < 1100*time.Millisecond {
		t.Errorf("the block took only %v", took)
	}
	_, err := p.Commit(nil)
	must(t, err)
	r.wantFile("large", data)
}

func TestADeletionGoesWithTheBatchThatIsBeingStored(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	r.put(Destination{}, "old", random(100))
	put, b := r.beginSmall(t.Context(), putOf("new"), 100), &r.batches
	r.inOneBatch([]*smallPublish{put}, func() {
		b.mu.Lock()
		storing := b.take()
		b.lastSent = time.Now().Add(time.Hour)
		b.mu.Unlock()
		deleted := make(chan error)
		go func() {
			deleted <- r.change("", &varvepb.Change{Path: "old", Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}})
		}()
		r.eventually("the deletion has joined", func() bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			return len(b.waiting) > 0
		})
		b.send(storing)
		must(t, <-deleted)
	})
	must(t, put.err)
	if r.wantFile("new", put.data); r.describe().Files != 1 {
		t.Errorf("there are %d files", r.describe().Files)
	}
}

func TestACopyGoesAloneOnlyEarlyInADoubleBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &batcher{usual: DefaultBeat, strain: noStrain, waiting: make([]*member, steadyBatch)}
		b.inside.Store(500)
		time.Sleep(time.Until(beat.Next(time.Now(), beat.MostBeats*b.usual)))
		want := func(when string, queue time.Duration, alone bool) {
			b.logs = queueOf(queue)
			if b.justMissed() != alone {
				t.Errorf("%s: got %v", when, !alone)
			}
		}
		b.take()
		want("while the batch is being stored", b.usual, false)
		b.takeThoseWithoutBytes()
		want("just after it", b.usual, true)
		want("at the longest beat", 10*b.usual, false)
		want("at the usual one", b.usual/2, false)
		time.Sleep(b.usual)
		want("half a beat later", b.usual, false)
	})
}
