package rollback

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const visitTimeout = 3 * time.Second

// watcher is a node that keeps this one's counter.
type watcher struct {
	// current says that it is a watcher by the newest map.
	current bool
	// called says that it has called since the last visit, though the map has it down, or not at all.
	called bool
	// calling is set while a visit is under way, and failedAt when the last one brought no news.
	calling  bool
	failedAt time.Time
	answered bool
	// kept is the mark that it last showed.
	kept *pb.Mark
	// epoch is that of its map when it first answered, and rootGeneration that of the root there.
	epoch          uint64
	rootGeneration uint32
}

// chooseWatchers goes by this map. Earlier ones stay until they have answered, since a late answer counts too.
// It needs the lock.
func (w *Witness) chooseWatchers(m *cluster.Map) {
	if m.FatesEpoch() == w.graphEpoch {
		return
	}
	w.graphEpoch = m.FatesEpoch()
	for peer, known := range w.watchers {
		if known.current = false; (known.answered || replaced(m, peer)) && w.cleared && !known.calling {
			delete(w.watchers, peer)
		}
	}
	for _, node := range membership.Watchers(m, w.self.Node) {
		peer := cluster.Peer(node)
		w.watchers[peer] = cmp.Or(w.watchers[peer], &watcher{})
		w.watchers[peer].current = true
	}
}

// heardEnough reports whether all watchers have answered, or half of them and the rest have had their time.
// It needs the lock.
func (w *Witness) heardEnough(m *cluster.Map) bool {
	answered, silent := 0, 0
	for peer, known := range w.watchers {
		if known.current && known.answered {
			answered++
		} else if known.current && !w.vacated[peer] {
			silent++
		}
	}
	return m.Current(w.self) != nil && (silent == 0 || answered >= silent && time.Since(w.started) > stragglerTime)
}

// visitAll asks those that have not answered yet, and tells the watchers of a new mark. Nothing is told before
// the disk is cleared, so a start from an old image leaves no mark that would count against the right one.
func (w *Witness) visitAll() {
	m, visits := w.Maps.Map(), map[transport.Peer]*pb.Visit{}
	w.mu.Lock()
	for peer, known := range w.watchers {
		news := !known.answered || known.current && w.synced != nil && !sameMark(known.kept, w.synced)
		needed := known.current || known.called || !replaced(m, peer) && !m.Node(peer.Node).GetDown()
		if known.calling || !news || !needed || time.Since(known.failedAt) < lookEvery/2 {
			continue
		}
		known.calling, known.called, visits[peer] = true, false, &pb.Visit{Checked: known.kept}
		if known.current {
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

// hear takes in the answer to a visit, which is nil if none came.
func (w *Witness) hear(peer transport.Peer, visit *pb.Visit, memory *pb.Memory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.watchers[peer]
	switch known.calling = false; {
	// One that shows the same again is not asked again at once.
	case memory == nil, known.answered && sameMark(memory.Mark, visit.Checked):
		known.failedAt = time.Now()
		return
	case lacks(w.ledger, memory.Mark):
		w.cleared, w.accuser = false, peer.Node
		w.ledger.Behind = fmt.Sprintf("this disk is older than the node's last: node %d has seen its counter at %d, and the disk has not",
			peer.Node, memory.Mark.Count)
	case !known.answered:
		known.answered, known.kept, known.epoch, known.rootGeneration = true, memory.Mark, memory.Epoch, memory.RootGeneration
	default:
		known.kept = memory.Mark
	}
	w.nudge()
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
	m := w.Maps.Map()
	reply(&pb.Memory{Mark: w.remember(from, visit), Epoch: m.Epoch(), RootGeneration: rootGeneration(m)}, nil)
}

func rootGeneration(m *cluster.Map) uint32 { return m.ReplicaSet(cluster.RootGroup).GetGeneration() }

// remember returns the mark that is kept from now on.
func (w *Witness) remember(from transport.Peer, visit *pb.Visit) *pb.Mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	entry := entryOf(w.ledger, from)
	if entry != nil && supersedes(visit, entry.Mark) {
		if entry.Mark.GetRun() != visit.Mark.Run {
			w.urgent = true
			w.nudge()
		}
		entry.Mark, w.dirty = visit.Mark, true
	}
	return entry.GetMark()
}

// Screen hears of each member that calls. One that the map does not know, or has down, may be a watcher that this disk
// has forgotten, so it is visited.
//
// If nobody could call in time, an image of the root's only voter has led beside the real root, and its map has gone
// another way. So a lone leader refuses those members until they have answered, and those that it never admitted for good.
func (w *Witness) Screen(peer transport.Peer, address string) error {
	node := w.Maps.Map().Node(peer.Node)
	if node == nil {
		w.Addresses.NoteStranger(peer.Node, address)
	}
	if w.Newborn || node != nil && !node.Down {
		return nil
	}
	alone, generation := w.leadsRootAlone(), rootGeneration(w.Maps.Map())
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.watchers[peer]
	if known == nil && (alone || node == nil) && len(w.watchers) < maxWatched {
		known = &watcher{}
		w.watchers[peer] = known
	}
	if known != nil && !known.answered {
		known.called = true
		w.nudge()
	}
	if alone && (node == nil || known == nil || !known.answered || known.rootGeneration > generation) {
		return errs.New(errs.Unavailable, "this node is the root's only voter, and has yet to learn from node %d whether its disk is old", peer.Node)
	}
	return nil
}

// compareRoots finds the disk behind if it leads the root alone, and a member knows of a replica that this root has never
// listed. Only its watchers hold marks of it, and that member may be none.
func (w *Witness) compareRoots(ctx context.Context) {
	for !w.Newborn && pause(ctx, pulse.Next(lookEvery)) {
		var newest uint32
		var accuser transport.Peer
		w.mu.Lock()
		for peer, known := range w.watchers {
			if known.rootGeneration > newest {
				newest, accuser = known.rootGeneration, peer
			}
		}
		w.mu.Unlock()
		if newest <= rootGeneration(w.Maps.Map()) || !w.leadsRootAlone() {
			continue
		}
		// A learner may apply an entry before its leader does.
		if _, err := w.Meta.Refresh(ctx); err == nil && newest > rootGeneration(w.Maps.Map()) {
			w.mu.Lock()
			w.cleared, w.accuser = false, accuser.Node
			w.ledger.Behind = fmt.Sprintf("this disk is older than the node's last: node %d knows of replicas of the root, and the disk does not", accuser.Node)
			w.mu.Unlock()
			return
		}
	}
}

func (w *Witness) leadsRootAlone() bool {
	host := w.hostIfAny()
	if host == nil {
		return false
	}
	status, hosted := host.Status(cluster.RootGroup)
	return hosted && status.Leader == status.Self && len(status.Voters) == 1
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
	for _, known := range w.watchers {
		if known.current && known.kept.GetRun() == w.run {
			counts = append(counts, known.kept.Count)
		} else if known.current {
			counts = append(counts, 0)
		}
	}
	if slices.Sort(counts); len(counts) == 0 {
		return 0
	}
	return counts[len(counts)/2]
}
