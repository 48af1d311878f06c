package tree

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file adds up the dead files, by their folders and by what keeps them (journal 393). No commit pays for that: it goes through
// the changes that killed them, a page at a time. Expiry moves a change from the table of versions to that of the kept files, and
// both are in the order of (version, path). So one place serves for both, and no file is counted twice while expiry goes on.

const (
	// One row of history may list a thousand changes, so a page is bounded by those too.
	changesPerUsagePage = 200_000
	foldersPerUsagePage = 10_000
)

// usagePage is a page in the making.
type usagePage struct {
	Tree
	*varvepb.MeasureHistoryResponse
	folder  string
	seen    int
	folders map[string]*varvepb.FolderHistory
	// scopes has the snapshots by their folders, which for most is "".
	scopes map[string]*snapshotScope
	// thinned is the last that was looked up: the newest kept version before thinnedBefore.
	thinned, thinnedBefore uint64
}

// snapshotScope is the snapshots of one folder, in the order of their versions. A file lies in a run of them.
type snapshotScope struct {
	listed []*varvepb.SnapshotHistory
	// steps are how much more each has than the one before it. Sums wrap round, so to add a negative is to subtract.
	steps []uint64
}

// MeasureHistory takes the head.
func (t Tree) MeasureHistory(q *varvepb.MeasureHistoryRequest) (*varvepb.MeasureHistoryResponse, error) {
	if err := names.CheckFolder(q.GetFolder()); err != nil {
		return nil, err
	}
	from := q.GetFrom()
	if len(from) > 0 && len(from) < schema.NumberedBytes-1 {
		return nil, errs.New(errs.Invalid, "`from` is not the `next` of a page")
	} else if len(from) == 0 {
		from = make([]byte, schema.NumberedBytes-1)
	}
	p := &usagePage{Tree: t, folder: q.GetFolder(), folders: map[string]*varvepb.FolderHistory{}}
	p.MeasureHistoryResponse = &varvepb.MeasureHistoryResponse{UpTo: min(cmp.Or(q.GetUpTo(), t.Version), t.Version)}
	t.Rows.Uncounted(p.loadSnapshots)
	if p.addKept(from) {
		p.addChanges(from)
	}
	p.finish()
	return p.MeasureHistoryResponse, nil
}

func (p *usagePage) loadSnapshots() {
	p.scopes = map[string]*snapshotScope{}
	cursor := p.Rows.ScanPrefix(schema.TableKey(schema.Snapshots))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		snapshot := &pb.Snapshot{}
		cursor.Read(snapshot)
		hasLayer := snapshot.Folder != "" && LayerOf(p.Rows, &pb.FolderPin{Version: snapshot.Version, Folder: snapshot.Folder}) != 0
		if snapshot.Deleted || hasLayer {
			continue
		}
		scope := cmp.Or(p.scopes[snapshot.Folder], &snapshotScope{steps: []uint64{0}})
		scope.listed = append(scope.listed, &varvepb.SnapshotHistory{Name: PathOf(cursor, 1, 0), Version: snapshot.Version})
		scope.steps, p.scopes[snapshot.Folder] = append(scope.steps, 0), scope
	}
	for _, scope := range p.scopes {
		slices.SortStableFunc(scope.listed, func(a, b *varvepb.SnapshotHistory) int { return cmp.Compare(a.Version, b.Version) })
	}
}

// addKept reports whether the page had room for all.
func (p *usagePage) addKept(from []byte) bool {
	cursor := p.Rows.Scan(schema.TextKey(schema.Kept, from), tables.After(schema.TableKey(schema.Kept)))
	defer cursor.Close()
	r := &changeReader{rows: p.Rows}
	for ; cursor.Valid() && schema.NumberOf(cursor.Key()) <= p.UpTo; cursor.Next() {
		if !p.add(schema.NumberOf(cursor.Key()), r.readRow(cursor)) {
			return false
		}
	}
	return true
}

func (p *usagePage) addChanges(from []byte) {
	first := slices.MaxFunc([][]byte{schema.TextKey(schema.Versions, from), FirstUndisposed(p.Header)}, bytes.Compare)
	for version, changed := range ChangesFrom(p.Rows, first, p.UpTo) {
		if !p.add(version, changed) {
			return
		}
	}
}

// add ends the page before a change, if it is full. One always gets past the change that it starts at.
func (p *usagePage) add(death uint64, dead *pb.Changed) (room bool) {
	full := p.seen == changesPerUsagePage || len(p.folders) == foldersPerUsagePage || schema.PageIsSpent(p.Rows)
	if full && p.seen > 0 {
		p.Next = schema.NumberTextKey(schema.Versions, death, dead.Path)[1:]
		return false
	}
	p.seen++
	if dead.Birth == 0 || dead.Birth == TombstoneBirth || !strings.HasPrefix(dead.Path, p.folder) || IsMarker(dead.Path) {
		return true
	}
	size, sums := sizeOfDead(dead), p.sumsFor(dead.Path)
	sums.Files++
	switch {
	case p.addToSnapshots(dead.Path, dead.Birth, death, size):
		sums.SnapshotBytes += size
	case death > p.Header.Oldest:
		sums.RetainedBytes += size
	case p.keptBefore(death) >= dead.Birth:
		sums.ThinnedBytes += size
	default:
		sums.OtherBytes += size
	}
	return true
}

func sizeOfDead(dead *pb.Changed) uint64 {
	const fieldSize = 2
	for f := (schema.Fields{Rest: dead.File}); f.Next() && f.Number <= fieldSize; {
		if f.Number == fieldSize {
			return f.Value
		}
	}
	return dead.Size
}

// sumsFor returns those of the folder that lies just under the one asked for, or of that itself.
func (p *usagePage) sumsFor(path string) *varvepb.FolderHistory {
	folder := path[:len(p.folder)+strings.IndexByte(path[len(p.folder):], '/')+1]
	sums := p.folders[folder]
	if sums == nil {
		sums = &varvepb.FolderHistory{Path: strings.Clone(folder)}
		p.folders[sums.Path] = sums
	}
	return sums
}

// keptBefore is asked for rising versions, and so reads a row only as it passes one that is kept.
func (p *usagePage) keptBefore(version uint64) uint64 {
	if p.Header.Thinning != nil && version > p.thinnedBefore {
		p.thinned, p.thinnedBefore = KeptUpTo(p.Rows, p.Header, version-1), keptAfter(p.Rows, p.Header, version-1)
	}
	return p.thinned
}

// addToSnapshots reports whether any has the file.
func (p *usagePage) addToSnapshots(path string, birth, death, size uint64) bool {
	var last *varvepb.SnapshotHistory
	holders := 0
	for end := 0; end <= len(path) && len(p.scopes) > 0; end++ {
		if end > 0 && path[end-1] != '/' {
			continue
		}
		scope := p.scopes[path[:end]]
		if scope == nil {
			continue
		}
		first, after := scope.firstFrom(birth), scope.firstFrom(death)
		if first < after {
			scope.steps[first] += size
			scope.steps[after] -= size
			last, holders = scope.listed[first], holders+after-first
		}
	}
	if holders == 1 {
		last.OwnBytes += size
	}
	return holders > 0
}

func (s *snapshotScope) firstFrom(version uint64) int {
	i, _ := slices.BinarySearchFunc(s.listed, version, func(a *varvepb.SnapshotHistory, v uint64) int { return cmp.Compare(a.Version, v) })
	return i
}

// finish puts all in order, since another replica must give the same answer.
func (p *usagePage) finish() {
	for _, folder := range slices.Sorted(maps.Keys(p.folders)) {
		p.Folders = append(p.Folders, p.folders[folder])
	}
	for _, folder := range slices.Sorted(maps.Keys(p.scopes)) {
		scope, bytes := p.scopes[folder], uint64(0)
		for i, snapshot := range scope.listed {
			bytes += scope.steps[i]
			snapshot.Bytes = bytes
			if bytes > 0 {
				p.Snapshots = append(p.Snapshots, snapshot)
			}
		}
	}
}
