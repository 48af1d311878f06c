package commit

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// queuedFS, once it is busy, has each read of a large shard wait until the test serves it. Its stores stay alive, and serve small ones.
type queuedFS struct {
	vfs.FS
	mu     sync.Mutex
	served chan struct{}
	queued chan struct{}
}

func (f *queuedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f.mu.Lock()
	served, queued := f.served, f.queued
	f.mu.Unlock()
	if served != nil && strings.Contains(name, "/large/") {
		select {
		case queued <- struct{}{}:
		default:
		}
		<-served
	}
	return f.FS.Open(name, options...)
}

// serve lets go the reads that wait. If the disks stay busy, its result tells when another does.
func (f *queuedFS) serve(stayBusy bool) <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.served != nil {
		close(f.served)
	}
	if f.served, f.queued = nil, make(chan struct{}, 1); stayBusy {
		f.served = make(chan struct{})
	}
	return f.queued
}

func newQueuedRig(t *testing.T) (*rig, *queuedFS) {
	disks := &queuedFS{FS: vfs.Default}
	r := newRigOn(t, disks, &varvepb.Settings{Protection: new(block.Replicated)}, 0)
	t.Cleanup(func() { disks.serve(false) })
	return r, disks
}

// largeCopyOnBusyStores returns an attempt at a write to a branch. The stores are busy from the end of its reading.
func largeCopyOnBusyStores(t *testing.T, data []byte) (r *rig, disks *queuedFS, attempt func(id *varvepb.RequestId) error) {
	r, disks = newQueuedRig(t)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", data)
	to, busy := Destination{Namespace: tiles, Transaction: r.beginRef("branch")}, sync.OnceFunc(func() {
		disks.serve(true)
		time.Sleep(200 * time.Millisecond) // However quick the reading was, it is now too old to go by.
	})
	return r, disks, func(id *varvepb.RequestId) error {
		p, err := r.Begin(t.Context(), to, 0)
		must(t, err)
		defer p.Close()
		must(t, p.Add(copyOf("old/", "new/", false), nil))
		request, err := r.newRequest(t.Context(), p.ns, id)
		must(t, err)
		late := time.AfterFunc(answerWithin, func() { disks.serve(false) })
		if _, err = p.confirmPiece(request, false); err == nil {
			busy()
			_, err = p.commitConfirmed(request, nil, false)
		}
		if !late.Stop() {
			t.Fatalf("it had no answer for %v, and then %v", answerWithin, err)
		}
		if err != nil && errs.From(err, "").InProgress {
			p.readings = nil
		}
		return err
	}
}

const answerWithin = 75 * time.Second

func TestALargeWriteToABranchOutlastsStoresThatAreBusyForMinutes(t *testing.T) {
	t.Parallel()
	data := random(wholeBlock)
	r, disks, attempt := largeCopyOnBusyStores(t, data)
	clock, err := r.readClock(t.Context(), r.maps.Map().Namespace(tiles))
	must(t, err)
	id, began := clock.mint(), time.Now()
	for err = attempt(id); err != nil && errs.From(err, "").InProgress; err = attempt(id) {
		if time.Since(began) > answerWithin {
			disks.serve(false)
		}
	}
	if must(t, err); time.Since(began) < answerWithin {
		t.Fatal("it was acknowledged without the stores' word")
	}
	must(t, r.merge("branch", ""))
	r.wantFile("new/z", data)
}

func TestALargeWriteThatCannotAskAgainIsAnsweredThoughItsStoresAreBusy(t *testing.T) {
	t.Parallel()
	r, _, attempt := largeCopyOnBusyStores(t, random(wholeBlock))
	r.wantCode("the write", attempt(nil), errs.Unavailable)
}

func TestARollbackWhoseSourceChangesOutlastsStoresThatAreBusy(t *testing.T) {
	t.Parallel()
	for range 10 {
		if rollBackUnderWriters(t) {
			return
		}
	}
	t.Fatal("the rollback never held a writer up")
}

// rollBackUnderWriters gives a rollback one more file to put back during each reading, until it holds the writers up to ask about that.
// Now and then a question slips through between two writes, and the rollback ends before that.
func rollBackUnderWriters(t *testing.T) (heldUp bool) {
	const files, goOnWithin = 30, 30 * time.Second
	r, disks := newQueuedRig(t)
	r.longestSilence = time.Second
	old := make([][]byte, files)
	for i := range old {
		old[i] = random(wholeBlock)
		r.put(Destination{}, fmt.Sprint("d/", i), old[i])
	}
	r.put(Destination{}, "d/0", random(100))
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(restoreOf("d/", fmt.Sprint("v", files)), nil))
	must(t, p.stageImplicitly())
	must(t, p.Add(putOf("note"), upload.Whole{Reader: bytes.NewReader(nil)}))
	queued, rolledBack := disks.serve(true), make(chan error, 1)
	go func() { _, err := p.Commit(nil); rolledBack <- err }()

	written := make(chan error, 1)
	for i := 1; i < files && !heldUp; i++ {
		select {
		case <-queued:
		case err := <-rolledBack:
			must(t, err)
			return false
		}
		go func() {
			_, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf(fmt.Sprint("d/", i))}, upload.Whole{Reader: bytes.NewReader([]byte("later"))})
			written <- err
		}()
		began := time.Now()
		select {
		case err := <-written:
			must(t, err)
			queued, heldUp = disks.serve(true), time.Since(began) > goOnWithin/2
		case <-time.After(goOnWithin):
			t.Fatalf("a put has no answer for %v while its folder's rollback waits for busy stores", goOnWithin)
		}
	}
	if heldUp {
		wantAnswerUnderALongHold(r, disks, queued)
	}
	r.put(Destination{}, "elsewhere", random(100))
	disks.serve(false)
	must(t, <-rolledBack)
	for i, data := range old {
		r.wantFile(fmt.Sprint("d/", i), data)
	}
	return heldUp
}

// wantAnswerUnderALongHold lets the overtaken question end, a read at a time. The next holds the folder for over 40 s.
func wantAnswerUnderALongHold(r *rig, disks *queuedFS, queued <-chan struct{}) {
	for written := make(chan error, 1); ; queued = disks.serve(true) {
		select {
		case <-queued:
		case <-time.After(5 * time.Second):
			r.t.Log("the question has slipped through")
			return
		}
		go func() {
			_, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("d/new")}, upload.Whole{Reader: bytes.NewReader([]byte("later"))})
			written <- err
		}()
		select {
		case err := <-written:
			if err != nil {
				r.wantCode("the write", err, errs.Overloaded)
				return
			}
		case <-time.After(35 * time.Second):
			r.t.Fatal("a write that cannot ask again waits for the end of a long hold")
		}
	}
}

// crawlingFS, while it is slow, reads one large shard at a time, and takes crawlTime for each.
type crawlingFS struct {
	vfs.FS
	slow atomic.Bool
	arm  sync.Mutex
	read sync.Map
}

const crawlTime = 10 * time.Second

func (f *crawlingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.slow.Load() && strings.Contains(name, "/large/") {
		if _, again := f.read.LoadOrStore(name, true); !again {
			f.arm.Lock()
			defer f.arm.Unlock()
			if f.slow.Load() {
				time.Sleep(crawlTime)
			}
		}
	}
	return f.FS.Open(name, options...)
}

// crawlingCopy writes to a branch, with no request ID, a copy whose reading makes progress for longer than a call may last.
func crawlingCopy(t *testing.T, within func(context.Context) context.Context, withBytes bool) (inTime bool, _ error) {
	disks := &crawlingFS{FS: vfs.Default}
	r := newRigOn(t, disks, &varvepb.Settings{Protection: new(block.Replicated)}, 0)
	for i := range int(answerWithin/crawlTime) + 2 {
		r.put(Destination{}, fmt.Sprint("old/", i), random(block.MaxBytes/8)) // Each is a question of its own.
	}
	p, err := r.Begin(within(t.Context()), Destination{Namespace: tiles, Transaction: r.beginRef("branch")}, upload.UnknownSize)
	must(t, err)
	defer p.Close()
	must(t, p.Add(copyOf("old/", "new/", false), nil))
	if withBytes {
		must(t, p.Add(putOf("note"), upload.Whole{Reader: bytes.NewReader(random(block.MaxBytes))}))
	}
	disks.slow.Store(true)
	defer disks.slow.Store(false)
	late := time.AfterFunc(answerWithin, func() { disks.slow.Store(false) })
	_, err = p.Commit(nil)
	return late.Stop(), err
}

func TestALargeWriteThatCannotAskAgainIsAnsweredThoughItsReadingCrawls(t *testing.T) {
	t.Parallel()
	if inTime, err := crawlingCopy(t, context.WithoutCancel, false); !inTime || !errs.Is(err, errs.Unavailable) || !strings.Contains(err.Error(), "request_id") {
		t.Errorf("it gave %v; in time: %v", err, inTime)
	}
}

func TestALargeWriteThatHasNoBetterWayIsNotRefusedThoughItsReadingCrawls(t *testing.T) {
	t.Parallel()
	var writes sync.WaitGroup
	for name, within := range map[string]func(context.Context) context.Context{"bytes": context.WithoutCancel, "S3": WithNoRequestIDs} {
		writes.Go(func() {
			t.Run(name, func(t *testing.T) {
				inTime, err := crawlingCopy(t, within, name == "bytes")
				if must(t, err); name == "bytes" {
					knownbug.Expect(t, "long-questions", !inTime, "a write to a branch that has sent bytes has no answer for 75 s while its reading makes progress")
				}
			})
		})
	}
	writes.Wait()
}
