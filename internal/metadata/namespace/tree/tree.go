package tree

import (
	"math"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// Unborn is the birth of a file that a transaction has written and not committed.
	Unborn = 1 << 63
	// TombstoneBirth is after every version, so that none sees a tombstone.
	TombstoneBirth = math.MaxUint64
)

// Tree is the namespace's files at one version, or as a transaction sees them. A file lies in one table
// while it lives and elsewhere once it is dead (dead_files.go), so reading the head never wades
// through history. Intents may lie over both.
type Tree struct {
	Rows    *tables.Reader
	Header  *pb.Header
	Version uint64
	// Folder is set for a folder's snapshot. The tree then has no path outside that.
	Folder string
	// Layers has the topmost first.
	Layers []Layer
	// OnlyLayers is set if no living or dead file lies under those.
	OnlyLayers bool
	// WithTombstones makes a walk visit every dead file, since no list of changes names those of expired versions.
	WithTombstones bool
	// Versions, if set, spares reading a row again for each version in it.
	Versions *VersionReader
	// Arena, if set, holds the files that are read.
	Arena *arena.Arena
}

// Layer is the intents of a transaction: the reader's own, or those of a commit that is still being folded.
// An intent of the second kind is the last thing that happened to its path, since a later commit to the
// path moves it into the tables first.
type Layer struct {
	Lease, Birth uint64
	UnixMs       int64
	// watch, if set, learns of every intent that is read.
	watch *Watch
}

// At returns the files at a version, which must be retained.
func At(rows *tables.Reader, h *pb.Header, version uint64) Tree {
	t := Tree{Rows: rows, Header: h, Version: version}
	if l := h.StagedCommit; l.GetVersion() != 0 && l.Version <= version {
		t.Layers = []Layer{{Lease: l.Lease, Birth: l.Version, UnixMs: l.UnixMs}}
	}
	return t
}

// Of returns a transaction's own writes over its base.
func Of(rows *tables.Reader, h *pb.Header, lease *pb.Lease) Tree {
	if pin := lease.Transaction.LayerOf; pin != nil {
		return layerTree(rows, h, pin, lease.Id)
	}
	t := At(rows, h, lease.Transaction.Base)
	if held := lease.Transaction; held.Kind == pb.Transaction_KIND_READ_ONLY && len(held.PinnedFolders) > 0 {
		t = AtFolder(rows, h, held.PinnedFolders[0])
	}
	t.Layers = append([]Layer{{Lease: lease.Id, Birth: Unborn}}, t.Layers...)
	return t
}

// Head returns the files at the newest version.
func (s *Step) Head() Tree {
	t := At(s.Rows, s.Header, s.Header.Head)
	t.Arena = s.Arena
	return t
}

// Has tells what a transaction reads from what it commits, which differ where a conflict was resolved.
func (l Layer) Has(intent *pb.Intent) bool {
	if l.Birth == Unborn {
		l.watch.note(intent.Written)
		return !intent.Implied
	}
	return !intent.Yields
}

// File has the time of its commit, or until then that of its write.
func (l Layer) File(intent *pb.Intent) *pb.File {
	if file := intent.File; file != nil {
		l = l.Maker(intent)
		file.Birth = l.Birth
		if l.Birth != Unborn {
			file.UnixMs = l.UnixMs
		}
	}
	return intent.File
}

// Maker returns the commit that made an intent's change. That is the layer's own, unless it was imported.
func (l Layer) Maker(intent *pb.Intent) Layer {
	if intent.ImportedVersion != 0 && l.Birth != Unborn {
		l.Birth, l.UnixMs = intent.ImportedVersion, intent.File.GetUnixMs()
	}
	return l
}

// Intent returns the topmost intent on a path, or nil.
func (t Tree) Intent(path string) (*pb.Intent, Layer) {
	for _, l := range t.Layers {
		if intent := (&pb.Intent{}); t.Rows.Get(schema.NumberTextKey(schema.Intents, l.Lease, path), intent) && l.Has(intent) {
			return intent, l
		}
	}
	return nil, Layer{}
}

// File returns what is at a path, or nil.
func (t Tree) File(path string) *pb.File {
	if !strings.HasPrefix(path, t.Folder) {
		return nil
	}
	if intent, l := t.Intent(path); intent != nil {
		return l.File(intent)
	}
	if t.OnlyLayers {
		return nil
	}
	living := t.livingFile(path)
	if living != nil && living.Birth <= t.Version {
		return living
	}
	return t.deadFile(path, living)
}

// livingFile returns what the table of files has at a path, or nil.
func (t Tree) livingFile(path string) (file *pb.File) {
	if t.Arena != nil {
		file = t.Arena.Files.New()
	} else {
		file = &pb.File{}
	}
	if !t.Rows.Get(schema.TextKey(schema.Files, path), t.Arena.Into(file)) {
		return nil
	}
	return file
}

// LastChange returns a path's file, and the last version up to this one that wrote or deleted it, as
// far as the rows remember. They remember every deletion since a base, but for those that deletions.go calls forgotten.
func (t Tree) LastChange(path string) (*pb.File, uint64) {
	if file := t.File(path); file != nil {
		return file, file.Birth
	}
	if intent, l := t.Intent(path); intent != nil && t.Rows.Get(schema.TextKey(schema.Files, path), &pb.File{}) {
		return nil, l.Birth
	}
	return nil, LastDeath(t.Rows, path, t.Version)
}

// LastDeath is 0 if no row has one up to that version.
func LastDeath(rows *tables.Reader, path string, upTo uint64) uint64 {
	dead := rows.Last(schema.DeadFileKey(path, 0), schema.DeadFileKey(path, upTo+1))
	defer dead.Close()
	if !dead.Valid() {
		return 0
	}
	return schema.DeathOf(dead.Key())
}

// changesTo returns how many paths the commits up to a retained version have changed.
func (t Tree) changesTo(version uint64) uint64 {
	if version == t.Header.Head {
		return t.Header.Changes
	}
	if version < t.Header.Oldest {
		pin := &pb.Pin{}
		t.Rows.Get(schema.NumberKey(schema.Pins, version), pin)
		return pin.Version.GetChangesBefore() + pin.Version.GetChanges()
	}
	return ReadVersion(t.Rows, schema.VersionAfter(t.Header, version)).GetChangesBefore()
}
