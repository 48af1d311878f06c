package consensus

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/twin"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Recovery takes the process that ran before it for dead. That one may only be paused, while this one runs from a copy
// of its disk, and two processes with one vote make two majorities. So each start has a number, every batch carries its
// sender's, and a host drops those of a start that a later one has overtaken. Whoever helps to end a recovery has heard
// its number, from the replica itself or with the entry that vouches for it. Newcomers and replicas in recovery are told too.
//
// A host that hears of a later start than its own takes a number beyond that, and begins recovery anew. So an old image
// needs to know nothing, and a node goes on after a copy of it has run for a while.

type starts struct {
	own atomic.Uint64 // only the loop changes it, until that has ended
	// unsure says that the disk did not read as the host started, so that its peers may know of a later start.
	unsure bool

	mu      sync.Mutex
	latest  map[transport.Peer]uint64
	saved   map[transport.Peer]uint64
	held    []func(saved bool) // called when the next save has ended
	unsaved atomic.Bool
	changed chan struct{}

	saving   sync.Mutex
	file     twin.Files
	failing  bool
	unread   bool        // a host that runs no replica could not read them, and so saves none over them
	handedOn atomic.Bool // they are saved for the last time
}

// startAfter has a random half, since two copies of a disk count on from the same number.
func startAfter(start uint64) uint64 { return (start>>32+1)<<32 | uint64(rand.Uint32()) }

func (s *starts) of(peer transport.Peer) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest[peer]
}

// note returns the latest start that is known of the peer, be it this one.
func (s *starts) note(peer transport.Peer, start uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.latest[peer]
	if start <= max(known, notary.FirstStart) || start > math.MaxInt64 || known == 0 && len(s.latest) >= notary.MaxStarts {
		return known
	}
	s.latest[peer] = start
	s.change()
	return start
}

func (s *starts) change() {
	s.unsaved.Store(true)
	signal(s.changed)
}

// newBatch may be called from any goroutine.
func (h *Host) newBatch(messages []*consensuspb.Message) *consensuspb.Batch {
	return &consensuspb.Batch{Format: wireFormat, Start: h.starts.own.Load(), Messages: messages}
}

// admits reports whether a batch is of its sender's latest start, and else tells it so.
func (l *loop) admits(from transport.Peer, batch *consensuspb.Batch) bool {
	h := l.host
	if batch.LaterStart != 0 {
		l.overtake(batch.LaterStart)
		return false
	}
	latest := h.starts.note(from, batch.Start)
	if batch.Start == 0 || batch.Start >= latest {
		return true
	}
	h.config.Net.Send(from, transport.Control, kindBatch, &consensuspb.Batch{Format: wireFormat, LaterStart: latest})
	return false
}

// holds keeps a batch back while it tells of a start that is not saved yet, or a crash would make this host forget a
// recovery that it has helped to end. If the save fails the batch is lost, as on the network.
func (l *loop) holds(from transport.Peer, batch *consensuspb.Batch) bool {
	h, s := l.host, &l.host.starts
	for _, m := range batch.Messages {
		h.learnStarts(m.Starts)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	news := s.latest[from] != s.saved[from]
	for _, m := range batch.Messages {
		for _, start := range m.Starts {
			news = news || s.latest[notary.PeerOf(start)] != s.saved[notary.PeerOf(start)]
		}
	}
	if !news {
		return false
	}
	if bytes := int64(batch.SizeVT()); h.received.add(bytes, maxReceivedBatches/2, maxReceivedBytes/2) {
		s.held = append(s.held, func(saved bool) {
			if !saved || !h.inbox.post(func() { h.received.remove(bytes); l.hear(from, batch) }) {
				h.received.remove(bytes)
			}
		})
	} else {
		h.received.remove(bytes)
	}
	return true
}

// startsOf returns what the host knows of the starts of a group's members.
func (h *Host) startsOf(rows *consensuspb.Applied) (known []*consensuspb.Start) {
	for _, id := range slices.Concat(rows.Voters, rows.Learners) {
		peer := ReplicaID(id).Peer()
		start := h.starts.of(peer)
		if peer == h.config.Net.Self() {
			start = h.starts.own.Load()
		}
		if start > notary.FirstStart {
			known = append(known, notary.StartToWire(peer, start))
		}
	}
	return known
}

// learnStarts takes in hearsay. What it says of this host is left out: the peer that knows so drops its batches.
func (h *Host) learnStarts(known []*consensuspb.Start) {
	for _, start := range known {
		if peer := notary.PeerOf(start); peer != h.config.Net.Self() {
			h.starts.note(peer, start.GetNumber())
		}
	}
}

// tellsStarts reports whether an append may vouch for a replica, give one the vote, or name notaries.
//
// So must all that is said during a change. A start may have passed over the leader before this replica had the entry, and
// then the former notaries know of it but not the new. Among more than three voters the next leader may not know either.
func (r *replica) tellsStarts(m *raftpb.Message) bool {
	changes := func(e *raftpb.Entry) bool { return changesMembers(e) || e.GetType() == backing.EntryNaming }
	return len(m.GetEntries()) > 0 && (len(r.pleas) > 0 || slices.ContainsFunc(m.GetEntries(), changes)) ||
		r.backing.HasNotaries() && (r.changing() || len(r.seen.Voters) > 3)
}

// overtake makes this the latest start. Nothing that the replicas said before may go out under the new number.
func (l *loop) overtake(later uint64) {
	h := l.host
	if later <= h.starts.own.Load() || later > math.MaxInt64 {
		return
	}
	h.config.Log.Warn("a peer knows of a later start of this node, so this disk is old or a copy of it has run; its replicas begin recovery")
	for _, p := range l.unsent {
		p.control, p.bulk = outbox{}, outbox{}
	}
	h.starts.own.Store(startAfter(later))
	h.starts.change()
	for _, r := range h.allReplicas() {
		r.do(r.recoverIfOvertaken)
	}
}

// overtakeAfterFailure is for a host whose disk failed before it could learn what it had forgotten. Its peers would never hear
// that it has stopped. No replica runs under the number, and it is not saved: they tell the next start too.
func (h *Host) overtakeAfterFailure(later uint64) {
	failure := h.integrity.failure.Load()
	// One that has only hung may resume without recovery.
	if !h.starts.unsure || failure == nil || errors.Is(*failure, errHung) || later > math.MaxInt64 {
		return
	}
	if own := h.starts.own.Load(); later > own {
		h.starts.own.CompareAndSwap(own, startAfter(later))
	}
}

func (r *replica) overtaken() bool { return r.start != r.host.starts.own.Load() }

func (r *replica) recoverIfOvertaken() {
	if !r.overtaken() {
		return
	}
	r.stepDown()
	r.start, r.served = r.host.starts.own.Load(), false
	r.wake()
	r.beginRecovery()
}

// StartOf returns the number of a peer's latest start that is known here, or 0.
func (h *Host) StartOf(peer transport.Peer) uint64 { return h.starts.of(peer) }
