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
)

// pace is what a group may write for one follower's sake. It ends when that keeps pace or is absent.
type pace struct {
	begunAt   uint64 // the tick at which the last snapshot began
	stretched bool   // that one has arrived, and the log was stretched for it

	bytesPerTick int64 // 0 unless the writers are slowed
	credit       int64 // in bytes
	creditedAt   uint64
}

func (p *pace) snapshotBegins(now uint64, maxLogBytes int64) {
	if p.stretched {
		p.bytesPerTick = max(1, pacedLogs*maxLogBytes/int64(now-p.begunAt+1))
		p.credit, p.creditedAt = 0, now
	}
	p.begunAt, p.stretched = now, false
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
