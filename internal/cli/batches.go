package cli

import (
	"bytes"
	"context"
	"io"
	"maps"
	"sync"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Small files are read in batches. These are small enough that a folder of a thousand keeps several workers busy.
const (
	smallFileBytes = 256 << 10
	batchFiles     = 256
	batchBytes     = 2 << 20
)

// seenFile is a file that is to be read.
type seenFile struct {
	client.Address
	// stat is what a listing or a Stat showed. A branch or a transaction cannot be pinned, so what is read must be compared with it.
	stat client.Stat
	// local is the path, within the folder, that it can have on this machine.
	local string
	// lookalikes are the local paths of earlier files that a file system might take for this one's.
	lookalikes []string
	// number is its place among the files of a sync.
	number int
	// content is set once it has come in a batch.
	content *client.Content
}

func (f seenFile) small() bool { return f.stat.Size <= smallFileBytes }

// open fails if another file has taken its place, whose bytes must not pass for those of the first.
func (f seenFile) open(ctx context.Context, c *client.Client) (io.ReadCloser, error) {
	if f.content != nil {
		return io.NopCloser(bytes.NewReader(f.content.Data)), f.content.Err
	}
	r, err := c.OpenVerified(ctx, f.Pin(f.stat.At))
	if err != nil {
		return nil, err
	}
	if !r.IsSameWrite(f.stat.File) {
		_ = r.Close()
		return nil, replacedMeanwhile(f.Address)
	}
	return r, nil
}

// writeTo is the client's Resume.
func (f seenFile) writeTo(ctx context.Context, c *client.Client, w io.WriterAt, earlier io.ReaderAt) error {
	if f.content == nil {
		return f.stream(ctx, c, w, earlier)
	}
	if f.content.Err != nil {
		return f.content.Err
	}
	_, err := w.WriteAt(f.content.Data, 0)
	return err
}

func (f seenFile) stream(ctx context.Context, c *client.Client, w io.WriterAt, earlier io.ReaderAt) (err error) {
	stat := f.stat
	if stat.ETag == "" { // A listing has none.
		if stat, err = c.Stat(ctx, f.Address); err != nil {
			return err
		} else if !stat.IsSameWrite(f.stat.File) {
			return replacedMeanwhile(f.Address)
		}
	}
	return c.Resume(ctx, f.Address, stat, w, earlier)
}

func replacedMeanwhile(file client.Address) error {
	return errs.New(errs.Conflict, "%s has been replaced while it was being read", file)
}

// batcher groups files in their order. A large one is a batch by itself.
type batcher struct {
	emit  func([]seenFile)
	files []seenFile
	bytes int64
}

func (b *batcher) add(file seenFile) {
	if !file.small() {
		b.flush()
	}
	b.files, b.bytes = append(b.files, file), b.bytes+file.stat.Size
	if !file.small() || len(b.files) == batchFiles || b.bytes >= batchBytes {
		b.flush()
	}
}

func (b *batcher) flush() {
	if len(b.files) > 0 {
		b.emit(b.files)
	}
	b.files, b.bytes = nil, 0
}

// readBatch returns a batch's files with their contents, or with an error only the first of them. A large file is left to be streamed.
func readBatch(ctx context.Context, c *client.Client, files []seenFile) ([]seenFile, error) {
	if len(files) == 0 || !files[0].small() {
		return files, nil
	}
	paths := make([]string, len(files))
	for i, file := range files {
		paths[i] = file.Path
	}
	contents, err := c.ReadFiles(ctx, files[0].Address, paths)
	read := make([]seenFile, len(contents))
	for i := range contents {
		content := &contents[i]
		if hasGrown(content) || content.Err == nil && !content.IsSameWrite(files[i].stat.File) {
			content.Err = replacedMeanwhile(files[i].Address)
		}
		read[i] = files[i]
		read[i].content = content
	}
	return read, err
}

// hasGrown reports whether a file that was small has become too large for a batch, as one in a branch or a transaction can.
func hasGrown(content *client.Content) bool { return errs.Is(content.Err, errs.Invalid) }

// readAhead serves an upload, which opens its sources one by one, and may begin again. It holds only the next few batches.
type readAhead struct {
	client  *client.Client
	batches [][]seenFile

	mu      sync.Mutex
	fetches map[int]func() ([]seenFile, error)
}

func (r *readAhead) open(ctx context.Context, batch, file int) (io.ReadCloser, error) {
	files, err := r.from(ctx, batch)()
	if file >= len(files) {
		return nil, err
	}
	return files[file].open(ctx, r.client)
}

// from moves the window to a batch, and returns what waits for that.
func (r *readAhead) from(ctx context.Context, first int) func() ([]seenFile, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	end := min(first+parallelFiles, len(r.batches))
	maps.DeleteFunc(r.fetches, func(i int, _ func() ([]seenFile, error)) bool { return i < first || i >= end })
	for i := first; i < end; i++ {
		if r.fetches[i] == nil {
			fetch := sync.OnceValues(func() ([]seenFile, error) { return readBatch(ctx, r.client, r.batches[i]) })
			r.fetches[i] = fetch
			go func() { _, _ = fetch() }() // Whoever opens its files is told.
		}
	}
	return r.fetches[first]
}
