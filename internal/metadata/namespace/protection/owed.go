// Package protection says what protection a block is owed: which scheme it must have now, and whether its copies must also be re-coded.
//
// The rule is Policy.Owed: a block is owed what the present settings give to each protection that a commit has asked of it. Beside that,
// a pack is owed the present scheme of its own kind, copies or stripe. The rest of the package puts that rule to those who need it:
//
//	the gate      ForUpload, Admits  what a commit's new pack must be
//	a skip        Serves             whether a stored block can stand in for an upload
//	a raise       RaiseTo, IsWeak    where a stored block should move
//	re-coding     StaysQueued        whether copies wait to become a stripe
//
// It reads no row, and goes only by the header and by where the stores stand. Its answers decide what entries do, so it promises
// that those of a released level never change. That is why the questions differ in their details, and must stay so below level 3.
package protection

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Policy is what one namespace owes its blocks at one moment.
type Policy struct {
	*Spread
	header *pb.Header
}

// Of returns the policy of a namespace whose stores are spread so.
func Of(header *pb.Header, spread *Spread) Policy { return Policy{Spread: spread, header: header} }

// Owed returns the scheme that a block must have now, and whether copies must also wait to be re-coded.
// Copies stand in for a stripe for which the cluster has too few stores. If not even those fit it is left out, which may leave nil.
func (p Policy) Owed(asked Asked, blockBytes uint32) (now *block.Scheme, recoded bool) {
	settings := p.header.Settings
	for i, choice := range Choices() {
		if asked>>i&1 == 0 {
			continue
		}
		scheme := block.SchemeFor(settings, choice, int(blockBytes))
		if !p.fit(scheme) {
			scheme = &block.Scheme{Data: 1, Parity: scheme.GetParity()}
		}
		if p.fit(scheme) {
			now = p.stronger(now, scheme)
		}
		recoded = recoded || p.IsAuto(choice)
	}
	return now, recoded
}

// inDoubt raises a block's scheme to the parity of each kind that has been raised since level 2, if an earlier commit may have chosen
// that. An earlier raise counts only for the blocks that AskedOf picks, and only if that takes no more room: the upgrade must not fill the disks.
func (p Policy) inDoubt(asked Asked, scheme *block.Scheme) *block.Scheme {
	var raised Asked
	if p.header.RaisesCopies {
		raised |= askedReplicated
	}
	if p.header.RaisesStripes {
		raised |= askedErasure
	}
	if asked&askedUnknown != 0 && raised != 0 {
		scheme = p.withParityOf(raised, scheme)
	}
	stripe := p.header.Settings.GetStripe()
	mayBeOwedStripe := asked&perhapsErasure != 0 && p.fit(stripe)
	if mayBeOwedStripe && p.improves(scheme, stripe) && !takesMoreRoom(stripe, scheme) {
		return stripe
	}
	return scheme
}

func takesMoreRoom(a, b *block.Scheme) bool {
	return a.GetParity()*b.GetData() > b.GetParity()*a.GetData()
}

// withParityOf keeps a scheme's own kind where it can, since copies in place of a stripe would take several times the room. Nobody
// has asked for that stripe's width, so it is narrow enough to leave a machine to repair onto.
func (p Policy) withParityOf(kinds Asked, scheme *block.Scheme) *block.Scheme {
	owed, _ := p.Owed(kinds, 1)
	if owed.GetParity() <= scheme.GetParity() {
		return scheme
	}
	data := min(int(scheme.GetData()), max(1, p.Machines-1-int(owed.Parity)))
	own := &block.Scheme{Data: uint32(data), Parity: owed.Parity}
	if block.ValidScheme(own) && p.fit(own) && !p.Exposes(scheme, own) {
		scheme = own
	}
	return p.stronger(scheme, owed)
}

// ofItsKind returns the namespace's stripe for a stripe, and its copies for copies.
func (p Policy) ofItsKind(had *block.Scheme) *block.Scheme {
	if had.GetData() > 1 {
		return p.header.Settings.GetStripe()
	}
	return p.header.Settings.GetCopies()
}

// MostParity is the most that the settings give to any block.
func (p Policy) MostParity() uint32 {
	return max(p.header.Settings.GetCopies().GetParity(), p.header.Settings.GetStripe().GetParity())
}
