package tables

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// piecesFolder has a folder for each copy that is arriving in pieces. Open leaves it alone, so that a copy goes on after a restart.
	piecesFolder = "pieces"
	copyFormat   = "%016x-%016x"
	// A whole piece is named by its number and the Sum of its rows.
	pieceFormat = "%d-%016x-%016x-%d.sst"
	// pieceCategory is that of files that are written as fast as the disk takes them, but with no queue that a sync would wait behind.
	pieceCategory = vfs.DiskWriteCategory("piece")
)

// Copy names one moment's rows of a group, which arrive in ranges and in any order.
type Copy struct{ Group, Number uint64 }

func (db *DB) folderOf(c Copy) string {
	return db.disk.PathJoin(db.dir, piecesFolder, fmt.Sprintf(copyFormat, c.Group, c.Number))
}

// Copies returns those of which the disk has something.
func (db *DB) Copies() (copies []Copy, err error) {
	names, err := db.disk.FS.List(db.disk.PathJoin(db.dir, piecesFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var c Copy
		if _, err := fmt.Sscanf(name, copyFormat, &c.Group, &c.Number); err == nil {
			copies = append(copies, c)
		}
	}
	return copies, err
}

// DropCopy removes its pieces.
func (db *DB) DropCopy(c Copy) error { return db.disk.FS.RemoveAll(db.folderOf(c)) }

// Pieces returns the sums of those of a copy that are whole, by their numbers.
func (db *DB) Pieces(c Copy) (map[int]Sum, error) {
	names, err := db.disk.FS.List(db.folderOf(c))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	pieces := map[int]Sum{}
	for _, name := range names {
		number, sum := 0, Sum{}
		if _, err := fmt.Sscanf(name, pieceFormat, &number, &sum.Low, &sum.High, &sum.Rows); err == nil {
			pieces[number] = sum
		}
	}
	return pieces, nil
}

func (db *DB) pathOf(c Copy, number int, sum Sum) string {
	return db.disk.PathJoin(db.folderOf(c), fmt.Sprintf(pieceFormat, number, sum.Low, sum.High, sum.Rows))
}

// Piece gathers the rows of one range in one file. It is for one goroutine, and several may be written at once.
type Piece struct {
	of     Copy
	number int
	files  newFiles
	hasher Hasher
	sum    Sum
}

// Piece begins one. Close it, kept or not.
func (db *DB) Piece(of Copy, number int) *Piece {
	// Only a large group comes in pieces, so they are laid out as for large tables, whatever these have so far.
	files := newFiles{db: db, folder: importFolder, category: pieceCategory, level: len(db.options.Levels) - 1, compression: sstable.SnappyCompression, unfiltered: true}
	return &Piece{of: of, number: number, files: files}
}

// PutRaw adds a row as Frozen.Each gave it. Keys must rise.
func (p *Piece) PutRaw(key, raw []byte) error {
	if table := tableOf(key); table == 0 || table == endOfKeys || len(raw) == 0 {
		return fmt.Errorf("key %q is not that of a machine's row", key)
	}
	if len(p.files.paths) == 0 && p.files.db.layout.isHistory(key) {
		p.files.compression = packedCompression
	}
	p.files.set(p.of.Group, key, raw)
	if !p.files.db.IsPassing(key) {
		p.sum = p.sum.Plus(p.hasher.Of(key, raw))
	}
	return p.files.err
}

// Keep syncs the piece, and only then gives it the name that says that it is whole. A crash may still take that name away.
func (p *Piece) Keep() error {
	db := p.files.db
	if len(p.files.paths) == 0 && p.files.err == nil {
		p.files.err = p.files.begin()
	}
	if err := p.files.end(); err != nil {
		return err
	}
	if err := db.disk.FS.MkdirAll(db.folderOf(p.of), 0o750); err != nil {
		return err
	}
	return db.disk.FS.Rename(p.files.paths[0], db.pathOf(p.of, p.number, p.sum))
}

// Close removes a piece that was not kept.
func (p *Piece) Close() { p.files.close() }

// Take adds pieces of a copy, as Pieces returned them, after the rows that have been put. They are gone once the import is closed.
func (im *Import) Take(c Copy, pieces map[int]Sum) error {
	if err := im.files.end(); err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(pieces)) {
		im.files.paths = append(im.files.paths, im.db.pathOf(c, number, pieces[number])) // Pebble passes over one that is empty.
	}
	return nil
}
