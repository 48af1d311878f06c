package store

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	readerCount    = 16
	maxQueuedReads = 4 << 10
)

// shard is a record that is open for reading. The bounds on readers and streams, and maxIdleFiles,
// bound the open files. The store checks no sums here: the reader at the far end does.
type shard struct {
	file   vfs.File
	name   block.ShardName
	offset int64 // of the record in the file
	size   int
	disk   *disk
	// shared is nil if the file is the shard's own to close.
	shared *sharedFile
	own    bool // it is from openOwn
}

// openShard follows a record that moves. A segment is removed only after its rows have changed, so one that
// is gone although the row has stayed the same is lost. Once it is open, its removal does no harm.
func (s *Store) openShard(name block.ShardName) (*shard, error) { return s.openFor(name, false) }

// openFor shares even a large shard's file if it is for one small block, which costs less to read than the file does to open.
func (s *Store) openFor(name block.ShardName, smallBlock bool) (*shard, error) {
	var tried position
	for {
		p, found, err := s.lookUp(name)
		switch {
		case err != nil:
			return nil, err
		case !found:
			// A large shard outlives the loss of its record in the log, so the index does not have the last word.
			return s.disk.openLarge(name, unknownSize)
		case p.kind == kindFile && smallBlock:
			if sh, err := s.disk.openAt(name, p); err == nil {
				return &sh, nil
			}
			fallthrough
		case p.kind == kindFile:
			return s.disk.openLarge(name, p.size)
		case p.at == tried:
			return nil, errs.New(errs.Damaged, "the segment of shard %v is gone", name)
		case s.disk.accounts.account(p.at.segment).missing:
			return nil, errNoShard(name)
		}
		if sh, err := s.disk.openAt(name, p); !errors.Is(err, fs.ErrNotExist) {
			return &sh, err
		}
		tried = p.at
	}
}

// openAt opens the record that a row points to, in a shared file. That may have been removed a moment ago.
func (d *disk) openAt(name block.ShardName, p place) (shard, error) {
	id := fileID{segment: p.at.segment}
	if p.kind == kindFile {
		id, p.at = fileID{large: name}, position{}
	}
	shared, err := d.openShared(id)
	if errors.Is(err, fs.ErrNotExist) {
		return shard{}, err
	} else if err != nil {
		return shard{}, d.suspect(err)
	}
	return shard{shared.file, name, int64(p.at.offset), p.size, d, shared, false}, nil
}

func errNoShard(name block.ShardName) error {
	return errs.New(errs.NotFound, "the store has no shard %v", name)
}

// unknownSize has openLarge take the size from the file's header.
const unknownSize = -1

func (d *disk) openLarge(name block.ShardName, size int) (*shard, error) {
	sh, err := d.openOwn(name, size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoShard(name)
	} else if err != nil {
		return nil, d.suspect(err)
	}
	if size == unknownSize {
		if err := sh.readSize(); err != nil {
			sh.close()
			return nil, err
		}
	}
	return &sh, nil
}

func (sh *shard) close() {
	if sh.shared != nil {
		sh.disk.closeShared(sh.shared)
	} else {
		_ = sh.file.Close() // it was only read
	}
	if sh.own {
		sh.disk.spent.countReader(sh.name, -1)
	}
}

func (sh *shard) readSize() error {
	b := make([]byte, headerBytes)
	if err := sh.read(b, 0); err != nil {
		return err
	}
	h, understood := parseHeader(b)
	if !hasHeader(b, position{}) || !understood {
		return errs.New(errs.Damaged, "the header of shard %v is corrupt", sh.name)
	}
	sh.size = h.size
	return nil
}

// read fills b from an offset in the record.
func (sh *shard) read(b []byte, offset int) error {
	n, err := sh.file.ReadAt(b, sh.offset+int64(offset))
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return errs.New(errs.Damaged, "the file of shard %v is cut short", sh.name)
	case errors.Is(sh.disk.suspect(err), syscall.EIO):
		return sh.disk.verdict(errs.New(errs.Damaged, "the disk cannot read shard %v: %v", sh.name, err))
	}
	return err
}

func (sh *shard) readData(b []byte, offset int) error {
	return sh.read(b, headerBytes+sumsBytes(sh.size)+offset)
}

// readSums returns the sums of the pieces that cover a range, and where those pieces begin and end.
func (sh *shard) readSums(offset, length int) (sums []byte, start, end int, err error) {
	if offset+length > sh.size {
		return nil, 0, 0, errShort(sh.name, sh.size, offset+length)
	}
	start, end = cover(offset, length, sh.size)
	sums = make([]byte, sumsBytes(end-start))
	return sums, start, end, sh.read(sums, headerBytes+sumsBytes(start))
}

func errShort(name block.ShardName, size, wanted int) error {
	return errs.New(errs.Damaged, "shard %v has %d bytes, and %d were expected at least", name, size, wanted)
}
