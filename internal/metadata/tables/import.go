package tables

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// importFileBytes bounds an import's memory, since a table's index and filter are built there.
const importFileBytes = 32 << 20

// Import gathers rows in files, and then puts them in place of all of a group's rows in one step.
type Import struct {
	db    *DB
	group uint64
	files newFiles
}

// Import begins an import. Close it, committed or not.
func (db *DB) Import(group uint64) *Import {
	return &Import{db: db, group: group, files: newFiles{db: db, folder: importFolder, category: vfs.WriteCategoryUnspecified, level: len(db.options.Levels) - 1}}
}

// Put adds a row. Keys must rise.
func (im *Import) Put(key []byte, row Row) error {
	value := make([]byte, 1+row.SizeVT())
	if err := encode(value, row); err != nil {
		return err
	}
	return im.PutRaw(key, value)
}

// PutRaw adds a row as Cursor.Raw returned it. Keys must rise.
func (im *Import) PutRaw(key, value []byte) error {
	if len(key) > 0 && key[0] == endOfKeys {
		return fmt.Errorf("key %q lies outside a group's rows", key)
	}
	im.files.set(im.group, key, value)
	im.files.endBeyond(importFileBytes)
	return im.files.err
}

// Commit replaces the group's rows, durably. After a crash they are all old or all new.
// No batch of the group may be open. It may have to flush first, which on a full or failing disk lasts until ctx ends.
func (im *Import) Commit(ctx context.Context) error {
	db := im.db
	if err := im.files.end(); err != nil {
		return err
	}
	if err := db.enter(); err != nil {
		return err
	}
	defer db.users.Done()
	// The old rows must not go back in time if the import fails, and the tables with it.
	if db.groupOf(im.group).hasUnsaved() {
		if err := db.writer.flush(ctx); err != nil {
			return err
		}
	}
	return db.writer.alone(im.replace)
}

// replace gives Pebble the new rows, and drops what memory and the redo log have of the old. It needs the writer's token.
func (im *Import) replace() error {
	g, w := im.db.groupOf(im.group), im.db.writer
	old, err := im.db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	defer old.Close()
	defer g.setReplaced(nil)
	inRedo, ended := g.setReplaced(old) > w.written, w.endGeneration()
	if inRedo {
		im.files.setChunk(redoKey(ended, im.group, 0), []byte{replacedChunk})
	}
	if err := im.files.ingest(groupRange(im.group)); err != nil {
		return err
	}
	if g.forget(); inRedo {
		w.logged(ended, 1)
	}
	return nil
}

// setReplaced returns the last generation in which the redo log has changes of the group.
func (g *group) setReplaced(old *pebble.Iterator) generation {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.replaced = old; old != nil {
		g.holdStored()
	}
	return g.redo.saved
}

// Close removes the files that Commit has not taken.
func (im *Import) Close() { im.files.close() }
