package commit

import (
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A commit that outgrows one log entry is staged, piece by piece, in an implicit transaction: one of the gateway's own.

const (
	// One entry carries about this much. Its changes are bounded by schema.MaxPieceChanges.
	pieceBlocks      = 2000
	pieceChangeBytes = 2 << 20
	// A write to a client's transaction cannot be cut into pieces, and may be this large.
	maxChangeBytes = 6 << 20
)

// makeRoom admits one more change, after staging the piece if that is full.
func (p *Publish) makeRoom(bytes int64) error {
	full := len(p.changes) == schema.MaxPieceChanges
	if p.to.Transaction != "" {
		if full || p.changeBytes > maxChangeBytes || p.blocks > namespace.MaxFileBlocks {
			return errs.New(errs.Invalid, "one write to a transaction holds at most %d changes, about %d blocks, and %d MiB of names and metadata; split it",
				schema.MaxPieceChanges, namespace.MaxFileBlocks, maxChangeBytes>>20)
		}
	} else if full || p.changeBytes > pieceChangeBytes || p.blocks > pieceBlocks {
		if err := p.stageImplicitly(); err != nil {
			return err
		}
	}
	if err := p.pl.limits.Changes.Take(p.ctx, p.ticket.Flow, bytes, 0); err != nil {
		return err
	}
	p.changeBytes += bytes
	return nil
}

func (p *Publish) stageImplicitly() error {
	if _, err := p.confirmPiece(nil, true); err != nil {
		return err
	}
	piece, err := p.takePiece()
	if err != nil {
		return err
	}
	return p.stage(piece)
}

func (p *Publish) takePiece() (*pb.Commit, error) {
	piece := p.describePiece(&pb.Commit{})
	return piece, p.store(piece)
}

// commitAsImplicit stages the last piece, and commits them all.
func (p *Publish) commitAsImplicit(last *pb.Commit, r *request, options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	last.Options, last.Freezes, p.triesLeft = nil, false, 0
	if err := p.stage(last); err != nil {
		return nil, r.doubt.Explain(err)
	}
	commit := &pb.CommitTransaction{Transaction: p.implicit.Ref, Options: options}
	if err := r.confirmTransaction(p.ctx, commit); err != nil {
		return nil, r.doubt.Explain(err)
	}
	// From here on the log sees the implicit transaction through, or ends it. If the log never hears of the commit, it expires.
	p.implicit.Leave()
	return r.decide(p.ctx, &pb.Command{Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
}

func (p *Publish) stage(piece *pb.Commit) (err error) {
	if p.implicit == nil {
		p.implicit, err = p.pl.namespaces.Hold(p.ctx, p.ns, pb.Transaction_KIND_IMPLICIT, "")
		if err != nil {
			return err
		}
	}
	piece.Transaction, piece.CopiesHead, piece.RangesRead = p.implicit.Ref, nil, nil
	if slices.ContainsFunc(piece.Changes, namespace.CopiesInPlace) {
		piece.CopiesHead = new(uint64) // An implicit transaction knows when the stores were asked.
	}
	err = p.sendOwn(piece)
	if errs.Is(err, errs.NotFound) && !errs.From(err, "").StaleRequest {
		return errs.New(errs.Unavailable, "the commit's pieces were let go before it was complete; nothing was applied")
	}
	return err
}

// sendPacksAhead has the transaction hold the blocks of a very large file's packs, a piece at a time.
func (p *Publish) sendPacksAhead(piece *pb.Commit) error {
	const packsPerPiece = pieceBlocks / 2
	for len(piece.Changes) > 0 && len(piece.Packs) > packsPerPiece {
		ahead := &pb.Commit{Packs: piece.Packs[:packsPerPiece], Protection: piece.Protection, Transaction: piece.Transaction, BranchId: piece.BranchId}
		if err := p.sendOwn(ahead); err != nil {
			return err
		}
		piece.Packs = piece.Packs[packsPerPiece:]
		if p.implicit == nil && !p.staging() {
			p.ahead = append(p.ahead, ahead.Packs...)
			p.verifiedRefs.join(verifiedRefs{heard: p.heard})
		}
	}
	return nil
}

// sendOwn sends a piece under a request of the gateway's own, whose fate is nothing that the client can see.
func (p *Publish) sendOwn(piece *pb.Commit) error {
	err := p.sendOnClock(piece)
	if isEarly(err) { // Logged time has left out an outage since the clock was read.
		p.clock = nil
		p.pl.clocks.Delete(p.ns.Id)
		err = p.sendOnClock(piece)
	}
	return OwnFailure(err)
}

// isEarly reports whether a request was refused for an ID from the future.
func isEarly(err error) bool { return errs.Is(err, errs.Invalid) && errs.From(err, "").StaleRequest }

func (p *Publish) sendOnClock(piece *pb.Commit) (err error) {
	if p.clock == nil {
		p.clock, err = p.pl.readClock(p.ctx, p.ns)
		if err != nil {
			return err
		}
	}
	result, err := p.send(piece, &request{pl: p.pl, ns: p.ns, id: p.clock.mint()})
	if err == nil && result.Error != nil {
		err = result.Error
	}
	return err
}

// OwnFailure turns the failure of a gateway's own request into one of the client's attempt, which it
// neither settles nor leaves in doubt.
func OwnFailure(err error) error {
	e, ok := errors.AsType[*errs.Error](err)
	switch {
	case !ok:
		return err
	case e.Code == errs.Unknown:
		return errs.New(errs.Unavailable, "a piece of the commit got no answer; nothing was applied")
	}
	e.Settled = false
	return e
}
