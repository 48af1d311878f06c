package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Even the stretched log can be outrun. The leader then slows that group's writers, so that what they add during the next
// snapshot is less than the reclaimer carries for a follower, whatever the other groups write. Only time depends on this.
const (
	// pacedLogs times the log's limit may be written in as long as the last snapshot lasted. The reclaimer carries twice that.
	pacedLogs = stretchFactor / 8
	// longestDebtTicks is the most that one large command holds up the others.
	longestDebtTicks = 2 * electionTicks
	// stuckTicks without an entry taken in show that a follower is not held back by the load.
	stuckTicks = 20 * electionTicks
)

// pace is what a group may write for one follower's sake. It ends when that keeps pace, is absent or gets no further.
type pace struct {
	begunAt   uint64 // the tick at which the last snapshot began
	stretched bool   // that one has arrived, and the log was stretched for it

	match, movedAt uint64 // the follower's last entry, and when it last took that or a snapshot in

	due          int64 // the bytes per tick for the next snapshot
	bytesPerTick int64 // 0 unless the writers are slowed
	credit       int64 // in bytes
	creditedAt   uint64
}

func (p *pace) snapshotBegins(now uint64, maxLogBytes int64) {
	if p.stretched {
		p.due = max(1, pacedLogs*maxLogBytes/int64(now-p.begunAt+1))
	}
	p.bytesPerTick, p.credit, p.creditedAt = p.due, p.due, now
	p.begunAt, p.movedAt, p.stretched = now, now, false
}

// snapshotFails frees the writers. One that has only waited for its turn slows them again when it begins anew.
func (p *pace) snapshotFails(err error) {
	if p.bytesPerTick = 0; !errs.Is(err, errs.Overloaded) {
		p.due = 0
	}
}

// watch frees the writers of a follower that answers, and takes nothing in.
func (p *pace) watch(now, match uint64, streaming bool) {
	if streaming || match > p.match {
		p.match, p.movedAt = match, now
	} else if now > p.movedAt+stuckTicks {
		p.bytesPerTick = 0
	}
}

// allowance returns the bytes that may be proposed now. What is not used is kept only for a short while.
func (p *pace) allowance(now uint64) int64 {
	p.credit = min(p.credit+int64(now-p.creditedAt)*p.bytesPerTick, heartbeatTicks*p.bytesPerTick)
	p.creditedAt = now
	return p.credit
}

// pacedBytes is 0 for the entries by which a group recovers, compares and changes its members.
func (p *proposal) pacedBytes() int64 {
	if p.kind != raftpb.EntryNormal || len(p.data) == 0 {
		return 0
	}
	return int64(entryBytes + len(p.data))
}

// refuseBeyondPace refuses the commands that come after the allowance is spent, so the largest still passes.
func (r *replica) refuseBeyondPace() {
	for _, f := range r.followers {
		if f.snapshot.pace.bytesPerTick == 0 {
			continue
		}
		left := f.snapshot.pace.allowance(r.host.loop.ticks)
		r.waiting = slices.DeleteFunc(r.waiting, func(p *proposal) bool {
			refused := left <= 0 && p.pacedBytes() > 0
			if left -= p.pacedBytes(); refused {
				p.finish(nil, errs.New(errs.Overloaded, "the group's writers are slowed until a replica has caught up"))
			}
			return refused
		})
	}
}

func (r *replica) spendPace(proposed []*proposal) {
	for _, f := range r.followers {
		if pace := &f.snapshot.pace; pace.bytesPerTick > 0 {
			for _, p := range proposed {
				pace.credit = max(pace.credit-p.pacedBytes(), -longestDebtTicks*pace.bytesPerTick)
			}
		}
	}
}
