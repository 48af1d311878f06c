package bind

import (
	"context"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// checkDate puts its version in place of a date whose look-up could be misled by versions of format 2.10. Any other ref stays
// as it is.
func (n *Namespaces) checkDate(ctx context.Context, ns *clusterpb.Namespace, ref *string) error {
	if *ref == "" || !names.IsMoving(*ref) {
		return nil
	}
	parsed, _ := names.ParseRef(*ref) // The namespace says what is wrong with it.
	if !parsed.Dated {
		return nil
	}
	answer, err := n.Ask(ctx, ns, &pb.Query{Op: &pb.Query_CheckDate{CheckDate: &pb.CheckDate{UnixMs: parsed.UnixMs}}})
	if err == nil && answer.DatedVersion != 0 {
		date, _, _ := strings.Cut(*ref, "~")
		*ref = names.VersionRef(answer.DatedVersion) + (*ref)[len(date):]
	}
	return err
}
