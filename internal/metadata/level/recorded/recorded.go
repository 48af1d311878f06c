// Package recorded replays logs that a released build has applied, and compares what comes of them. Only tests use it.
//
// A recording is never made again: if it fails, a rule has changed without asking for a higher level.
package recorded

import (
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

var otherFile = flag.String("recorded", "", "replay this recording in place of the package's own")

// Log is the life of one group. A recording is a list of them, in gob and zstd.
type Log struct {
	// Seed is the message from which the machine's package makes the first rows.
	Seed []byte
	// Origin and MirrorOf go with a namespace's Seed. In the root's logs of level 2, Origin is the level at which it was founded.
	Origin, MirrorOf uint64
	Entries          []Entry
	// Rows is the hash of all rows after the last entry.
	Rows uint64
}

// Entry is an entry, and what came of it.
type Entry struct {
	Index     uint64
	Data      []byte
	PieceWork int
	Sum       uint16
	// MaxTombstones is 0 for the machine's own.
	MaxTombstones uint64
	// IsQuery says that Data is a query, which was asked at logged time AskedMs.
	IsQuery bool
	AskedMs uint64
}

// Apply runs an entry, and writes all that it has changed. It returns its result, and all the bytes that must not change.
type Apply func(batch *tables.Batch, entry Entry) (result fmt.Stringer, outcome []byte)

// Found writes a group's first rows, and opens its machine.
type Found func(batch *tables.Batch, log Log) (Apply, error)

// Replay fails the test for each log of a recording that comes to anything else than it did.
func Replay(t *testing.T, path string, found Found) {
	if *otherFile != "" {
		path = *otherFile
	}
	logs, err := read(path)
	if err != nil || len(logs) == 0 {
		t.Fatalf("%s has %d logs: %v", path, len(logs), err)
	}
	for i, log := range logs {
		if err := log.replay(found); err != nil {
			t.Errorf("log %d: %v", i, err)
		}
	}
}

func read(path string) (logs []Log, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	plain, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	err = gob.NewDecoder(plain).Decode(&logs)
	return logs, err
}

func (l Log) replay(found Found) error {
	db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	if err != nil {
		return err
	}
	defer db.Close()
	batch := db.Batch(1)
	defer batch.Close()
	apply, err := found(batch, l)
	if err != nil {
		return err
	}
	for _, entry := range l.Entries {
		result, outcome := apply(batch, entry)
		if err := batch.Err(); err != nil {
			return err
		}
		switch {
		case uint16(xxh3.Hash(outcome)) == entry.Sum:
		case entry.IsQuery:
			return fmt.Errorf("a query after entry %d is not answered as it was: %.1000v", entry.Index, result)
		default:
			return fmt.Errorf("entry %d does not apply as it did: %.1000v", entry.Index, result)
		}
	}
	if sumOfRows(&batch.Reader) != l.Rows {
		return fmt.Errorf("the rows after entry %d are not what they were", l.Entries[len(l.Entries)-1].Index)
	}
	return nil
}

func sumOfRows(rows *tables.Reader) uint64 {
	sum, cursor := xxh3.New(), rows.Scan([]byte{1}, []byte{0xff})
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		fmt.Fprintf(sum, "%x %x\n", cursor.Key(), cursor.Raw())
	}
	return sum.Sum64()
}
