package host

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// replica is a namespace's state machine on this node, with the clock that it must not have itself.
type replica struct {
	server  *Server
	group   uint64
	machine *namespace.Machine
	// advancing is set while an Advance is on its way through the log.
	advancing atomic.Bool
	// tellingEpoch is the newest epoch of the nodes that is on its way into the log.
	tellingEpoch atomic.Uint64
	telling      sync.Mutex
	// stamping is held from an entry's stamp until it has its place in the log. Else a later version could have an
	// earlier time, and a date would name the wrong one.
	stamping sync.Mutex
	// onAgenda is set while the next tick will look at it. alarm puts it there later, and belongs to the ticks.
	onAgenda atomic.Bool
	alarm    *time.Timer
	// The ticks have found that news up to passedEpoch does not concern the rows as of the entry passedAt.
	passedAt, passedEpoch uint64
	// changeNoted is for backup.Source.Changed.
	changeNoted atomic.Bool
	// removing is set once the ticks have found it sealed.
	removing bool
	pieces   pieceSize
	oldTimes tree.OldTimes
	// These belong to the applier.
	listed   listed
	deleting *atomic.Uint64
	finished []finished // oldest first

	mu       sync.Mutex
	progress namespace.Progress
	// risenIndex is the first entry at which this replica was seen to have its present level.
	risenIndex uint64
	// Logged time was at least anchorMs at the moment anchoredAt of the server's uptime. clock names this run of it.
	clock      uint64
	anchorMs   uint64
	anchoredAt time.Time
}

func (s *Server) openReplica(group uint64, rows *tables.Reader) (*replica, error) {
	machine, err := namespace.Open(rows)
	if err != nil {
		return nil, err
	}
	progress := machine.Progress()
	return &replica{
		server: s, group: group, machine: machine, progress: progress, risenIndex: progress.Applied, deleting: s.room.deletingOf(group),
		clock: rand.Uint64() | 1, anchorMs: progress.LoggedMs, anchoredAt: s.uptime.Now(),
	}, nil
}

func (r *replica) Apply(batch *tables.Batch, index uint64, entry []byte) any {
	began := time.Now()
	result := r.machine.Apply(batch, index, entry)
	if r.machine.AppliedPiece() {
		r.pieces.took(began)
	}
	return consensus.Checked{Result: result, Sum: sumOfResult(result), StateSum: sumOfTrouble(r.machine.Trouble())}
}

// finished is how the machine stood at the end of a batch that has yet to be committed. The machine may have gone further by then.
type finished struct {
	progress                 namespace.Progress
	garbage                  blocks.Garbage
	deletionBytes, owedBytes uint64
}

// MayApplyAhead makes it a consensus.AheadMachine. Admit and IdleLeases see leases that are ahead, but the log decides in their place.
func (r *replica) MayApplyAhead() {}

func (r *replica) Finish(batch *tables.Batch) {
	m := r.machine
	m.Finish(batch)
	r.finished = append(r.finished, finished{m.Progress(), m.TakeGarbage(), m.DeletionBytes(), m.OwedBytes()})
}

func (r *replica) Applied() {
	done := r.finished[0]
	r.finished = slices.Delete(r.finished, 0, 1)
	progress := done.progress
	r.mu.Lock()
	// Another's entry sets this clock, also back, as a restarted leader's does. Else time would leap when this
	// replica took over, and what had just been renewed would seem old.
	othersIndex := progress.OtherClockIndex
	if progress.Clock != r.clock {
		othersIndex = progress.Applied
	}
	if othersIndex > r.progress.Applied {
		r.anchorMs, r.anchoredAt = progress.LoggedMs, r.server.uptime.Now()
	}
	if progress.Head != r.progress.Head && !r.server.committed.Load() {
		r.server.committed.Store(true)
	}
	if progress.Level != r.progress.Level {
		r.risenIndex = progress.Applied
	}
	r.progress = progress
	r.mu.Unlock()
	r.server.garbage.add(r.group, done.garbage)
	r.server.agenda.add(r)
	r.server.backups.Changed(r.group, &r.changeNoted)
	r.server.room.keepForDeleting(r.deleting, done.deletionBytes)
	r.list(listed{true, progress.NeedsUpkeep(), progress.Asking, done.owedBytes})
	r.server.room.watch()
	if progress.Urgent && !r.advancing.Load() {
		r.server.prompt(r)
	}
}

// listed is what the server's lists of groups say of a replica.
type listed struct {
	known, untidy, asking bool
	owedBytes             uint64
}

// list leaves the lists alone while nothing changes, as after nearly every batch. Each look at one waits for memory.
func (r *replica) list(now listed) {
	if now == r.listed && !now.asking {
		return
	}
	r.listed = now
	if now.untidy {
		r.server.untidy.Store(r.group, nil)
	} else {
		r.server.untidy.Delete(r.group)
	}
	r.server.noteOwed(r.group, now.owedBytes)
	r.server.noteAsking(r.group, now.asking)
}

func (r *replica) loggedMs() uint64 {
	return r.anchorMs + uint64(r.server.uptime.Now().Sub(r.anchoredAt).Milliseconds())
}

// now returns the state's progress, with logged time brought up to this moment (rule 7): a time that the
// log had reached, plus what this node's monotonic clock has seen since. That cannot be ahead of real
// time, and since followers keep it too, an election loses none of it.
func (r *replica) now() namespace.Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	progress := r.progress
	progress.LoggedMs = r.loggedMs()
	return progress
}

// stamp makes a log entry of an encoded command.
func (r *replica) stamp(command []byte) []byte {
	now, m := r.now(), r.server.maps.Map()
	entry := namespace.NewEntry(m.ClusterLevel(), now.LoggedMs, command)
	if now.Level < entry.Level {
		entry.FirstSettings = m.NamespaceByID(r.group).GetFirstSettings()
	}
	entry.Clock, entry.SeenIndex, entry.UnixMs = r.clock, now.Applied, time.Now().UnixMilli()
	entry.ShortOfRoom, entry.Halvings = r.server.shortOfRoom(r.group), r.pieces.halvings.Load()
	return route.EncodeBorrowing(entry)
}
