package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A fresh read follows Raft's rule of ReadIndex: the leader notes its commit index, and then has the voters echo that its term is
// still theirs. The echoes are counted by package backing, which asks more of them than Raft would. So they do not pass through Raft.

// read is one call of Fresh.
type read struct {
	replica  *replica
	begin    func(committed uint64) // or nil
	done     func(error)
	deadline time.Time
	// Once it is asked: the round that must be backed, and the entry that must be applied.
	round, index uint64
	watch        stages.Watch
}

// reads are a replica's fresh reads, oldest first. None joins a round that is out, since the voters may have answered before it came.
type reads struct {
	waiting, asked, confirmed []*read
}

// Fresh calls done, with nil once this replica has proved that it leads and has applied all that was committed
// before the call. A View taken after that is linearizable. done is called as it is by Propose.
func (h *Host) Fresh(group uint64, done func(err error)) { h.FreshAt(group, nil, done) }

// FreshAt is Fresh for a caller that reads while the voters are being asked. If done gets nil, begin has been called before, and the rows
// at that entry are linearizable. What begin sends reaches each peer before the news of any later commit. It must not block.
func (h *Host) FreshAt(group uint64, begin func(committed uint64), done func(err error)) {
	r, err := h.running(group)
	if err == nil {
		err = r.admit(0)
	}
	if err != nil {
		done(err)
		return
	}
	now := time.Now()
	rd := &read{replica: r, begin: begin, done: done, deadline: now.Add(answerWait + slowWait), watch: h.config.Stages.Begin(stages.FreshQueue, now)}
	if !h.inbox.postOnBeat(rd, 0, now, h.beatLoad()) {
		rd.finish(h.stopped())
	}
}

func (rd *read) finish(err error) {
	rd.replica.release(0)
	if err == nil {
		rd.watch.End(stages.FreshApply, time.Now())
	}
	rd.begin = nil
	rd.done(err)
}

func (rd *read) run() {
	r := rd.replica
	if err := r.stopped(); err != nil {
		rd.finish(err)
		return
	}
	r.reads.waiting = append(r.reads.waiting, rd)
	r.do(r.rouse)
}

// beginRound asks for the reads that wait. Until an entry of its own term is applied, a leader does not know how far the log is committed.
func (r *replica) beginRound() {
	rs, l := &r.reads, &r.host.loop
	switch {
	case len(rs.waiting) == 0:
	case !r.leads():
		rs.failUnconfirmed(r.notLeader())
	case r.seen.Term == r.term:
		round := r.backing.BeginRound()
		now := time.Now()
		for _, rd := range rs.waiting {
			rd.watch.End(stages.FreshQueue, now)
			rd.round, rd.index = round, r.commit
		}
		rs.asked, l.begun = append(rs.asked, rs.waiting...), append(l.begun, rs.waiting...)
		rs.waiting, r.quietTicks = slices.Delete(rs.waiting, 0, len(rs.waiting)), 0
		r.askForEchoes()
	}
}

// askForEchoes is called again at each tick, in case a message was lost.
func (r *replica) askForEchoes() {
	for _, id := range r.seen.Voters {
		if len(r.reads.asked) > 0 && r.backing.Promised(ReplicaID(id)).Read < r.backing.Round() {
			r.sendRound(ReplicaID(id), raftpb.MsgHeartbeat, r.backing.Round())
		}
	}
}

func (r *replica) sendRound(to ReplicaID, kind raftpb.MessageType, round uint64) {
	if !r.overtaken() {
		m := r.newMessage(to)
		m.Type, m.Term, m.Round = int32(kind), r.term, round
		r.host.loop.enqueue(m, nil)
	}
}

func (r *replica) hearRound(m *consensuspb.Message, start uint64) {
	if kind := raftpb.MessageType(m.Type); kind == raftpb.MsgHeartbeat && m.Term != 0 {
		r.echo(m)
	} else if kind == raftpb.MsgHeartbeatResp {
		r.hearEcho(m, start)
	}
}

// echo answers a leader's round. Raft hears of it only if that leader or its term is news, or is out of date.
func (r *replica) echo(m *consensuspb.Message) {
	r.drainIfStepped()
	if m.Term != r.term || ReplicaID(m.From) != r.leader {
		r.step(r.host.loop.raftMessage(&consensuspb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term}))
		r.drain()
	}
	if m.Term == r.term && ReplicaID(m.From) == r.leader {
		r.wake()
		r.silentTicks = 0
		r.sendRound(r.leader, raftpb.MsgHeartbeatResp, m.Round)
	}
}

func (r *replica) hearEcho(m *consensuspb.Message, start uint64) {
	if r.leads() && m.Term == r.term && m.Round <= r.backing.Round() {
		r.backing.Echo(ReplicaID(m.From), start, m.Round)
		r.host.loop.mark(r)
	}
}

// confirm takes the word that a round is backed, which serves for all before it.
func (rs *reads) confirm(round, applied uint64) {
	n := 0
	for n < len(rs.asked) && rs.asked[n].round <= round {
		n++
	}
	if n > 0 {
		now := time.Now()
		for _, rd := range rs.asked[:n] {
			rd.watch.End(stages.FreshRound, now)
		}
		rs.confirmed = append(rs.confirmed, rs.asked[:n]...)
		rs.asked = slices.Delete(rs.asked, 0, n)
		rs.release(applied)
	}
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
