package bind

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

type arrivalKey struct{}

// arrival is a write that gives only its namespace's name, and the tick of the root's clock at which it came.
type arrival struct {
	name string
	tick uint32
}

// WithUnboundWrite is for a write that has just come, and that nothing ties to one owner of a name. It may be a late copy of a
// request to an earlier one, so it finds no namespace whose name was still resting when it came, however long it is held up.
func (n *Namespaces) WithUnboundWrite(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, arrivalKey{}, arrival{name, n.maps.Map().RestClock().GetNow()})
}

func (n *Namespaces) checkRested(ctx context.Context, ns *clusterpb.Namespace) error {
	if ns.RestsUntil == 0 {
		return nil
	}
	if came, _ := ctx.Value(arrivalKey{}).(arrival); came.name != ns.Name || came.tick >= ns.RestsUntil {
		return nil
	}
	if _, err := n.meta.Refresh(ctx); err != nil {
		return err
	}
	if n.maps.Map().RestClock().GetNow() >= ns.RestsUntil {
		return errs.New(errs.Unavailable, "the name %s has only just ended its rest; nothing was applied", ns.Name)
	}
	return errs.New(errs.Denied, "the name %s was taken with --reuse while it rested, so S3 writes nothing there until the rest is over, "+
		"by default about two hours after the deletion; Varve's own clients can write now", ns.Name)
}

// NameRests is what this node's map says.
func (n *Namespaces) NameRests(name string) bool { return n.maps.Map().Rests(name) }
