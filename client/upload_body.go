package client

import (
	"bufio"
	"context"
	"io"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// chunkBytes is how much of a large file is handled at a time.
const chunkBytes = 256 << 10

// keepAliveInterval is well within the minute for which a gateway waits.
const keepAliveInterval = 15 * time.Second

// sent is how far one attempt at an upload got.
type sent struct {
	// id is set once the commit part may have left. Until then the attempt can apply nothing.
	id    *varvepb.RequestId
	bytes int64
	// spent is set once a source that cannot be read again has been touched.
	spent     bool
	sourceErr *Error
}

// uploadBody is the body of one attempt. A goroutine writes it into a pipe, from when the gateway first
// asks for it, so that a source that blocks cannot keep the attempt from ending.
type uploadBody struct {
	watchdog *watchdog
	changes  []Change
	known    skips
	progress func(int64)
	commit   func() *varvepb.CommitOptions

	start sync.Once
	pipe  *io.PipeReader
	into  *io.PipeWriter
	out   *bufio.Writer
	chunk []byte

	// The writing goroutine holds mu at all times, except inside `away`.
	mu     sync.Mutex
	sealed bool
	sent   sent
}

func newUploadBody(w *watchdog, changes []Change, known skips, progress func(int64), commit func() *varvepb.CommitOptions) *uploadBody {
	b := &uploadBody{watchdog: w, changes: changes, known: known, progress: progress, commit: commit}
	b.pipe, b.into = io.Pipe()
	// net/http does not return while it is inside Read.
	context.AfterFunc(w.context(), func() { _ = b.Close() })
	return b
}

func (b *uploadBody) Read(p []byte) (int, error) {
	b.start.Do(func() { go b.produce() })
	return b.pipe.Read(p)
}

// WriteTo spares net/http its own small buffer, which costs three system calls for every 32 KiB.
func (b *uploadBody) WriteTo(w io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{b}, make([]byte, chunkBytes))
}

func (b *uploadBody) Close() error { return b.pipe.Close() }

// seal ends the body. What it returns stays true: no commit part can leave after it.
func (b *uploadBody) seal() sent {
	_ = b.Close()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sealed = true
	return b.sent
}

func (b *uploadBody) produce() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sealed {
		return
	}
	// A gateway takes no bytes while it stores a block, and to leave it now loses all that was sent.
	b.watchdog.relax(3, 2)
	b.watchdog.wait()
	b.out, b.chunk = bufio.NewWriterSize(b.into, chunkBytes), make([]byte, chunkBytes)
	_ = b.into.CloseWithError(b.writeAll())
}

func (b *uploadBody) writeAll() error {
	for i := range b.changes {
		if err := b.writeChange(&b.changes[i], b.known[i]); err != nil {
			return err
		}
		b.watchdog.wait()
	}
	if err := b.out.Flush(); err != nil {
		return err
	}
	var options *varvepb.CommitOptions
	if !b.away(func() { options = b.commit() }) {
		return io.ErrClosedPipe
	}
	b.sent.id = options.RequestId
	n, err := b.into.Write(appendCommitPart(nil, options))
	if n == 0 {
		b.sent.id = nil
	}
	return err
}

// away runs something that may block for reasons other than the gateway. It reports whether the attempt is still on.
func (b *uploadBody) away(f func()) bool {
	b.watchdog.rest()
	b.mu.Unlock()
	f()
	b.mu.Lock()
	if !b.sealed {
		b.watchdog.wait()
	}
	return !b.sealed
}

// awaitSource is away, for a read. While a stream of unknown size is silent, empty parts tell the gateway
// that its sender is still there.
func (b *uploadBody) awaitSource(source Source, read func()) bool {
	if source.size >= 0 {
		return b.away(read)
	}
	waiting := true
	var timer *time.Timer
	timer = time.AfterFunc(keepAliveInterval, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if waiting && b.write(appendDataPart(b.out.AvailableBuffer(), 0)) == nil && b.out.Flush() == nil {
			timer.Reset(keepAliveInterval)
		}
	})
	defer timer.Stop()
	on := b.away(read)
	waiting = false
	return on
}

func (b *uploadBody) write(part []byte) error {
	_, err := b.out.Write(part)
	return err
}

func (b *uploadBody) writeChange(change *Change, known []Block) error {
	if err := b.write(appendChangePart(b.out.AvailableBuffer(), change)); err != nil || change.op != opPut {
		return err
	}
	if known != nil {
		return b.writeSparse(change, known)
	}
	if change.source.size > 0 {
		if err := b.write(appendDataPart(b.out.AvailableBuffer(), change.source.size)); err != nil {
			return err
		}
	}
	var crc uint32
	if change.source.open != nil {
		if err := b.writeSource(change, &crc); err != nil {
			return err
		}
	}
	for data := change.source.data; len(data) > 0; data = data[min(len(data), chunkBytes):] {
		if err := b.writeData(data[:min(len(data), chunkBytes)], &crc); err != nil {
			return err
		}
	}
	return b.write(appendEndPart(b.out.AvailableBuffer(), crc))
}

func (b *uploadBody) writeData(data []byte, crc *uint32) error {
	*crc = updateCRC(*crc, data)
	if _, err := b.out.Write(data); err != nil {
		return err
	}
	b.watchdog.wait()
	b.sent.bytes += int64(len(data))
	if b.progress != nil {
		b.progress(b.sent.bytes)
	}
	return nil
}

func (b *uploadBody) writeSource(change *Change, crc *uint32) error {
	var r io.ReadCloser
	var err error
	on := b.away(func() { r, err = change.source.open() })
	if err != nil {
		return b.failSource(change, err)
	}
	defer b.away(func() { _ = r.Close() })
	if !on {
		return io.ErrClosedPipe
	}
	return b.copySource(change, heldTo(change.source.blocks, r), crc)
}

func (b *uploadBody) copySource(change *Change, r io.Reader, crc *uint32) error {
	source, total := change.source, int64(0)
	for {
		if source.once {
			// A stream may take its time, and the gateway should have what there is meanwhile.
			if err := b.out.Flush(); err != nil {
				return err
			}
			b.sent.spent = true
		}
		var n int
		var readErr error
		if !b.awaitSource(source, func() { n, readErr = r.Read(b.chunk) }) {
			return io.ErrClosedPipe
		}
		total += int64(n)
		ended := readErr == io.EOF
		switch {
		case readErr != nil && !ended:
			return b.failSource(change, readErr)
		case source.size >= 0 && (total > source.size || ended && total < source.size):
			return b.failSource(change, errSizeChanged())
		case source.size < 0 && n > 0:
			if err := b.write(appendDataPart(b.out.AvailableBuffer(), int64(n))); err != nil {
				return err
			}
		}
		if err := b.writeData(b.chunk[:n], crc); err != nil || ended {
			return err
		}
	}
}

func (b *uploadBody) failSource(change *Change, err error) error {
	b.sent.sourceErr = sourceError(change.path, err)
	return b.sent.sourceErr
}
