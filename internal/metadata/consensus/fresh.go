package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// read is one call of Fresh.
type read struct {
	replica  *replica
	done     func(error)
	deadline time.Time
	index    uint64 // that must be applied, once it is confirmed
}

// reads are a replica's fresh reads, oldest first. One round of ReadIndex is out at a time. A read that
// comes meanwhile waits for the next, since the majority may have answered before it was asked.
type reads struct {
	round                     uint64
	waiting, asked, confirmed []*read
}

// Fresh calls done, with nil once this replica has proved that it leads and has applied all that was committed
// before the call. A View taken after that is linearizable. done is called as it is by Propose.
func (h *Host) Fresh(group uint64, done func(err error)) {
	r, err := h.running(group)
	if err == nil {
		err = r.admit(0)
	}
	if err != nil {
		done(err)
		return
	}
	rd := &read{replica: r, done: done, deadline: time.Now().Add(answerWait + slowWait)}
	if !h.inbox.postOnBeat(rd.arrive, h.inFlight.requests.Load() == 1) {
		rd.finish(h.stopped())
	}
}

func (rd *read) finish(err error) {
	rd.replica.release(0)
	rd.done(err)
}

func (rd *read) arrive() {
	r := rd.replica
	if err := r.stopped(); err != nil {
		rd.finish(err)
		return
	}
	r.reads.waiting = append(r.reads.waiting, rd)
	r.do(r.rouse)
}

func (r *replica) askReadIndex() {
	rs := &r.reads
	switch {
	case len(rs.waiting) == 0:
	case !r.leads():
		rs.failUnconfirmed(r.notLeader())
	// Until an entry of its own term is applied, a leader does not know how far the log is committed.
	// Raft waits for that by itself, except in a group of one voter.
	case len(rs.asked) == 0 && r.seen.Term == r.term:
		rs.asked, rs.waiting = rs.waiting, rs.asked
		rs.round++
		r.quietTicks = 0
		r.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, rs.round))
	}
}

// isAsked reports whether any read still waits for that round.
func (rs *reads) isAsked(state raft.ReadState) bool {
	return len(rs.asked) > 0 && binary.LittleEndian.Uint64(state.RequestCtx) == rs.round
}

func (rs *reads) confirm(state raft.ReadState, applied uint64) {
	if !rs.isAsked(state) {
		return
	}
	for _, rd := range rs.asked {
		rd.index = state.Index
	}
	rs.confirmed, rs.asked = append(rs.confirmed, rs.asked...), slices.Delete(rs.asked, 0, len(rs.asked))
	rs.release(applied)
}

func (rs *reads) release(applied uint64) {
	n := 0
	for ; n < len(rs.confirmed) && rs.confirmed[n].index <= applied; n++ {
		l := &rs.confirmed[n].replica.host.loop
		l.fresh = append(l.fresh, rs.confirmed[n])
	}
	rs.confirmed = slices.Delete(rs.confirmed, 0, n)
}

func (rs *reads) expire(now time.Time) {
	if !rs.pending() {
		return
	}
	err := errs.New(errs.Unavailable, "the group did not confirm a fresh read in time")
	for _, list := range []*[]*read{&rs.confirmed, &rs.asked, &rs.waiting} {
		finishWhile(list, err, func(rd *read) bool { return now.After(rd.deadline) })
	}
}

func (rs *reads) failUnconfirmed(err error) {
	finishWhile(&rs.asked, err, func(*read) bool { return true })
	finishWhile(&rs.waiting, err, func(*read) bool { return true })
}

func (rs *reads) failAll(err error) {
	finishWhile(&rs.confirmed, err, func(*read) bool { return true })
	rs.failUnconfirmed(err)
}

func (rs *reads) pending() bool { return len(rs.waiting)+len(rs.asked)+len(rs.confirmed) > 0 }

// finishWhile answers the reads at the head of a list.
func finishWhile(list *[]*read, err error, due func(*read) bool) {
	for len(*list) > 0 && due((*list)[0]) {
		rd := (*list)[0]
		(*list)[0], *list = nil, (*list)[1:]
		rd.finish(err)
	}
}
