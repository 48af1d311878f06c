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
	saved, err := askMajority(current.Root(), func(voter uint64) error {
		return saveAt(ctx, m.Net, current, consensus.ReplicaID(voter).Peer())
	})
	if saved {
		m.savedMachines.Store(&machines)
	}
	return err
}

// askMajority has the voters save a map, and reports whether a majority has. While one voter replaces another that takes three
// of the four, since two might be that pair, of which only one stays.
//
// A voter that has no room is done without, because more machines are the way out of a full cluster. But it has saved nothing,
// so the next machine that joins must have it asked again.
func askMajority(voters []uint64, save func(voter uint64) error) (saved bool, err error) {
	answers := make(chan error, len(voters))
	for _, voter := range voters {
		go func() { answers <- save(voter) }()
	}
	saves, excuses := 0, 0
	for range voters {
		answer := <-answers
		if answer == nil {
			saves++
		} else if errs.QuotesNoRoom(answer) {
			excuses++
		}
		if saves == quorum.Majority(len(voters)) {
			return true, nil
		}
	}
	if saves+excuses < quorum.Majority(len(voters)) {
		return false, errs.New(errs.Unavailable, "too few of the root's voters have saved the join yet")
	}
	return false, nil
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
