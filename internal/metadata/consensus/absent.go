package consensus

import (
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// answerFor answers a probe of a replica that does not run, or returns nil. It belongs to the loop until that has ended.
//
// One that has stopped still says how its log ends, unless it is damaged: then it counts as a lost disk. One that has
// left its group says nothing, or an old image could take its group for the few that it remembers. Only a founder
// that the node has yet to create holds nothing.
func (h *Host) answerFor(m *consensuspb.Message) *consensuspb.Answer {
	id, r := ReplicaID(m.To), h.replica(m.Group)
	if id.Peer() != h.config.Net.Self() || !h.opened.Load() {
		return nil
	}
	a, state := &consensuspb.Answer{Nonce: m.Probe.Nonce, Stopped: true}, h.log.State(m.Group)
	dropped := state.GetDropped() && state.Replica >= m.To
	switch {
	case r != nil && r.id == id && r.stopped() == nil:
		return nil // It has just been started.
	case r != nil && r.id > id, dropped && state.Condemned == "":
		return nil
	case r != nil && r.id == id && r.logWhole && !r.damaged.Load() && h.integrity.damage.Load() == nil:
		a.Term, a.LastTerm, a.LastIndex = r.term, r.lastTerm, r.last
	case r != nil && (r.id == 0 || r.id == id), dropped, h.stopped() != nil, h.integrity.blank.Load():
		a.NoLog = true
	case state.GetReplica() < m.To:
		a.Stopped = false
	default:
		return nil // It is being made.
	}
	return a
}

func (l *loop) answerForAbsent(m *consensuspb.Message) {
	if h := l.host; h.stopped() == nil {
		if a := h.answerFor(m); a != nil {
			answer := &consensuspb.Message{Group: m.Group, From: m.To, To: m.From, Answer: a}
			// The end of a stopped replica's log may become the asker's floor, which nobody else could help it to reach.
			if r := h.replica(m.Group); a.LastIndex > 0 && r != nil && r.id == ReplicaID(m.To) {
				r.guard(func() { r.lend(m, answer) })
			}
			l.enqueue(answer, nil)
		}
	}
}

// answerAfterFailure stands in for the loop of a host whose disk has failed. Its node is up, so the groups would
// else wait for replicas that nobody can take for gone.
func (h *Host) answerAfterFailure(from transport.Peer, batch *consensuspb.Batch) {
	select {
	case <-h.loopDone:
	default:
		return
	}
	// The host that resumes must know of every start that this one has answered.
	if h.starts.note(from, batch.Start); h.starts.handedOn.Load() {
		return
	}
	if h.overtakeAfterFailure(batch.LaterStart); h.mayReadAgain() {
		return
	}
	answers := h.newBatch(nil)
	for _, m := range batch.Messages {
		if m.Probe == nil || ReplicaID(m.From).Peer() != from || h.integrity.failure.Load() == nil {
			continue
		}
		if a := h.answerFor(m); a != nil {
			answers.Messages = append(answers.Messages, &consensuspb.Message{Group: m.Group, From: m.To, To: m.From, Answer: a})
		}
	}
	if len(answers.Messages) > 0 {
		h.config.Net.Send(from, transport.Control, kindBatch, answers)
	}
}
