package check

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// tree is a namespace at one version, as varve.proto describes it.
type tree map[string]entry

type entry struct {
	version uint64
	content Content
}

// model holds the tree of every version from 0.
type model []tree

// holds reports whether the write's conditions are true at the version.
func (m model) holds(w *Write, at uint64) bool {
	for _, change := range w.Changes {
		if change.IfVersion != nil && *change.IfVersion != m[at][change.Path].version {
			return false
		}
	}
	return w.IfHead == nil || *w.IfHead == at
}

// finds reports whether all that the write must delete, copy or move exists in the tree.
func (m model) finds(w *Write, in tree) bool {
	for _, change := range w.Changes {
		if change.Content == nil && !isFolder(change.Path) && !isSheaf(change.Path) && len(m.sources(change, in)) == 0 {
			return false
		}
	}
	return true
}

// sources returns the files that a delete, copy or move acts on, by what follows the path that it names.
func (m model) sources(change Change, in tree) tree {
	from := change.From
	if from == "" {
		from = change.Path
	}
	found := tree{}
	if change.FromVersion >= uint64(len(m)) {
		return found
	}
	if change.FromVersion != 0 {
		in = m[change.FromVersion]
	}
	for path, file := range in {
		if rest, ok := strings.CutPrefix(path, from); ok && (rest == "" || isFolder(from)) {
			found[rest] = file
		}
	}
	return found
}

// apply returns the tree that the write makes out of another. In a transaction, the version is 0.
func (m model) apply(w *Write, before tree, version uint64) tree {
	after, written := maps.Clone(before), tree{}
	if !w.Ledger && !w.S3 {
		written[signaturePath] = entry{version: version}
	}
	for _, change := range w.Changes {
		if change.Content != nil {
			written[change.Path] = entry{version, *change.Content}
			continue
		}
		if change.Restore {
			after.restore(change.Path, m.sources(change, before), version)
			continue
		}
		for rest, file := range m.sources(change, before) {
			if change.From == "" {
				delete(after, change.Path+rest)
				continue
			}
			written[change.Path+rest] = entry{version, file.content}
			if change.Move {
				delete(after, change.From+rest)
			}
		}
	}
	maps.Copy(after, written)
	return after
}

// restore makes the folder hold just the files, and leaves alone those that do not differ.
func (t tree) restore(folder string, files tree, version uint64) {
	for path := range t {
		if rest, inside := strings.CutPrefix(path, folder); inside && !files.has(rest) {
			delete(t, path)
		}
	}
	for rest, file := range files {
		if !t.has(folder+rest) || !t[folder+rest].content.equals(file.content) {
			t[folder+rest] = entry{version, file.content}
		}
	}
}

func (t tree) has(path string) bool {
	_, ok := t[path]
	return ok
}

// equals goes by the blocks too, as ETags, diffs and restores do.
func (c Content) equals(other Content) bool {
	return c == other || slices.Equal(c.blockSizes(), other.blockSizes()) && bytes.Equal(c.Bytes(), other.Bytes())
}

func isFolder(path string) bool { return strings.HasSuffix(path, "/") }
