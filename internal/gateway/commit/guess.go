package commit

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A small copy need not know for sure where its sources lie, which would take a round of the leader, the voters and the notaries. It has
// the stores read what one replica names, and its entry says what that was. Every replica compares that with its rows as it applies the
// entry, and a wrong guess is turned away like a copy whose source has changed (model/guess.pml, journal 384).

// confirmByGuess reports whether it has had the piece's sources read. If not it has concluded and reported nothing.
func (p *Publish) confirmByGuess() bool {
	if !p.onlyCopiesFiles() || !p.pl.namespaces.HasLevel(level.Three) {
		return false
	}
	asked := &pb.ListReferences{Changes: slices.DeleteFunc(slices.Clone(p.changes), isDelete)}
	query := &pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}}
	page := p.pl.meta.Guess(p.ns, query, p.pl.batches.busy()).GetReferences()
	if page == nil || page.More {
		return false
	}
	var verification packs.Verification
	// Sources that are empty or absent have nothing to read.
	if len(page.Packs) > 0 && !p.pl.packs.RangesReadInto(&verification, p.ns.Id, page.Packs, page.Ranges, page.Paths) {
		return false
	}
	p.verifiedRefs.add(asked, verification.Heard())
	p.asked.copiesHead, p.asked.rangesRead = &page.Head, new(namespace.SumOfRanges(page.Packs, page.Ranges))
	return true
}

// onlyCopiesFiles reports whether the publish is a small commit that copies or moves single files of the head, and at most deletes others.
func (p *Publish) onlyCopiesFiles() bool {
	if p.to.Transaction != "" || p.upload != nil || !slices.ContainsFunc(p.changes, namespace.CopiesInPlace) || !p.small() {
		return false
	}
	return !slices.ContainsFunc(p.changes, func(c *pb.Change) bool { return !isDelete(c) && !namespace.CopiesInPlace(c) })
}

func isDelete(c *pb.Change) bool { return c.Change.GetDelete() != nil }
