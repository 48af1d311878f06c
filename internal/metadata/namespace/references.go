package namespace

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxRangedPacks is as many as the copies of a small commit name.
const maxRangedPacks = 16

// referencePage is a page of references in the making.
type referencePage struct {
	query
	*pb.References
	known *blocks.Cache
	// from and fromBlock are where the page begins, until it has got past there.
	from      string
	fromBlock uint32
	atStake   bool
	// lost is the pack whose named blocks are to be listed, or nil. listed has the offsets of those that have been.
	lost   *blockpb.PackId
	listed map[uint32]bool
}

func (q query) listReferences(asked *pb.ListReferences) *pb.References {
	if asked.GetOf() == pb.ListReferences_OF_ALL {
		return blocks.AllPacks(q.rows, asked.FromPack)
	}
	page := q.packsOfFiles(asked)
	page.Head = q.header.Head
	if asked.GetPreviousCopiesOf() != nil {
		page.PreviousCopies = blocks.PreviousCopiesOf(q.rows, asked.PreviousCopiesOf)
	}
	if page.More {
		page.PagesOfAll = blocks.CountPages(q.rows, q.header)
	}
	return page
}

// packsOfFiles has nothing to say of a transaction that has ended, since a request to commit it is then decided
// without its bytes. But a branch's name can come to life before a write to it is decided.
func (q query) packsOfFiles(asked *pb.ListReferences) *pb.References {
	page := &referencePage{
		query: q, known: &q.scratch.blocks, References: &pb.References{}, from: asked.GetFrom(), fromBlock: asked.GetFromBlock(), atStake: asked.GetAtStake(),
	}
	if asked.GetPreviousCopiesOf() != nil && q.header.Level >= level.Three {
		page.lost, page.listed = asked.PreviousCopiesOf, map[uint32]bool{}
	}
	base := tree.At(q.rows, q.header, q.header.Head)
	if asked.GetTransaction() == "" {
		page.addChanges(base, asked.GetChanges())
		return page.References
	}
	outcome, _ := readTransactionOutcome(q.rows, q.header, asked.Transaction)
	lease := &pb.Lease{}
	if outcome.GetLease() == 0 || !q.rows.Get(schema.NumberKey(schema.Leases, outcome.Lease), lease) {
		page.Unresolved = asked.Of == pb.ListReferences_OF_CHANGES && names.IsName(asked.Transaction)
		return page.References
	}
	page.Written = LastWritten(lease)
	switch t := lease.Transaction; {
	case t.GetCommit() != nil && bytes.Equal(t.Commit.RequestId.GetNonce(), asked.Request.GetNonce()):
	case asked.Of == pb.ListReferences_OF_CHANGES && t.GetKind() == pb.Transaction_KIND_IMPLICIT:
		page.addChanges(base, asked.Changes)
	case asked.Of == pb.ListReferences_OF_CHANGES:
		page.addChanges(tree.Of(q.rows, q.header, lease), asked.Changes)
		page.Overwrites = slices.ContainsFunc(asked.Changes, func(c *pb.Change) bool { return q.overwrites(lease.Id, c.GetChange()) })
	case asked.Of == pb.ListReferences_OF_OVERRIDDEN:
		page.addOverridden(base, lease)
	case asked.Of == pb.ListReferences_OF_TRANSACTION && len(t.GetJobs()) > 0:
		for _, job := range t.Jobs {
			page.Jobs = append(page.Jobs, &pb.Change{Change: job.Change})
		}
	case len(asked.Changes) > 0:
		page.addEach(asked.Changes, func(c *pb.Change) {
			page.addIntents(lease.Id, asked.WrittenSince, sourcePath(c.Change), !c.Change.Recursive)
		})
	default:
		page.addIntents(lease.Id, asked.WrittenSince, "", false)
	}
	return page.References
}

func (p *referencePage) addChanges(base tree.Tree, changes []*pb.Change) {
	p.addEach(changes, func(c *pb.Change) { p.addChange(base, c) })
}

func (p *referencePage) addEach(changes []*pb.Change, add func(*pb.Change)) {
	for _, c := range changes {
		add(c)
		if p.More {
			return
		}
		p.ChangesDone, p.from, p.fromBlock = p.ChangesDone+1, "", 0
	}
}

// addChange reads what a plan would.
func (p *referencePage) addChange(base tree.Tree, c *pb.Change) {
	change, source := c.GetChange(), base
	if ref := sourceRef(change); ref != "" {
		var err error
		source, err = tree.Open(p.rows, p.header, ref)
		if err != nil {
			parsed, _ := names.ParseRef(ref)
			p.Unresolved = p.Unresolved || !parsed.Numbered || parsed.Version > p.header.Head
			return
		}
	}
	switch {
	case change.GetRestore() != nil:
		tree.Compare(base, source, change.Path, p.from, func(path string, now, then *pb.File) bool {
			if tree.SameContent(now, then) {
				then = nil
			}
			return p.add(path, then)
		})
	case change.GetCopy() == nil:
		p.add(change.GetPath(), &pb.File{Blocks: slices.DeleteFunc(slices.Clone(c.GetBlocks()), blocks.Malformed)})
	case change.Recursive:
		w := source.Walk(sourcePath(change), p.from)
		defer w.Close()
		for path := w.Peek(); path != "" && p.add(path, w.Take(path)); {
			path = w.Peek()
		}
	default:
		p.add(sourcePath(change), source.File(sourcePath(change)))
	}
}

// overwrites reports whether a transaction has written anything where a change is to write.
func (q query) overwrites(lease uint64, change *varvepb.Change) bool {
	intents := q.rows.ScanPrefix(schema.NumberTextKey(schema.Intents, lease, change.GetPath()))
	defer intents.Close()
	return intents.Valid() && (change.GetRecursive() || tree.PathOf(intents, schema.NumberedBytes, 0) == change.GetPath())
}

// mayPassOver reports whether a file that a commit only names need not be listed, since the version before keeps what it replaces.
// Only builds of level 1 ask so, and it can go with that level, as can overwrites.
func (p *referencePage) mayPassOver(path string) bool {
	keepsHistory := p.header.Settings.GetKeepVersions() != 1 || p.header.Settings.GetKeepForMs() > 0
	return p.atStake && (keepsHistory || tree.At(p.rows, p.header, p.header.Head).File(path) == nil)
}

// addIntents takes those whose paths have a prefix, or with `exact` the one at that path.
func (p *referencePage) addIntents(lease, writtenSince uint64, prefix string, exact bool) {
	intents := p.rows.Scan(schema.NumberTextKey(schema.Intents, lease, max(p.from, prefix)), schema.NumberKey(schema.Intents, lease+1))
	defer intents.Close()
	for ; intents.Valid(); intents.Next() {
		path, intent := tree.PathOf(intents, schema.NumberedBytes, 0), &pb.Intent{}
		if !strings.HasPrefix(path, prefix) || exact && path != prefix {
			return
		}
		intents.Read(intent)
		if intent.Written < writtenSince || !intent.Uploaded && p.mayPassOver(path) {
			intent.File = nil
		}
		if !p.add(path, intent.File) {
			return
		}
	}
}

// addOverridden finds what contest would make implied intents of. Only a restore leaves files of its base under a claim.
func (p *referencePage) addOverridden(head tree.Tree, lease *pb.Lease) {
	if !lease.Transaction.GetRestores() {
		return
	}
	tree.Compare(head, tree.At(p.rows, p.header, lease.Transaction.Base), "", p.from, func(path string, now, then *pb.File) bool {
		if then.GetBirth() == now.GetBirth() || !claimed(p.rows, lease.Id, path) || intentAt(p.rows, lease.Id, path) != nil || p.mayPassOver(path) {
			then = nil
		}
		return p.add(path, then)
	})
}

// add takes the packs of a file, which may be nil, and reports whether there was room.
func (p *referencePage) add(path string, file *pb.File) bool {
	first := 0
	if path == p.from {
		first = int(p.fromBlock)
	}
	for i := first; p.hasRoom(path, i); i++ {
		if i >= len(file.GetBlocks()) {
			return true
		}
		row := p.known.Get(p.rows, file.Blocks[i].Sha256)
		if blocks.LostAtSource(p.header, row, file.Blocks[i]) {
			continue
		}
		if row != nil && p.known.FirstSight(row.Pack) {
			p.Packs, p.Paths = append(p.Packs, p.known.PackOf(p.rows, row)), append(p.Paths, path)
		}
		if row != nil {
			p.addRange(row.Pack, row.Offset, row.Offset+row.Size)
			p.addNamed(path, file.Blocks[i], row)
		}
	}
	return false
}

// addNamed lists a block if it lies in the lost pack that was asked about.
func (p *referencePage) addNamed(path string, b *blockpb.Block, row *pb.Block) {
	if p.lost == nil || !blocks.SamePack(row.Pack, p.lost) || p.listed[row.Offset] {
		return
	}
	p.listed[row.Offset] = true
	p.Named = append(p.Named, &blockpb.Place{Block: &blockpb.Block{Sha256: bytes.Clone(b.Sha256), Size: row.Size}, Offset: row.Offset})
	p.NamedPaths = append(p.NamedPaths, path)
}

// placeOf returns where the page has a pack, or -1.
func (p *referencePage) placeOf(id *blockpb.PackId) int {
	return slices.IndexFunc(p.Packs, func(pack *blockpb.Pack) bool { return blocks.SamePack(pack.GetId(), id) })
}

// addRange takes a block into the range of its pack, which the page has.
func (p *referencePage) addRange(id *blockpb.PackId, start, end uint32) {
	if len(p.Packs) > maxRangedPacks {
		p.Ranges = nil
		return
	}
	if i := 2 * p.placeOf(id); i == len(p.Ranges) {
		p.Ranges = append(p.Ranges, start, end)
	} else if i >= 0 {
		p.Ranges[i], p.Ranges[i+1] = min(p.Ranges[i], start), max(p.Ranges[i+1], end)
	}
}

// hasRoom ends the page before a block if it is full. A page always gets past the file or the block that it begins at.
func (p *referencePage) hasRoom(path string, block int) bool {
	moved := path != p.from || block > int(p.fromBlock) || p.ChangesDone > 0
	p.More = moved && (len(p.Packs) >= blocks.MaxPagePacks || p.known.Touched > maxPageBlocks || schema.PageIsSpent(p.rows))
	if p.More {
		p.From, p.FromBlock = path, uint32(block)
	}
	return !p.More
}
