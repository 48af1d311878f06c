package store

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
)

func (x *index) rowsOf(prefix string) (*pebble.Iterator, error) {
	return x.db.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte{prefix[0] + 1}})
}

// scan visits the keys with a prefix, in order from `from`, until visit returns false.
func (x *index) scan(prefix string, from []byte, visit func(key, row []byte) (bool, error)) error {
	rows, err := x.rowsOf(prefix)
	if err != nil {
		return err
	}
	for more := rows.SeekGE(from); more; more = more && rows.Next() {
		var row []byte
		if row, err = rows.ValueAndErr(); err != nil {
			break
		}
		more, err = visit(rows.Key(), row)
	}
	return x.checked(cmp.Or(rows.Close(), err))
}

// walk visits shards in order of name, from `from`, until visit returns false.
func (x *index) walk(from block.ShardName, visit func(block.ShardName, place) bool) error {
	if err := x.save(); err != nil {
		return err
	}
	var slice background.Slice
	return x.scan(runKeys, runKey(nil, runOf(from)), func(key, value []byte) (bool, error) {
		first, _ := block.ParseShardName(key[len(runKeys):])
		rows, err := parseRun(value)
		slice.GiveWay()
		for name, p := range rows.all(first) {
			if name.Compare(from) >= 0 && !visit(name, p) {
				return false, nil
			}
		}
		return err == nil, err
	})
}

func (x *index) newestStamp() (newest stamp, err error) {
	rows, err := x.rowsOf(trashKeys)
	if err != nil {
		return 0, err
	}
	if rows.Last() {
		newest = stampOf(rows.Key())
	}
	return newest, x.checked(rows.Close())
}

const (
	shrinkAfterRows = 1000
	// The index is rewritten whole once one of its keys in tombstoneParts is a tombstone, or lies above the last level and so may hide another.
	tombstoneParts = 16
)

// shrinkIfQuiet drops the rows of purged shards from the disk. Pebble does that only as more is written.
func (x *index) shrinkIfQuiet(ctx context.Context) error {
	if !x.disk.quiet.Load() || x.editedRows.Load() < shrinkAfterRows {
		return nil
	}
	x.editedRows.Store(0)
	flushed, err := x.flush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return nil
	}
	levels, err := x.db.SSTables(pebble.WithProperties())
	if err != nil {
		return x.checked(err)
	}
	var keys, tombstones, bytes uint64
	for level, tables := range levels {
		for _, table := range tables {
			keys += table.Properties.NumEntries
			if tombstones += table.Properties.NumDeletions; level < len(levels)-1 {
				tombstones += table.Properties.NumEntries
			}
			bytes += table.Size
		}
	}
	if tombstones*tombstoneParts <= keys {
		return nil
	}
	if int64(bytes) > x.disk.availableBytes() {
		x.editedRows.Store(shrinkAfterRows) // to come back when there is room for a second copy
		return nil
	}
	return x.checked(x.db.Compact(ctx, []byte{0}, []byte{0xff}, false))
}
