package commit

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// What a rollback or a copy names depends on when it applies. So it tells the log when the stores were asked, and is turned away
// if it may have come to name other files. A commit is then staged in an implicit transaction. A write to a transaction has the stores
// asked about all that it could name. Only a file that is younger still can escape that, and the log then has the source's writers
// wait.

const (
	// A write is refused once it has asked again so many times, or after lateReadingTimeout if it has much to read.
	maxAskedAgain      = 8
	lateReadingTimeout = 15 * time.Second
	// An implicit transaction takes five entries and a turn among the large commits, where another try takes one entry.
	maxTriedAgain = 3
)

// moment is from before a question, as in a Commit.
type moment struct {
	head  *uint64
	stamp []byte
	// copiesHead keeps no commit out of a batch.
	copiesHead, copiesWritten *uint64
	// rangesRead is set if the stores were asked on a guess.
	rangesRead *uint64
}

func isRestore(c *pb.Change) bool { return c.Change.GetRestore() != nil }

// verifyAgain readies the next attempt at a small commit whose source has changed. If it changes again, the log makes the writers of its
// sources wait for the one after. Else each try would be as likely to fail as the last, and most likely in a cluster that is slow.
func (p *Publish) verifyAgain(piece *pb.Commit, r *request, sources *pb.SourceRanges) (err error) {
	unread := false
	p.triesLeft--
	if p.pl.packs.RangesRead(p.ns.Id, sources.GetPacks(), sources.GetRanges()) {
		p.asked.copiesHead = &sources.Head
	} else {
		p.verifiedRefs = verifiedRefs{}
		unread, err = p.confirmSources(r, piece.Changes)
	}
	if unread {
		p.triesLeft = 0 // The attempt only lets the writers go on.
	} else {
		piece.CopiesHead, piece.Unconfirmed, piece.RangesRead = p.asked.copiesHead, p.unconfirmed, nil
	}
	piece.Freezes = p.triesLeft > 0
	if p.pl.askedAgain != nil {
		p.pl.askedAgain()
	}
	return err
}

// noteHead takes the version at which the sources of a commit's changes were looked up, for the question about them.
func (p *Publish) noteHead(changes []*pb.Change, head uint64) {
	if slices.ContainsFunc(changes, isRestore) {
		p.asked.head = &head
	}
	if slices.ContainsFunc(changes, namespace.CopiesInPlace) {
		p.asked.copiesHead = &head
	}
}

// noteWrites comes before the question about some changes, and notes what their transaction holds.
func (p *Publish) noteWrites(changes []*pb.Change) error {
	restores := slices.ContainsFunc(changes, isRestore)
	own := names.IsName(p.to.Transaction) && slices.ContainsFunc(changes, namespace.CopiesInPlace)
	if !restores && !own || p.to.Transaction == "" {
		return nil
	}
	lease, err := p.readLease()
	if restores {
		p.asked.stamp = namespace.Stamp(lease)
	}
	if own {
		p.asked.copiesWritten = new(namespace.LastWritten(lease))
	}
	return err
}

// readLease is nil for a transaction that has ended. That is left to the log, which may have the request's answer.
func (p *Publish) readLease() (*pb.Lease, error) {
	result, err := p.pl.meta.Propose(p.ctx, p.ns, &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: p.to.Transaction}}}, new(route.Doubt))
	return result.GetLease(), p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
}

// sendAfterSourceChanged makes the further attempts at a write to a transaction.
func (p *Publish) sendAfterSourceChanged(piece *pb.Commit, r *request) (*pb.Result, error) {
	if err := p.askAboutRestored(piece, r); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(lateReadingTimeout)
	for again := 1; ; again++ {
		if again > maxAskedAgain {
			p.unconfirmed = errOutrun()
		}
		if p.unconfirmed == nil && piece.CopiesWritten != nil {
			if err := p.askAboutBranch(piece, deadline); err != nil {
				return nil, err
			}
		}
		// It may never name that file. If it does, its next attempt is told so.
		if damaged := p.unconfirmed; damaged.GetCode() == errs.Damaged {
			p.unconfirmed = errs.New(errs.Unavailable, "another write has overtaken it, and it may have come to name a damaged file: %s", damaged.Message)
			p.unconfirmed.Paths = damaged.Paths
		}
		if p.pl.askedAgain != nil {
			p.pl.askedAgain()
		}
		piece.AskedHead, piece.AskedStamp, piece.Unconfirmed, piece.Freezes = nil, nil, p.unconfirmed, true
		if result, err := p.send(piece, r); !result.GetSourceChanged() || piece.Unconfirmed != nil {
			return result, err
		}
	}
}

func errOutrun() *errs.Error {
	return errs.New(errs.Unavailable, "other writes change its source faster than the stores can check that; nothing was applied")
}

// askAboutRestored has the stores read all that a write's rollbacks could put back, be it as it should be or not.
func (p *Publish) askAboutRestored(piece *pb.Commit, r *request) error {
	sources := &pb.ListReferences{}
	for _, c := range piece.Changes {
		if change := c.Change; isRestore(c) {
			from := &varvepb.Copy{From: change.Path, FromRef: change.GetRestore().FromRef}
			sources.Changes = append(sources.Changes, &pb.Change{Change: &varvepb.Change{Recursive: change.Recursive, Op: &varvepb.Change_Copy{Copy: from}}})
		}
	}
	if len(sources.Changes) == 0 {
		return nil
	}
	_, err := p.confirm(r, sources, true)
	return err
}

// askAboutBranch has the stores read what a write copies within its branch. If that is much, they read what its sources have been given since they last did.
func (p *Publish) askAboutBranch(piece *pb.Commit, deadline time.Time) error {
	lease, err := p.readLease()
	if err != nil {
		return err
	}
	if lease.GetId() > *piece.CopiesWritten {
		p.unconfirmed = errs.New(errs.Unavailable, "the branch was made after the write was asked for; nothing was applied")
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(piece.Changes), func(c *pb.Change) bool { return !namespace.CopiesInPlace(c) })
	late := &pb.ListReferences{Of: pb.ListReferences_OF_INTENTS, Transaction: p.to.Transaction, Changes: own, WrittenSince: *piece.CopiesWritten + 1}
	piece.CopiesWritten = new(namespace.LastWritten(lease))
	return p.confirmBy(deadline, &pb.ListReferences{Transaction: p.to.Transaction, Changes: own}, late)
}

// confirmBy has the stores read some references, or if those are many some others, which they have until a deadline for.
func (p *Publish) confirmBy(deadline time.Time, few, many *pb.ListReferences) error {
	unread, err := p.confirm(nil, few, false)
	if err != nil || !unread {
		return err
	}
	ctx, cancel := context.WithDeadline(p.ctx, deadline)
	defer cancel()
	p.unconfirmed, err = p.pl.asker.Sound(ctx, p.ns, many)
	if ctx.Err() != nil {
		p.unconfirmed, err = errOutrun(), p.ctx.Err()
	}
	return p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
}
