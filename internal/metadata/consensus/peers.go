package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	kindBatch = transport.KindConsensus + iota
	kindSnapshot
	// The next two are notary.KindNotes and notary.KindReadCheck.
)

const (
	wireFormat = 1
	// maxBatchBytes is passed only by a batch of one large message.
	maxBatchBytes = 1 << 20
	// controlBytesPerTick is how much of entries may share a peer's Control lane with the heartbeats.
	// The rest takes the Calls lane.
	controlBytesPerTick = 512 << 10
	largeAppendBytes    = 16 << 10
	// messageBytes and entryBytes are roughly what these take beside their data.
	messageBytes = 64
	entryBytes   = 16
	// Peers' batches that wait for the loop. Beyond these they are dropped, which Raft takes as a lossy network.
	maxReceivedBatches = 16 << 10
	maxReceivedBytes   = 64 << 20
)

// peer is what the loop keeps for another node.
type peer struct {
	to            transport.Peer
	control, bulk outbox
	listed        bool // in loop.unsent
	held          bool // its messages have waited a turn
	controlBytes  int  // of entries, in this tick
	suspect       bool
	start         uint64                // of the batch that is being heard
	awaitedBy     map[*replica]struct{} // leaders that went idle without it
	touch
}

type outbox struct {
	messages []*consensuspb.Message
	bytes    int
}

func (l *loop) peer(to transport.Peer) *peer {
	p := l.peers[to]
	if p == nil {
		p = &peer{to: to}
		l.peers[to] = p
	}
	return p
}

func (p *peer) await(r *replica) {
	if p.awaitedBy == nil {
		p.awaitedBy = map[*replica]struct{}{}
	}
	p.awaitedBy[r] = struct{}{}
}

// tickPeers does for each node what idle groups do not do for themselves, at a cost that does not grow with their number.
func (l *loop) tickPeers() {
	net := l.host.config.Net
	suspects := map[uint32]struct{}{}
	for _, p := range l.peers {
		p.controlBytes = 0
		l.tickTouch(p)
		was := p.suspect
		p.suspect = net.Suspect(p.to.Node)
		if p.suspect && !was {
			suspects[p.to.Node] = struct{}{}
		}
		if len(p.awaitedBy) > 0 && l.ticks%electionTicks == 0 {
			p.forgetMoot()
			ping := l.host.newBatch(nil)
			ping.Ping = true
			net.Send(p.to, transport.Control, kindBatch, ping)
		}
	}
	l.suspect(suspects)
}

// forgetMoot drops the replicas that are awake or stopped. One that goes idle again awaits anew.
func (p *peer) forgetMoot() {
	for r := range p.awaitedBy {
		if !r.idle || r.stopped() != nil {
			delete(p.awaitedBy, r)
		}
	}
}

func (r *replica) send(m *raftpb.Message) {
	if r.overtaken() {
		return
	}
	out := r.newMessage(ReplicaID(m.GetTo()))
	out.Type, out.Term, out.LogTerm, out.Index, out.Commit = int32(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit()
	out.Reject, out.RejectHint, out.Context, out.Entries = m.GetReject(), m.GetRejectHint(), m.GetContext(), appendEntries(out.Entries, m.GetEntries())
	out.Idle = m.GetType() == raftpb.MsgHeartbeat && r.lulling() && m.GetCommit() == r.last || m.GetType() == raftpb.MsgHeartbeatResp && r.idle
	if m.GetType() == raftpb.MsgHeartbeatResp {
		out.TroubleTicks, out.LagTicks, out.Full = r.recentTrouble(), r.reportedLag(), r.host.DiskFull()
	}
	out.Outage = m.GetType() == raftpb.MsgHeartbeat && r.inOutage()
	if m.GetType() == raftpb.MsgHeartbeat {
		out.Wanted = r.toldWanted()
	}
	if r.tellsStarts(m) {
		out.Starts = r.host.startsOf(r.seen)
	}
	r.tellCommit(out)
	var f *follower
	if m.GetType() == raftpb.MsgApp && r.leads() {
		f = r.follower(ReplicaID(out.To))
	}
	r.host.loop.enqueue(out, f)
}

// enqueue adds a message to this turn's batch. f is the receiver if the message is an append.
func (l *loop) enqueue(m *consensuspb.Message, f *follower) {
	p := l.peer(ReplicaID(m.To).Peer())
	bytes := 0
	for _, e := range m.Entries {
		bytes += entryBytes + len(e.Data)
	}
	if f != nil {
		if f.repeats(m.Index, bytes, l.ticks) {
			return
		}
		m.Announcement = l.host.config.Beat > 0 && f.announces(m)
		if m.Announcement && m.Commit == f.toldCommit {
			return
		}
		f.toldCommit = m.Commit
	}
	box, lane := &p.control, transport.Control
	// Once a follower's appends take the other lane they keep to it until it has them all, or they would overtake each other.
	if f != nil && (f.bulkThrough > 0 || p.controlBytes+bytes > controlBytesPerTick) {
		box, lane = &p.bulk, transport.Calls
		f.bulkThrough = m.Index + uint64(len(m.Entries))
	} else {
		p.controlBytes += bytes
	}
	if box.bytes+bytes > maxBatchBytes {
		l.post(p, lane, box)
	}
	box.messages, box.bytes = append(box.messages, m), box.bytes+messageBytes+bytes
	if !p.listed {
		p.listed = true
		l.unsent = append(l.unsent, p)
	}
}

// repeats reports whether a large append would only follow its own copy down the link. While Raft probes a
// follower it sends the same entries after each heartbeat, and fresh reads make thousands of those a second.
func (f *follower) repeats(after uint64, bytes int, now uint64) bool {
	if bytes < largeAppendBytes {
		return false
	}
	if after == f.largeAfter && now < f.largeUntil {
		return true
	}
	f.largeAfter, f.largeUntil = after, now+heartbeatTicks+uint64(bytes/controlBytesPerTick)
	return false
}

func (l *loop) flush() {
	held := l.unsent[:0]
	for _, p := range l.unsent {
		p.held = l.syncing && !p.held && len(p.bulk.messages) == 0 && p.control.confirmsOnly()
		if p.held {
			held = append(held, p)
			continue
		}
		p.listed = false
		l.post(p, transport.Control, &p.control)
		l.post(p, transport.Calls, &p.bulk)
	}
	l.unsent = held
	if len(held) == 0 {
		l.outgoing.reuse()
	}
	l.outbox.Flush(l.callNotary)
}

// post does not care whether the batch is dropped: the next heartbeat finds out what is missing.
func (l *loop) post(p *peer, lane transport.Lane, box *outbox) {
	if len(box.messages) == 0 {
		return
	}
	batch := l.host.newBatch(box.messages)
	if lane == transport.Control && l.host.config.AtLevelThree() {
		batch.SentMs = l.host.clockMs(time.Now())
	}
	l.host.config.Net.Send(p.to, lane, kindBatch, batch)
	l.host.sent.Add(uint64(len(box.messages)))
	clear(box.messages)
	box.messages, box.bytes = box.messages[:0], 0
}

// arrival is a peer's batch on its way to the loop.
type arrival struct {
	host  *Host
	from  transport.Peer
	batch *consensuspb.Batch
	bytes int64
	at    time.Time
}

// receive runs on the link's goroutine, which spares the loop the decoding.
func (h *Host) receive(from transport.Peer, request []byte, reply transport.Reply) {
	if reply != nil {
		reply(transport.Raw(nil), nil)
	}
	defer recycle.Put(request)
	batch := consensuspb.BatchFromVTPool()
	if err := batch.UnmarshalVT(request); err != nil || batch.Format != wireFormat {
		h.config.Log.Warn("a peer sent Raft messages that cannot be read", "node", from.Node, "format", batch.Format, "error", err)
		return
	}
	bytes := int64(len(request))
	// Small batches are let past a backlog of large ones, since they hold the heartbeats.
	admitted := h.received.add(bytes, maxReceivedBatches, maxReceivedBytes) ||
		bytes < 4<<10 && h.received.requests.Load() <= maxReceivedBatches
	if admitted && h.inbox.add(&arrival{h, from, batch, bytes, time.Now()}) {
		signal(h.inbox.wake)
		return
	}
	h.received.remove(bytes)
	h.answerAfterFailure(from, batch)
}

func (a *arrival) run() {
	a.host.received.remove(a.bytes)
	l := &a.host.loop
	l.noteTransit(l.peer(a.from), a.batch, a.at)
	l.hear(a.from, a.batch)
}

// hear has the batch and its messages used again, so nothing may keep them.
func (l *loop) hear(from transport.Peer, batch *consensuspb.Batch) {
	if !l.admits(from, batch) || l.holds(from, batch) {
		return
	}
	h, p := l.host, l.peer(from)
	p.start = batch.Start
	if batch.Ping && h.stopped() == nil {
		h.config.Net.Send(from, transport.Control, kindBatch, h.newBatch(nil))
	}
	for r := range p.awaitedBy {
		r.do(func() { r.recall(from) })
	}
	p.awaitedBy = nil
	l.visiting = l.visiting[:0]
	for _, m := range batch.Messages {
		l.visiting = append(l.visiting, h.replica(m.Group))
	}
	fetch(l.visiting)
	defer clear(l.visiting)
	for i, m := range batch.Messages {
		if r := l.visiting[i]; r != nil && ReplicaID(m.To) == r.id && r.stopped() == nil && ReplicaID(m.From).Peer() == from && m.From != m.To {
			r.receive(m)
		} else if m.Probe != nil && ReplicaID(m.From).Peer() == from {
			l.answerForAbsent(m)
		}
	}
	batch.ReturnToVTPool()
}

// receive has the loop look at Raft after a rare message. The usual ones say themselves if it must.
func (r *replica) receive(m *consensuspb.Message) {
	kind := raftpb.MessageType(m.Type)
	usual := m.Sums != nil || m.Round != 0 || kind == raftpb.MsgApp || kind == raftpb.MsgAppResp
	if !usual || m.Reject || m.Nudge || m.Probe != nil || m.Answer != nil || r.idle || r.inquiry != nil || r.overtaken() {
		r.do(func() { r.hear(m) })
	} else {
		r.guard(func() { r.hear(m) })
	}
}

// recall wakes a leader, and gives its followers on that peer a new chance to answer.
func (r *replica) recall(from transport.Peer) {
	r.rouse()
	for id, f := range r.followers {
		if id.Peer() == from {
			f.silentTicks = 0
		}
	}
}

func (r *replica) hear(m *consensuspb.Message) {
	r.recoverIfOvertaken()
	if m.Sums != nil {
		r.hearSums(ReplicaID(m.From), m.Sums)
		return
	}
	if r.screen(m) {
		return
	}
	kind, from := raftpb.MessageType(m.Type), ReplicaID(m.From)
	if r.leader == 0 {
		r.hearWithoutALeader(m)
	}
	start := r.host.loop.peer(from.Peer()).start
	if m.Round != 0 {
		r.hearRound(m, start)
		return
	}
	if f := r.followers[from]; f != nil {
		f.heard(m)
		if kind == raftpb.MsgHeartbeatResp {
			f.heartbeatsSince++
			f.report = report{troubleTicks: m.TroubleTicks, lagTicks: m.LagTicks, full: m.Full, until: r.host.loop.ticks + reportTicks}
		}
	}
	switch {
	case m.Nudge:
		// A nudge is not passed on: its sender has told every voter.
		r.wake()
		r.quietTicks = 0
		r.campaignIfEager()
	case m.Term == 0:
		// Raft would take it for a message from this node itself.
	case kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgTimeoutNow:
		r.hearLeader(m)
	case kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp:
		if !m.Idle {
			r.rouse()
		}
		r.resetIfForgetful(m)
		r.host.loop.mark(r)
		if response := r.host.loop.raftMessage(m); !r.withholds(response, start) {
			r.stepResponse(response)
		}
	case kind == raftpb.MsgPreVote || kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp:
		r.rouse()
		r.quietTicks = 0
		if kind == raftpb.MsgPreVote && (r.waitsForNote() || r.keepsTurn(m)) {
			return
		}
		if kind == raftpb.MsgPreVote || kind == raftpb.MsgVote {
			r.giveUpLateLeader(from)
		}
		if vote := r.host.loop.raftMessage(m); !r.withholds(vote, start) {
			r.step(vote)
		}
		r.hearCommit(m)
	}
}

func (f *follower) heard(m *consensuspb.Message) {
	f.silentTicks, f.idle = 0, m.Idle
	if raftpb.MessageType(m.Type) == raftpb.MsgAppResp && m.Index >= f.bulkThrough {
		f.bulkThrough = 0
	}
}

func (r *replica) hearLeader(m *consensuspb.Message) {
	if m.Term < r.term {
		r.step(r.host.loop.raftMessage(m)) // Raft tells it of the newer term.
		return
	}
	r.wake()
	r.silentTicks = 0
	if raftpb.MessageType(m.Type) == raftpb.MsgHeartbeat {
		r.outage.told = m.Outage
		r.hearWanted(m.Wanted)
	}
	if kind := raftpb.MessageType(m.Type); kind == raftpb.MsgApp && (r.promotesEarly(m) || !r.takes(m)) ||
		kind == raftpb.MsgHeartbeat && !r.checkHeartbeat(m) {
		return
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow {
		r.drainIfStepped()
		if r.last < m.Index {
			return
		}
		r.offeredTerm = m.Term + 1
	}
	if m.Announcement {
		r.hearAnnouncement(m)
		return
	}
	r.step(r.host.loop.raftMessage(m))
	if m.Idle && !r.busy() {
		r.markLag(m.Commit) // No tick will.
		r.sleep()
	}
}

// takes reports whether a follower has room for an append. Dropping it slows the leader down to this
// node's pace, or lets the group go on without it.
func (r *replica) takes(m *consensuspb.Message) bool {
	h := r.host
	// A follower that was held up hears many appends in one turn, before the log has seen any.
	waiting := h.log.QueuedBytes() + h.loop.takenBytes
	if waiting > h.config.MaxLogBytes/4 {
		return false
	}
	bytes := int64(0)
	for _, e := range m.Entries {
		bytes += int64(len(e.Data))
	}
	// When uncommitted entries fill the log, only taking more can ever empty it. Those that merely wait to be applied go by themselves.
	stuck := h.pinned.Load() && h.uncommittedBytes.Load() > h.config.MaxLogBytes/4 && r.seen.Index >= r.commit
	fits := stuck || h.log.Bytes()+waiting < h.logLimit()
	// Empty entries are let in, so that a new leader can commit, and reads go on.
	if bytes > 0 && (!fits || h.log.Full() || h.db.Full()) {
		return false
	}
	h.loop.takenBytes += bytes
	return true
}
