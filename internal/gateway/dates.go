package gateway

import (
	"context"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// checkDate puts its version in place of a date whose look-up could be misled by versions of format 2.10. Any other ref stays
// as it is.
func (g *Gateway) checkDate(ctx context.Context, ns *clusterpb.Namespace, ref *string) error {
	if *ref == "" || !names.IsMoving(*ref) {
		return nil
	}
	parsed, _ := names.ParseRef(*ref) // The namespace says what is wrong with it.
	if !parsed.Dated {
		return nil
	}
	answer, err := g.ask(ctx, ns, &pb.Query{Op: &pb.Query_CheckDate{CheckDate: &pb.CheckDate{UnixMs: parsed.UnixMs}}})
	if err == nil && answer.DatedVersion != 0 {
		date, _, _ := strings.Cut(*ref, "~")
		*ref = names.VersionRef(answer.DatedVersion) + (*ref)[len(date):]
	}
	return err
}

// unbindSource spares many changes from one date a check each. An idempotency key compares the date itself, since
// it may be doubtful for one attempt and not for another.
func (p *Publish) unbindSource(added *pb.Change, ref *string) error {
	if given := *ref; given != p.lastSource.given {
		if err := p.g.unbind(p.ctx, p.ns, ref); err != nil {
			return err
		}
		p.lastSource.given, p.lastSource.logged = given, *ref
	}
	if *ref = p.lastSource.logged; *ref != p.lastSource.given && names.IsMoving(p.lastSource.given) {
		added.DatedRef = p.lastSource.given
	}
	return nil
}
