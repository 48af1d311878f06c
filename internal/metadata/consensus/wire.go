package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// outgoing are the messages of one turn. They are encoded by its end, and then used again.
type outgoing struct {
	messages []*consensuspb.Message
	used     int
}

func (r *replica) newMessage(to ReplicaID) *consensuspb.Message {
	o := &r.host.loop.outgoing
	if o.used == len(o.messages) {
		o.messages = append(o.messages, &consensuspb.Message{})
	}
	m := o.messages[o.used]
	o.used++
	m.Group, m.From, m.To = r.group, uint64(r.id), uint64(to)
	return m
}

func (o *outgoing) reuse() {
	const keptMessages, keptEntries = 1024, 16
	for _, m := range o.messages[:o.used] {
		if m.ResetVT(); cap(m.Entries) > keptEntries {
			m.Entries = nil
		}
	}
	if o.used = 0; len(o.messages) > keptMessages {
		o.messages = nil
	}
}

// appendEntries fills the spare entries of a message that is used again.
func appendEntries(to []*consensuspb.Entry, from []*raftpb.Entry) []*consensuspb.Entry {
	for i, e := range from {
		to = extend(to)
		to[i].Term, to[i].Type, to[i].Data = e.GetTerm(), int32(e.GetType()), e.GetData()
	}
	return to
}

// extend adds an element to a list that is used again: the one that was there before, if any.
func extend[T any](list []*T) []*T {
	if list = slices.Grow(list, 1)[:len(list)+1]; list[len(list)-1] == nil {
		list[len(list)-1] = new(T)
	}
	return list
}

// incoming is the message that Raft is about to be given. Raft keeps no such message, and copies the entries of a proposal, so those
// are used again. It may keep a pointer to one of the numbers, so those are not.
type incoming struct {
	message  raftpb.Message
	proposed []*raftpb.Entry
	spare    []numbers
}

type numbers struct {
	from, to, term, logTerm, index, commit, rejectHint uint64
	kind                                               raftpb.MessageType
	reject                                             bool
}

// next returns a message that is good until the next call.
func (in *incoming) next(values numbers) *raftpb.Message {
	const perAllocation = 32
	if len(in.spare) == 0 {
		in.spare = make([]numbers, perAllocation)
	}
	n, m := &in.spare[0], &in.message
	*n, in.spare = values, in.spare[1:]
	m.Type, m.From, m.To, m.Term, m.LogTerm, m.Index = &n.kind, &n.from, &n.to, &n.term, &n.logTerm, &n.index
	m.Commit, m.Reject, m.RejectHint, m.Context, m.Entries = &n.commit, &n.reject, &n.rejectHint, nil, nil
	return m
}

// raftMessage shares only the entries' data with m.
func (l *loop) raftMessage(m *consensuspb.Message) *raftpb.Message {
	out := l.incoming.next(numbers{m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint, raftpb.MessageType(m.Type), m.Reject})
	if out.Context = bytes.Clone(m.Context); len(m.Entries) == 0 {
		return out
	}
	entries := make([]struct {
		raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}, len(m.Entries))
	out.Entries = make([]*raftpb.Entry, len(m.Entries))
	for i, from := range m.Entries {
		e := &entries[i]
		e.index, e.term, e.kind = m.Index+1+uint64(i), from.Term, raftpb.EntryType(from.Type)
		e.Index, e.Term, e.Type, e.Data = &e.index, &e.term, &e.kind, from.Data
		out.Entries[i] = &e.Entry
	}
	return out
}

// responseFrom returns a member's acknowledgement of an entry, or to a candidate its vote.
func (r *replica) responseFrom(from ReplicaID, index uint64) *raftpb.Message {
	n := numbers{kind: raftpb.MsgVoteResp, from: uint64(from), to: uint64(r.id), term: r.term}
	if r.leads() {
		n.kind, n.index = raftpb.MsgAppResp, index
	}
	return r.host.loop.incoming.next(n)
}

// proposalOf returns the message by which Raft takes proposals.
func (r *replica) proposalOf(proposals []*proposal) *raftpb.Message {
	in := &r.host.loop.incoming
	in.proposed = in.proposed[:0]
	for i, p := range proposals {
		in.proposed = extend(in.proposed)
		in.proposed[i].Type, in.proposed[i].Data = &p.kind, p.data
	}
	m := in.next(numbers{kind: raftpb.MsgProp, from: uint64(r.id)})
	m.Entries = in.proposed
	return m
}
