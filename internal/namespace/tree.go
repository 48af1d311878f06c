package namespace

import (
	"math"

	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/names"
	"github.com/tidewater-imaging/varve/internal/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// unborn is the birth of a file that a transaction has written and not committed.
	unborn = 1 << 63
	// ghostBirth is after every version, so that none sees a ghost.
	ghostBirth = math.MaxUint64
)

// resolve returns the retained version that a ref names.
func resolve(rows *tables.Reader, h *pb.Header, text string) (uint64, error) {
	ref, err := names.ParseRef(text)
	switch {
	case err != nil:
		return 0, err
	case ref.IsHead():
		return h.Head, nil
	case ref.Transaction != "":
		return 0, errs.New(errs.Invalid, "%s is a transaction, and a version is needed here", text)
	case ref.Snapshot != "":
		snapshot, err := readSnapshot(rows, ref.Snapshot)
		return snapshot.GetVersion(), err
	case ref.Version > h.Head:
		return 0, errs.New(errs.NotFound, "there is no version %d: the newest is %d", ref.Version, h.Head)
	case ref.Version < h.Oldest && !rows.Get(numberKey(tablePins, ref.Version), &pb.Pin{}):
		return 0, errs.New(errs.NotFound, "version %d has expired: versions are kept from %d on", ref.Version, h.Oldest)
	}
	return ref.Version, nil
}

// tree is the namespace's files at one version, or as a transaction sees them. A file lies in one table
// while it lives and in another once it is overwritten or deleted, so reading the head never wades
// through history. Intents may lie over both.
type tree struct {
	rows   *tables.Reader
	header *pb.Header
	at     uint64
	// layers has the topmost first.
	layers []layer
	// withGhosts makes a walk visit every dead file, since no list of changes names those of expired versions.
	withGhosts bool
}

// layer is the intents of a transaction: the reader's own, or those of a commit that is still landing.
// An intent of the second kind is the last thing that happened to its path, since a later commit to the
// path moves it into the tables first.
type layer struct {
	lease, birth uint64
	unixMs       int64
}

func treeAt(rows *tables.Reader, h *pb.Header, version uint64) tree {
	t := tree{rows: rows, header: h, at: version}
	if l := h.Landing; l.GetVersion() != 0 && l.Version <= version {
		t.layers = []layer{{l.Lease, l.Version, l.UnixMs}}
	}
	return t
}

// treeOf returns a transaction's own writes over its base.
func treeOf(rows *tables.Reader, h *pb.Header, lease *pb.Lease) tree {
	t := treeAt(rows, h, lease.Transaction.Base)
	t.layers = append([]layer{{lease.Id, unborn, lease.Transaction.BeganUnixMs}}, t.layers...)
	return t
}

func (s step) head() tree { return treeAt(s.rows, s.header, s.header.Head) }

func (l layer) file(intent *pb.Intent) *pb.File {
	if intent.File != nil {
		intent.File.Birth, intent.File.UnixMs = l.birth, l.unixMs
	}
	return intent.File
}

// intent returns the topmost intent on a path, or nil.
func (t tree) intent(path string) (*pb.Intent, layer) {
	for _, l := range t.layers {
		if intent := (&pb.Intent{}); t.rows.Get(numberTextKey(tableIntents, l.lease, path), intent) {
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
	if file := (&pb.File{}); t.rows.Get(textKey(tableFiles, path), file) && file.Birth <= t.at {
		return file
	}
	return t.deadFile(path)
}

// deadFile returns the file that a path had at this version, if that has since died.
func (t tree) deadFile(path string) *pb.File {
	if t.at == t.header.Head {
		return nil
	}
	dead := t.rows.Scan(deadFileKey(path, t.at+1), afterDeadFiles(path))
	defer dead.Close()
	if !dead.Valid() {
		return nil
	}
	return t.ifBorn(dead)
}

// ifBorn returns the file under a cursor, unless it came after this version.
func (t tree) ifBorn(cursor *tables.Cursor) *pb.File {
	file := &pb.File{}
	cursor.Read(file)
	if file.Birth > t.at {
		return nil
	}
	return file
}

// lastChange returns a path's file, and the last version up to this one that wrote or deleted it, as
// far as the rows remember. They remember every deletion since the oldest base.
func (t tree) lastChange(path string) (*pb.File, uint64) {
	if file := t.file(path); file != nil {
		return file, file.Birth
	}
	if intent, l := t.intent(path); intent != nil && t.rows.Get(textKey(tableFiles, path), &pb.File{}) {
		return nil, l.birth
	}
	dead := t.rows.Last(deadFileKey(path, 0), deadFileKey(path, t.at+1))
	defer dead.Close()
	if !dead.Valid() {
		return nil, 0
	}
	return nil, deathOf(dead.Key())
}

// changesTo returns how many paths the commits up to a retained version have changed.
func (t tree) changesTo(version uint64) uint64 {
	if version == t.header.Head {
		return t.header.Changes
	}
	if version < t.header.Oldest {
		pin := &pb.Pin{}
		t.rows.Get(numberKey(tablePins, version), pin)
		return pin.Version.GetChangesBefore() + pin.Version.GetChanges()
	}
	next := &pb.Version{}
	t.rows.Get(numberKey(tableVersions, version+1), next)
	return next.ChangesBefore
}
