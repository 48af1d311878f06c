package protection

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Copy is the one that the namespace has already of a block that is uploaded again.
type Copy struct {
	Row   *pb.Block
	Asked Asked
	// Scheme is that of its pack, and Queued says that this waits to be re-coded.
	Scheme *block.Scheme
	Queued bool
	// Whole says that no shard is missing. Of those that are, LostShards will not come back.
	Whole      bool
	LostShards uint32
	// MayStay is set if the upload is a batch's, and GivesWay if the upload would take its place.
	MayStay, GivesWay bool
}

// ForUpload returns what a commit's pack must be for one of its blocks, beyond `least`, which its other blocks call for. Both `least` and `old` may be nil.
//
// An upload takes the place of the copy that the namespace has, since nobody has asked that copy's stores whether it is still
// there. So it must be as strong as a whole copy, and give a degraded one's blocks all that they are owed. A batch's pack is
// shared, and is not turned away for one block's sake: a stronger whole copy stays, and its commit goes on alone.
func (p Policy) ForUpload(least *block.Scheme, choice string, blockBytes uint32, old *Copy) *block.Scheme {
	owed := p.stronger(least, block.SchemeFor(p.header.Settings, choice, int(blockBytes)))
	if old == nil {
		return owed
	}
	replacesWhole := old.Whole && !old.MayStay
	givesLessThanAsked := !old.Whole && old.Row.ParityAsked > owed.GetParity()
	if replacesWhole || givesLessThanAsked || p.Exposes(old.Scheme, owed) {
		owed = p.stronger(owed, old.Scheme)
	}
	if p.header.Level >= level.Two && old.GivesWay {
		owed = p.forSuccessor(owed, old)
	}
	return owed
}

// forSuccessor returns what a new pack must be at least, beyond `least`, to take a block over from its old one.
// A degraded pack gives way to a weaker only if that will be re-coded to as much as the old would be once its nodes are back.
func (p Policy) forSuccessor(least *block.Scheme, old *Copy) *block.Scheme {
	if now, _ := p.Owed(old.Asked, old.Row.Size); now != nil {
		least = p.stronger(least, now)
	}
	least = p.inDoubt(old.Asked, least)
	atLast := least.Parity
	if (old.Scheme.GetData() > 1 || old.Queued) && p.endsInStripes() {
		atLast = max(atLast, p.header.Settings.Stripe.Parity)
	}
	if old.Scheme.GetParity() > atLast+old.LostShards {
		least = p.stronger(least, old.Scheme)
	}
	return least
}

// Admits takes what ForUpload has found for all of a pack's blocks. It returns the scheme that the pack is owed, and whether it has that.
func (p Policy) Admits(pack *blockpb.Pack, owed *block.Scheme) (*block.Scheme, bool) {
	if p.header.Level >= level.Two {
		owed = p.withItsKind(pack.Scheme, owed)
	}
	differs := pack.Scheme.Data != owed.GetData() || pack.Scheme.Parity != owed.GetParity()
	// A gateway learns the settings with its lease, so an older lease may have followed older ones.
	outdated := differs && pack.Id.Lease < p.header.SettingsIndex
	return owed, p.Covers(pack.Scheme, owed) && !outdated
}

// withItsKind raises what a pack is owed to the present scheme of its own kind, and of the kind that it should have.
func (p Policy) withItsKind(has, owed *block.Scheme) *block.Scheme {
	for _, scheme := range [...]*block.Scheme{has, owed} {
		if present := p.ofItsKind(scheme); present.GetParity() > scheme.Parity && p.fit(present) {
			owed = p.stronger(owed, present)
		}
	}
	return owed
}

// Serves reports whether a pack gives one of its blocks all that a commit's choice does, so that this need not be uploaded.
func (p Policy) Serves(pack Pack, choice string, blockBytes uint32) bool {
	settings := p.header.Settings
	staysCopies := pack.Data == 1 && !pack.Queued && pack.Parity <= settings.GetStripe().GetParity()
	if p.header.Level >= level.Two && staysCopies {
		if _, recoded := p.Owed(asking(choice), blockBytes); recoded && settings.Stripe.Data > 1 {
			return false
		}
	}
	return p.Covers(pack.scheme(), block.SchemeFor(settings, choice, int(blockBytes)))
}
