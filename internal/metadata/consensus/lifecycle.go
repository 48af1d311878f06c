package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A group's seed counts as a snapshot at this index and term. Since no log ever holds that entry, a
// replica that joins later can only start from a snapshot.
const seedIndex, seedTerm = 1, 1

// lock serialises the changes to a group's life. It returns the function that unlocks.
func (h *Host) lock(group uint64) func() {
	life := h.life(group)
	life.Lock()
	return life.Unlock
}

func (h *Host) life(group uint64) *sync.Mutex {
	h.mu.Lock()
	defer h.mu.Unlock()
	life := h.lives[group]
	if life == nil {
		life = new(sync.Mutex)
		h.lives[group] = life
	}
	return life
}

// Found creates this node's replica as one of a group's first voters. seed writes the first rows, which
// must be the same on every founder. It is durable on return, and does nothing if the node has, or ever
// had, a replica of the group. founders[0] campaigns at once.
func (h *Host) Found(group uint64, founders []ReplicaID, seed func(*tables.Batch)) error {
	return h.FoundWith(group, founders, nil, seed)
}

// FoundWith is Found of a group that has notaries from the start. No disk is then too old to know whom to ask.
func (h *Host) FoundWith(group uint64, founders []ReplicaID, set quorum.Notaries, seed func(*tables.Batch)) error {
	mine := slices.IndexFunc(founders, func(id ReplicaID) bool { return id.Peer() == h.config.Net.Self() })
	voters := make([]uint64, len(founders))
	for i, id := range founders {
		voters[i] = uint64(id)
	}
	slices.Sort(voters)
	if group == hostGroup || mine < 0 || voters[0] == 0 || len(slices.Compact(voters)) < len(founders) {
		return errs.New(errs.Invalid, "this node cannot found group %x with %v", group, founders)
	}
	defer h.lock(group)()
	if h.log.State(group) != nil || h.replica(group) != nil {
		return nil
	}
	if err := h.mayCreate(); err != nil {
		return err
	}
	self := uint64(founders[mine])
	writes, err := h.seedWrites(group, &consensuspb.Applied{Replica: self, Index: seedIndex, Term: seedTerm, Voters: voters, Notaries: set.ToWire()}, seed)
	if err != nil {
		return err
	}
	err = h.reset(group, founders[mine], func(s *raftlog.State) {
		s.Term, s.Commit, s.BaseIndex, s.BaseTerm, s.Seed = seedTerm, seedIndex, seedIndex, seedTerm, writes
	})
	if err != nil {
		return err
	}
	return h.start(group, mine == 0)
}

func (h *Host) mayCreate() error {
	if h.integrity.blank.Load() {
		return errs.New(errs.Unavailable, "this node's replicas were damaged, and it does not know yet which it had")
	}
	if err := h.room(); errs.Is(err, errs.Full) {
		return err
	}
	return h.stopped()
}

// seedWrites commits nothing: the seed goes to the log first, so the tables never know more than the log.
func (h *Host) seedWrites(group uint64, applied *consensuspb.Applied, seed func(*tables.Batch)) ([]byte, error) {
	batch := h.db.Batch(group)
	defer batch.Close()
	if seed != nil {
		seed(batch)
	}
	batch.Put([]byte(appliedKey), applied)
	return batch.Writes(), batch.Err()
}

// reset durably replaces all that the log holds of a group.
func (h *Host) reset(group uint64, id ReplicaID, fill func(*raftlog.State)) error {
	err := h.log.Update(group, func(s *raftlog.State) bool {
		s.Reset()
		s.Replica = uint64(id)
		fill(s)
		return true
	})
	if err != nil {
		return errs.From(err, errs.Unavailable)
	}
	return nil
}

// Join creates an empty replica, which waits for a leader's snapshot. It replaces an older replica of the
// group, and does nothing if this one or a newer exists or was dropped.
func (h *Host) Join(group uint64, self ReplicaID) error {
	if group == hostGroup || self.Peer() != h.config.Net.Self() {
		return errs.New(errs.Invalid, "this node cannot join group %x as %v", group, self)
	}
	defer h.lock(group)()
	old := h.replica(group)
	if uint64(self) <= h.log.State(group).GetReplica() || old != nil && self <= old.id {
		return nil
	}
	if err := h.mayCreate(); err != nil {
		return err
	}
	if old != nil {
		h.halt(old, "has been replaced")
	}
	if err := h.reset(group, self, func(*raftlog.State) {}); err != nil {
		return err
	}
	return h.start(group, false)
}

// Drop deletes the replica's log and rows, and remembers that its ID is spent.
func (h *Host) Drop(group uint64) error { return h.DropIf(group, func(ReplicaID) bool { return true }) }

// DropIf is Drop on a condition, which is asked while nothing else can find or change the replica's remains.
func (h *Host) DropIf(group uint64, due func(ReplicaID) bool) error {
	defer h.lock(group)()
	r := h.replica(group)
	if err := h.stopped(); r == nil || err != nil {
		return err
	}
	if !due(r.id) {
		return errs.New(errs.Conflict, "the replica of group %x is needed after all", group)
	}
	h.halt(r, "has been dropped")
	if err := h.reset(group, r.id, func(s *raftlog.State) { s.Dropped = true }); err != nil {
		return err
	}
	h.mu.Lock()
	delete(h.replicas, group)
	h.mu.Unlock()
	return h.db.Erase(group)
}

// halt returns once the replica will write nothing more to the log or the tables.
func (h *Host) halt(r *replica, why string) {
	r.halted.Store(true)
	reason := errs.New(errs.Unavailable, "this replica of group %x %s", r.group, why)
	h.awaitOnLoop(func() { r.stop(reason) })
	r.applying.Lock()
	r.machine = nil
	r.applying.Unlock()
	if h.log.Settle(r.group) {
		h.awaitOnLoop(r.recoverIfOwed)
	}
}

// awaitOnLoop returns once the loop has run a step, or has ended.
func (h *Host) awaitOnLoop(step func()) {
	done := make(chan struct{})
	if h.inbox.post(func() { step(); close(done) }) {
		<-done
	} else {
		<-h.loopDone
	}
}

func (h *Host) startAll() error {
	groups, err := h.db.Groups()
	if err != nil {
		h.fail(err)
		return err
	}
	groups = append(groups, h.log.Groups()...)
	slices.Sort(groups)
	for _, group := range slices.Compact(groups) {
		if group == hostGroup {
			continue
		}
		unlock := h.lock(group)
		_ = h.start(group, false) // It has told the log and Status, and the other groups can do without it.
		unlock()
	}
	return h.stopped()
}

// start runs a group's replica from what the disk holds. It is the one way in, be it after Found, Join,
// a snapshot or a crash. A replica that cannot start stays listed, and stopped, until it is dropped or replaced.
func (h *Host) start(group uint64, campaign bool) error {
	r := newReplica(h, group)
	err := recovered(func() error { return r.load(campaign) })
	if errors.Is(err, errDropped) {
		return nil
	}
	r.takeStanding(h.replica(group))
	if err != nil {
		// A read error may pass, and says nothing against the log. One that lasts is found by the scrub.
		r.damaged.Store(h.stopped() == nil && !errors.Is(err, syscall.EIO))
		err = r.refusal(err)
		r.reason.Store(&err)
	}
	h.mu.Lock()
	h.replicas[group] = r
	h.mu.Unlock()
	if err == nil && !h.inbox.post(func() { r.do(r.begin) }) {
		return h.stopped()
	}
	return err
}

var (
	errDropped   = errors.New("the replica was dropped")
	errForgotten = errors.New("its log has forgotten")
)

// reconcile makes the log and the tables agree on a group, whichever step a crash came between, and
// returns what its rows reflect. It fails if either has forgotten what the other remembers.
func (h *Host) reconcile(group uint64) (*consensuspb.Applied, error) {
	state := h.log.State(group)
	applied, err := h.readApplied(group)
	switch {
	case err == nil && applied.Replica != 0 && applied.Replica == state.GetHeir():
		return h.followHeir(group, applied)
	case state == nil || applied.Replica > state.Replica:
		return applied, errors.Join(err, fmt.Errorf("%w it", errForgotten))
	case state.Dropped || applied.Replica < state.Replica && applied.Index > 0:
		if applied.Index > 0 {
			err = h.db.Erase(group)
		}
		if state.Dropped {
			return &consensuspb.Applied{}, errors.Join(err, errDropped)
		}
		applied = &consensuspb.Applied{}
	}
	if err == nil && applied.Index == 0 && len(state.Seed) > 0 {
		applied, err = h.plant(group, state.Seed)
	}
	applied.Replica = state.Replica
	if state.Condemned != "" {
		err = errors.New(state.Condemned)
	}
	if err != nil {
		return applied, err
	}
	if applied.Index < state.BaseIndex {
		return applied, fmt.Errorf("its tables are damaged or old: its rows end at entry %d, but its log begins after %d", applied.Index, state.BaseIndex)
	}
	if term, err := h.log.Reader(group).Term(applied.Index); err == nil && term == applied.Term {
		return applied, nil
	}
	// Only synced entries are applied, so nothing but a snapshot can put the rows beyond the log.
	if applied.Index != state.IncomingIndex {
		return applied, fmt.Errorf("%w entry %d, which its rows reflect", errForgotten, applied.Index)
	}
	return applied, h.log.Update(group, func(s *raftlog.State) bool {
		s.BaseIndex, s.BaseTerm, s.Commit, s.Seed = applied.Index, applied.Term, applied.Index, nil
		if s.Term < applied.Term {
			s.Term, s.Vote = applied.Term, 0
		}
		return true
	})
}

func (h *Host) readApplied(group uint64) (*consensuspb.Applied, error) {
	rows := h.db.View(group)
	defer rows.Close()
	applied := &consensuspb.Applied{}
	rows.Get([]byte(appliedKey), applied)
	return applied, rows.Err()
}

func (h *Host) plant(group uint64, seed []byte) (*consensuspb.Applied, error) {
	batch := h.db.Batch(group)
	defer batch.Close()
	batch.Replay(seed)
	applied := &consensuspb.Applied{}
	batch.Get([]byte(appliedKey), applied)
	return applied, batch.Commit()
}
