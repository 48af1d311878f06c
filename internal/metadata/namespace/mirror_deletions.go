package namespace

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A skip brings only what differs between two versions. The source also remembers files that came and went between them (deletions.go),
// and all that its oldest version deleted. Those follow in pages. A mirror that is finished without them counts them as forgotten.

// maxDeletionKeyBytes is the longest key that a page can end at.
const maxDeletionKeyBytes = schema.NumberedBytes + names.MaxPathBytes

// deletionsForgotten returns the last version whose deletions may have left no row at all.
func deletionsForgotten(h *pb.Header) uint64 {
	if h.Mirror.GetLacksDeletions() {
		return h.Oldest
	}
	return h.DeletionsForgotten
}

// untoldDeletion ends the log of a path that the oldest version is not known to have changed. It is nil unless that version came
// from a source which could not tell all its changes, or they are too many to count.
func (t tree) untoldDeletion() *varvepb.LogEntry {
	h := t.header
	imported := h.Mirror != nil || slices.ContainsFunc(h.Gaps, func(gap *pb.Gap) bool { return gap.Recovery.Mirrored && gap.Recovery.LastVersion >= h.Oldest })
	if h.Level < level.Two || !imported || h.Oldest <= schema.VersionAfter(h, h.Origin) {
		return nil
	}
	entry, known := t.entry(h.Oldest), uint64(0)
	for range changesFrom(t.rows, schema.NumberKey(schema.Versions, h.Oldest), h.Oldest) {
		if known++; known == schema.MaxPageWork {
			break
		}
	}
	if known >= entry.GetChanges() {
		return nil
	}
	entry.Action = "perhaps deleted"
	return entry
}

type deletionPage struct {
	*varvepb.Deletions
	rows *tables.Reader
}

// feedDeletions goes through three tables in the order of their keys. Expiry only takes a deletion from the first to the second, and
// from either to the header, so none slips behind the pages.
func (q query) feedDeletions(upTo uint64, from []byte) (*varvepb.Deletions, error) {
	h := q.header
	if staged := h.StagedCommit.GetVersion(); staged != 0 && staged <= upTo {
		return nil, errBusy(names.VersionRef(staged))
	}
	oldestKept := min(h.Oldest, cmp.Or(h.OldestPin, schema.Never)-1)
	page := deletionPage{&varvepb.Deletions{UpTo: upTo, From: from, ForgottenUpTo: max(deletionsForgotten(h), oldestKept)}, q.rows}
	if page.addDeaths() && page.addForgotten() && upTo >= h.Oldest {
		page.addLastVersion()
	}
	return page.Deletions, nil
}

func (p deletionPage) goesOnAt(first []byte) []byte {
	return slices.MaxFunc([][]byte{first, p.From}, bytes.Compare)
}

func (p deletionPage) scan(table byte) *tables.Cursor {
	cursor := p.rows.ScanPrefix(schema.TableKey(table))
	cursor.Seek(p.goesOnAt(schema.TableKey(table)))
	return cursor
}

// endsBefore ends the page if it is full. One always gets past the key that it starts at.
func (p deletionPage) endsBefore(key []byte) bool {
	if (len(p.Listed) == MaxPieceChanges || schema.PageIsSpent(p.rows)) && !bytes.Equal(key, p.From) {
		p.Next = bytes.Clone(key)
	}
	return p.Next != nil
}

// addDeaths lists each path's last, and reports whether all had room.
func (p deletionPage) addDeaths() bool {
	dead := p.scan(schema.DeadFiles)
	defer dead.Close()
	for dead.Valid() {
		path := schema.PathOfDead(dead.Key())
		if p.endsBefore(schema.TextKey(schema.DeadFiles, path)) {
			return false
		}
		if death := lastDeath(p.rows, path, p.UpTo); death != 0 {
			p.Listed = append(p.Listed, &varvepb.Deletion{Path: path, Version: death})
		}
		dead.Seek(schema.AfterDeadFiles(path))
	}
	return true
}

func (p deletionPage) addForgotten() bool {
	cursor := p.scan(schema.Forgotten)
	defer cursor.Close()
	for ; cursor.Valid() && !p.endsBefore(cursor.Key()); cursor.Next() {
		row, where, scope := &pb.Forgotten{}, string(cursor.Key()[1:]), varvepb.Deletion_FOLDER
		if cursor.Read(row); strings.HasSuffix(where, underFolder) {
			scope = varvepb.Deletion_TREE
		}
		folder, _, _ := strings.Cut(where, inFolder)
		p.Listed = append(p.Listed, &varvepb.Deletion{Path: folder, Version: min(row.Version, p.UpTo), Scope: scope})
	}
	return p.Next == nil
}

func (p deletionPage) addLastVersion() {
	from := p.goesOnAt(schema.NumberKey(schema.Versions, p.UpTo))
	if !bytes.HasPrefix(from, schema.NumberKey(schema.Versions, p.UpTo)) {
		return
	}
	for _, changed := range changesFrom(p.rows, from, p.UpTo) {
		if p.endsBefore(schema.NumberTextKey(schema.Versions, p.UpTo, changed.Path)) {
			return
		}
		if changed.Deleted {
			p.Listed = append(p.Listed, &varvepb.Deletion{Path: strings.Clone(changed.Path), Version: p.UpTo})
		}
	}
}

// importDeletions takes any page that leaves out none before it.
func (s step) importDeletions(page *varvepb.Deletions) *pb.Result {
	h, m := s.Header, s.Header.Mirror
	switch err := checkDeletions(page); {
	case err != nil:
		return apply.Failed(err)
	case !m.LacksDeletions:
		return apply.Succeeded(h.Head)
	case s.commitsInPieces():
		return apply.Failed(errBusy("the mirror"))
	case page.UpTo != h.Oldest || bytes.Compare(page.From, m.DeletionsNext) > 0:
		return apply.Failed(errOutOfStep(h))
	}
	for _, d := range page.Listed {
		switch {
		case d.Scope == varvepb.Deletion_FILE:
			s.importDeletion(d.Path, d.Version)
		case !s.pins.before(d.Version):
		case d.Scope == varvepb.Deletion_FOLDER:
			s.forgetIn(d.Path, d.Version)
		default:
			s.forgetUnder(topFolderOf(d.Path), d.Version)
		}
	}
	h.DeletionsForgotten = max(h.DeletionsForgotten, min(page.ForgottenUpTo, h.Oldest))
	if len(page.Next) == 0 || bytes.Compare(page.Next, m.DeletionsNext) > 0 { // Another run may be ahead.
		m.LacksDeletions, m.DeletionsNext = len(page.Next) > 0, bytes.Clone(page.Next)
	}
	return apply.Succeeded(h.Head)
}

func checkDeletions(page *varvepb.Deletions) error {
	if page == nil || len(page.Listed) > MaxPieceChanges || len(page.Next) > maxDeletionKeyBytes {
		return errs.New(errs.Invalid, "import at most %d deletions at once, and say where they go on as the feed has", MaxPieceChanges)
	}
	for _, d := range page.Listed {
		check := names.CheckFolder
		if d.GetScope() == varvepb.Deletion_FILE && !isMarker(d.GetPath()) {
			check = names.CheckPath
		}
		if check(d.GetPath()) != nil || d.GetVersion() == 0 || d.Version > page.UpTo {
			return errs.New(errs.Invalid, "the deletion of %.200q is malformed", d.GetPath())
		}
	}
	return nil
}

// importDeletion passes over a path that the oldest version has, since that file's birth is a later change.
func (s step) importDeletion(path string, death uint64) {
	oldest := treeAt(s.Rows, s.Header, s.Header.Oldest)
	file, known := oldest.lastChange(path)
	if file != nil {
		return
	}
	if known < death && s.pins.before(death) {
		s.noteDeletion(path, death)
	}
	if death == oldest.at && !oldest.changedPath(path, death) {
		s.Batch.Put(schema.NumberTextKey(schema.Versions, death, path), &pb.Changed{Deleted: true})
	}
}
