package commit

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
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

func TestALargeWriteToABranchOutlastsStoresThatAreBusyForMinutes(t *testing.T) {
	t.Parallel()
	const answerWithin = 75 * time.Second
	r, disks := newQueuedRig(t)
	data := random(wholeBlock)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", data)
	branch := r.beginRef("branch")
	var timer *time.Timer
	err := r.overtake(branch, copyOf("old/", "new/", false), func() {
		disks.serve(true)
		time.Sleep(200 * time.Millisecond) // However quick the reading was, it is now too old to go by.
		timer = time.AfterFunc(answerWithin, func() { disks.serve(false) })
	})
	knownbug.Expect(t, "long-questions", !timer.Stop(), "a write to a branch has no answer for 75 s while its stores are busy")
	must(t, err)
	must(t, r.merge("branch", ""))
	r.wantFile("new/z", data)
}

func TestARollbackThatIsOvertakenOutlastsStoresThatAreBusy(t *testing.T) {
	t.Parallel()
	heldUp := false
	for try := 0; try < 10 && !heldUp; try++ {
		heldUp = rollBackUnderWriters(t)
	}
	knownbug.Expect(t, "long-questions", heldUp, "a put has no answer for 30 s while its folder's rollback waits for busy stores")
}

// rollBackUnderWriters gives a rollback one more file to put back during each reading, until it holds the writers up to ask about that.
// Now and then a question slips through between two writes, and the rollback ends before that.
func rollBackUnderWriters(t *testing.T) (heldUp bool) {
	const files, goOnWithin = 30, 30 * time.Second
	r, disks := newQueuedRig(t)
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
	must(t, p.spillPiece())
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
		select {
		case err := <-written:
			must(t, err)
			queued = disks.serve(true)
		case <-time.After(goOnWithin):
			heldUp = true
		}
	}
	r.put(Destination{}, "elsewhere", random(100))
	disks.serve(false)
	must(t, <-rolledBack)
	if r.wantFile("d/0", old[0]); heldUp {
		must(t, <-written)
	}
	return heldUp
}
