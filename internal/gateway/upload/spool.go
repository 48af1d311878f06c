package upload

import (
	"errors"
	"hash/crc32"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Spool is where a large block arrives if others' senders hold the memory for that, as slow ones do for minutes.
// An upload has one block there at a time, so the intake's shares also share out the disk.
type Spool struct {
	FS vfs.FS
	// Path is the name that each of its files has for a moment. They are gone when closed, or when the process ends.
	Path string
	// ReserveBytes of the disk are left free.
	ReserveBytes int64

	mu            sync.Mutex
	promisedBytes int64
}

// open returns an empty file with room for so many bytes, or nil if there is none to be had.
func (s *Spool) open(bytes int64) (file vfs.File, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	usage, err := s.FS.GetDiskUsage(s.FS.PathDir(s.Path))
	if err != nil || int64(usage.AvailBytes)-s.promisedBytes-bytes < s.ReserveBytes {
		return nil, nil
	}
	if file, err = s.FS.Create(s.Path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, nil
	}
	_ = s.FS.Remove(s.Path) // If it stays, the next takes its name.
	s.promisedBytes += bytes
	return file, func() {
		_ = file.Close() // Nothing more is wanted of it.
		s.mu.Lock()
		defer s.mu.Unlock()
		s.promisedBytes -= bytes
	}
}

// spooledBlock reads the rest of a large block that has been refused memory, and takes a buffer only once it has all come.
// From then on it is the stores that decide when that comes back, and not the sender. The block begins with all of `chunk`.
func (u *Upload) spooledBlock(content io.Reader, chunk []byte, ended bool, mostBytes int, refusal error) (*blockpb.Block, bool, error) {
	var file vfs.File
	var done func()
	if u.up.Spool != nil && u.ctx.Err() == nil {
		file, done = u.up.Spool.open(int64(mostBytes))
	}
	if file == nil {
		u.up.Limits.Refused.Buffers.Add(1)
		return nil, false, refusal
	}
	defer done()
	u.spooled = true
	// The block's hashes are made from what is read back, so they would vouch for whatever the disk had made of it.
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	n := 0
	for more := len(chunk); ; {
		_, err := io.MultiWriter(sum, file).Write(chunk[:more])
		if err != nil {
			return nil, false, errSpool(err)
		}
		if n += more; ended || n == mostBytes {
			break
		}
		if more, ended, err = fill(content, chunk[:min(len(chunk), mostBytes-n)]); err != nil {
			return nil, false, err
		}
	}
	scheme := u.scheme(n)
	buffer, err := u.buffer(scheme, n)
	if err != nil {
		return nil, false, err
	}
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, int64(n)), buffer[:n]); err != nil {
		return nil, false, errSpool(err)
	}
	if crc32.Checksum(buffer[:n], crc32.MakeTable(crc32.Castagnoli)) != sum.Sum32() {
		return nil, false, errSpool(errors.New("it reads back changed"))
	}
	b, err := u.writeLarge(buffer[:n], scheme, new(block.Hasher))
	return b, ended, err
}

func errSpool(err error) error {
	return errs.New(errs.Unavailable, "the gateway could not keep a block on its disk (%v); nothing was applied", err)
}
