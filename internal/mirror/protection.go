package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// protections gives a block in the mirror what its commit chose at the source, where that is more than the default.
type protections struct {
	source, mirror *pb.Settings
	// machines counts those of the mirror's cluster that have a store.
	machines int
	// weaker is set once the mirror's settings have had nothing as strong for some block.
	weaker atomic.Bool
}

func (j *job) learnProtections(ctx context.Context, source, mirror *pb.Settings) error {
	p := &j.protections
	p.source, p.mirror, p.machines = source, mirror, block.MaxWidth
	if !p.mayBeChosen() {
		return nil
	}
	list, err := ask[pb.ListNodesResponse](ctx, j.mirror, "ListNodes", &pb.ListNodesRequest{})
	if errs.Is(err, errs.Denied) {
		return nil // An upload then says so if there are too few.
	}
	machines := map[string]bool{}
	for _, node := range list.GetNodes() {
		if slices.Contains(node.Roles, "store") {
			machines[cmp.Or(node.Machine, "node "+node.Name)] = true
		}
	}
	p.machines = len(machines)
	return err
}

// mayBeChosen reports whether the source has anything to choose that its default would not outdo.
func (p *protections) mayBeChosen() bool {
	if s := p.source; s.GetProtection() == block.Replicated {
		return s.GetStripe().GetData() > 1 && s.Stripe.Parity >= s.GetCopies().GetParity()
	}
	return p.source.GetCopies().GetParity() > p.source.GetStripe().GetParity()
}

// usualParity is that of a block of the default protection, once it has been re-coded.
func usualParity(s *pb.Settings, b *pb.Block) uint32 {
	if block.Recodes(s) {
		return s.Stripe.Parity
	}
	return block.SchemeFor(s, "", int(b.Size)).GetParity()
}

// namesProtection reports whether the command was told how to protect the mirror.
func namesProtection(asked client.Settings) bool {
	return asked.Protection != "" || asked.Copies != 0 || asked.Stripe != (client.Stripe{})
}

// wasChosen reports whether a mirror has the protection that the command was told. That shapes only a new mirror, so somebody
// who asks for five copies of one that exists has not agreed to its two.
func wasChosen(asked client.Settings, mirror *pb.Settings) bool {
	stripe := client.Stripe{Data: mirror.GetStripe().GetData(), Parity: mirror.GetStripe().GetParity()}
	sameKind := asked.Protection == "" || asked.Protection == mirror.GetProtection()
	sameCopies := asked.Copies == 0 || asked.Copies == 1+mirror.GetCopies().GetParity()
	sameStripe := asked.Stripe == client.Stripe{} || asked.Stripe == stripe
	return namesProtection(asked) && sameKind && sameCopies && sameStripe
}

// speaksOf reports whether the command's flags are about the scheme that a block will rest in. Somebody who asks for five copies
// has not agreed to a stripe that survives three losses.
func speaksOf(asked client.Settings, mirror *pb.Settings, chosen string, b *pb.Block) bool {
	isRecoded := chosen == "" && block.Recodes(mirror)
	restsInStripe := isRecoded || block.SchemeFor(mirror, chosen, int(b.Size)).GetData() > 1
	switch {
	case asked.Protection != "":
		return true
	case restsInStripe:
		return asked.Stripe != client.Stripe{}
	}
	return asked.Copies != 0
}

// unmatched returns a scheme that a file may choose at the source, and that the mirror has no equal of, or "".
func (p *protections) unmatched() string {
	for _, scheme := range []*block.Scheme{p.source.GetCopies(), p.source.GetStripe()} {
		for _, size := range []uint64{1, block.LargeBytes} {
			if _, weaker := p.match(&pb.Block{Size: size, Protection: block.FormatScheme(scheme)}); weaker {
				return block.FormatScheme(scheme)
			}
		}
	}
	return ""
}

// match returns the protection to ask for a block, or "" for the default, and whether it then survives fewer losses than at the source.
func (p *protections) match(b *pb.Block) (chosen string, weaker bool) {
	had, kind := &block.Scheme{Data: 1}, block.Erasure
	_, err := fmt.Sscanf(b.Protection, "%d+%d", &had.Data, &had.Parity)
	if err != nil {
		had.Data, had.Parity, kind = 1, had.Data-1, block.Replicated // It is such as "3x", or empty.
	}
	scheme, parity := block.SchemeFor(p.mirror, kind, int(b.Size)), usualParity(p.mirror, b)
	isOfThatKind := kind == block.Replicated || scheme.GetData() > 1
	serves := isOfThatKind && scheme.GetParity() >= parity && block.Width(scheme) <= p.machines
	if serves && p.commitChose(had, b) {
		chosen, parity = kind, scheme.GetParity()
	}
	return chosen, parity < had.Parity
}

// commitChose reports whether a block has more at the source than the default there would give it.
func (p *protections) commitChose(had *block.Scheme, b *pb.Block) bool {
	usual := usualParity(p.source, b)
	stripeAmongCopies := had.Data > 1 && p.source.GetProtection() == block.Replicated
	return p.mayBeChosen() && (had.Parity > usual || had.Parity == usual && stripeAmongCopies)
}

// byProtection sorts out the pieces that need another than the default. It fails before any is stored under less than it had.
func (sh *shipper) byProtection(parcel []*piece) (map[string][]*piece, error) {
	asked, mirror := sh.Create.Settings, sh.protections.mirror
	sorted := map[string][]*piece{}
	for _, p := range parcel {
		chosen, weaker := sh.protections.match(p.block)
		// A finished mirror is only sent what it has lost, and any protection is better than that.
		mayBeWeaker := sh.finished || wasChosen(asked, mirror) && speaksOf(asked, mirror, chosen, p.block)
		if weaker && !mayBeWeaker {
			return nil, errs.New(errs.Invalid, "%q is kept as %s at the source, and the mirror has nothing as strong; raise its protection with `varve ns set %s`, "+
				"or give --protection %s to accept what it has", p.file.Path, p.block.Protection, sh.Name, mirror.GetProtection())
		}
		if weaker {
			sh.protections.weaker.Store(true)
		}
		if chosen != "" {
			sorted[chosen] = append(sorted[chosen], p)
		}
	}
	return sorted, nil
}
