package leases

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Propose is route.Client.Propose, with whatever the namespace's leases need riding along.
func (k *Keeper) Propose(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command, doubt *route.Doubt) (*pb.Result, error) {
	return k.ProposeOn(ctx, ns, command, nil, doubt)
}

// ProposeOn is the same for route.Client.ProposeOn.
func (k *Keeper) ProposeOn(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command, on *route.Evidence, doubt *route.Doubt) (*pb.Result, error) {
	answered := k.Attach(ns, command)
	result, err := k.meta.ProposeOn(ctx, ns, command, on, doubt)
	answered(result)
	return result, err
}

// Attach adds to a command what the namespace's leases need. Call `answered` once, with the command's result if it got one.
func (k *Keeper) Attach(ns *clusterpb.Namespace, command *pb.Command) (answered func(*pb.Result)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	command.AlsoEnd, command.AlsoReserve = nil, nil
	for _, id := range k.spent[ns.Id] {
		command.AlsoEnd = append(command.AlsoEnd, &pb.EndLease{Lease: id})
	}
	delete(k.spent, ns.Id)
	l := k.current[ns.Id]
	if command.AlsoReserve = k.nextNeed(l); command.AlsoReserve == nil {
		return func(*pb.Result) {}
	}
	l.riding = true
	opens, sentAt := command.AlsoReserve.Lease == 0, time.Now()
	return func(result *pb.Result) {
		k.mu.Lock()
		defer k.mu.Unlock()
		l.riding = false
		switch reserved := result.GetReserved(); {
		case reserved == nil:
		case reserved.Error != nil:
			if !opens && k.current[ns.Id] == l {
				k.replace(ns.Id, nil)
			}
		case opens:
			k.adopt(ns, reserved, sentAt)
		default:
			l.renewed(reserved, sentAt)
		}
	}
}

// nextNeed returns what the current lease, which may be nil, should have done for it. Only a writer's command
// keeps it alive.
func (k *Keeper) nextNeed(l *Lease) *pb.Reserve {
	switch {
	case l == nil || l.riding || l.users == 0 || k.ctx.Err() != nil:
		return nil
	case time.Since(l.openedAt) > k.life/2:
		return k.successor(l.ns, l)
	case time.Since(l.renewedAt) > k.life/10 || l.budgetBytes-l.takenBytes < spareFor(l.Settings, l.takenBytes)/2:
		return l.renewal(l.takenBytes)
	}
	return nil
}
