package namespace

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A skip brings only what differs between two versions. The source also remembers files that came and went between them (tree/deletions.go),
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
	if (len(p.Listed) == schema.MaxPieceChanges || schema.PageIsSpent(p.rows)) && !bytes.Equal(key, p.From) {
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
		if death := tree.LastDeath(p.rows, path, p.UpTo); death != 0 {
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
		cursor.Read(row)
		if strings.HasSuffix(where, tree.UnderFolder) {
			scope = varvepb.Deletion_TREE
		}
		folder, _, _ := strings.Cut(where, tree.InFolder)
		p.Listed = append(p.Listed, &varvepb.Deletion{Path: folder, Version: min(row.Version, p.UpTo), Scope: scope})
	}
	return p.Next == nil
}

func (p deletionPage) addLastVersion() {
	from := p.goesOnAt(schema.NumberKey(schema.Versions, p.UpTo))
	if !bytes.HasPrefix(from, schema.NumberKey(schema.Versions, p.UpTo)) {
		return
	}
	for _, changed := range tree.ChangesFrom(p.rows, from, p.UpTo) {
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
			s.tree.ImportDeletion(d.Path, d.Version)
		case !s.pins.Before(d.Version):
		case d.Scope == varvepb.Deletion_FOLDER:
			s.tree.ForgetIn(d.Path, d.Version)
		default:
			s.tree.ForgetUnder(tree.TopFolderOf(d.Path), d.Version)
		}
	}
	h.DeletionsForgotten = max(h.DeletionsForgotten, min(page.ForgottenUpTo, h.Oldest))
	if len(page.Next) == 0 || bytes.Compare(page.Next, m.DeletionsNext) > 0 { // Another run may be ahead.
		m.LacksDeletions, m.DeletionsNext = len(page.Next) > 0, bytes.Clone(page.Next)
	}
	return apply.Succeeded(h.Head)
}

func checkDeletions(page *varvepb.Deletions) error {
	if page == nil || len(page.Listed) > schema.MaxPieceChanges || len(page.Next) > maxDeletionKeyBytes {
		return errs.New(errs.Invalid, "import at most %d deletions at once, and say where they go on as the feed has", schema.MaxPieceChanges)
	}
	for _, d := range page.Listed {
		check := names.CheckFolder
		if d.GetScope() == varvepb.Deletion_FILE && !tree.IsMarker(d.GetPath()) {
			check = names.CheckPath
		}
		if check(d.GetPath()) != nil || d.GetVersion() == 0 || d.Version > page.UpTo {
			return errs.New(errs.Invalid, "the deletion of %.200q is malformed", d.GetPath())
		}
	}
	return nil
}
