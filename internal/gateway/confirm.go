package gateway

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A receipt or a row says only that a shard was once there, and the log hears of a loss late, or never. So a commit is
// proposed only on what the stores have said since it was asked for (rule 3). A pack that is to enter needs the word of all
// its stores, and is else written again. One that has a row, and so is in repair's care, needs enough of them to be read.
//
// Where that fails the gateway still proposes the commit, marked as unconfirmed, since only the log knows whether the request
// or its key has an answer already.

// maxLooks bounds how often one page of references is looked up, each time after stores have said that they lack some shards.
const maxLooks = 3

// readBackBytes of the packs that a commit names are also read by their stores, which finds rot. To read them all would make a
// large move or rollback outlast its client, however often it was tried.
const readBackBytes = block.MaxBytes

// confirmUploads returns a refusal like the gate's of the packs whose receipts no longer hold, or nil.
func (p *Publish) confirmUploads(uploaded []*blockpb.Pack) (refused *pb.Result) {
	if p.fresh || len(uploaded) == 0 {
		p.fresh = false
		return nil
	}
	for i, standing := range p.g.packs.ConfirmReceipts(p.ctx, p.ns.Id, uploaded) {
		if standing.Whole() {
			continue
		}
		if refused == nil {
			refused = &pb.Result{Error: errs.New(errs.Unavailable, "the bytes were not safely stored: their stores do not confirm them; nothing was applied")}
		}
		refused.Refusals = append(refused.Refusals, &pb.Refusal{Pack: uint32(i), Scheme: uploaded[i].Scheme})
	}
	return refused
}

// confirmPiece asks about the blocks that the piece reuses. What a spill copies can wait for its commit, but a skipped
// block cannot, since its sender can still send it.
func (p *Publish) confirmPiece(spills bool) (err error) {
	if p.to.Hold {
		return nil
	}
	if p.upload != nil && len(p.upload.skipped) > 0 {
		asked := &pb.ListReferences{Changes: []*pb.Change{{Blocks: p.upload.skipped}}}
		if p.unconfirmed, err = p.g.confirm(p.ctx, p.ns, asked); err != nil {
			return err
		}
		if p.unconfirmed != nil {
			p.unconfirmed = errs.New(errs.Unavailable, "a block was not uploaded, and its stores do not confirm it; nothing was applied")
			p.unconfirmed.SendBytes = true
			return nil
		}
	}
	var reusing []*pb.Change
	for _, c := range p.changes {
		if c.Reuse != pb.Reuse_REUSE_HINT {
			reusing = append(reusing, &pb.Change{Change: &varvepb.Change{Path: c.Change.Path}, Blocks: c.Blocks})
		} else if c.Change.GetCopy() != nil || c.Change.GetRestore() != nil {
			reusing = append(reusing, c)
		}
	}
	if len(reusing) > 0 && !spills {
		p.unconfirmed, err = p.g.confirm(p.ctx, p.ns, &pb.ListReferences{Transaction: p.to.Transaction, Changes: reusing})
	}
	return err
}

// confirmTransaction asks about all that a transaction's commit would publish, however long ago it was staged.
func (r *request) confirmTransaction(ctx context.Context, commit *pb.CommitTransaction) (err error) {
	if names.IsTransaction(commit.Transaction) {
		defer r.g.keepAlive(ctx, r.ns, commit.Transaction, func(error) {})()
	}
	confirm := func(of pb.ListReferences_Of) {
		commit.Unconfirmed, err = r.g.confirm(ctx, r.ns, &pb.ListReferences{Of: of, Transaction: commit.Transaction, Request: r.id})
	}
	if confirm(pb.ListReferences_OF_TRANSACTION); commit.Unconfirmed == nil && err == nil && commit.OnConflict == "ours" {
		confirm(pb.ListReferences_OF_OVERRIDDEN)
	}
	return err
}

// confirm goes through some references, and says why the first that cannot be read is not to be published.
//
// Millions of small files lie in few packs, and take longer to look up than a client waits. So once it has spent as many pages as
// all the namespace's packs would fill, it asks about those instead, and goes on only if one of them cannot be read.
func (g *Gateway) confirm(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences) (unconfirmed *errs.Error, err error) {
	readBytes := readBackBytes
	if asked.Of == pb.ListReferences_OF_ALL {
		readBytes = 0
	}
	for pages, triedAll := uint64(1), false; ; pages++ {
		page, standings, err := g.confirmPage(ctx, ns, asked, readBytes)
		if err != nil {
			return nil, g.checkSuccessor(ctx, ns, err)
		}
		for _, pack := range page.Packs {
			readBytes -= int(pack.Size)
		}
		if i := slices.IndexFunc(standings, func(s packs.Standing) bool { return !s.Readable() }); i >= 0 {
			return errUnconfirmed(page.Paths[i], standings[i].Lost()), nil
		}
		if !triedAll && asked.Of != pb.ListReferences_OF_ALL && page.More && pages >= page.PagesOfAll {
			triedAll = true
			if unconfirmed, err := g.confirm(ctx, ns, &pb.ListReferences{Of: pb.ListReferences_OF_ALL}); unconfirmed == nil || err != nil {
				return nil, err
			}
		}
		if asked.Of == pb.ListReferences_OF_TRANSACTION {
			asked.Of = pb.ListReferences_OF_INTENTS
		}
		switch {
		case len(page.Jobs) > 0:
			// A file that a job has taken from its source meanwhile is among the intents afterwards.
			if unconfirmed, err := g.confirm(ctx, ns, &pb.ListReferences{Transaction: asked.Transaction, Changes: page.Jobs}); unconfirmed != nil || err != nil {
				return unconfirmed, err
			}
		case page.More:
			asked.Changes, asked.From, asked.FromBlock, asked.FromPack = asked.Changes[page.ChangesDone:], page.From, page.FromBlock, page.FromPack
		default:
			return nil, nil
		}
	}
}

// confirmPage tells the log of the shards that stores lack, which has them rebuilt, and then looks again: they may only have
// been collected, after their blocks had moved.
func (g *Gateway) confirmPage(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences, readBytes int) (*pb.References, []packs.Standing, error) {
	for look := 1; ; look++ {
		answer, _, err := g.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}})
		if err != nil {
			return nil, nil, err
		}
		standings := g.packs.ConfirmReadable(ctx, ns.Id, answer.References.Packs, readBytes)
		var lacking []block.ShardName
		for i := range standings {
			lacking = append(lacking, standings[i].Lacking(ns.Id)...)
		}
		if len(lacking) == 0 || look == maxLooks {
			return answer.References, standings, nil
		}
		if _, err := g.packs.Report(ctx, ns.Id, lacking); err != nil {
			return nil, nil, err
		}
	}
}

func errUnconfirmed(path string, lost bool) *errs.Error {
	err := errs.New(errs.Unavailable, "too few of the stores of %q confirm that they have it; nothing was applied", path)
	if lost {
		err = errs.New(errs.Damaged, "%q has lost more than its protection covers; nothing was applied", path)
	}
	err.Paths = []*varvepb.PathVersion{{Path: path}}
	return err
}
