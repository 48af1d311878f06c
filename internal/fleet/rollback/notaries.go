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
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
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
	consensus.RunNotary(ctx, consensus.NotaryConfig{
		FS: w.Syncs, Dir: w.Dir, Net: w.Net, Log: w.Log,
		MustExist:      w.HasRun && w.Maps.Map().Level() >= level.One, // Level 0 had no notaries.
		MustHaveRecord: w.HasRun && w.Maps.Map().Level() >= level.Two,
		Deleted:        func(group uint64) bool { return w.Maps.Map().NamespaceByID(group).GetTombstone() != nil },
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
		next := w.poolAfter(pool)
		for _, group := range w.takeUnnamed(host, next != pool) {
			status, _ := host.Status(group)
			set, due := next.betterFor(status)
			if !due || status.Leader != status.Self {
				w.lacking.Delete(group)
				continue
			}
			namings.Go(func() error {
				err := host.NameNotaries(ctx, group, set)
				if w.noteNaming(group, err); err != nil {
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

func (w *Witness) noteNaming(group uint64, err error) {
	if errs.Is(err, errs.Unavailable) {
		w.lacking.Store(group, true)
	} else {
		w.lacking.Delete(group)
	}
}

// LackingNotaries returns the groups that this node leads, and has failed to reach better notaries for. They may not bear a loss that they should.
func (w *Witness) LackingNotaries() (groups []uint64) {
	for group := range w.lacking.Range {
		groups = append(groups, group.(uint64))
	}
	slices.Sort(groups)
	return groups
}

func (w *Witness) poolAfter(pool *notaryPool) *notaryPool {
	w.mu.Lock()
	jammed := w.jammed
	w.mu.Unlock()
	return pool.follow(w.Maps.Map(), jammed)
}

// StillANotary reports whether a learner must not vote yet, since its group is about to name notaries that suit it better then.
func (w *Witness) StillANotary(status consensus.Status, learner consensus.ReplicaID) bool {
	pool, voters := w.poolAfter(nil), append(convert(status.Voters, consensus.ReplicaID.Peer), learner.Peer())
	if len(status.Notaries) == 0 || pool.suits(status.Notaries, voters) {
		return false
	}
	_, due := pool.betterFor(status)
	return due
}

// takeUnnamed also returns those that have left this node since, so that they cease to count as lacking.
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
		failures := consensus.TryNotaries(trial, w.Net, append(notariesOfLed(host), jammed...))
		cancel()
		maps.DeleteFunc(failures, func(_ transport.Peer, err error) bool { return !errs.Is(err, errs.Full) })
		jammed = convert(consensus.PlainNotaries(slices.Collect(maps.Keys(failures))), consensus.ReplicaID.Peer)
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
