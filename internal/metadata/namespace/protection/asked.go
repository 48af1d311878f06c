package protection

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A block's row remembers which protections commits have asked of it, since its pack cannot: equal bytes share one,
// and upkeep may turn a stripe into copies.

// Asked is a set of protections, as Block.Asked has it.
type Asked uint32

const (
	// askedDefault is for a commit that chose none, and follows the namespace's.
	askedDefault Asked = 1 << iota
	askedAuto
	askedReplicated
	askedErasure
	// askedUnknown is for commits from before level 2, which left no record of what they asked.
	askedUnknown
	// perhapsErasure is for such commits that may have chosen a stripe which was raised before that level. It adds nothing to AskedAll.
	perhapsErasure
	// AskedAll is the most that can have been asked of a block.
	AskedAll = askedUnknown<<1 - 1
)

// Choices are the protections that a commit can ask for, in the order of their bits.
func Choices() [4]string { return [...]string{"", block.Auto, block.Replicated, block.Erasure} }

func asking(choice string) Asked {
	all := Choices()
	return 1 << max(0, slices.Index(all[:], choice))
}

// Pack is what matters of the pack that a block lies in.
type Pack struct {
	Data, Parity uint32
	// Queued says that it waits to be re-coded, and NeverStored that it stands for a block which a mirror's source had lost.
	Queued, NeverStored bool
}

func (p Pack) scheme() *block.Scheme { return &block.Scheme{Data: p.Data, Parity: p.Parity} }

// Ask notes a commit's choice in the row of one of its blocks, of which `before` had been asked so far.
func (p Policy) Ask(row *pb.Block, before Asked, choice string, blockBytes uint32) {
	if p.header.Level >= level.Two {
		row.Asked = uint32(before | asking(choice))
	}
	row.ParityAsked = max(row.ParityAsked, block.SchemeFor(p.header.Settings, choice, int(blockBytes)).GetParity())
}

// AskedOf returns what has been asked of a block, given the pack that it lies in. A row from before level 2 does not say, and
// then counts as having been asked all that could have brought it there.
func (p Policy) AskedOf(row *pb.Block, pack Pack) Asked {
	if row.Asked != 0 || row.References == 0 {
		return Asked(row.Asked)
	}
	settings, asked := p.header.Settings, askedDefault|askedUnknown
	raised := pack.Parity > row.ParityAsked && !pack.NeverStored
	small := !block.IsLarge(settings, int(row.Size))
	mayBeRecoded := small && block.Recodes(settings)
	// A raise may have made a stripe of copies. But to take every large block for such a one would turn them all into copies.
	if pack.Data == 1 || raised && small {
		asked |= askedReplicated
	}
	switch {
	case pack.Queued || raised && mayBeRecoded:
		asked |= askedAuto
	case pack.Data > 1 && mayBeRecoded && row.ParityAsked <= settings.Copies.Parity:
		asked |= askedAuto
	case pack.Data > 1 || raised && settings.GetStripe().GetData() > 1 && p.fit(settings.Stripe):
		asked |= askedErasure
	}
	// A commit that chose the stripe has named the block too, and has asked for no less than its first parity.
	if outgrown := p.header.OutgrownStripe; outgrown != nil && row.References > 1 && row.ParityAsked >= *outgrown {
		asked |= perhapsErasure
	}
	return asked
}
