package gateway

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/meta"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// What a rollback or a copy names depends on when it applies. So it tells the log when the stores were asked, and is turned away
// if it may have come to name other files. Its second attempt cannot be overtaken: a commit is spilled, and a write to a transaction, or from
// such a source, has the stores read all that it could name.

// moment is from before a question, as in a Commit.
type moment struct {
	head  *uint64
	stamp []byte
	// copiesHead keeps no commit out of a batch.
	copiesHead *uint64
}

func isRestore(c *pb.Change) bool { return c.Change.GetRestore() != nil }

func slides(c *pb.Change) bool { return namespace.Slide(c) > 0 }

func copiesNewest(c *pb.Change) bool {
	return c.Change.GetCopy() != nil && c.Change.GetCopy().FromRef == ""
}

// noteMoment comes before the question about some changes.
func (p *Publish) noteMoment(changes []*pb.Change) error {
	restores := slices.ContainsFunc(changes, isRestore)
	moves := p.to.Transaction != "" && slices.ContainsFunc(changes, namespace.MayMove)
	follows := restores && p.to.Transaction == "" || moves || slices.ContainsFunc(changes, slides)
	// A spill would be refused whenever a ref that it reads moved to other files.
	copies := p.to.Transaction == "" && slices.ContainsFunc(changes, copiesNewest) && !slices.ContainsFunc(changes, namespace.MayMove)
	if follows || copies {
		answer, err := p.g.ask(p.ctx, p.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
		if err != nil {
			return err
		}
		head := answer.GetDescription().GetHead()
		if follows {
			p.asked.head = &head
		}
		if copies {
			p.asked.copiesHead = &head
		}
	}
	if !restores || p.to.Transaction == "" {
		return nil
	}
	// One that has ended is left to the log, which may have the request's answer.
	result, err := p.g.meta.Propose(p.ctx, p.ns, &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: p.to.Transaction}}}, new(meta.Doubt))
	p.asked.stamp = namespace.Stamp(result.GetLease())
	return p.g.checkSuccessor(p.ctx, p.ns, err)
}

// sendOvertaken makes the second attempt at a write to a transaction, or from a source that slides. What has been committed since the first was
// read or received for that. So an earlier attempt's reading serves too, and is named by the sources alone:
// else each attempt would begin anew, at its own head.
func (p *Publish) sendOvertaken(piece *pb.Commit, r *request) (*pb.Result, error) {
	sources, asked, head := &pb.ListReferences{}, &pb.ListReferences{}, piece.GetAskedHead()
	for _, c := range piece.Changes {
		change, slide := c.Change, min(namespace.Slide(c), head)
		read := func(ref string, through uint64) {
			from := &varvepb.Copy{From: change.Path, FromRef: ref}
			if !isRestore(c) {
				from.From = change.GetCopy().From
			}
			copied := &varvepb.Change{Recursive: change.Recursive, Op: &varvepb.Change_Copy{Copy: from}}
			asked.Changes = append(asked.Changes, &pb.Change{Change: copied, ThroughVersion: through})
		}
		if isRestore(c) || namespace.MayMove(c) {
			read(cmp.Or(change.GetRestore().GetFromRef(), change.GetCopy().GetFromRef()), 0)
			sources.Changes = append(sources.Changes, asked.Changes[len(asked.Changes)-1])
		}
		if slide > 0 {
			read(names.VersionRef(head-slide+1), head)
		}
	}
	if _, err := p.confirmAs(r, sources, asked, true); err != nil {
		return nil, err
	}
	// It may never name that file. If it does, its next attempt is told so.
	if damaged := p.unconfirmed; damaged.GetCode() == errs.Damaged {
		p.unconfirmed = errs.New(errs.Unavailable, "another write has overtaken it, and it may have come to name a damaged file: %s", damaged.Message)
		p.unconfirmed.Paths = damaged.Paths
	}
	piece.AskedHead, piece.AskedStamp, piece.Unconfirmed = nil, nil, p.unconfirmed
	return p.send(piece, r)
}
