package replicas

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	maxStepsAtOnce = 64
	// maxHandOversAtOnce bounds those that only gather a home's leaders. Each holds its group up for a round trip or two.
	maxHandOversAtOnce = 8
	// firstLook is how soon after any news the reconciler looks again whether a newcomer has caught up.
	firstLook = 10 * time.Millisecond
	// maxHoldLooks bounds the wait, which doubles, before a step that led to nothing is tried again.
	maxHoldLooks = 8
	// maxHandOverDowns does so for a hand-over to the preferred leader, which may be unwell for long, and whose group would else be woken for nothing.
	maxHandOverDowns = 32
	// lowTimeout is how long a leader stays low on room before it hands over. In a cluster that fills, the others have said so by then.
	lowTimeout = 2 * time.Second
)

// reconciler looks after this node's replicas: it reports those that are lost or dropped, and takes the steps of the groups that it leads.
type reconciler struct {
	*Manager
	charges  map[uint64]*charge
	followed uint64
	// steps are under way, and handingOver of them are hand-overs to a preferred leader. Each ends with a word on `ended`.
	steps, handingOver int
	ended              chan *charge
	// roomyAt is when this node was last seen not to be low on room.
	roomyAt time.Time
}

// charge is one of this node's replicas.
type charge struct {
	group uint64
	id    consensus.ReplicaID
	// doing is the step that is under way, if busy, and else the last one, taken on the replica set of doingEpoch.
	doing             step
	doingEpoch        uint64
	busy, handingOver bool
	again, handOver   hold

	// turn picks the heir of a leader that is slow or low on room, since the last one may have been unfit.
	turn int

	term uint64 // in which it was last seen to lead
	// The newcomer that it waits for, and when that last came nearer.
	awaited consensus.ReplicaID
	fed     uint64
	fedAt   time.Time
	// unledSince is when it was first seen as an empty learner that knows no leader.
	unledSince time.Time
}

// hold is a wait that doubles.
type hold struct {
	length time.Duration
	until  time.Time
}

func (h *hold) extend(least, most time.Duration) {
	h.length = min(max(2*h.length, least), most)
	h.until = time.Now().Add(h.length)
}

func (h *hold) over() bool { return !time.Now().Before(h.until) }

func newReconciler(s *Manager) *reconciler {
	return &reconciler{Manager: s, charges: map[uint64]*charge{}, ended: make(chan *charge, maxStepsAtOnce), roomyAt: time.Now()}
}

func (u *reconciler) run(ctx context.Context) {
	timeout := firstLook
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		changed, slowed := u.Maps.Changed(), cluster.NextChange(u.Pace)
		m := u.Maps.Map()
		u.follow(m)
		if !u.look(ctx, m) {
			timeout = pulse.Next(u.lookEvery())
		}
		timer.Reset(timeout)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timeout = min(timeout*5/4, u.lookEvery())
		case <-changed:
			timeout = firstLook
		case <-slowed:
		case c := <-u.ended:
			if u.steps--; c.handingOver {
				u.handingOver--
			}
			c.busy, c.handingOver, timeout = false, false, firstLook
		}
	}
}

// follow keeps the charges up with the map.
func (u *reconciler) follow(m *cluster.Map) {
	if m.Epoch() == u.followed {
		return
	}
	u.adopt(m, cluster.RootGroup)
	for _, ns := range m.Since(u.followed).Namespaces {
		u.adopt(m, ns.Id)
	}
	if u.followed < m.ArchivedEpoch() {
		maps.DeleteFunc(u.charges, func(group uint64, _ *charge) bool { return m.ReplicaSet(group) == nil })
	}
	u.followed = m.Epoch()
}

// adopt takes charge of this node's replica of a group. A former one comes first, as it is dropped before the next is made.
func (u *reconciler) adopt(m *cluster.Map, group uint64) {
	var listed []uint64
	if replicaSet := m.ReplicaSet(group); replicaSet != nil {
		listed = append(listed, m.NamespaceByID(group).GetFormer()...)
		for _, replica := range replicaSet.Replicas {
			listed = append(listed, replica.Id)
		}
	}
	for _, replica := range listed {
		if id := consensus.ReplicaID(replica); id.Peer() == u.self {
			if c := u.charges[group]; c == nil || c.id != id {
				u.charges[group] = &charge{group: group, id: id}
			}
			return
		}
	}
	delete(u.charges, group)
}

// look reports whether a group with a replica here is changing its members, so that more may soon be due.
func (u *reconciler) look(ctx context.Context, m *cluster.Map) (changing bool) {
	var calm []*charge
	led, moving := 0, 0
	if !u.LowOnRoom(u.self.Node) {
		u.roomyAt = time.Now()
	}
	for _, c := range u.charges {
		replicaSet := m.ReplicaSet(c.group)
		if replicaSet.GetUnconfirmed() {
			continue
		}
		replica := cluster.ReplicaOf(replicaSet, c.id)
		if replica == nil && replicaSet != nil && m.Former(c.group, c.id) {
			// Removals of snapshots wait for it, until the root knows that it is gone.
			if status, hosted := u.Host.Status(c.group); !hosted || status.Self != c.id {
				u.begin(ctx, m, c, step{report, c.id, clusterpb.Act_ACT_FORGET})
			}
			changing = true
			continue
		}
		if replica == nil { // A peer's delta has changed the replica set without raising its epoch.
			u.adopt(m, c.group)
			continue
		}
		status, leads := u.leading(c.group)
		leads = leads && status.Self == c.id
		changing = changing || inMotion(replicaSet)
		next := u.checkReplica(replica, c, status)
		if leads && next.action == rest {
			next = u.checkProgress(c, status, nextStep(m, c.group, status))
		}
		if next.action == promote && u.SingleVoter && len(status.Voters) == 1 {
			next = step{action: rest} // The root's leader lacks that setting, or has had it only since.
		}
		idle := next.action == rest || next.action == await
		if leads && idle {
			u.makeWay(ctx, m, c, status)
		}
		// A slow leader leaves a move to its heir, who is quicker. Once each has had a turn, the move comes first: it may bring the only fit one.
		if leads && (idle || c.turn < len(status.Voters)-1) {
			u.leaveIfSlow(ctx, m, c, status)
		}
		if leads && c.group != cluster.RootGroup && !c.handingOver {
			led++
		}
		if leads && inMotion(replicaSet) {
			moving++
		} else if leads && next.action == rest {
			calm = append(calm, c)
		}
		u.begin(ctx, m, c, next)
	}
	u.leads.Store(int64(led))
	u.moving.Store(int64(moving))
	u.shed(ctx, m, calm)
	return changing
}

// checkReplica returns the report that is due if the map is wrong about whether the replica is lost.
func (u *reconciler) checkReplica(replica *clusterpb.Replica, c *charge, status consensus.Status) step {
	runs := status.Self == c.id && status.Stopped == nil
	// Only a founder and a learner may be yet to be made.
	made := c.id.Generation() > cluster.FirstGeneration && replica.Stage != cluster.Learner
	unled := runs && replica.Stage == cluster.Learner && status.Leader == 0 && status.Applied == 0
	if !unled || c.unledSince.IsZero() {
		c.unledSince = time.Now()
	}
	switch {
	case unled && time.Since(c.unledSince) > unledDowns*u.DownAfter:
		return step{report, c.id, clusterpb.Act_ACT_REMOVE}
	case runs && replica.Lost && (replica.Stage == cluster.Voter || replica.Stage == cluster.Leaving):
		return step{report, c.id, clusterpb.Act_ACT_FIND}
	case replica.Stage == cluster.Leaving:
	case !runs && !replica.Lost && u.Host.Lost(c.group, c.id, made):
		return step{report, c.id, clusterpb.Act_ACT_LOSE}
	}
	return step{action: rest}
}

// checkProgress gives up a newcomer that has long come no nearer. One that is merely large is waited for.
func (u *reconciler) checkProgress(c *charge, status consensus.Status, next step) step {
	if c.term != status.Term {
		c.term, c.awaited, c.turn, c.handOver = status.Term, 0, 0, hold{until: time.Now().Add(u.DownAfter)}
	}
	switch {
	case next.action != await:
		c.awaited = 0
	case c.awaited != next.replica || c.fed != status.Fed:
		c.awaited, c.fed, c.fedAt = next.replica, status.Fed, time.Now()
	case time.Since(c.fedAt) > stallDowns*u.DownAfter:
		return step{report, next.replica, clusterpb.Act_ACT_LOSE}
	}
	return next
}

// makeWay hands a namespace over if this node is low on room and a majority is not. A follower is gone round, and a leader cannot be.
func (u *reconciler) makeWay(ctx context.Context, m *cluster.Map, c *charge, status consensus.Status) {
	if c.group == cluster.RootGroup || time.Since(u.roomyAt) < lowTimeout || !c.again.over() {
		return
	}
	heirs := slices.DeleteFunc(slices.Clone(status.Voters), func(id consensus.ReplicaID) bool { return !u.mayInherit(m, c, id) })
	if quorum.IsMajority(len(heirs), len(status.Voters)) && u.begin(ctx, m, c, step{action: handOver, replica: heirs[c.turn%len(heirs)]}) {
		c.turn++
		c.again.extend(lowTimeout, lowTimeout)
	}
}

// leaveIfSlow hands a group over if this node is slow and another voter is not.
func (u *reconciler) leaveIfSlow(ctx context.Context, m *cluster.Map, c *charge, status consensus.Status) {
	if u.Pace == nil || !u.Pace.Slowness().AsLeader() || c.busy {
		return
	}
	heirs := slices.DeleteFunc(slices.Clone(status.Voters), func(id consensus.ReplicaID) bool {
		return !u.mayInherit(m, c, id) || slowToLead(m.Current(id.Peer()))
	})
	// The first is the one that the root will choose for the home, so that its groups move once, and stay together.
	home := m.Home(m.ReplicaSet(c.group).GetHome())
	slices.SortFunc(heirs, func(a, b consensus.ReplicaID) int { return cluster.CompareFor(home, a.Peer().Node, b.Peer().Node) })
	if len(heirs) > 0 && u.begin(ctx, m, c, step{action: handOver, replica: heirs[c.turn%len(heirs)]}) {
		c.turn++
	}
}

func (u *reconciler) mayInherit(m *cluster.Map, c *charge, id consensus.ReplicaID) bool {
	node := m.Current(id.Peer())
	return id != c.id && node != nil && !absent(node) && !m.Lost(c.group, id) && !u.LowOnRoom(node.Id)
}

// shed hands over the groups that another node of their home should lead.
func (u *reconciler) shed(ctx context.Context, m *cluster.Map, calm []*charge) {
	for _, c := range calm {
		if u.handingOver == maxHandOversAtOnce {
			return
		}
		to := m.PreferredLeader(c.group)
		if to != 0 && to != c.id && !u.LowOnRoom(to.Peer().Node) && c.handOver.over() && u.clocks.steady(to.Peer().Node) &&
			!slowToLead(m.Current(to.Peer())) && u.begin(ctx, m, c, step{action: handOver, replica: to}) {
			c.handOver.extend(u.DownAfter, maxHandOverDowns*u.DownAfter)
			c.handingOver = true
			u.handingOver++
		}
	}
}

// begin reports whether it has started the step.
func (u *reconciler) begin(ctx context.Context, m *cluster.Map, c *charge, next step) bool {
	if next.action == rest || next.action == await || c.busy || u.steps == maxStepsAtOnce {
		return false
	}
	if epoch := m.ReplicaSet(c.group).Epoch; next != c.doing || epoch != c.doingEpoch {
		c.doing, c.doingEpoch, c.again = next, epoch, hold{}
	}
	if !c.again.over() {
		return false
	}
	c.again.extend(u.lookEvery(), maxHoldLooks*u.lookEvery())
	c.busy = true
	u.steps++
	u.running.Go(func() {
		if err := u.take(ctx, m, c.group, next); err != nil {
			u.Log.Debug("cannot change a group yet", "group", groupName(m, c.group), "action", next.action, "replica", next.replica, "error", err)
		}
		u.ended <- c
	})
	return true
}
