package namespace

import (
	"math"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// unborn is the birth of a file that a transaction has written and not committed.
	unborn = 1 << 63
	// tombstoneBirth is after every version, so that none sees a tombstone.
	tombstoneBirth = math.MaxUint64
)

// tree is the namespace's files at one version, or as a transaction sees them. A file lies in one table
// while it lives and elsewhere once it is dead (dead_files.go), so reading the head never wades
// through history. Intents may lie over both.
type tree struct {
	rows   *tables.Reader
	header *pb.Header
	at     uint64
	// layers has the topmost first.
	layers []layer
	// withTombstones makes a walk visit every dead file, since no list of changes names those of expired versions.
	withTombstones bool
	// versions, if set, spares reading a row again for each version in it.
	versions *versionReader
	// arena, if set, holds the files that are read.
	arena *arena.Arena
}

// layer is the intents of a transaction: the reader's own, or those of a commit that is still being folded.
// An intent of the second kind is the last thing that happened to its path, since a later commit to the
// path moves it into the tables first.
type layer struct {
	lease, birth uint64
	unixMs       int64
	// watch, if set, learns of every intent that is read.
	watch *watch
}

func treeAt(rows *tables.Reader, h *pb.Header, version uint64) tree {
	t := tree{rows: rows, header: h, at: version}
	if l := h.StagedCommit; l.GetVersion() != 0 && l.Version <= version {
		t.layers = []layer{{lease: l.Lease, birth: l.Version, unixMs: l.UnixMs}}
	}
	return t
}

// treeOf returns a transaction's own writes over its base.
func treeOf(rows *tables.Reader, h *pb.Header, lease *pb.Lease) tree {
	t := treeAt(rows, h, lease.Transaction.Base)
	t.layers = append([]layer{{lease: lease.Id, birth: unborn}}, t.layers...)
	return t
}

func (s step) head() tree {
	t := treeAt(s.Rows, s.Header, s.Header.Head)
	t.arena = &s.arena
	return t
}

// has tells what a transaction reads from what it commits, which differ where a conflict was resolved.
func (l layer) has(intent *pb.Intent) bool {
	if l.birth == unborn {
		l.watch.note(intent.Written)
		return !intent.Implied
	}
	return !intent.Yields
}

// file has the time of its commit, or until then that of its write.
func (l layer) file(intent *pb.Intent) *pb.File {
	if file := intent.File; file != nil {
		l = l.maker(intent)
		if file.Birth = l.birth; l.birth != unborn {
			file.UnixMs = l.unixMs
		}
	}
	return intent.File
}

// maker returns the commit that made an intent's change. That is the layer's own, unless it was imported.
func (l layer) maker(intent *pb.Intent) layer {
	if intent.ImportedVersion != 0 && l.birth != unborn {
		l.birth, l.unixMs = intent.ImportedVersion, intent.File.GetUnixMs()
	}
	return l
}

// intent returns the topmost intent on a path, or nil.
func (t tree) intent(path string) (*pb.Intent, layer) {
	for _, l := range t.layers {
		if intent := (&pb.Intent{}); t.rows.Get(schema.NumberTextKey(schema.Intents, l.lease, path), intent) && l.has(intent) {
			return intent, l
		}
	}
	return nil, layer{}
}

// file returns what is at a path, or nil.
func (t tree) file(path string) *pb.File {
	if intent, l := t.intent(path); intent != nil {
		return l.file(intent)
	}
	living := t.livingFile(path)
	if living != nil && living.Birth <= t.at {
		return living
	}
	return t.deadFile(path, living)
}

// livingFile returns what the table of files has at a path, or nil.
func (t tree) livingFile(path string) (file *pb.File) {
	if t.arena != nil {
		file = t.arena.Files.New()
	} else {
		file = &pb.File{}
	}
	if !t.rows.Get(schema.TextKey(schema.Files, path), t.arena.Into(file)) {
		return nil
	}
	return file
}

// lastChange returns a path's file, and the last version up to this one that wrote or deleted it, as
// far as the rows remember. They remember every deletion since a base, but for those that deletions.go calls forgotten.
func (t tree) lastChange(path string) (*pb.File, uint64) {
	if file := t.file(path); file != nil {
		return file, file.Birth
	}
	if intent, l := t.intent(path); intent != nil && t.rows.Get(schema.TextKey(schema.Files, path), &pb.File{}) {
		return nil, l.birth
	}
	return nil, lastDeath(t.rows, path, t.at)
}

// lastDeath is 0 if no row has one up to that version.
func lastDeath(rows *tables.Reader, path string, upTo uint64) uint64 {
	dead := rows.Last(schema.DeadFileKey(path, 0), schema.DeadFileKey(path, upTo+1))
	defer dead.Close()
	if !dead.Valid() {
		return 0
	}
	return schema.DeathOf(dead.Key())
}

// changesTo returns how many paths the commits up to a retained version have changed.
func (t tree) changesTo(version uint64) uint64 {
	if version == t.header.Head {
		return t.header.Changes
	}
	if version < t.header.Oldest {
		pin := &pb.Pin{}
		t.rows.Get(schema.NumberKey(schema.Pins, version), pin)
		return pin.Version.GetChangesBefore() + pin.Version.GetChanges()
	}
	return readVersion(t.rows, schema.VersionAfter(t.header, version)).GetChangesBefore()
}
