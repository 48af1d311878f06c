package commit

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A receipt or a row says only that a shard was once there, and the log hears of a loss late, or never. So a commit is
// proposed only on what the stores have said since it was asked for (rule 3). A pack that is to enter needs verification by all
// its stores, and is else written again. One that has a row, and so is in repair's care, needs enough of them to be read.
//
// Where that fails the gateway still proposes the commit, marked as unconfirmed, since only the log knows whether the request
// or its key has an answer already.
//
// The stores read every byte for this. A commit that names more than they can read while its client waits goes to the log as
// a transaction's, marked as unread, and the namespace's leader has them read.

// An upload of more than readBackUploadBytes is staged in an implicit transaction, since its client may not wait for the stores to
// read it back. They have just written it, so it may be larger than what a copy has them read.
const readBackUploadBytes = 1 << 30

// confirmUploads returns a refusal like the gate's of the packs whose receipts no longer hold, or nil. It goes round
// a store that is late, unless it is patient: else a publish among many slow stores would write its packs again and again.
func (p *Publish) confirmUploads(uploaded []*blockpb.Pack, patient bool) *pb.Result {
	if p.fresh || len(uploaded) == 0 {
		p.fresh = false
		return nil
	}
	rotten, confirm := p.readBack(uploaded), p.pl.packs.ConfirmPromptReceipts
	if patient {
		confirm = p.pl.packs.ConfirmReceipts
	}
	var verification packs.Verification
	var unconfirmed []int
	for i, standing := range confirm(p.ctx, p.ns.Id, uploaded) {
		if standing.Whole() && !rotten[i] {
			verification.AddWhole(standing)
		} else {
			unconfirmed = append(unconfirmed, i)
		}
	}
	if len(unconfirmed) > 0 {
		return refusalOf(uploaded, unconfirmed)
	}
	if p.implicit == nil && !p.staging() {
		p.pl.packs.Renew(p.ctx, &verification) // If that fails the verification stays old, and the proposal asks for itself.
		p.heard = verification.Heard()
	}
	return nil
}

// refusalOf has the packs at some places in a list written again.
func refusalOf(uploaded []*blockpb.Pack, places []int) *pb.Result {
	refused := &pb.Result{Error: errs.New(errs.Unavailable, "the bytes were not safely stored: their stores do not confirm them; nothing was applied")}
	for _, i := range places {
		refused.Refusals = append(refused.Refusals, &pb.Refusal{Pack: uint32(i), Scheme: uploaded[i].Scheme})
	}
	return refused
}

// readBack has the stores read the packs that they had before the last byte came. The later ones they have only just checked.
func (p *Publish) readBack(uploaded []*blockpb.Pack) (rotten []bool) {
	rotten = make([]bool, len(uploaded))
	if p.implicit != nil || p.staging() {
		return rotten
	}
	early := uploaded[:min(p.upload.EarlyPacks(), len(uploaded))]
	for i, standing := range p.pl.packs.ConfirmReadable(p.ctx, p.ns.Id, early, math.MaxInt) {
		rotten[i] = !standing.Readable() || len(standing.Lacking(p.ns.Id)) > 0
	}
	return rotten
}

// staging reports whether the publish is a write that promises nothing until a commit, which asks for itself.
func (p *Publish) staging() bool {
	return p.to.Hold || p.to.Transaction != "" && !names.IsName(p.to.Transaction)
}

// confirmPiece asks about the blocks that the piece reuses. What an implicit transaction copies can wait for its commit, but a skipped
// block cannot, since its sender can still send it. It reports whether they were too many for the stores to read.
func (p *Publish) confirmPiece(r *request, needsImplicit bool) (unread bool, err error) {
	if p.to.Hold {
		return false, nil
	}
	if p.upload != nil && len(p.upload.Skipped()) > 0 {
		asked := &pb.ListReferences{Changes: []*pb.Change{{Blocks: p.upload.Skipped()}}}
		unread, err = p.confirm(r, asked, names.IsName(p.to.Transaction))
		if err != nil {
			return false, err
		}
		if unread {
			p.unconfirmed, err = p.pl.asker.Present(p.ctx, p.ns, asked)
			if err != nil {
				return false, p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
			}
		}
		if p.unconfirmed != nil {
			p.unconfirmed = errSkipped()
			return false, nil
		}
	}
	if needsImplicit || p.confirmByGuess() {
		return unread, nil
	}
	many, err := p.confirmSources(r, p.changes)
	return unread || many, err
}

func errSkipped() *errs.Error {
	err := errs.New(errs.Unavailable, "a block was not uploaded, and its stores do not confirm it; nothing was applied")
	err.SendBytes = true
	return err
}

// findDoubted marks the piece if it is the one for which its batch was not proposed.
func (p *Publish) findDoubted(piece *pb.Commit) (err error) {
	for _, asked := range p.verifiedRefs.references {
		_, piece.Unconfirmed, _, err = p.pl.asker.Few(p.ctx, p.ns, asked)
		if piece.Unconfirmed != nil && asked.Changes[0].Change == nil {
			piece.Unconfirmed = errSkipped()
		}
		if piece.Unconfirmed != nil || err != nil {
			break
		}
	}
	return p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
}

// confirmSources asks about the blocks that some changes take from other files.
func (p *Publish) confirmSources(r *request, changes []*pb.Change) (unread bool, _ error) {
	var reusing []*pb.Change
	for _, c := range changes {
		if c.GetObject().GetSlice() != nil {
			// A copied part has just been read, and publishes nothing until its upload's completion has the stores read all its
			// blocks. To ask now would have a block of 64 MiB read once more for each of its eight parts.
			continue
		}
		if c.Reuse != pb.Reuse_REUSE_HINT {
			reusing = append(reusing, &pb.Change{Change: &varvepb.Change{Path: c.Change.Path}, Blocks: c.Blocks})
		} else if c.Change.GetCopy() != nil || c.Change.GetRestore() != nil {
			reusing = append(reusing, c)
		}
	}
	if len(reusing) == 0 {
		return false, nil
	}
	if err := p.noteWrites(reusing); err != nil {
		return false, err
	}
	asked := &pb.ListReferences{Transaction: p.to.Transaction, Changes: reusing}
	page, many, err := p.confirmFew(asked)
	if p.to.Transaction == "" {
		p.noteHead(reusing, page.GetHead())
	} else if err == nil && many {
		many, err = false, p.confirmMany(r, asked)
	}
	return many, err
}

// confirm has the stores read some references. If they are many it waits for that only with `now`, and else leaves them to a commit's wait in the log.
func (p *Publish) confirm(r *request, asked *pb.ListReferences, now bool) (unread bool, err error) {
	_, unread, err = p.confirmFew(asked)
	if err == nil && unread && now {
		return false, p.confirmMany(r, asked)
	}
	return unread, err
}

// confirmFew confirms nothing if the references are many. It also returns their first page.
func (p *Publish) confirmFew(asked *pb.ListReferences) (page *pb.References, many bool, err error) {
	var verification packs.Verification
	asker := p.pl.asker.Into(&verification)
	if p.pl.batches.atEase() {
		asker = asker.Ahead()
	}
	page, p.unconfirmed, many, err = asker.Few(p.ctx, p.ns, asked)
	if err == nil && !many {
		p.verifiedRefs.add(asked, verification.Heard())
	}
	return page, many, p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
}

func (p *Publish) confirmMany(r *request, asked *pb.ListReferences) error {
	return p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, p.awaitReading(r, asked))
}

// confirmTransaction asks about all that a transaction's commit would publish, however long ago it was staged, or leaves that to the log.
func (r *request) confirmTransaction(ctx context.Context, commit *pb.CommitTransaction) (err error) {
	if names.IsTransaction(commit.Transaction) {
		defer r.pl.namespaces.KeepAlive(ctx, r.ns, commit.Transaction, func(error) {})()
	}
	commit.AskAgain, r.evidence = true, nil
	parts := []pb.ListReferences_Of{pb.ListReferences_OF_TRANSACTION}
	if commit.OnConflict == "ours" {
		parts = append(parts, pb.ListReferences_OF_OVERRIDDEN)
	}
	var verification packs.Verification
	var confirmed []*pb.ListReferences
	for _, of := range parts {
		asked := &pb.ListReferences{Of: of, Transaction: commit.Transaction, Request: r.id}
		var page *pb.References
		page, commit.Unconfirmed, commit.Unread, err = r.pl.asker.Into(&verification).Few(ctx, r.ns, asked)
		if commit.Unconfirmed != nil || commit.Unread || err != nil {
			return r.pl.namespaces.CheckSuccessor(ctx, r.ns, err)
		}
		if of == pb.ListReferences_OF_TRANSACTION {
			commit.AskedWritten = new(page.Written)
		}
		confirmed = append(confirmed, asked)
	}
	r.evidence = r.pl.evidence(r.ns, nil, verifiedRefs{confirmed, verification.Heard()})
	return nil
}

// verifiedRefs are the references that the stores have confirmed for a commit, and the time of the oldest answer that it rests on.
type verifiedRefs struct {
	references []*pb.ListReferences
	heard      time.Time
}

func (on *verifiedRefs) add(asked *pb.ListReferences, heard time.Time) {
	on.join(verifiedRefs{[]*pb.ListReferences{asked}, heard})
}

func (on *verifiedRefs) join(other verifiedRefs) {
	on.references, on.heard = append(on.references, other.references...), packs.Older(on.heard, other.heard)
}

// uploads are the packs that a commit brings.
type uploads struct {
	// entering go through the gate with it. Those ahead have, and so have rows.
	entering, ahead []*blockpb.Pack
	// unconfirmed are the places in entering of those for which its evidence has failed.
	unconfirmed []int
}

// evidence is what a piece with an entry of its own rests on. One that only sends packs ahead promises nothing.
func (p *Publish) evidence(piece *pb.Commit, written *uploads, r *request) *route.Evidence {
	if len(piece.Changes) == 0 {
		return nil
	}
	on := verifiedRefs{p.verifiedRefs.references, packs.Older(p.verifiedRefs.heard, p.heard)}
	return p.pl.evidenceBy(p.ns, written, on, func(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences, verification *packs.Verification) (*errs.Error, error) {
		if i := slices.IndexFunc(p.readings, func(each joined) bool { return each.given == asked }); i >= 0 && p.mayAskAgain(r) {
			return p.awaitLastVerification(ctx, p.readings[i].reading, verification)
		}
		return p.pl.askAboutMany(ctx, ns, asked, verification)
	})
}

// askAboutMany waits for busy stores only as long as the client can.
func (pl *Pipeline) askAboutMany(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences, verification *packs.Verification) (*errs.Error, error) {
	return pl.asker.Into(verification).Awaiting().ForAtMost(pl.longestSilence).Present(ctx, ns, asked)
}

// evidence lets a commit that has to wait ask again. A new pack then needs all its stores, as it did at first: the commit may have waited
// for just those that have lost their power, and would be acknowledged with none of its protection left.
func (pl *Pipeline) evidence(ns *clusterpb.Namespace, entering []*blockpb.Pack, on verifiedRefs) *route.Evidence {
	return pl.evidenceBy(ns, &uploads{entering: entering}, on, pl.askAboutMany)
}

type manyAsker func(context.Context, *clusterpb.Namespace, *pb.ListReferences, *packs.Verification) (unconfirmed *errs.Error, _ error)

func (pl *Pipeline) evidenceBy(ns *clusterpb.Namespace, written *uploads, on verifiedRefs, askAboutMany manyAsker) *route.Evidence {
	if len(on.references)+len(written.entering)+len(written.ahead) == 0 {
		return nil
	}
	// References that had no bytes may have come to have some.
	return &route.Evidence{Heard: packs.Older(on.heard, time.Now()), Holds: func(ctx context.Context) (time.Time, bool) {
		var verification packs.Verification
		asker := pl.asker.Into(&verification)
		for _, asked := range on.references {
			// If they have become many, other commits have just had the stores read the rest.
			_, unconfirmed, many, err := asker.Few(ctx, ns, asked)
			if many && err == nil {
				unconfirmed, err = askAboutMany(ctx, ns, asked, &verification)
			}
			if unconfirmed != nil || err != nil {
				return time.Time{}, false
			}
		}
		if !asker.Readable(ctx, ns, written.ahead) {
			return time.Time{}, false
		}
		written.unconfirmed = asker.Whole(ctx, ns, written.entering)
		return packs.Older(verification.Heard(), time.Now()), len(written.unconfirmed) == 0
	}}
}
