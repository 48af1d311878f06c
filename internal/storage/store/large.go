package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// chunkBytes is what a stream holds in memory: small enough to stay in the processor's cache between
	// the socket, the checksum and the file.
	chunkBytes     = 256 << 10
	writeBackBytes = 1 << 20
	// maxStreams bounds uploads, and downloads, and with them open files and memory.
	maxStreams = 256
)

func (d *disk) largePath(name block.ShardName) string { return d.path(largeDir, name.String()) }

// putLarge keeps a shard in a file of its own. body is its sums and then its bytes.
func (s *Store) putLarge(ctx context.Context, name block.ShardName, size int, c claim, body io.Reader) error {
	if err := s.claim(name); err != nil {
		return err
	}
	defer s.unclaim(name)
	if err := s.checkUnused(name); err != nil {
		return err
	}
	s.disk.promisedBytes.Add(int64(size))
	u := upload{store: s, header: header{kindBytes, size, name}, claim: c, promisedBytes: size, ticket: s.pacing.ticket()}
	defer func() { u.keepPromise(u.promisedBytes) }()
	err := s.disk.admitShards(0, c)
	if err != nil {
		return err
	}
	if u.file, err = s.disk.fileFor(size); err != nil {
		return err
	}
	defer s.disk.discard(u.file)
	if err := u.receive(ctx, body); err != nil {
		return err
	}
	if err := s.disk.sync(u.file.SyncData); err != nil {
		return err
	}
	return u.place()
}

// checkUnused asks the directory as well as the index, because the log hears of a shard before its link is
// tried, and must not be told another size for a file whose record it has lost.
func (s *Store) checkUnused(name block.ShardName) error {
	_, taken, err := s.lookUp(name)
	if err != nil {
		return err
	}
	if _, err = s.disk.fs.Stat(s.disk.largePath(name)); taken || err == nil {
		return errTaken(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// upload is a large shard on its way to the disk.
type upload struct {
	header
	store         *Store
	file          tempFile
	claim         claim
	promisedBytes int
	ticket        uint64
	checker       checker
	// front is the header and the sums. They share the first write, so that every write begins on a page.
	front   []byte
	written int
}

// keepPromise stops counting bytes that the file system now counts, or that will never come.
func (u *upload) keepPromise(bytes int) {
	u.promisedBytes -= bytes
	u.store.disk.promisedBytes.Add(-int64(bytes))
}

func (u *upload) receive(ctx context.Context, body io.Reader) error {
	sums := make([]byte, sumsBytes(u.size))
	if _, err := io.ReadFull(body, sums); err != nil {
		return u.cutShort(err)
	}
	u.checker, u.front = newChecker(u.name, u.size, 0, sums), append(u.append(nil, position{}), sums...)
	for u.written < u.recordBytes() {
		done, err := u.stepDirectly(ctx, body)
		if !done {
			err = u.stepThroughCache(ctx, body)
		}
		if err != nil {
			return err
		}
	}
	if n, _ := io.ReadFull(body, make([]byte, 1)); n > 0 {
		return errs.New(errs.Invalid, "shard %v is longer than the %d bytes announced", u.name, u.size)
	}
	return nil
}

// stepThroughCache takes the next step to the disk. If less is left, that is for the file's sync to do.
func (u *upload) stepThroughCache(ctx context.Context, body io.Reader) error {
	s := u.store
	bytes := s.pacing.stepBytes()
	end := u.written + bytes
	chunk, _ := s.chunks.Get().(*[chunkBytes]byte)
	defer s.chunks.Put(chunk)
	for u.written < min(end, u.recordBytes()) {
		err := u.step(body, chunk[:min(chunkBytes, u.recordBytes()-u.written)], func(data []byte) error {
			_, err := u.file.Write(data)
			return err
		})
		if err != nil {
			return err
		}
	}
	if u.written < end {
		return nil
	}
	return s.pacing.write(ctx, u.ticket, bytes, func() error {
		// The second waits for what the first has begun.
		return cmp.Or(s.disk.writeBack(u.file, end), s.disk.writeBack(u.file, end))
	})
}

// step fills a buffer with the next bytes of the record, checks them, and has them written.
func (u *upload) step(body io.Reader, buffer []byte, write func([]byte) error) error {
	front := copy(buffer, u.front)
	for part := range slices.Chunk(buffer[front:], chunkBytes) {
		if _, err := io.ReadFull(body, part); err != nil {
			return u.cutShort(err)
		}
		if !u.checker.check(part) {
			return errUnsound(u.name)
		}
	}
	if err := write(buffer); err != nil {
		return err
	}
	u.front, u.written = nil, u.written+len(buffer)
	u.keepPromise(len(buffer) - front)
	return nil
}

func (u *upload) cutShort(err error) error {
	return errs.New(errs.Invalid, "shard %v was cut short: %v", u.name, err)
}

// place gives the synced file its name. The log hears of it first: a crash in between then leaves a row
// without a file, which reads as no shard, where the other order would leave a file that nothing lists.
func (u *upload) place() error {
	s := u.store
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	logged := make(chan error, 1)
	s.appender.add(&parcel{
		entries: []entry{{header: header{kindFile, u.size, u.name}}}, records: make([]byte, headerBytes+endBytes),
		life: Lasting, claim: max(u.claim, asRepair), done: func(err error) { logged <- err },
	})
	if err := <-logged; err != nil {
		return err
	}
	if err := s.disk.fs.Link(u.file.path, s.disk.largePath(u.name)); errors.Is(err, fs.ErrExist) {
		return errTaken(u.name)
	} else if err != nil {
		return err
	}
	return s.disk.syncDir(s.disk.path(largeDir))
}

func errUnsound(name block.ShardName) error {
	return errs.New(errs.Invalid, "shard %v arrived with bytes that do not match its checksums", name)
}
