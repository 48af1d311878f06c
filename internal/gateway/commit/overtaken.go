package commit

import (
	"cmp"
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
// if it may have come to name other files. A small copy then simply asks again, a few times, and any other commit is spilled.
// A write to a transaction, or from a ref that moves, has the stores
// read all that it could name. Only a file that is younger still can overtake that, and the log then has the source's writers wait.

const (
	// A write is refused once it has asked again so many times, or after lateReadingPatience if it has much to read.
	maxAskedAgain       = 8
	lateReadingPatience = 15 * time.Second
	// A spill takes five entries and a turn among the large commits, where another try takes one entry.
	maxTriedAgain = 3
)

// moment is from before a question, as in a Commit.
type moment struct {
	head  *uint64
	stamp []byte
	// copiesHead keeps no commit out of a batch.
	copiesHead, copiesWritten *uint64
}

func isRestore(c *pb.Change) bool { return c.Change.GetRestore() != nil }

func isCopy(c *pb.Change) bool { return c.Change.GetCopy() != nil }

func slides(c *pb.Change) bool { return namespace.Slide(c) > 0 }

// maySpill is false of a commit whose spill might never end, since that is refused whenever a ref that it reads moves to other files.
func maySpill(changes []*pb.Change) bool {
	return !slices.ContainsFunc(changes, slides) && (!slices.ContainsFunc(changes, namespace.MayMove) || !slices.ContainsFunc(changes, isCopy))
}

// triesAgain reports whether a publish that its batch has not decided is to verify its sources again, for another.
func (p *Publish) triesAgain() bool {
	return p.room.member.result.GetOvertaken() && p.upload == nil && p.overtaken < maxTriedAgain
}

// followsHead reports whether other commits can change what a change takes.
func (p *Publish) followsHead(c *pb.Change) bool {
	return namespace.MayMove(c) || p.to.Transaction == "" && namespace.CopiesInPlace(c)
}

// noteHead takes the version at which the sources of some changes were looked up, for the question about them.
func (p *Publish) noteHead(changes []*pb.Change, head uint64) {
	moves := p.to.Transaction != "" && slices.ContainsFunc(changes, namespace.MayMove)
	if p.to.Transaction == "" && slices.ContainsFunc(changes, isRestore) || moves || slices.ContainsFunc(changes, slides) {
		p.asked.head = &head
	}
	if slices.ContainsFunc(changes, p.followsHead) {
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

func (p *Publish) readHead() (uint64, error) {
	answer, err := p.pl.namespaces.Ask(p.ctx, p.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	return answer.GetDescription().GetHead(), err
}

// readLease is nil for a transaction that has ended. That is left to the log, which may have the request's answer.
func (p *Publish) readLease() (*pb.Lease, error) {
	result, err := p.pl.meta.Propose(p.ctx, p.ns, &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: p.to.Transaction}}}, new(route.Doubt))
	return result.GetLease(), p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
}

// sendOvertaken makes the further attempts at a write that is not to be spilled.
func (p *Publish) sendOvertaken(piece *pb.Commit, r *request) (*pb.Result, error) {
	var deadline time.Time
	for again := 1; ; again++ {
		if again > maxAskedAgain {
			p.unconfirmed = errOutrun()
		} else if err := p.askAboutSources(piece, r, deadline); err != nil {
			return nil, err
		}
		if again == 1 {
			deadline = time.Now().Add(lateReadingPatience)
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
		if result, err := p.send(piece, r); !result.GetOvertaken() || piece.Unconfirmed != nil {
			return result, err
		}
	}
}

func errOutrun() *errs.Error {
	return errs.New(errs.Unavailable, "other writes change its source faster than the stores can check that; nothing was applied")
}

// askAboutSources has the stores read all that a write could take from versions, unless that is younger than the head. With no deadline
// an earlier attempt's reading serves too, and is named by the sources alone: else each attempt would begin anew, at its own head.
func (p *Publish) askAboutSources(piece *pb.Commit, r *request, deadline time.Time) error {
	if piece.CopiesHead != nil {
		head, err := p.readHead()
		if err != nil {
			return err
		}
		p.asked.copiesHead = &head
	}
	sources, asked := p.couldName(piece.Changes)
	sources.Of, sources.Transaction = pb.ListReferences_OF_ALL, p.to.Transaction // No first question has this name.
	var err error
	switch {
	case len(asked.Changes) == 0:
	case deadline.IsZero():
		_, err = p.confirmAs(r, sources, asked, true)
	case piece.CopiesHead != nil:
		late := &pb.ListReferences{Changes: asked.Changes, BornSince: *piece.CopiesHead + 1}
		err = p.confirmBy(deadline, asked, late)
	}
	piece.CopiesHead = p.asked.copiesHead
	return err
}

// couldName returns the whole sources of some changes, and those together with the versions that they may slide to.
func (p *Publish) couldName(changes []*pb.Change) (sources, all *pb.ListReferences) {
	sources, all = &pb.ListReferences{}, &pb.ListReferences{}
	for _, c := range changes {
		change := c.Change
		read := func(ref string, through uint64) {
			from := &varvepb.Copy{From: change.Path, FromRef: ref}
			if !isRestore(c) {
				from.From = change.GetCopy().From
			}
			copied := &varvepb.Change{Recursive: change.Recursive, Op: &varvepb.Change_Copy{Copy: from}}
			all.Changes = append(all.Changes, &pb.Change{Change: copied, ThroughVersion: through})
		}
		if isRestore(c) || p.followsHead(c) {
			read(cmp.Or(change.GetRestore().GetFromRef(), change.GetCopy().GetFromRef()), 0)
			sources.Changes = append(sources.Changes, all.Changes[len(all.Changes)-1])
		}
		if head := p.asked.copiesHead; slides(c) && head != nil && *head > 0 {
			read(names.VersionRef(*head-min(namespace.Slide(c), *head)+1), *head)
		}
	}
	return sources, all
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
	if p.unconfirmed, err = p.pl.asker.Sound(ctx, p.ns, many); ctx.Err() != nil {
		p.unconfirmed, err = errOutrun(), p.ctx.Err()
	}
	return p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
}
