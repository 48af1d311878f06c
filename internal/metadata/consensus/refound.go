package consensus

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A group that has lost its majority goes on from one survivor, in a new era (rule 11). The survivor is retired, and its rows become
// those of its heir: a new replica that is the group's only voter, has no notaries, and whose log begins far above the old one.
// model/era.pml checks this.

// Remains is what a node's disk holds of a group.
type Remains struct {
	Replica             ReplicaID
	LastTerm, LastIndex uint64
	// Committed is the last entry that it knows to be committed.
	Committed uint64
	// Stopped is also said of one that is Status.LacksCommits, since it will never serve either.
	Stopped, Disputed bool
}

// Loss is what the old group's notaries have shown of the log that is gone.
type Loss struct {
	// None says that it has committed nothing which the heir lacks, and never will.
	None bool
	// Entries is how many more it is known to have had.
	Entries uint64
}

// Refounding describes a group's new era.
type Refounding struct {
	Heir ReplicaID
	Era  uint32
	// Command returns the era's first entry.
	Command func(Loss) []byte
	// OnlyCommitted leaves out every entry that neither the survivor nor a notary knows to be committed, and so the loss is never None.
	OnlyCommitted bool
	// Seed, unless it is nil, writes the rows to go on from if the node has no remains.
	Seed func(*tables.Batch)
	// Committed is the last entry that a backup has, or zero. The heir keeps at least that.
	Committed Position
	// Backup, unless it is nil, is gone on from in place of any remains.
	Backup Backup
}

// RetireReplica stops the group's replica until the host is opened again, and keeps all that it has. It reports whether that was due,
// which is asked while no heir is being made.
func (h *Host) RetireReplica(group uint64, due func(ReplicaID) bool) bool {
	defer h.lock(group)()
	r := h.replica(group)
	if r == nil || !due(r.id) {
		return false
	}
	h.halt(r, "has been retired by a recovery")
	return true
}

// Remains reports false if the node has nothing that the group could go on from.
func (h *Host) Remains(group uint64) (Remains, bool) {
	defer h.lock(group)()
	return h.remains(group)
}

func (h *Host) remains(group uint64) (Remains, bool) {
	r := h.replica(group)
	if r == nil || r.damaged.Load() || r.applied.Load() == 0 || h.stopped() != nil {
		return Remains{}, false
	}
	log := h.log.Reader(group)
	last, _ := log.LastIndex()
	term, err := log.Term(last)
	return Remains{
		Replica: r.id, LastTerm: term, LastIndex: last, Committed: max(r.applied.Load(), h.log.State(group).GetCommit()),
		Stopped: r.stopped() != nil || r.lacksNoted.Load(), Disputed: r.digests.disputed.Load(),
	}, err == nil
}

// Refound makes the heir of the node's replica, durably. It does nothing if the node has, or has had, that or a later one.
func (h *Host) Refound(ctx context.Context, group uint64, next Refounding) error {
	if group == hostGroup || next.Heir.Peer() != h.config.Net.Self() || next.Era == 0 || next.Era > era.Last {
		return errs.New(errs.Invalid, "this node cannot begin era %d of group %x as %v", next.Era, group, next.Heir)
	}
	defer h.lock(group)()
	if uint64(next.Heir) <= h.log.State(group).GetReplica() {
		return nil
	}
	if err := h.mayCreate(); err != nil {
		return err
	}
	if old := h.replica(group); old != nil {
		h.halt(old, "has been retired by a recovery")
	}
	inherit := h.inherit
	if _, found := h.remains(group); next.Backup != nil {
		inherit = h.restore
	} else if !found {
		inherit = h.beginBlank
	}
	if err := recovered(func() error { return inherit(ctx, group, next) }); err != nil {
		return fmt.Errorf("begin era %d of group %x: %w", next.Era, group, err)
	}
	// The heir takes its standing from this, and so needs no recovery: it has never promised anything.
	forerunner := newReplica(h, group)
	forerunner.id, forerunner.status.Self, forerunner.start = next.Heir, next.Heir, h.starts.own.Load()
	forerunner.reason.Store(new(error(errs.New(errs.Unavailable, "this replica of group %x is beginning a new era", group))))
	h.mu.Lock()
	h.replicas[group] = forerunner
	h.mu.Unlock()
	return h.start(group, true)
}

// inherit applies as much of the survivor's log as can be believed, and then the era's first entry.
func (h *Host) inherit(ctx context.Context, group uint64, next Refounding) error {
	applied, err := h.reconcile(group)
	if err != nil {
		return err
	}
	machine, err := h.openMachine(h.db, group)
	if err != nil {
		return err
	}
	if err := h.replay(group, machine, applied, h.log.State(group).Commit); err != nil {
		return err
	}
	if applied.Index < next.Committed.Index && !h.Holds(group, next.Committed) {
		return errs.New(errs.Damaged, "the survivor no longer has all that the backup has")
	}
	keep, loss := h.weighTail(ctx, group, applied, next)
	if err := h.replay(group, machine, applied, keep); err != nil {
		return err
	}
	if err := h.nameHeir(group, next.Heir); err != nil {
		return err
	}
	return h.beginEra(group, machine, next, loss)
}

// nameHeir lets a start take rows that have gone to the heir, beside a log that is still the survivor's.
func (h *Host) nameHeir(group uint64, heir ReplicaID) error {
	return h.log.Update(group, func(s *raftlog.State) bool { s.Heir = uint64(heir); return false })
}

func (h *Host) beginBlank(_ context.Context, group uint64, next Refounding) error {
	if next.Seed == nil {
		return errs.New(errs.Damaged, "this node has nothing to go on from")
	}
	if err := h.clearForHeir(group, next.Heir); err != nil {
		return err
	}
	if err := inBatch(h.db, group, next.Seed); err != nil {
		return err
	}
	machine, err := h.openMachine(h.db, group)
	if err != nil {
		return err
	}
	return h.beginEra(group, machine, next, Loss{})
}

// clearForHeir erases all of a group. Until the heir's rows are whole, a start takes them for those of a replica that was dropped.
func (h *Host) clearForHeir(group uint64, heir ReplicaID) error {
	if err := h.reset(group, heir-1, func(s *raftlog.State) { s.Dropped, s.Heir = true, uint64(heir) }); err != nil {
		return err
	}
	return h.db.Erase(group)
}

func (h *Host) openMachine(db *tables.DB, group uint64) (Machine, error) {
	rows := db.View(group)
	defer rows.Close()
	machine, err := h.config.Open(group, rows)
	return machine, errors.Join(err, rows.Err())
}

func inBatch(db *tables.DB, group uint64, write func(*tables.Batch)) error {
	batch := db.Batch(group)
	defer batch.Close()
	write(batch)
	return batch.Commit()
}

// replay applies the log up to an entry, and keeps `applied` current. The machine is not told that it is Applied: nobody waits for that.
func (h *Host) replay(group uint64, machine Machine, applied *consensuspb.Applied, upTo uint64) error {
	for applied.Index < upTo {
		entries, err := h.log.Reader(group).Entries(applied.Index+1, upTo+1, maxApplyBytes)
		if err != nil {
			return err
		}
		err = inBatch(h.db, group, func(batch *tables.Batch) {
			for _, e := range entries {
				replayEntry(batch, machine, applied, e)
				if batch.Err() != nil || batch.Bytes() >= maxWrittenBytes {
					break
				}
			}
			machine.Finish(batch)
			batch.Put([]byte(appliedKey), applied)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func replayEntry(batch *tables.Batch, machine Machine, applied *consensuspb.Applied, e *raftpb.Entry) {
	var err error
	switch kind := e.GetType(); {
	case kind == backing.EntryNaming:
		applied.Notaries, err = backing.ReadNaming(e.GetData())
	case changesMembers(e):
		_, err = (&outcome{rows: applied}).changeMembers(e)
	case len(e.GetData()) > 0:
		machine.Apply(batch, e.GetIndex(), e.GetData())
	}
	applied.Index, applied.Term = e.GetIndex(), e.GetTerm()
	batch.Fail(err)
}

// beginEra gives the rows to the heir. The log follows when the replica starts, as it would after a crash.
func (h *Host) beginEra(group uint64, machine Machine, next Refounding, loss Loss) error {
	err := applyFirstEntry(h.db, group, machine, next, loss)
	if err != nil {
		return err
	}
	// The log must never be ahead of the disk's rows, so this waits for as long as the host runs.
	err = h.db.Flush(h.ctx)
	if err != nil {
		h.fail(err)
	}
	return err
}

func applyFirstEntry(db *tables.DB, group uint64, machine Machine, next Refounding, loss Loss) error {
	heir := uint64(next.Heir)
	return inBatch(db, group, func(batch *tables.Batch) {
		machine.Apply(batch, era.Start(next.Era), next.Command(loss))
		machine.Finish(batch)
		batch.Put([]byte(appliedKey), &consensuspb.Applied{Replica: heir, Index: era.Start(next.Era), Term: era.FirstTerm(next.Era), Voters: []uint64{heir}})
		batch.Delete([]byte(disputedKey))
		batch.Delete([]byte(copiedKey))
	})
}

// followHeir empties the log of a replica whose rows have gone to its heir, and reconciles the two anew.
func (h *Host) followHeir(group uint64, applied *consensuspb.Applied) (*consensuspb.Applied, error) {
	err := h.reset(group, ReplicaID(applied.Replica), func(s *raftlog.State) {
		s.Term, s.Commit, s.BaseIndex, s.BaseTerm = applied.Term, applied.Index, applied.Index, applied.Term
	})
	if err != nil {
		return applied, err
	}
	return h.reconcile(group)
}
