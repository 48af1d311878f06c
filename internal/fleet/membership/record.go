package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A record is a format byte, a message, and the CRC32C of both. Files and the bodies of greetings are records.
const (
	// Builds that recorded no formats wrote their files in wireFormat too. So they refuse a later build's directory, and theirs can be told.
	fileFormat     = 2
	wireFormat     = 1
	checksumBytes  = 4
	maxRecordBytes = 32 << 20
)

// ErrChecksum tells a damaged record from one that could not be read at all.
var ErrChecksum = errors.New("the record fails its checksum")

// ErrOlderFormat is for a sound record of an earlier build's.
var ErrOlderFormat = errors.New("it is of an older format")

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

func writeRecord(w io.Writer, format byte, m message) error {
	encoded, err := m.MarshalVT()
	if err != nil {
		return err
	}
	record := append([]byte{format}, encoded...)
	_, err = w.Write(binary.BigEndian.AppendUint32(record, checksum(record)))
	return err
}

// formatOf gives the identity of a directory that needs a level a format of its own. An earlier build, which would write a damaged
// record of the directory's formats anew, then still trips over that.
func formatOf(m message) (format, newest byte) {
	if identity, is := m.(*membershippb.Identity); is {
		return byte(fileFormat + max(identity.Level, level.One) - level.One), fileFormat + level.Newest - level.One
	}
	return fileFormat, fileFormat
}

func readRecord(r io.Reader, format byte, m message) error {
	record, err := io.ReadAll(io.LimitReader(r, maxRecordBytes))
	if err != nil {
		return err
	}
	end := len(record) - checksumBytes
	// Erased flash reads as 0xff, and four of those are their own checksum. So that is damage, and not a newer format.
	if end < 1 || record[0] == 0xff || checksum(record[:end]) != binary.BigEndian.Uint32(record[end:]) {
		return ErrChecksum
	}
	if record[0] < format {
		return ErrOlderFormat
	}
	if _, newest := formatOf(m); record[0] != format && (format != fileFormat || record[0] > newest) {
		return fmt.Errorf("the record has format %d, and this program reads only format %d", record[0], format)
	}
	return m.UnmarshalVT(record[1:end])
}

// SaveRecord replaces a file durably. A crash leaves either the old record or the new one.
func SaveRecord(fs vfs.FS, dir, name string, m message) error {
	path := fs.PathJoin(dir, name)
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	format, _ := formatOf(m)
	if err := errors.Join(writeRecord(file, format, m), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// LoadRecord reads what SaveRecord wrote.
func LoadRecord(fs vfs.FS, dir, name string, m message) error {
	path := fs.PathJoin(dir, name)
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(readRecord(file, fileFormat, m), file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
