package commit

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// backlogTime is longer than a client is kept waiting for one answer of a store's.
const backlogTime = 18 * time.Second

// backloggedFS, once it is busy, has the first reads of large shards wait as if behind many others.
type backloggedFS struct {
	vfs.FS
	busy    atomic.Bool
	backlog sync.Once
}

func (f *backloggedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.busy.Load() && strings.Contains(name, "/large/") {
		f.backlog.Do(func() { time.Sleep(backlogTime) })
	}
	return f.FS.Open(name, options...)
}

func TestALargeCommitWaitsForStoresThatAreBusy(t *testing.T) {
	t.Parallel()
	disks := &backloggedFS{FS: vfs.Default}
	r, data := newRigOn(t, disks, &varvepb.Settings{Protection: new(block.Replicated)}, 0), random(wholeBlock)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", data)
	branch, onBranch := r.beginRef("branch"), make(chan error, 1)
	disks.busy.Store(true)
	go func() { onBranch <- r.change(branch, copyOf("old/", "late/", false)) }()
	err := r.change("", copyOf("old/", "new/", false))
	must(t, <-onBranch)
	must(t, err)
	r.wantFile("new/z", data)
}

func TestAnUploadInPartsDoesNotExpireWhileItIsReadBack(t *testing.T) {
	t.Parallel()
	disks := &backloggedFS{FS: vfs.Default}
	r := newRigOn(t, disks, &varvepb.Settings{Protection: new(block.Replicated)}, 0)
	first, last := random(block.MaxBytes), random(wholeBlock)
	r.transactionLife = backlogTime - 2*time.Second
	ref, err := r.BeginUpload(t.Context(), tiles, &pb.Upload{Path: "whole"}, nil)
	must(t, err)
	whole := &pb.Change{Change: putOf("whole"), Reuse: pb.Reuse_REUSE_STAGED, Completes: true, Object: &pb.Object{Upload: ref}}
	for i, data := range [][]byte{first, last} {
		part := &pb.Change{Change: putOf([]string{"00001", "00002"}[i]), Object: &pb.Object{}}
		_, err := r.publish(Destination{Transaction: ref}, nil, part, upload.Whole{Reader: bytes.NewReader(data)})
		must(t, err)
		whole.Blocks = append(whole.Blocks, part.Blocks...)
	}
	disks.busy.Store(true)
	_, err = r.publish(Destination{}, nil, whole, nil)
	must(t, err)
	r.wantFile("whole", append(first, last...))
}

func TestALargeWriteToABranchWaitsForBusyStoresInItsLastVerification(t *testing.T) {
	t.Parallel()
	disks := &backloggedFS{FS: vfs.Default}
	r := newRigOn(t, disks, &varvepb.Settings{Protection: new(block.Replicated)}, 0)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", random(wholeBlock))
	must(t, r.changeSource(r.beginRef("branch"), copyOf("old/", "new/", false), func() {
		disks.busy.Store(true)
		time.Sleep(200 * time.Millisecond) // However quick the reading was, it is now too old to go by.
	}))
}
