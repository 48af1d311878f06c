package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// Damage costs as little as can be proved to be enough:
//
//   - A segment of the log that a scrub finds damaged is retired, and nothing is lost.
//   - A table that holds one group's rows condemns that group's replica.
//   - Anything else is Soundness.Damage: the log and the tables are set aside, and the host begins again.
//
// A disk that is full, or whose writes or syncs fail, is not damaged, and nothing on it is given up.
const (
	// checkBytesPerSecond is shared by the hashing of rows and the scrubbing of files.
	checkBytesPerSecond = 32 << 20
	maxWaitingDamage    = 16
	// readTimeout outlasts the reset of a controller, or a path's failing over.
	readTimeout = 2 * time.Minute
)

// integrity is a host's part in finding damage.
type integrity struct {
	pacer                  pacer
	hashes                 chan struct{} // a slot for each view that is being hashed
	reports                chan tables.Damage
	damage, failure        atomic.Pointer[error]
	blank                  atomic.Bool
	unreadable             string      // the file that kept the host from opening
	despaired              atomic.Bool // of reading it
	mismatches, agreements atomic.Uint64
	scrubs, damagedFiles   atomic.Uint64
	recounts               atomic.Uint64
}

// Soundness is what a host knows of its own disk. The counts begin at Open.
type Soundness struct {
	// Damage can only be mended by SetAside. Unless there is a Failure too, the replicas run on until they meet it.
	Damage error
	// Failure has stopped every replica.
	Failure error
	// Unreadable says that the Failure is a read at the start. It may pass, so SetAside needs the root's leave.
	Unreadable bool
	// Blank says that the log and the tables have been set aside, and that no replica can be made until Forget.
	Blank bool
	// Mismatches counts the checkpoints at which a replica here saw another digest than its own, and Agreements
	// those at which a majority had its own.
	Mismatches, Agreements uint64
	Scrubs, DamagedFiles   uint64
	// Recounts counts the times that a large replica has got to the end of its rows.
	Recounts uint64
}

// Soundness is cheap.
func (h *Host) Soundness() Soundness {
	in := &h.integrity
	s := Soundness{
		Blank: in.blank.Load(), Mismatches: in.mismatches.Load(), Agreements: in.agreements.Load(),
		Scrubs: in.scrubs.Load(), DamagedFiles: in.damagedFiles.Load(), Unreadable: in.unreadable != "", Recounts: in.recounts.Load(),
	}
	// In this order, a failure that is damage is never seen without it.
	if failure := in.failure.Load(); failure != nil {
		s.Failure = *failure
	}
	if damage := in.damage.Load(); damage != nil {
		s.Damage = *damage
	}
	return s
}

func (in *integrity) init(blank bool) {
	in.blank.Store(blank)
	if blank {
		in.damagedFiles.Add(1)
	}
	in.hashes, in.reports = make(chan struct{}, maxHashes), make(chan tables.Damage, maxWaitingDamage)
}

// failed records why the host stops. A disk that fails is not rebuilt on, whatever else is wrong with it.
func (in *integrity) failed(err error) {
	if isDamage(err) {
		in.damage.Store(&err)
	} else {
		in.damage.Store(nil)
	}
	in.failure.Store(&err)
}

// report drops what finds no room: the next read or scrub meets it again.
func (in *integrity) report(damage tables.Damage) {
	select {
	case in.reports <- damage:
	default:
	}
}

func isDamage(err error) bool {
	return errors.Is(err, raftlog.ErrDamaged) || errors.Is(err, tables.ErrDamaged)
}

func (h *Host) watchIntegrity() {
	h.config.Net.Handle(kindDigest, h.answerDigest)
	h.config.Net.Handle(kindUrge, h.hearUrge)
	go h.damageLoop()
	go h.tidyCopiesLoop()
	if h.config.CompareEvery > 0 {
		go h.checkpointLoop()
		go h.scrubLoop()
		go h.recountLoop()
	}
}

func (h *Host) damageLoop() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case damage := <-h.integrity.reports:
			if !h.pin(damage) && h.stopped() == nil && h.integrity.damage.CompareAndSwap(nil, &damage.Err) {
				h.integrity.damagedFiles.Add(1)
				h.config.Log.Error("the tables are damaged, and must be rebuilt from other nodes", "error", damage.Err)
			}
		}
	}
}

// pin reports whether giving up one group's rows mends the damage. A group's only voter goes on as far as it can.
func (h *Host) pin(damage tables.Damage) bool {
	if damage.Group == hostGroup {
		return false
	}
	defer h.lock(damage.Group)()
	if !h.db.Uses(damage.Path) {
		return true
	}
	r := h.replica(damage.Group)
	if r == nil {
		return h.log.State(damage.Group).GetDropped() && h.db.Erase(damage.Group) == nil
	}
	if status, _ := h.Status(damage.Group); len(status.Voters) == 1 && status.Voters[0] == r.id {
		return false
	}
	if h.condemn(r, damage.Err.Error()) {
		h.integrity.damagedFiles.Add(1)
	}
	return true
}

// condemn stops a replica for good, and reports whether that is news. It deletes nothing: the replica is dropped
// only once its group has gone on without it. The caller holds the group's lock.
func (h *Host) condemn(r *replica, why string) bool {
	if state := h.log.State(r.group); h.replica(r.group) != r || state == nil || state.Condemned != "" {
		return false
	}
	h.config.Log.Error("a replica cannot be believed, and stops for good", "group", fmt.Sprintf("%x", r.group), "replica", r.id, "reason", why)
	r.damaged.Store(true)
	ran := r.stopped() == nil
	// It stops at once, but says that this is for good only when a restart can no longer undo it.
	h.halt(r, "cannot be believed")
	// If this fails so has the host, and after a restart the same is found again.
	err := h.log.Update(r.group, func(s *raftlog.State) bool {
		s.Condemned = why
		return false
	})
	if ran && err == nil {
		var reason error = errs.New(errs.Unavailable, "this replica of group %x has stopped for good: %s", r.group, why)
		r.reason.Store(&reason)
	}
	return true
}

// scrubLoop reads what nothing else would until the worst moment: the log at a start, or a table that lies behind
// the cache. Both are read as often as replicas compare, but large tables only a part at a time, and all within half of ScrubEvery.
func (h *Host) scrubLoop() {
	period := min(h.config.CompareEvery, h.config.ScrubEvery)
	pace := func(bytes int64) error { return h.integrity.pacer.wait(h.ctx, bytes) }
	for pause := rand.N(period); sleep(h.ctx, pause); {
		err := errors.Join(h.scrubLog(pace), h.db.ScrubSome(2*period.Seconds()/h.config.ScrubEvery.Seconds(), pace))
		if err != nil && h.stopped() == nil {
			h.config.Log.Warn("the log and the tables could not be scrubbed", "error", err)
		}
		pause = period
		if errors.Is(err, syscall.EIO) {
			pause = min(period, readTimeout)
		}
		h.integrity.scrubs.Add(1)
	}
}

// scrubLog keeps no entries for followers, who can have a snapshot. An entry that is not applied yet is copied
// forward, and fails the host if it is the one that is damaged.
func (h *Host) scrubLog(pace func(bytes int64) error) error {
	damaged, err := h.log.Scrub(pace)
	if err != nil || damaged == 0 {
		return err
	}
	h.integrity.damagedFiles.Add(1)
	marks := map[uint64]raftlog.Mark{}
	for _, r := range h.allReplicas() {
		applied := r.applied.Load()
		if err := r.awaitSettled(applied); err != nil {
			return err
		}
		marks[r.group] = raftlog.Mark{Replica: uint64(r.id), Flushed: applied}
	}
	if err := h.db.Flush(h.ctx); err != nil {
		return err
	}
	for oldest, _ := h.log.Span(); oldest <= damaged; oldest++ {
		if _, _, err := h.log.Retire(marks, 0); err != nil {
			return err
		}
	}
	h.config.Log.Info("the damaged part of the Raft log has been retired", "segment", damaged)
	return nil
}

// awaitSettled returns once Raft will not read the entries up to an applied one again.
func (r *replica) awaitSettled(index uint64) error {
	for r.settled.Load() < index && r.stopped() == nil {
		if !sleep(r.host.ctx, time.Millisecond) {
			return r.host.ctx.Err()
		}
	}
	return nil
}

// pacer spaces out the steps of background work.
type pacer struct {
	mu   sync.Mutex
	next time.Time
}

// wait keeps reads, together, to checkBytesPerSecond.
func (p *pacer) wait(ctx context.Context, bytes int64) error {
	return p.book(ctx, time.Duration(bytes)*time.Second/checkBytesPerSecond)
}

// book waits for the turns that were booked before, and makes later ones wait for this one.
func (p *pacer) book(ctx context.Context, length time.Duration) error {
	p.mu.Lock()
	pause := max(time.Until(p.next), 0)
	p.next = time.Now().Add(pause + length)
	p.mu.Unlock()
	if !sleep(ctx, pause) {
		return errs.New(errs.Unavailable, "the work was called off")
	}
	return nil
}

// sleep reports false if ctx ends.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
