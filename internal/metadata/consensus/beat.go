package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A busy node talks once a beat. The proposals and fresh reads of all its groups gather, and enter Raft in one turn of
// the loop, so they share one sync and one message to each peer. The peer answers in one message too, after its own
// sync. That saves cores and disks, so a node has a beat only while its requests are many, or those are short (package beat).
// Only time depends on any of this.

// gathering holds the requests that wait for the next beat. It is under inbox.mu.
type gathering struct {
	// usual is Config.Beat. shortest is what the load makes of that, and pressure says how short cores or disks are, from 0 to 1.
	usual, shortest time.Duration
	pressure        float64
	rate            beat.Rate
	// queueDelay is the loop's. It is how much longer than at best the quickest commits now take.
	queueDelay atomic.Int64

	timer    *time.Timer
	strikeAt time.Time // while the timer runs
	waiting  []task
	due      bool
	last     time.Time
	// load is the size of the latest beats, and falls slowly.
	load int
	// senders has those of this beat's batches, and of the two beats before.
	senders [3]senders
	// halfway lies between the last batches and the next. The query of a copy that is answered then lets it go with those.
	halfway time.Time
	// between counts the beats since those batches. A second one takes the copies that were verified too late for them.
	between int
}

// senders is a set of nodes. Some share a bit.
type senders uint64

func senderOf(node uint32) senders { return 1 << (node % 64) }

// beatLoad is the part of the load that the inbox does not measure itself.
func (h *Host) beatLoad() beat.Load {
	return beat.Load{UnderWay: int(h.inFlight.requests.Load()), Strain: h.config.Net.Strain()}
}

func (b *gathering) follow(load beat.Load, now time.Time) {
	load.PerSecond, load.Queue = b.rate.PerSecond(now), time.Duration(b.queueDelay.Load())
	b.shortest = min(beat.Length(b.usual, load), b.usual)
	b.pressure = max(load.Strain, min(float64(load.Queue)/float64(max(2*b.usual, 1)), 1))
}

// length follows the load. Raft costs by the group and the beat, so the more requests a beat has, the more a longer one saves.
// While gateways' batches end the beats, it outlasts theirs.
func (b *gathering) length() time.Duration {
	const requestsPerStep = 32
	steps := int(b.pressure * float64(min(b.load, 2*requestsPerStep)))
	if b.senders[1]|b.senders[2] != 0 {
		steps *= 2
	}
	return b.shortest + b.shortest*time.Duration(steps)/requestsPerStep
}

// timeout is how long a new request may wait. One that comes after a quiet beat waits for nothing. A gateway has gathered
// its batch already, so that waits only for those of the other gateways, which beat at the same time.
func (b *gathering) timeout(now time.Time, sender senders) time.Duration {
	const busyLoad, restOfWrite = 16, 200 * time.Microsecond
	wait := b.length() - now.Sub(b.last)
	b.senders[0] |= sender
	switch {
	case sender == 0 && now.Before(b.halfway):
		return min(wait, b.halfway.Sub(now))
	case sender == 0:
		return wait
	case b.load < busyLoad || wait < -b.length():
		return min(wait, b.shortest)
	case (b.senders[1]|b.senders[2])&^b.senders[0] == 0:
		return min(restOfWrite, b.shortest)
	}
	return b.shortest
}

// postOnBeat is post for a request. sender is empty unless it is a gateway's batch.
func (in *inbox) postOnBeat(work task, sender senders, now time.Time, load beat.Load) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return false
	}
	b := &in.beat
	b.waiting = append(b.waiting, work)
	b.rate.Note(now)
	if len(b.waiting) > 1 && b.senders[0]&sender == sender {
		return true
	}
	b.follow(load, now)
	switch wait := b.timeout(now, sender); {
	case wait <= 0:
		b.due = true
		signal(in.wake)
	case b.timer == nil:
		b.timer, b.strikeAt = time.AfterFunc(wait, in.strike), now.Add(wait)
	case b.strikeAt.IsZero() || wait < b.strikeAt.Sub(now):
		b.timer.Reset(wait)
		b.strikeAt = now.Add(wait)
	}
	return true
}

func (in *inbox) strike() {
	in.mu.Lock()
	in.beat.due = true
	in.mu.Unlock()
	signal(in.wake)
}

// takeInto moves the requests to the head of a turn's work.
func (b *gathering) takeInto(work []task) []task {
	b.due = false
	if len(b.waiting) > 0 {
		b.last, b.load = time.Now(), max(len(b.waiting), b.load*3/4)
		b.planNext()
		if !b.strikeAt.IsZero() {
			b.timer.Stop()
			b.strikeAt = time.Time{}
		}
		work = slices.Insert(work, 0, b.waiting...)
		clear(b.waiting)
		b.waiting = b.waiting[:0]
	}
	return work
}

// planNext follows a beat.
func (b *gathering) planNext() {
	b.between++
	switch {
	case b.senders[0] != 0:
		b.halfway, b.between = b.last.Add(b.shortest*3/2), 0
	case b.between == 1 && b.senders[1] != 0:
		b.halfway = b.last.Add(b.shortest)
	case b.between == 2:
		return // Those senders are still expected.
	}
	b.senders = [3]senders{0, b.senders[0], b.senders[1]}
}

// noteCommitted times the newest proposal that has just been committed. If even the quickest are slow, some disk or loop has a queue.
func (r *replica) noteCommitted() {
	l, after := &r.host.loop, r.proposedAfter(r.commit)
	if after > 0 && r.proposed[after-1].index == r.commit {
		l.queue.Note(l.now, l.now.Sub(r.proposed[after-1].loggedAt))
	}
}

// announces reports whether an append would only tell a follower of the commit index, and so needs no answer.
// An empty append also finds out whether earlier answers were lost, so it gets one if heartbeats have overtaken those.
func (f *follower) announces(m *consensuspb.Message) bool {
	const overtaken = 3
	if len(m.Entries) > 0 {
		f.sentThrough, f.heartbeatsSince = m.Index+uint64(len(m.Entries)), 0
		return false
	}
	return m.Index == f.sentThrough && f.heartbeatsSince < overtaken
}

// hearAnnouncement steps one by itself, so that the answer to leave out is known. To Raft that is a lost message.
func (r *replica) hearAnnouncement(m *consensuspb.Message) {
	r.drainIfStepped()
	r.step(r.host.loop.raftMessage(m))
	r.announced = true
	r.drain()
	r.announced = false
}

func isAcknowledgement(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgAppResp && !m.GetReject()
}

// confirmsOnly reports whether all that waits for a peer are answers to heartbeats. If entries came with those,
// the answers wait for the sync, to leave with its acknowledgements.
func (box *outbox) confirmsOnly() bool {
	for _, m := range box.messages {
		if raftpb.MessageType(m.Type) != raftpb.MsgHeartbeatResp {
			return false
		}
	}
	return true
}

// speak ends a turn. What the callers of Fresh send to peers leaves in one write with Raft's messages, and before the news of any later commit.
func (l *loop) speak() {
	if len(l.begun)+len(l.fresh)+len(l.unsent) == 0 {
		l.flush()
		return
	}
	l.host.config.Net.Together(func() {
		for _, rd := range l.begun {
			if rd.begin != nil {
				rd.begin(rd.replica.commit)
			}
		}
		for _, rd := range l.fresh {
			rd.finish(nil)
		}
		l.flush()
	})
	l.begun, l.fresh = slices.Delete(l.begun, 0, len(l.begun)), slices.Delete(l.fresh, 0, len(l.fresh))
}

// answerAll gives a turn's results, so that those for one gateway leave in one message.
func (l *loop) answerAll() {
	if len(l.answers) == 0 {
		return
	}
	l.host.config.Net.Together(func() {
		for _, p := range l.answers {
			p.finish(p.result, nil)
		}
	})
	clear(l.answers)
	l.answers = l.answers[:0]
}
