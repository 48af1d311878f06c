package tables

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableEnding is what every table ends with: the number of its format, and Pebble's magic bytes. That format's footer has no checksum.
// The rest of it only leads to blocks, which have one. But another number makes Pebble read sound blocks in the wrong way, and panic.
const tableEnding = "\x04\x00\x00\x00" + "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"

// Open implements vfs.FS.
func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.failure() != nil {
		if f, err := d.spill.Open(d.PathBase(name)); err == nil {
			return f, nil
		}
	}
	f, err := d.patiently(func() (vfs.File, error) { return d.FS.Open(name, options...) })
	if err != nil || !isTable(name) {
		return f, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return tableReader{f, d, info.Size()}, nil
}

// tableReader has Pebble treat a table that was cut short, or has another ending, as it does a bad checksum.
type tableReader struct {
	vfs.File
	disk *disk
	size int64
}

func (t tableReader) ReadAt(p []byte, offset int64) (int, error) {
	began := time.Now()
	n, err := t.File.ReadAt(p, offset)
	if time.Since(began) >= diskTime {
		t.disk.slowReads.Add(1)
	}
	switch {
	case n < len(p) && errors.Is(err, io.EOF): // Pebble would try again for ever.
		err = fmt.Errorf("%w: the file ends before byte %d", pebble.ErrCorruption, offset+int64(len(p)))
	case offset+int64(n) == t.size && n >= len(tableEnding) && !bytes.HasSuffix(p[:n], []byte(tableEnding)):
		err = fmt.Errorf("%w: the file does not end as a table does", pebble.ErrCorruption)
	}
	return n, err
}
