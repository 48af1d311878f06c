package tables

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// importFileBytes bounds an import's memory, since a table's index and filter are built there.
const importFileBytes = 32 << 20

// Import gathers rows in files, and then puts them in place of all of a group's rows in one step.
type Import struct {
	db     *DB
	group  uint64
	paths  []string
	writer *sstable.Writer
	key    []byte
}

func (db *DB) importDir() string { return db.disk.PathJoin(db.dir, "import") }

// Import begins an import. Close it, committed or not.
func (db *DB) Import(group uint64) *Import { return &Import{db: db, group: group} }

// Put adds a row. Keys must rise.
func (im *Import) Put(key []byte, row Row) error {
	value, err := encode(nil, row)
	if err != nil {
		return err
	}
	return im.PutRaw(key, value)
}

// PutRaw adds a row as Cursor.Raw returned it. Keys must rise.
func (im *Import) PutRaw(key, value []byte) error {
	if len(key) > 0 && key[0] == endOfKeys {
		return fmt.Errorf("key %q lies outside a group's rows", key)
	}
	if im.writer == nil {
		if err := im.beginFile(); err != nil {
			return err
		}
	}
	im.key = appendKey(im.key[:0], im.group, key)
	if err := im.writer.Set(im.key, value); err != nil {
		return err
	}
	if im.writer.Raw().EstimatedSize() >= importFileBytes {
		return im.endFile()
	}
	return nil
}

func (im *Import) beginFile() error {
	db := im.db
	if err := db.disk.MkdirAll(db.importDir(), 0o750); err != nil {
		return err
	}
	path := db.disk.PathJoin(db.importDir(), fmt.Sprintf("%d.sst", db.imports.Add(1)))
	f, err := db.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	im.paths = append(im.paths, path)
	options := db.options.MakeWriterOptions(len(db.options.Levels)-1, db.options.FormatMajorVersion.MaxTableFormat())
	im.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(f), options)
	return nil
}

// endFile syncs the file as it closes it.
func (im *Import) endFile() error {
	writer := im.writer
	if writer == nil {
		return nil
	}
	im.writer = nil
	return writer.Close()
}

// Commit replaces the group's rows, durably. After a crash they are all old or all new.
// No batch of the group may be open.
func (im *Import) Commit() error {
	if err := im.endFile(); err != nil {
		return err
	}
	if err := im.db.enter(); err != nil {
		return err
	}
	defer im.db.users.Done()
	span := pebble.KeyRange{Start: appendKey(nil, im.group, nil), End: appendKey(nil, im.group, []byte{endOfKeys})}
	return im.db.replace(im.group, func() error {
		_, err := im.db.pebble.IngestAndExcise(context.Background(), im.paths, nil, nil, span)
		return err
	})
}

// Close removes the files that Commit has not taken. What it fails to remove goes at the next Open.
func (im *Import) Close() {
	_ = im.endFile()
	for _, path := range im.paths {
		_ = im.db.disk.Remove(path)
	}
	im.paths = nil
}
