package namespace

import (
	"cmp"
	"encoding/hex"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// feedPage is an answer in the making. It holds about what one entry can import.
type feedPage struct {
	*varvepb.FeedResponse
	rows           *tables.Reader
	changes, bytes int
	writtenAfter   *uint64
	// withTickets is set if the gateway will read no block now, and so can be told of many, and of large ones.
	withTickets bool
	// blocks is nil below level 2, which tells no block's protection.
	blocks *blocks.Cache
}

// feed gives versions in order. It keeps nothing for its reader, whose place is a version and a path.
func (q query) feed(asked *varvepb.FeedRequest) (*varvepb.FeedResponse, error) {
	page, err := q.readFeed(asked)
	for _, version := range page.GetVersions() {
		// A branch's page has the entry of its base, which is not imported.
		if len(version.Entry.GetLabels()) > 0 && !asked.GetTakesLabels() && !q.answer.Branch {
			return nil, ErrWouldDropLabels(names.VersionRef(version.Entry.Version))
		}
	}
	return page, err
}

// ErrWouldDropLabels refuses a mirror that has not said that it takes them.
func ErrWouldDropLabels(ref string) error {
	return errs.New(errs.Invalid, "%s has labels, which this mirror would drop: it needs this build's command, and level 3 at its own cluster", ref)
}

func (q query) readFeed(asked *varvepb.FeedRequest) (*varvepb.FeedResponse, error) {
	h, page := q.header, &feedPage{FeedResponse: &varvepb.FeedResponse{}, rows: q.rows}
	if h.Level >= level.Two {
		page.blocks = &q.scratch.blocks
	}
	after, from := cmp.Or(asked.GetAfter(), h.Origin), asked.GetFrom()
	if err := names.CheckPrefix(from); err != nil {
		return nil, err
	}
	if asked.GetBackedUp() {
		q.answer.Awaited = &pb.Awaited{Made: h.Applied}
		return &varvepb.FeedResponse{Position: &varvepb.FeedPosition{Head: h.Head, AsOf: h.Applied, SnapshotsAsOf: h.SnapshotsIndex, LoggedMs: h.LoggedMs}}, nil
	}
	if asked.GetDeletionsUpTo() != 0 {
		deletions, err := q.feedDeletions(asked.DeletionsUpTo, asked.DeletionsFrom)
		return &varvepb.FeedResponse{Deletions: deletions}, err
	}
	if asked != nil && asked.WrittenAfter != nil {
		page.writtenAfter, page.AsOf = asked.WrittenAfter, h.Applied
		page.withTickets = asked.WithTickets && h.Level >= level.Three
		q.header = h.CloneVT()
		q.header.Mirror = nil // Its importer compares what it has brought.
	}
	if asked.GetSkipTo() != "" {
		return page.FeedResponse, q.feedSkipping(page, after, from, asked.SkipTo, asked.OfFolder)
	}
	if _, err := tree.Retained(q.rows, h, after); err != nil {
		return nil, err
	} else if after < h.Oldest {
		return nil, errs.New(errs.NotFound, "the versions after %d have expired: versions are kept from %d on", after, h.Oldest)
	}
	upTo, versions := min(cmp.Or(asked.GetUpTo(), h.Head), h.Head), &tree.VersionReader{Rows: q.rows}
	for version := schema.VersionAfter(h, after); version <= upTo && (len(page.Versions) == 0 || !page.full()); version = schema.VersionAfter(h, version) {
		if version == h.StagedCommit.GetVersion() {
			if len(page.Versions) == 0 {
				return nil, errBusy(names.VersionRef(version)) // Its changes are listed as they are folded.
			}
			break
		}
		t := tree.At(q.rows, h, version)
		t.Versions = versions
		if !page.addCommit(page.begin(t, after, from), t) {
			break
		}
		after, from = version, ""
	}
	return page.FeedResponse, nil
}

// feedSkipping gives all that has changed up to a ref as if one commit had done it. Each file has its own version and time.
func (q query) feedSkipping(page *feedPage, after uint64, from, ref string, ofFolder bool) error {
	t, err := q.tree(ref)
	switch {
	case err != nil:
		return err
	case t.Folder != "" && (!ofFolder || after != q.header.Origin):
		return errs.New(errs.Invalid, "%s has only the folder %q, and a feed gives whole versions", ref, t.Folder)
	case q.answer.Branch && t.Version != after:
		return errs.New(errs.Conflict, "the branch %s begins at version %d, and not at %d", ref, t.Version, after)
	case q.answer.Branch:
		if page.writtenAfter != nil && page.blocks != nil {
			page.BranchSums = q.branchSums(t.Layers[0].Lease)
		}
		part := page.begin(t, after, from)
		page.addBranch(part, t.Layers[0])
		if page.writtenAfter != nil && *page.writtenAfter != 0 && page.blocks != nil {
			q.answer.Places = page.placesOfFresh(part)
		}
		return nil
	case t.Version < after:
		return errs.New(errs.Invalid, "a feed cannot go back from version %d to %d", after, t.Version)
	}
	part := page.begin(t, after, from)
	visit := func(path string, then, now *pb.File) bool {
		if page.endsBefore(part, path) {
			return false
		}
		if then.GetBirth() != now.GetBirth() {
			page.add(part, path, now, now == nil && t.ChangedPath(path, t.Version))
		}
		return true
	}
	if after == q.header.Origin { // It is empty, and so need not be retained.
		w := t.Walk("", from)
		defer w.Close()
		for path := w.Peek(); path != "" && visit(path, nil, w.Take(path)); {
			path = w.Peek()
		}
		return nil
	}
	before, err := tree.Retained(q.rows, q.header, after)
	if err == nil {
		tree.Compare(before, t, "", from, visit)
	}
	return err
}

// placesOfFresh lets the gateway read files as the page has them. A writer may replace each sooner than the reader could ask.
func (p *feedPage) placesOfFresh(part *varvepb.FeedVersion) (places []*blockpb.Place) {
	mostFileBytes, left, mostPlaces := uint64(1<<20), uint64(4<<20), 1000
	if p.withTickets {
		mostFileBytes, left, mostPlaces = schema.Never, schema.Never, 16_384
	}
	for _, change := range part.Changes {
		if change.File.Size > min(left, mostFileBytes) || len(places)+len(change.File.Blocks) > mostPlaces {
			continue
		}
		left -= change.File.Size
		for _, b := range change.File.Blocks {
			hash, _ := hex.DecodeString(b.Sha256) // It has just been encoded.
			row := p.blocks.Named(p.rows, hash)
			places = append(places, &blockpb.Place{Block: &blockpb.Block{Sha256: hash, Size: uint32(b.Size)}, Pack: p.blocks.PackOf(p.rows, row), Offset: row.Offset})
		}
	}
	return places
}

func (p *feedPage) full() bool {
	return max(p.changes, len(p.Versions)) >= schema.MaxPieceChanges || p.bytes > maxPageBytes || schema.PageIsSpent(p.rows)
}

func (p *feedPage) begin(t tree.Tree, after uint64, from string) *varvepb.FeedVersion {
	part := &varvepb.FeedVersion{Entry: t.Entry(t.Version), After: after, From: from}
	if part.Entry != nil {
		part.Entry.CommitterMark = 0 // A mirror's cluster has other keys, and one of level 2 would refuse the field.
	}
	for _, gap := range t.Header.Gaps {
		if r := gap.Recovery; after < r.ResumedVersion && r.ResumedVersion <= t.Version && r.LastVersion+1 < r.ResumedVersion {
			part.Gaps = append(part.Gaps, r)
		}
	}
	p.Versions, p.bytes = append(p.Versions, part), p.bytes+part.SizeVT()
	return part
}

// addCommit reports whether the page had room for all the rest of a version's changes.
func (p *feedPage) addCommit(part *varvepb.FeedVersion, t tree.Tree) (whole bool) {
	if listed := t.ReadVersion(t.Version).GetListed(); len(listed) > 0 && len(listed) <= tree.MaxListedChanges {
		for _, changed := range listed {
			if changed.Path >= part.From {
				p.add(part, changed.Path, t.File(changed.Path), true)
			}
		}
		return true
	}
	for _, changed := range tree.ChangesFrom(t.Rows, schema.NumberTextKey(schema.Versions, t.Version, part.From), t.Version) {
		path := strings.Clone(changed.Path)
		if p.endsBefore(part, path) {
			return false
		}
		p.add(part, path, t.File(path), true)
	}
	return true
}

// endsBefore ends a part if the page is full. One always gets past the path that it starts at.
func (p *feedPage) endsBefore(part *varvepb.FeedVersion, path string) bool {
	if p.full() && path != part.From {
		part.Next = path
	}
	return part.Next != ""
}

// add takes nil for a deletion, of which byLast says whether the part's own version made it.
func (p *feedPage) add(part *varvepb.FeedVersion, path string, file *pb.File, byLast bool) *varvepb.FeedChange {
	change := &varvepb.FeedChange{File: &varvepb.File{Path: path}, Deleted: file == nil}
	if file != nil {
		describeInto(change.File, path, file).Metadata = schema.MetadataMap(file.Metadata)
		for _, b := range file.Blocks {
			change.File.Blocks = append(change.File.Blocks, &varvepb.Block{Sha256: hex.EncodeToString(b.Sha256), Size: uint64(b.Size), Protection: p.protectionOf(b.Sha256)})
		}
		change.S3Object, _ = file.Object.MarshalVT() // It cannot fail.
	} else if byLast {
		change.File.Version = part.Entry.GetVersion()
	}
	part.Changes, p.changes, p.bytes = append(part.Changes, change), p.changes+1, p.bytes+change.SizeVT()
	return change
}

func (p *feedPage) protectionOf(hash []byte) string {
	if p.blocks == nil {
		return ""
	}
	return block.FormatScheme(p.blocks.SchemeOf(p.rows, hash))
}
