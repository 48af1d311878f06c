package bind

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// firstRenewal is within the shortest life that a transaction can have, and beyond most requests' end.
const firstRenewal = 250 * time.Millisecond

// ProposeHarmless proposes a command that leaves nobody in doubt, however often it is applied.
func (n *Namespaces) ProposeHarmless(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command) (*pb.Result, error) {
	result, err := n.meta.Propose(ctx, ns, command, new(route.Doubt))
	if err == nil && result.Error != nil {
		err = n.CheckSuccessor(ctx, ns, result.Error)
	}
	return result, err
}

// Renew uses a transaction, so that it does not expire.
func (n *Namespaces) Renew(ctx context.Context, ns *clusterpb.Namespace, ref string) (*pb.Lease, error) {
	result, err := n.ProposeHarmless(ctx, ns, &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: ref}}})
	return result.GetLease(), err
}

// KeepAlive renews a transaction until stop is called, since an upload or a download is a use of it.
// If the transaction turns out to have ended, it calls ended.
func (n *Namespaces) KeepAlive(ctx context.Context, ns *clusterpb.Namespace, ref string, ended func(error)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	first := time.AfterFunc(firstRenewal, func() {
		for ctx.Err() == nil {
			lease, err := n.Renew(ctx, ns, ref)
			if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Invalid) {
				ended(err)
				return
			}
			if lease.GetTransaction().GetBranch() {
				return
			}
			pause := firstRenewal
			if err == nil {
				pause = time.Duration(lease.LifeMs/4) * time.Millisecond
			}
			if lease.GetUncapped() {
				pause = min(pause, leases.IdleAfterMs/3*time.Millisecond) // Or it would count as idle while the stores read it back.
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}

// Held is a transaction of the gateway's own. If the gateway dies, it expires.
type Held struct {
	Ref string
	// Base is the version that it keeps from expiring.
	Base uint64

	n    *Namespaces
	ns   *clusterpb.Namespace
	stop func() // nil once it has been left or released
}

// Hold begins a transaction of the gateway's own at a ref, and keeps it alive.
func (n *Namespaces) Hold(ctx context.Context, ns *clusterpb.Namespace, kind pb.Transaction_Kind, ref string) (*Held, error) {
	if err := n.Resolve(ctx, ns, &ref); err != nil {
		return nil, err
	}
	begin := &pb.Begin{Kind: kind, Ref: ref, LifeMs: uint64(max(n.holdLife, time.Second).Milliseconds()), Salt: rand.Uint64(), Holder: admit.CallerOf(ctx)}
	if kind == pb.Transaction_KIND_IMPLICIT {
		begin.ExactConditions, begin.WatchesSources, begin.WaitsForTwins = true, true, true
	}
	result, err := n.ProposeHarmless(ctx, ns, &pb.Command{Op: &pb.Command_Begin{Begin: begin}})
	if err != nil {
		return nil, err
	}
	h := &Held{n: n, ns: ns, Ref: result.Outcome.Transaction, Base: result.Outcome.Version}
	h.stop = n.KeepAlive(context.WithoutCancel(ctx), ns, h.Ref, func(error) {})
	return h, nil
}

// Leave stops renewing the transaction, and lets it be.
func (h *Held) Leave() {
	if h.stop != nil {
		h.stop()
		h.stop = nil
	}
}

// Release ends the transaction, unless it has been left. If that is lost, it expires.
func (h *Held) Release() {
	if h.stop != nil {
		h.Leave()
		go func() { _, _ = h.n.ProposeHarmless(context.Background(), h.ns, AbortCommand(h.Ref)) }()
	}
}

// AbortCommand ends a transaction or a branch.
func AbortCommand(ref string) *pb.Command {
	return &pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: ref}}}
}
