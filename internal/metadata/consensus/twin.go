package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A twin is one record in two files that have their room in advance, so that it can be saved on a full disk. They are
// overwritten in turn, so a torn write spares the last record. Each holds CRC 4 | length of the body 4 | number 8 | body.
//
// Nobody is told of a record until both files have it, so one that is torn or damaged costs nothing. That goes for what a start
// has read too: after a failed sync Linux may keep a page that the disk lacks, and let later syncs succeed.
type twin struct {
	fs   vfs.FS
	stem string

	saves uint64  // the number of the newest record
	named [2]bool // the files whose names are known to outlast a loss of power
}

const (
	twinHeaderBytes = 16
	// twinRoomBytes hold about 3,000 starts or notes.
	twinRoomBytes = 64 << 10
	maxTwinBytes  = 8 << 20
)

var errTwinChecksum = errors.New("it fails its checksum")

func (t *twin) path(number uint64) string { return fmt.Sprint(t.stem, "-", number%2) }

func readFile(files vfs.FS, path string) ([]byte, error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	b, err := io.ReadAll(io.LimitReader(f, maxTwinBytes))
	return b, errors.Join(err, f.Close())
}

// read returns the body in one of the files, which is empty if the file is only room. The next save follows it.
func (t *twin) read(path string) (body []byte, err error) {
	b, err := readFile(t.fs, path)
	if err == nil && len(b) < twinHeaderBytes {
		err = fs.ErrNotExist // It was cut short, or never finished.
	}
	if err != nil || [twinHeaderBytes]byte(b) == [twinHeaderBytes]byte{} {
		return nil, err
	}
	end := twinHeaderBytes + int64(binary.LittleEndian.Uint32(b[4:]))
	if end > int64(len(b)) || binary.LittleEndian.Uint32(b) != checksum(b[4:end]) {
		return nil, errTwinChecksum
	}
	t.saves = max(t.saves, binary.LittleEndian.Uint64(b[8:]))
	return b[twinHeaderBytes:end], nil
}

// save writes the older file.
func (t *twin) save(body []byte) error { return t.saveBy(t.write, body) }

// saveAnew gives up the older file and makes it again, with no room to spare. A full file system that copies on write
// overwrites nothing, but can use the room that this frees.
func (t *twin) saveAnew(body []byte) error {
	return t.saveBy(func(path string, record []byte) error {
		t.named[(t.saves+1)%2] = false
		if err := ignoreMissing(t.fs.Remove(path)); err != nil {
			return err
		}
		// Some free the room only once the removal is durable.
		if err := syncDir(t.fs, t.fs.PathDir(t.stem)); err != nil {
			return err
		}
		f, err := t.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(record, 0)
		return errors.Join(err, f.SyncData(), f.Close())
	}, body)
}

func (t *twin) saveBy(write func(path string, record []byte) error, body []byte) error {
	b := binary.LittleEndian.AppendUint32(make([]byte, 4, twinHeaderBytes+len(body)), uint32(len(body)))
	b = append(binary.LittleEndian.AppendUint64(b, t.saves+1), body...)
	binary.LittleEndian.PutUint32(b, checksum(b[4:]))
	err := write(t.path(t.saves+1), b)
	if err == nil && !t.named[(t.saves+1)%2] {
		err = syncDir(t.fs, t.fs.PathDir(t.stem))
	}
	if err == nil {
		t.saves++
		t.named[t.saves%2] = true
	}
	return err
}

// write overwrites the file's beginning. It adds room for a record twice as long, if the disk has that.
func (t *twin) write(path string, record []byte) (err error) {
	f, err := t.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if has, room := info.Size(), int64(max(twinRoomBytes, 2*len(record))); has < room {
		_, _ = f.WriteAt(make([]byte, room-has), has) // The record may fit without it.
	}
	if len(record) > 0 {
		if _, err := f.WriteAt(record, 0); err != nil {
			return err
		}
	}
	return f.SyncData()
}
