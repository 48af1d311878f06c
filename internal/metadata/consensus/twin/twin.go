// Package twin keeps one record in two files that have their room in advance, so that it can be saved on a full disk. They are
// overwritten in turn, so a torn write spares the last record. Each holds CRC 4 | length of the body 4 | number 8 | body.
//
// Its owner tells nobody of a record until both files have it, so one that is torn or damaged costs nothing. That goes for what
// a start has read too: after a failed sync Linux may keep a page that the disk lacks, and let later syncs succeed.
//
// A Log adds to such a record without writing it again.
package twin

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Files are the two of one record. They are for one goroutine at a time.
type Files struct {
	FS vfs.FS
	// Stem is their path, less "-0" or "-1".
	Stem string

	saves uint64  // the number of the newest record
	named [2]bool // the files whose names are known to outlast a loss of power
}

const (
	headerBytes = 16
	// roomBytes hold about 3,000 starts or notes.
	roomBytes = 64 << 10
	maxBytes  = 8 << 20
)

var errChecksum = errors.New("it fails its checksum")

func (t *Files) path(number uint64) string { return fmt.Sprint(t.Stem, "-", number%2) }

// Paths are those to read.
func (t *Files) Paths() []string { return []string{t.path(0), t.path(1)} }

// OlderPath is the one that the next save overwrites.
func (t *Files) OlderPath() string { return t.path(t.saves + 1) }

// HasRecord reports whether one has been read or saved.
func (t *Files) HasRecord() bool { return t.saves > 0 }

func readFile(files vfs.FS, path string, limitBytes int64) ([]byte, error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	b, err := io.ReadAll(io.LimitReader(f, limitBytes))
	return b, errors.Join(err, f.Close())
}

// Read returns the body in one of the files, which is empty if the file is only room. The next save follows it.
func (t *Files) Read(path string) (body []byte, err error) {
	file, err := readFile(t.FS, path, maxBytes)
	if err != nil {
		return nil, err
	}
	number, body, err := parse(file)
	t.saves = max(t.saves, number)
	return body, err
}

// parse reads the record that b begins with. Room is a record with no number and no body.
func parse(b []byte) (number uint64, body []byte, err error) {
	if len(b) < headerBytes {
		return 0, nil, fs.ErrNotExist // It was cut short, or never finished.
	}
	if [headerBytes]byte(b) == [headerBytes]byte{} {
		return 0, nil, nil
	}
	end := headerBytes + int64(binary.LittleEndian.Uint32(b[4:]))
	if end > int64(len(b)) || binary.LittleEndian.Uint32(b) != checksum(b[4:end]) {
		return 0, nil, errChecksum
	}
	return binary.LittleEndian.Uint64(b[8:]), b[headerBytes:end], nil
}

// format returns a record whose body has two parts.
func format(number uint64, head, rest []byte) []byte {
	length := len(head) + len(rest)
	b := binary.LittleEndian.AppendUint32(make([]byte, 4, wholePages(headerBytes+length)), uint32(length))
	b = append(append(binary.LittleEndian.AppendUint64(b, number), head...), rest...)
	binary.LittleEndian.PutUint32(b, checksum(b[4:]))
	return b
}

// Save writes the older file.
func (t *Files) Save(body []byte) error {
	return t.saveBy(func(path string, record []byte) error {
		_, err := t.overwrite(path, record, roomFor(len(record)))
		return err
	}, body)
}

// roomFor leaves a record room to become twice as long.
func roomFor(recordBytes int) int64 { return int64(max(roomBytes, 2*recordBytes)) }

// SaveAnew gives up the older file and makes it again, with no room to spare. A full file system that copies on write
// overwrites nothing, but can use the room that this frees.
func (t *Files) SaveAnew(body []byte) error {
	return t.saveBy(func(path string, record []byte) error {
		t.named[(t.saves+1)%2] = false
		err := t.FS.Remove(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// Some free the room only once the removal is durable.
		if err := t.syncFolder(); err != nil {
			return err
		}
		f, err := t.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(record, 0)
		return errors.Join(err, f.SyncData(), f.Close())
	}, body)
}

func (t *Files) saveBy(write func(path string, record []byte) error, body []byte) error {
	err := write(t.OlderPath(), format(t.saves+1, nil, body))
	if err == nil && !t.named[(t.saves+1)%2] {
		err = t.syncFolder()
	}
	if err == nil {
		t.saves++
		t.named[t.saves%2] = true
	}
	return err
}

// overwrite replaces the file's beginning. It makes the file so long, if the disk has the room, and returns how long it is.
func (t *Files) overwrite(path string, record []byte, wantedBytes int64) (fileBytes int64, err error) {
	f, err := t.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	fileBytes = extend(f, info.Size(), wantedBytes)
	if _, err := f.WriteAt(record, 0); err != nil {
		return 0, err
	}
	return fileBytes, f.SyncData()
}

// extend stops at a failure, since a record may fit without its room. It goes a page at a time, or Linux would cache the file
// in large units, and count a whole one as written for each small change.
func extend(f vfs.File, has, wanted int64) (fileBytes int64) {
	var zeros []byte
	for has < wanted {
		if zeros == nil {
			zeros = make([]byte, pageBytes)
		}
		n, err := f.WriteAt(zeros[has%pageBytes:], has)
		if err != nil {
			break
		}
		has += int64(n)
	}
	return has
}

func (t *Files) syncFolder() error {
	folder, err := t.FS.OpenDir(t.FS.PathDir(t.Stem))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }
