package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const searchBytes = 1 << 20

// inherit takes over a file of an earlier process, whose sound records have just been counted. One that cannot be written
// stays inherited: a recovery can read it, but the leader is not told of it, and so sends its entries again.
func (c *chain) inherit(p *part, file io.ReaderAt) error {
	beyond, err := lastEntryFrom(file, p.bytes, c.group)
	if err != nil {
		return err
	}
	c.had = max(c.had, beyond)
	if p.kind != someRows {
		c.had = max(c.had, p.index)
	}
	if c.writeEndAgain(p) == nil {
		p.trusted = p.bytes
	}
	return nil
}

// writeEndAgain makes sure of what the last process may not have synced. A sync alone would not: one that has failed leaves
// the pages readable, and marks them clean.
func (c *chain) writeEndAgain(p *part) error {
	file, err := c.fs.OpenReadWrite(c.path(p), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	end := make([]byte, p.bytes-p.lastAt)
	if _, err := file.ReadAt(end, p.lastAt); err != nil {
		return err
	}
	// The kernel may have dropped such a page since it was first read.
	if _, _, err := firstRecord(end, c.group); err != nil {
		return err
	}
	if _, err := file.WriteAt(end, p.lastAt); err != nil {
		return err
	}
	return file.SyncData()
}

// lastEntryFrom returns the last entry that any sound record from an offset on would have backed up, or 0. Past the end of a part,
// such a record shows that what ended the part is damage, and no write that was cut short.
func lastEntryFrom(file io.ReaderAt, offset int64, group uint64) (last uint64, err error) {
	if _, err := file.ReadAt(make([]byte, 1), offset); errors.Is(err, io.EOF) {
		return 0, nil
	}
	mark, window := binary.LittleEndian.AppendUint64(nil, group), make([]byte, searchBytes)
	for {
		h, record, err := readRecord(file, offset, group, window)
		if err == nil {
			offset += int64(len(record))
			if h.kind != someRows {
				last = max(last, h.index)
			}
			continue
		} else if !errors.Is(err, errDamaged) {
			return 0, err
		}
		n, err := file.ReadAt(window, offset+groupAt+1)
		switch next := bytes.Index(window[:n], mark); {
		case next >= 0:
			offset += int64(next) + 1
		case errors.Is(err, io.EOF):
			return last, nil
		case err != nil:
			return 0, err
		default:
			offset += int64(n - len(mark))
		}
	}
}
