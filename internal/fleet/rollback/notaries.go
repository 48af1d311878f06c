package rollback

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

const (
	namingsAtOnce = 256
	// nameAgainAfter is the pause after a naming that has failed.
	nameAgainAfter = time.Second
	// A trial costs each notary a sync.
	tryNeededEvery, tryIdleEvery = 5 * time.Second, 10 * time.Minute
)

// Leads is that of consensus.Directory.
func (w *Witness) Leads(group uint64) {
	w.mu.Lock()
	w.unnamed[group] = true
	w.mu.Unlock()
	w.renewalDue.Store(true)
	w.lookAtNotaries()
}

func (w *Witness) lookAtNotaries() {
	select {
	case w.leads <- struct{}{}:
	default:
	}
}

func (w *Witness) serveAsNotary(ctx context.Context) {
	notary.Serve(ctx, notary.Config{
		FS: w.Syncs, Dir: w.Dir, Net: w.Net, Log: w.Log,
		MustExist:    w.HasRun,
		Deleted:      func(group uint64) bool { return w.Maps.Map().NamespaceByID(group).GetTombstone() != nil },
		AtLevelThree: func() bool { return w.Maps.Map().ClusterLevel() >= level.Three },
	})
}

// nameNotaries keeps those of the groups that this node leads fit. It looks at a group when that or the fit nodes have changed.
func (w *Witness) nameNotaries(ctx context.Context, host *consensus.Host) {
	var namings errgroup.Group
	namings.SetLimit(namingsAtOnce)
	defer func() { _ = namings.Wait() }() // None fails.
	var pool *notaryPool
	for {
		changed := w.Maps.Changed()
		var next *notaryPool
		w.withPool(func(p *notaryPool) { next = p })
		for _, group := range w.takeUnnamed(host, next != pool) {
			status, _ := host.Status(group)
			if status.Leader != status.Self {
				continue
			}
			set, due := w.betterFor(status)
			if !due {
				continue
			}
			namings.Go(func() error {
				if err := host.NameNotaries(ctx, group, set); err != nil {
					w.Log.Debug("cannot name a group's notaries yet", "group", group, "error", err)
					time.AfterFunc(nameAgainAfter, func() { w.Leads(group) })
				}
				return nil
			})
		}
		pool = next
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-w.leads:
		}
	}
}

// LackingNotaries returns the groups that this node leads and has yet to name better notaries for, and those whose voter here
// has yet to hear of any. They may not bear a loss that they should.
func (w *Witness) LackingNotaries() []uint64 {
	host := w.hostIfAny()
	if host == nil {
		return nil
	}
	return slices.DeleteFunc(host.Groups(), func(group uint64) bool {
		status, _ := host.Status(group)
		if status.Stopped != nil || !slices.Contains(status.Voters, status.Self) || status.Leader != status.Self && len(status.Notaries) > 0 {
			return true
		}
		_, due := w.betterFor(status)
		return !due
	})
}

func (w *Witness) withPool(use func(*notaryPool)) {
	w.poolMu.Lock()
	defer w.poolMu.Unlock()
	w.mu.Lock()
	jammed := w.jammed
	w.mu.Unlock()
	w.pool = w.pool.follow(w.Maps.Map(), jammed)
	w.pool.singleVoter = w.SingleVoter
	use(w.pool)
}

func (w *Witness) betterFor(status consensus.Status) (set quorum.Notaries, due bool) {
	w.withPool(func(p *notaryPool) {
		set, due = p.better(convert(status.Voters, consensus.ReplicaID.Peer), status.Notaries)
	})
	return set, due
}

// PresumedNotaries is that of consensus.Directory. The root presumes none, since a node that it has just admitted may need it in order to start.
func (w *Witness) PresumedNotaries(group uint64, voters []consensus.ReplicaID) (set quorum.Notaries) {
	if group != cluster.RootGroup {
		w.withPool(func(p *notaryPool) { set, _ = p.better(convert(voters, consensus.ReplicaID.Peer), nil) })
	}
	return set
}

// PossibleNotaries is that of consensus.Directory, and is the same for the root. A node that the root has admitted may have missed
// the answer, and need the root in order to start. It then asks to join again, and so is not waited for (findVacated).
func (w *Witness) PossibleNotaries(voters []consensus.ReplicaID) (peers []transport.Peer) {
	w.withPool(func(p *notaryPool) {
		wouldName, _ := p.better(convert(voters, consensus.ReplicaID.Peer), nil)
		if len(wouldName) > 0 {
			peers = p.all
		}
	})
	return peers
}

func (w *Witness) takeUnnamed(host *consensus.Host, all bool) (groups []uint64) {
	w.mu.Lock()
	groups = slices.Collect(maps.Keys(w.unnamed))
	clear(w.unnamed)
	w.mu.Unlock()
	if all {
		groups = append(groups, host.Groups()...)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// findJammed tries the notaries of the groups that this node leads: soon after any were needed, and else now and then.
// Those that failed are tried until they work again.
func (w *Witness) findJammed(ctx context.Context, host *consensus.Host) {
	var jammed []transport.Peer
	var notesSent uint64
	for triedAt := time.Now(); pause(ctx, pulse.Next(tryNeededEvery)); {
		if len(jammed) == 0 && host.NotesSent() == notesSent && time.Since(triedAt) < tryIdleEvery {
			continue
		}
		notesSent, triedAt = host.NotesSent(), time.Now()
		trial, cancel := context.WithTimeout(ctx, tryNeededEvery)
		failures := notary.Try(trial, w.Net, append(notariesOfLed(host), jammed...))
		cancel()
		maps.DeleteFunc(failures, func(_ transport.Peer, err error) bool { return !errs.Is(err, errs.Full) })
		jammed = convert(quorum.PlainNotaries(slices.Collect(maps.Keys(failures))), consensus.ReplicaID.Peer)
		w.mu.Lock()
		w.jammed = jammed
		w.mu.Unlock()
		w.lookAtNotaries()
	}
}

// renewNotes looks for notaries that have lost their notes: after a change of leaders, notaries or nodes, and else now and then.
func (w *Witness) renewNotes(ctx context.Context, host *consensus.Host) {
	var nodesEpoch uint64
	for lookedAt := time.Now(); pause(ctx, pulse.Next(tryNeededEvery)); {
		epoch := w.Maps.Map().NodesEpoch()
		if !w.renewalDue.Swap(false) && epoch == nodesEpoch && time.Since(lookedAt) < tryIdleEvery {
			continue
		}
		nodesEpoch, lookedAt = epoch, time.Now()
		look, cancel := context.WithTimeout(ctx, tryNeededEvery)
		if host.RenewNotes(look) != nil {
			w.renewalDue.Store(true)
		}
		cancel()
	}
}

func notariesOfLed(host *consensus.Host) (peers []transport.Peer) {
	for _, group := range host.Groups() {
		if status, _ := host.Status(group); status.Leader == status.Self {
			peers = append(peers, convert(status.Notaries, consensus.ReplicaID.Peer)...)
		}
	}
	return peers
}
