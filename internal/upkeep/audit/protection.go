package audit

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The bits of Block.Asked.
const askedDefault, askedAuto, askedReplicated, askedErasure, askedUnknown = 1, 2, 4, 8, 16

// checkProtection holds a block against the present settings. One that is weaker is a fault, unless something is under way to mend that.
func (p *pass) checkProtection(blockKey, packKey []byte, row *pb.Block, pack *pb.Pack) {
	has := pack.Pack.Scheme.Parity
	switch owed := p.lossesOwed(row, pack); {
	case row.ParityAsked > has:
		p.fault("%s was asked to survive %d losses, and %s survives %d", describe(blockKey), row.ParityAsked, describe(packKey), has)
	case owed <= has:
	case p.header.RaisedIndex != 0 || p.header.Level == 0:
		p.rising++
	default:
		p.fault("%s is owed the survival of %d losses, and %s survives %d; nothing will re-code it", describe(blockKey), owed, describe(packKey), has)
	}
}

// lossesOwed counts copies that wait to be re-coded as all that auto asks for, and leaves out a scheme that is wider than the cluster.
func (p *pass) lossesOwed(row *pb.Block, pack *pb.Pack) (losses uint32) {
	settings, asked := p.header.Settings, row.Asked
	if asked&askedDefault != 0 {
		switch settings.GetProtection() {
		case block.Auto:
			asked |= askedAuto
		case block.Replicated:
			asked |= askedReplicated
		default:
			asked |= askedErasure
		}
	}
	if p.header.Level >= 2 && (asked == 0 || asked&askedUnknown != 0) {
		if p.header.RaisesCopies {
			asked |= askedReplicated
		}
		if p.header.RaisesStripes {
			asked |= askedErasure
		}
	}
	auto, large, coded := asked&askedAuto != 0, block.IsLarge(settings, int(row.Size)), pack.Pack.Scheme.Data > 1
	leftAsCopies := pack.RecodableMs == 0 && settings.GetProtection() != block.Replicated && settings.GetStripe().GetData() > 1
	if (!coded || asked&askedReplicated != 0 || auto && !large) && p.hasRoomFor(settings.GetCopies(), pack) {
		losses = settings.GetCopies().GetParity()
	}
	if (coded || asked&askedErasure != 0 || auto && (large || leftAsCopies)) && p.hasRoomFor(settings.GetStripe(), pack) {
		losses = max(losses, settings.GetStripe().GetParity())
	}
	return losses
}

// hasRoomFor counts the machines only if the scheme is stronger than the pack's.
func (p *pass) hasRoomFor(scheme *block.Scheme, pack *pb.Pack) bool {
	if scheme.GetParity() <= pack.Pack.Scheme.Parity {
		return true
	}
	named, unnamed := map[string]bool{}, 0
	for _, store := range p.stores {
		switch {
		case store.Absent:
		case store.Machine == "":
			unnamed++
		default:
			named[store.Machine] = true
		}
	}
	return block.Width(scheme) <= len(named)+unnamed
}
