package membership

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// saveGrowth returns nil once a majority of the root's voters have saved a map with a fourth machine, if this one has any.
//
// A restarted voter that knows of no notaries goes by the saved maps to tell whether its group may have named some since. The root's
// log has a join a moment before any map does. So an image of that moment would pass for one of a cluster of three, unless the machine
// is admitted only after it.
func (m *Member) saveGrowth(ctx context.Context, current *cluster.Map) error {
	machines := current.Machines()
	if !mayHaveGrown(m.savedMachines.Load(), machines) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, depositTimeout)
	defer cancel()
	voters := current.Root()
	saved := make(chan bool, len(voters))
	for _, id := range voters {
		go func() { saved <- Offer(ctx, m.Net, current, consensus.ReplicaID(id).Peer()) }()
	}
	needed := quorum.Majority(len(voters) - 1) // While one voter replaces another, the two share a vote.
	for range voters {
		if <-saved {
			needed--
		}
		if needed == 0 {
			m.savedMachines.Store(&machines)
			return nil
		}
	}
	return errs.New(errs.Unavailable, "too few of the root's voters have saved the join yet")
}

// mayHaveGrown reports whether there are machines enough for notaries, and some map since the saved one may have had too few.
// A cluster that shrinks to three gives its notaries up, so its next fourth machine is like the first.
func mayHaveGrown(saved *[]transport.Peer, machines []transport.Peer) bool {
	if len(machines) < quorum.LeastStrict || saved == nil {
		return len(machines) >= quorum.LeastStrict
	}
	isNew := func(machine transport.Peer) bool { return !slices.Contains(*saved, machine) }
	return len(slices.DeleteFunc(slices.Clone(machines), isNew)) < quorum.LeastStrict
}
