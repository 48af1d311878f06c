package commit

import (
	"bytes"
	"context"
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
)

func TestTwoKeysSlowSendersLeaveMemoryForAThirds(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	rots := false
	r.uploads.Spool.FS = rottingFS{vfs.Default, &rots}
	data := random(block.LargeBytes + 1)
	publish := func(ctx context.Context, path string, size int64, content io.Reader) error {
		p, err := r.Begin(ctx, Destination{Namespace: tiles}, size)
		if err != nil {
			return err
		}
		defer p.Close()
		if err := p.Add(putOf(path), upload.Whole{Reader: content}); err != nil {
			return err
		}
		_, err = p.Commit(nil)
		return err
	}
	for _, key := range []string{"one", "one", "two"} {
		r.crowd(1, func(ctx context.Context, sender gate) {
			_ = publish(admit.WithCaller(ctx, key), "slow", upload.UnknownSize, io.MultiReader(bytes.NewReader(data), sender))
		})
	}
	must(t, publish(t.Context(), "of-known-size", int64(len(data)), bytes.NewReader(data)))
	must(t, publish(t.Context(), "may-fill-a-block", upload.UnknownSize, bytes.NewReader(data)))
	r.wantFile("may-fill-a-block", data)

	t.Log("So do full blocks, and of the slow senders' own key.")
	long := random(block.MaxBytes + 2*block.LargeBytes)
	must(t, publish(admit.WithCaller(t.Context(), "one"), "two-blocks", upload.UnknownSize, bytes.NewReader(long)))
	r.wantFile("two-blocks", long)
	if left, err := os.ReadDir(filepath.Dir(r.uploads.Spool.Path)); err != nil || len(left) > 0 || r.limits.Refusals()["memory"] > 0 {
		t.Errorf("the spool has left %v, %v, and the refusals are %v", left, err, r.limits.Refusals())
	}

	rots = true
	if err := publish(t.Context(), "rotten", upload.UnknownSize, bytes.NewReader(data)); !errs.Is(err, errs.Unavailable) {
		t.Errorf("a block that the disk has changed gives %v", err)
	}
	r.uploads.Spool.ReserveBytes = math.MaxInt64
	if err := publish(t.Context(), "no-room", upload.UnknownSize, bytes.NewReader(data)); !errs.Is(err, errs.Overloaded) {
		t.Errorf("a block that would take of the disk's reserve gives %v", err)
	}
}

// rottingFS changes a bit of all that is read from the files that it makes, while it rots.
type rottingFS struct {
	vfs.FS
	rots *bool
}

func (f rottingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && *f.rots {
		file = rottenFile{file}
	}
	return file, err
}

type rottenFile struct{ vfs.File }

func (f rottenFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer func() { buffer[0] ^= 1 }()
	return f.File.ReadAt(buffer, offset)
}
