package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// slab hands out zero values that share an allocation. It is for those that die young, since one keeps the others alive.
type slab[T any] []T

func (s *slab[T]) next() *T {
	const size = 16
	if len(*s) == 0 {
		*s = make([]T, size)
	}
	value := &(*s)[0]
	*s = (*s)[1:]
	return value
}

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
		entries := m.Entries
		for _, e := range entries {
			e.Data = nil
		}
		if *m = (consensuspb.Message{}); cap(entries) <= keptEntries {
			m.Entries = entries[:0]
		}
	}
	if o.used = 0; len(o.messages) > keptMessages {
		o.messages = nil
	}
}

// appendEntries fills the spare entries of a message that is used again.
func appendEntries(to []*consensuspb.Entry, from []*raftpb.Entry) []*consensuspb.Entry {
	for i, e := range from {
		if i < cap(to) && to[:i+1][i] != nil {
			to = to[:i+1]
		} else {
			to = append(to, &consensuspb.Entry{})
		}
		to[i].Term, to[i].Type, to[i].Data = e.GetTerm(), int32(e.GetType()), e.GetData()
	}
	return to
}

// decodeBatch is UnmarshalVT with one allocation for all the messages.
func decodeBatch(data []byte) (*consensuspb.Batch, error) {
	const messagesField = 2
	batch, count := &consensuspb.Batch{}, 0
	var room [128][]byte
	encoded := room[:0]
	for ; len(data) > 0; data = data[count:] {
		number, kind, n := protowire.ConsumeField(data)
		if count = n; n < 0 {
			return batch, protowire.ParseError(n)
		}
		if number == messagesField && kind == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(data)
			message, _ := protowire.ConsumeBytes(data[tagBytes:])
			encoded = append(encoded, message)
		} else if err := batch.UnmarshalVT(data[:n]); err != nil {
			return batch, err
		}
	}
	messages := make([]consensuspb.Message, len(encoded))
	batch.Messages = make([]*consensuspb.Message, len(encoded))
	for i := range messages {
		if err := messages[i].UnmarshalVT(encoded[i]); err != nil {
			return batch, err
		}
		batch.Messages[i] = &messages[i]
	}
	return batch, nil
}

// raftMessage points into m. Its entries, which live longer, point only into those of m.
func (l *loop) raftMessage(m *consensuspb.Message) *raftpb.Message {
	out := l.heard.next()
	out.Type, out.From, out.To, out.Term, out.LogTerm, out.Index = (*raftpb.MessageType)(&m.Type), &m.From, &m.To, &m.Term, &m.LogTerm, &m.Index
	out.Commit, out.Reject, out.RejectHint, out.Context = &m.Commit, &m.Reject, &m.RejectHint, m.Context
	entries := make([]struct {
		raftpb.Entry
		index uint64
	}, len(m.Entries))
	out.Entries = make([]*raftpb.Entry, len(m.Entries))
	for i, from := range m.Entries {
		e := &entries[i]
		e.index = m.Index + 1 + uint64(i)
		e.Index, e.Term, e.Type, e.Data = &e.index, &from.Term, (*raftpb.EntryType)(&from.Type), from.Data
		out.Entries[i] = &e.Entry
	}
	return out
}

// local is a message for Raft that is made here, beside the numbers that it points to.
type local struct {
	message               raftpb.Message
	kind                  raftpb.MessageType
	from, to, term, index uint64
}

// responseFrom returns a member's acknowledgement of an entry, or to a candidate its vote.
func (r *replica) responseFrom(from ReplicaID, index uint64) *raftpb.Message {
	v := r.host.loop.locals.next()
	v.kind, v.from, v.to, v.term, v.index = raftpb.MsgVoteResp, uint64(from), uint64(r.id), r.term, index
	m := &v.message
	if m.Type, m.From, m.To, m.Term = &v.kind, &v.from, &v.to, &v.term; r.leads() {
		v.kind, m.Index = raftpb.MsgAppResp, &v.index
	}
	return m
}

// proposalOf returns the message by which Raft takes proposals.
func (r *replica) proposalOf(proposals []*proposal) *raftpb.Message {
	v := r.host.loop.locals.next()
	v.kind, v.from = raftpb.MsgProp, uint64(r.id)
	m, entries := &v.message, make([]raftpb.Entry, len(proposals))
	m.Type, m.From, m.Entries = &v.kind, &v.from, make([]*raftpb.Entry, len(proposals))
	for i, p := range proposals {
		entries[i].Type, entries[i].Data, m.Entries[i] = &p.kind, p.data, &entries[i]
	}
	return m
}
