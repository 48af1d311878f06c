package tree

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// maxRecentChanges bounds the changes that are gathered in memory to spare a walk of the tree.
const maxRecentChanges = 50_000

// Walk visits, in order, every path under a prefix that has a row which could matter to its tree.
type Walk struct {
	Tree
	prefix       string
	intents      []*tables.Cursor // one for each layer
	living, dead *tables.Cursor

	// A folder may have far more dead files than there have been changes since this version. Once the
	// walk has wasted as many steps as those would take, it goes by them instead of by the dead.
	timeout int
	recent  []string
}

// Walk begins at a path. The caller must close it.
func (t Tree) Walk(prefix, from string) *Walk {
	prefix = t.confine(prefix)
	w := &Walk{Tree: t, prefix: prefix}
	scan := func(key func(string) []byte) *tables.Cursor {
		return t.Rows.Scan(key(max(prefix, from)), tables.After(key(prefix)))
	}
	if from > prefix && !strings.HasPrefix(from, prefix) {
		from = string(tables.After([]byte(prefix)))
	}
	w.living = scan(func(path string) []byte { return schema.TextKey(schema.Files, path) })
	for _, l := range t.Layers {
		w.intents = append(w.intents, scan(func(path string) []byte { return schema.NumberTextKey(schema.Intents, l.Lease, path) }))
	}
	if t.OnlyLayers {
		w.living.Close()
		w.living = t.Rows.ScanPrefix(schema.TextKey(schema.Files, historyMark)) // No path has that byte.
	} else if t.Version < t.Header.Head {
		w.dead = scan(func(path string) []byte { return schema.TextKey(schema.DeadFiles, path) })
		if changes := t.Header.Changes - t.changesTo(t.Version); changes <= maxRecentChanges && !t.WithTombstones {
			w.timeout = 1 + int(changes)/4
		}
	}
	return w
}

// Close ends its cursors.
func (w *Walk) Close() {
	for _, cursor := range append(w.intents, w.living, w.dead) {
		if cursor != nil {
			cursor.Close()
		}
	}
}

// SkipTo moves on to the first path at or after the given one.
func (w *Walk) SkipTo(path string) {
	w.living.Seek(schema.TextKey(schema.Files, path))
	for i, cursor := range w.intents {
		cursor.Seek(schema.NumberTextKey(schema.Intents, w.Layers[i].Lease, path))
	}
	if w.dead != nil {
		w.dead.Seek(schema.TextKey(schema.DeadFiles, path))
	}
	first, _ := slices.BinarySearch(w.recent, path)
	w.recent = w.recent[first:]
}

// PathOf returns the key under a cursor without so many bytes at each end, or "" past the last.
func PathOf(cursor *tables.Cursor, before, after int) string {
	if !cursor.Valid() {
		return ""
	}
	key := cursor.Key()
	return string(key[before : len(key)-after])
}

func (w *Walk) deadPath() string {
	if w.dead != nil {
		return PathOf(w.dead, 1, schema.DeathBytes)
	}
	if len(w.recent) > 0 {
		return w.recent[0]
	}
	return ""
}

// least takes "" to be after every path.
func least(a, b string) string {
	if a == "" || b != "" && b < a {
		return b
	}
	return a
}

// Peek returns the next path, or "" at the end.
func (w *Walk) Peek() string {
	path := least(PathOf(w.living, 1, 0), w.deadPath())
	for _, cursor := range w.intents {
		path = least(path, PathOf(cursor, schema.NumberedBytes, 0))
	}
	return path
}

// Take passes a path, which is not beyond the next, and returns its file, or nil if it has none in this tree.
func (w *Walk) Take(path string) (file *pb.File) {
	decided := false
	for i, cursor := range w.intents {
		if PathOf(cursor, schema.NumberedBytes, 0) == path {
			if intent := (&pb.Intent{}); !decided {
				cursor.Read(intent)
				decided = w.Layers[i].Has(intent)
				if decided {
					file = w.Layers[i].File(intent)
				}
			}
			cursor.Next()
		}
	}
	if PathOf(w.living, 1, 0) == path {
		if !decided {
			file = w.fileOrEarlier(path, w.living)
			decided = file != nil
		}
		w.living.Next()
	}
	if w.deadPath() == path {
		if dead := w.takeDead(path, decided); !decided {
			file = dead
		}
	}
	return file
}

func (w *Walk) takeDead(path string, decided bool) (file *pb.File) {
	if w.dead == nil {
		w.recent = w.recent[1:]
		if !decided {
			file = w.deadFile(path, nil)
		}
		return file
	}
	if !decided {
		w.dead.Seek(schema.DeadFileKey(path, w.Version+1))
		if w.deadPath() == path {
			file = w.fileOrEarlier(path, w.dead)
		}
	}
	w.dead.Seek(schema.AfterDeadFiles(path))
	if !decided && file == nil && w.timeout > 0 {
		w.timeout--
		if w.timeout == 0 {
			if recent, few := w.changedPaths(w.Version, w.Header.Head, w.prefix, path+"\x00"); few {
				w.dead.Close()
				w.dead, w.recent = nil, recent
			}
		}
	}
	return file
}

// changedPaths returns, in order, paths that include all where two retained versions differ, unless they
// are too many: the ones under a prefix, from one on. It lacks those that a staged commit has yet to
// move into the tables.
func (t Tree) changedPaths(after, upTo uint64, prefix, from string) (paths []string, few bool) {
	if covered := max(after, t.Header.Oldest); covered < upTo && t.changesTo(upTo)-t.changesTo(covered) > maxRecentChanges {
		return nil, false
	}
	found, seen := map[string]struct{}{}, 0
	note := func(path string) (room bool) {
		seen++
		if path >= from && strings.HasPrefix(path, prefix) {
			found[strings.Clone(path)] = struct{}{}
		}
		return seen <= maxRecentChanges
	}
	for _, table := range []byte{schema.Traces, schema.Kept} {
		expired := t.Rows.Scan(schema.NumberKey(table, after+1), schema.NumberKey(table, upTo+1))
		for expired.Valid() && note(PathOf(expired, schema.NumberedBytes, 0)) {
			expired.Next()
		}
		expired.Close()
	}
	first := slices.MaxFunc([][]byte{schema.NumberKey(schema.Versions, after+1), t.Header.DisposedTo}, bytes.Compare)
	for _, changed := range ChangesFrom(t.Rows, first, upTo) {
		if !note(changed.Path) {
			break
		}
	}
	return slices.Sorted(maps.Keys(found)), seen <= maxRecentChanges
}

// Compare visits in order, from a path on, every path under a prefix where two trees may differ, with the
// file of each, for as long as visit returns true. Its cost follows the changes between them if those
// are few, and otherwise the size of the trees.
func Compare(a, b Tree, prefix, from string, visit func(path string, inA, inB *pb.File) bool) {
	prefix = a.confine(b.confine(prefix)) // What one of them cannot see is not known to differ.
	paths, few := differing(a, b, prefix, from)
	for _, path := range paths {
		if !visit(path, a.File(path), b.File(path)) {
			return
		}
	}
	if !few {
		WalkBoth(a, b, prefix, from, visit)
	}
}

// WalkBoth is compare at the cost of the trees' size. It also visits the paths where they are the same.
func WalkBoth(a, b Tree, prefix, from string, visit func(path string, inA, inB *pb.File) bool) {
	walkA, walkB := a.Walk(prefix, from), b.Walk(prefix, from)
	defer walkA.Close()
	defer walkB.Close()
	for {
		path := least(walkA.Peek(), walkB.Peek())
		if path == "" || !visit(path, walkA.Take(path), walkB.Take(path)) {
			return
		}
	}
}

// differing returns the paths that have changed between two trees' versions or have an intent in either.
func differing(a, b Tree, prefix, from string) (paths []string, few bool) {
	if a.lacksTraces() || b.lacksTraces() {
		return nil, false
	}
	after, upTo := min(a.Version, b.Version), max(a.Version, b.Version)
	changed, few := a.changedPaths(after, upTo, prefix, from)
	if !few {
		return nil, false
	}
	for _, l := range slices.Concat(a.Layers, b.Layers) {
		if l.Birth <= after {
			continue // It lies under both.
		}
		intents := a.Rows.ScanPrefix(schema.NumberTextKey(schema.Intents, l.Lease, prefix))
		intents.Seek(schema.NumberTextKey(schema.Intents, l.Lease, from))
		for ; intents.Valid() && len(paths) <= maxRecentChanges; intents.Next() {
			paths = append(paths, PathOf(intents, schema.NumberedBytes, 0))
		}
		intents.Close()
		if len(paths) > maxRecentChanges {
			return nil, false
		}
	}
	paths = append(paths, changed...)
	slices.Sort(paths)
	return slices.Compact(paths), true
}

// SameContent reports whether two files, either of which may be nil, hold the same.
func SameContent(a, b *pb.File) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.ContentType == b.ContentType && slices.Equal(a.Metadata, b.Metadata) && slices.Equal(a.Object.GetHeaders(), b.Object.GetHeaders()) &&
		sameBytes(a, b)
}

func sameBytes(a, b *pb.File) bool {
	return slices.EqualFunc(a.Blocks, b.Blocks, func(x, y *blockpb.Block) bool { return bytes.Equal(x.Sha256, y.Sha256) })
}

// WalkAllPaths also visits the paths that have only dead files.
func (t Tree) WalkAllPaths(prefix, from string) *Walk {
	t.WithTombstones, prefix = true, t.confine(prefix)
	w := t.Walk(prefix, from)
	if w.dead == nil && !t.OnlyLayers {
		w.dead = t.Rows.Scan(schema.TextKey(schema.DeadFiles, prefix), tables.After(schema.TextKey(schema.DeadFiles, prefix)))
		w.dead.Seek(schema.TextKey(schema.DeadFiles, max(prefix, from)))
	}
	return w
}

// IsEmpty reports whether the head, with no intents over it, has no file under a folder.
func (t Tree) IsEmpty(folder string) bool { return t.First(folder) == "" }

func (t Tree) First(folder string) (path string) {
	w := t.Walk(folder, "")
	defer w.Close()
	return w.Peek()
}
