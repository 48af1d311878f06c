package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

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
	if p.source, p.mirror, p.machines = source, mirror, block.MaxWidth; !p.mayBeChosen() {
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

// choose returns the protection to ask for a block, or "" for the default.
func (p *protections) choose(b *pb.Block) string {
	chosen, weaker := p.match(b)
	if weaker {
		p.weaker.Store(true)
	}
	return chosen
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

func (p *protections) match(b *pb.Block) (chosen string, weaker bool) {
	had, chosen := block.Scheme{Data: 1}, block.Erasure
	if _, err := fmt.Sscanf(b.Protection, "%d+%d", &had.Data, &had.Parity); err != nil {
		had.Data, had.Parity, chosen = 1, had.Data-1, block.Replicated // It is such as "3x", or empty.
	}
	usual := usualParity(p.source, b)
	if !p.mayBeChosen() || had.Parity < usual || had.Parity == usual && (had.Data == 1 || p.source.GetProtection() != block.Replicated) {
		return "", false
	}
	scheme, parity := block.SchemeFor(p.mirror, chosen, int(b.Size)), usualParity(p.mirror, b)
	if scheme.GetParity() < parity || block.Width(scheme) > p.machines || chosen == block.Erasure && scheme.GetData() == 1 {
		chosen = ""
	} else {
		parity = scheme.GetParity()
	}
	return chosen, parity < had.Parity
}

// byProtection sorts out the pieces that need another than the default.
func (sh *shipper) byProtection(ctx context.Context, parcel []*piece) (map[string][]*piece, error) {
	if err := sh.askProtections(ctx, parcel); err != nil {
		return nil, err
	}
	sorted := map[string][]*piece{}
	for _, p := range parcel {
		if chosen := sh.protections.choose(&pb.Block{Size: p.block.Size, Protection: cmp.Or(p.block.Protection, p.protection)}); chosen != "" {
			sorted[chosen] = append(sorted[chosen], p)
		}
	}
	return sorted, nil
}

// askProtections asks file by file, for a source whose feed does not tell them.
func (sh *shipper) askProtections(ctx context.Context, parcel []*piece) error {
	var files [][]*piece
	for _, p := range parcel {
		switch last := len(files) - 1; {
		case p.block.Protection != "" || !sh.protections.mayBeChosen():
		case last >= 0 && files[last][0].file == p.file:
			files[last] = append(files[last], p)
		default:
			files = append(files, []*piece{p})
		}
	}
	return forEach(ctx, files, func(ctx context.Context, pieces []*piece) error {
		request := &pb.StatRequest{Namespace: sh.Source, Ref: refOf(pieces[0].version, sh.branch), Path: pieces[0].file.Path}
		stat, err := ask[pb.StatResponse](ctx, sh.source, "Stat", request)
		if errs.Is(err, errs.NotFound) {
			return nil // The reading of its bytes deals with that.
		}
		told := map[string]string{}
		for _, b := range stat.GetBlocks() {
			told[b.Sha256] = b.Protection
		}
		for _, p := range pieces {
			p.protection = told[p.block.Sha256]
		}
		return err
	})
}
