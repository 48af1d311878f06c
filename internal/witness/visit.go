package witness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const visitTimeout = 3 * time.Second

// witness is a node that this run visits.
type witness struct {
	// These are the reasons: it watches this node, the last stop names it, the next may, it is a neighbour, it has
	// shared a group with this run, or a replica on probation waits for its record.
	watches, ofStop, ofNextStop, neighbour, fellow, wanted bool
	// calling is set while a visit is under way, and failedAt when the last one brought no answer.
	calling  bool
	failedAt time.Time
	answered bool
	testimony
	// kept is the mark that it last showed.
	kept *pb.Mark
}

// chooseWitnesses adds the watchers by this map. Earlier ones stay, since a late answer counts too. It needs the lock.
func (w *Witness) chooseWitnesses(m *cluster.Map) {
	if w.chooseFellows(m); m.NodesEpoch() == w.graphEpoch {
		return
	}
	w.graphEpoch = m.NodesEpoch()
	for peer, known := range w.witnesses {
		known.watches, known.ofNextStop = false, false
		if (known.answered || w.gone(m, peer)) && w.cleared && !known.ofStop && !known.neighbour && !known.fellow && !known.calling {
			delete(w.witnesses, peer)
		}
	}
	for _, node := range membership.Watchers(m, w.self.Node) {
		w.witnessAt(cluster.Peer(node)).watches = true
	}
	for _, peer := range w.candidates(m) {
		w.witnessAt(peer).ofNextStop = true
	}
	for _, peer := range neighbours(m, w.self.Node) {
		w.witnessAt(peer).neighbour = true
	}
}

// chooseFellows has the other voters hear of this run even if it needs no probation. The next may need their word.
func (w *Witness) chooseFellows(m *cluster.Map) {
	if m.Epoch() == w.fellowsEpoch {
		return
	}
	w.fellowsEpoch = m.Epoch()
	for _, seating := range m.Seatings {
		if !slices.ContainsFunc(seating.Seats, func(seat *clusterpb.Seat) bool { return consensus.ReplicaID(seat.Replica).Peer() == w.self }) {
			continue
		}
		for _, seat := range seating.Seats {
			if peer := consensus.ReplicaID(seat.Replica).Peer(); peer.Node != w.self.Node {
				w.witnessAt(peer).fellow = true
			}
		}
	}
}

func (w *Witness) witnessAt(peer transport.Peer) *witness {
	if w.witnesses[peer] == nil {
		w.witnesses[peer] = &witness{}
	}
	return w.witnesses[peer]
}

// heardEnough reports whether all watchers have answered, or half of them and the rest have had their time.
// It needs the lock.
func (w *Witness) heardEnough(m *cluster.Map) bool {
	answered, silent := 0, len(w.silentWatchers(m))
	for _, known := range w.witnesses {
		if known.watches && known.answered {
			answered++
		}
	}
	return m.Current(w.self) != nil && (silent == 0 || answered >= silent && time.Since(w.started) > stragglerTime)
}

func (w *Witness) silentWatchers(m *cluster.Map) (silent []transport.Peer) {
	for peer, known := range w.witnesses {
		if known.watches && !known.answered && !w.gone(m, peer) && !w.vacated[peer] {
			silent = append(silent, peer)
		}
	}
	return silent
}

// visitAll asks those that have not answered yet, and tells the watchers of a new mark. Nothing is told before
// the disk is cleared, so a start from an old image leaves no mark that would count against the right one.
func (w *Witness) visitAll() {
	m, visits := w.Maps.Map(), map[transport.Peer]*pb.Visit{}
	w.mu.Lock()
	undecided := w.standing == Pending || !w.overtaken && !w.uncontested()
	for peer, known := range w.witnesses {
		follows := known.watches || known.ofStop && known.kept.GetRun() != w.run
		news := !known.current || known.fellow && known.pending && w.standing != Unproven || follows && w.synced != nil && !sameMark(known.kept, w.synced)
		// A mark may be old, and the root unable to change it.
		mayYetStand := known.fellow && known.answered && (known.pending || !known.current) && w.standing != Unproven
		vital := known.watches || known.ofStop && undecided || known.neighbour && !w.mayStore() || mayYetStand
		needed := known.wanted || !w.gone(m, peer) && (vital || !m.Node(peer.Node).GetDown())
		if known.calling || !news || !needed || time.Since(known.failedAt) < lookEvery/2 {
			continue
		}
		known.calling = true
		visits[peer] = w.visitTo(known)
		if follows {
			visits[peer].Mark = w.synced
		}
	}
	w.mu.Unlock()
	for peer, visit := range visits {
		w.Net.Go(peer, transport.Control, kindVisit, visit, visitTimeout, func(response []byte, err error) {
			memory := &pb.Memory{}
			if err != nil || memory.UnmarshalVT(response) != nil {
				memory = nil
			}
			w.hear(peer, visit, memory)
		})
	}
}

// visitTo asks to be recorded only in the place of a run that has been shown, and so weighed. It needs the lock.
func (w *Witness) visitTo(known *witness) *pb.Visit {
	return &pb.Visit{Checked: known.kept, Run: w.run, Record: known.answered, LastRun: known.lastRun}
}

// hear takes in the answer to a visit, which is nil if none came.
func (w *Witness) hear(peer transport.Peer, visit *pb.Visit, memory *pb.Memory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.witnessAt(peer)
	if known.calling = false; memory == nil {
		known.failedAt, known.wanted = time.Now(), false
		return
	}
	before := known.testimony
	if w.judge(peer, memory.Mark) {
		w.takeTestimony(peer, memory)
		// One that shows the same again is not asked again at once.
		if known.answered && sameMark(memory.Mark, visit.Checked) && known.testimony == before {
			known.failedAt = time.Now()
			return
		}
		known.answered, known.kept = true, memory.Mark
	}
	w.nudge()
}

// judge reports whether a witness's mark is from this disk's own past. It needs the lock.
func (w *Witness) judge(peer transport.Peer, mark *pb.Mark) bool {
	if !lacks(w.ledger, mark) {
		return true
	}
	w.cleared, w.overtaken, w.standing = false, true, Unproven
	w.ledger.Behind = fmt.Sprintf("this disk is older than the node's last: node %d has seen its counter at %d, and the disk has not", peer.Node, mark.Count)
	return false
}

func (w *Witness) handleVisit(from transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	visit := &pb.Visit{}
	if err := visit.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable visit: %v", err))
		return
	}
	w.remember(from, visit, reply)()
}

// remember returns what is to be sent once the lock is free.
func (w *Witness) remember(from transport.Peer, visit *pb.Visit, reply transport.Reply) (send func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	entry := entryOf(w.ledger, from)
	if entry == nil {
		return func() { reply(&pb.Memory{}, nil) }
	}
	if supersedes(visit, entry.Mark) {
		if visit.Leaving || entry.Mark.GetRun() != visit.Mark.Run {
			w.urgent = true
			w.nudge()
		}
		entry.Mark, w.dirty = visit.Mark, true
	}
	return w.receive(entry, visit, reply)
}

// AwaitFirstLook returns once the watchers have found nothing against the disk, or have had their time.
func (w *Witness) AwaitFirstLook(ctx context.Context) {
	looked := func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.cleared || time.Since(w.started) > answerTime
	}
	for !looked() && pause(ctx, lookEvery/10) {
	}
}

// Witnessed returns the highest count of this run that half of the watchers have.
func (w *Witness) Witnessed() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	var counts []uint64
	for _, known := range w.witnesses {
		if known.watches && known.kept.GetRun() == w.run {
			counts = append(counts, known.kept.Count)
		} else if known.watches {
			counts = append(counts, 0)
		}
	}
	if slices.Sort(counts); len(counts) == 0 {
		return 0
	}
	return counts[len(counts)/2]
}
