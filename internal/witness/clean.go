package witness

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/transport"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

// A clean stop leaves a record that names some witnesses. A start from that disk is proven once a majority of them
// have saved its run, and have shown none since the stop. Two majorities share a witness, so only one start is.
//
// A witness that has lost its disk, or has crashed since, counts against that majority: it may have been the one that knew.

const (
	stopFile = "stop"
	// wantedWitnesses lets a start be proven with any three nodes away, which is what the stores are built to bear.
	wantedWitnesses = 7
)

// takeStop removes the record before anything else is written, or a crash would pass for a clean stop.
func (w *Witness) takeStop() error {
	stop, runs := &pb.Stop{}, w.ledger.Runs
	err := membership.LoadRecord(w.FS, w.Dir, stopFile, stop)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	w.unbroken = err == nil && len(runs) > 0 && sameMark(stop.Mark, runs[len(runs)-1])
	// A ledger that is lost says nothing against the roles' folders.
	whole := w.unbroken || err == nil && len(runs) == 0
	for _, folder := range w.Folders {
		stamp := &pb.Stop{}
		whole = whole && membership.LoadRecord(w.FS, folder, stopFile, stamp) == nil && sameMark(stamp.Mark, stop.Mark)
	}
	if whole {
		w.stop = stop
		for _, peer := range stop.Witnesses {
			w.witnessAt(fromWire(peer)).ofStop = true
		}
	}
	dir, err := w.FS.OpenDir(w.Dir)
	if err != nil {
		return err
	}
	return errors.Join(w.FS.Remove(w.FS.PathJoin(w.Dir, stopFile)), dir.Sync(), dir.Close())
}

// confirming counts the witnesses of the last stop that have confirmed this start. It needs the lock.
func (w *Witness) confirming() (count int) {
	for _, known := range w.witnesses {
		if known.ofStop && known.firsthand && known.saved {
			count++
		}
	}
	return count
}

// weighStop needs the lock.
func (w *Witness) weighStop(m *cluster.Map) {
	if w.standing != Pending {
		return
	}
	hopeful, half := 0, len(w.stop.Witnesses)/2
	for peer, known := range w.witnesses {
		if known.ofStop && (known.firsthand && known.saved || (known.firsthand || !known.answered) && !w.gone(m, peer)) {
			hopeful++
		}
	}
	if w.confirming() > half {
		w.standing = Proven
	} else if hopeful <= half {
		w.standing = Unproven
	}
}

// uncontested reports that no other start from the last stop has been proven, or ever will be. That takes only half of
// its witnesses: in a cluster of three, one. It needs the lock.
func (w *Witness) uncontested() bool {
	return w.stop != nil && !w.overtaken && 2*w.confirming() >= len(w.stop.Witnesses)
}

// candidates returns the watchers, and as many other nodes as it takes to make wantedWitnesses. Those that are down
// come last, but they do come, since a cluster may be stopped a node at a time.
func (w *Witness) candidates(m *cluster.Map) []transport.Peer {
	peers, nodes := convert(membership.Watchers(m, w.self.Node), cluster.Peer), m.Nodes()
	for _, down := range []bool{false, true} {
		for i := 0; i < len(nodes) && len(peers) < wantedWitnesses; i++ {
			node := nodes[(int(w.self.Node)+i)%len(nodes)]
			if node.Id != w.self.Node && node.Down == down && !node.WrittenOff && !node.Removed && !slices.Contains(peers, cluster.Peer(node)) {
				peers = append(peers, cluster.Peer(node))
			}
		}
	}
	return peers
}

// Leave is for a clean stop, after Run and while the Net still works. It raises the counter a last time, and chooses
// the witnesses of this stop.
func (w *Witness) Leave() {
	m := w.Maps.Map()
	w.mu.Lock()
	cleared := w.cleared
	w.mu.Unlock()
	_ = w.save(cleared) // RecordStop finds that out too.
	candidates, visits := w.candidates(m), map[transport.Peer]*pb.Visit{}
	w.mu.Lock()
	for _, peer := range candidates {
		visits[peer] = w.visitTo(w.witnessAt(peer))
		visits[peer].Mark, visits[peer].Leaving = w.synced, true
	}
	w.mu.Unlock()
	asked := slices.DeleteFunc(slices.Clone(candidates), func(peer transport.Peer) bool { return m.Node(peer.Node).GetDown() })
	responses := callAll(context.Background(), w.Net, asked, kindVisit, func(peer transport.Peer) transport.Message { return visits[peer] })
	w.mu.Lock()
	defer w.mu.Unlock()
	var staying, silent []transport.Peer
	for _, peer := range candidates {
		memory := &pb.Memory{}
		if response, answered := responses[peer]; !answered || memory.UnmarshalVT(response) != nil {
			silent = append(silent, peer)
			continue
		}
		w.takeTestimony(w.witnessAt(peer), memory)
		if w.judge(peer, memory.Mark) && !memory.Leaving {
			staying = append(staying, peer)
		}
	}
	// If just half stay, they are made a majority, so that the node can restart while the others are away.
	if w.nextWitnesses = candidates; len(silent) > 0 && 2*len(staying) == len(candidates) {
		w.nextWitnesses = slices.DeleteFunc(candidates, func(peer transport.Peer) bool { return peer == silent[0] })
	}
}

// mayStayClean reports whether the last stop's witnesses could tell the next run all that they could have told this one.
// One that has crashed would pass for firsthand by then. It needs the lock.
func (w *Witness) mayStayClean() bool {
	for _, known := range w.witnesses {
		if known.ofStop && known.answered && !known.firsthand {
			return false
		}
	}
	return w.stop != nil && !w.overtaken
}

// RecordStop follows Leave, once every role has closed without an error. `settled` says that no replica was still
// on probation. If one was, the stop must not wash its doubts away: it is clean only if the last one still may be.
func (w *Witness) RecordStop(settled bool) error {
	m := w.Maps.Map()
	w.mu.Lock()
	stop := &pb.Stop{
		Witnesses: convert(w.nextWitnesses, toWire), Crashes: m.Node(w.self.Node).GetCrashes(),
		Unchecked: !w.confessed && (w.standing != Proven || w.owesCheck(m)),
	}
	// Only a majority makes the last stop void, so that other witnesses may be named.
	earned, unmarked := settled || w.standing == Proven, w.synced == nil
	if !earned && w.mayStayClean() {
		earned, stop.Witnesses = true, w.stop.Witnesses
	}
	earned = earned && w.ledger.Behind == ""
	w.mu.Unlock()
	if !earned {
		return nil
	}
	if err := w.save(unmarked); err != nil {
		return err
	}
	w.mu.Lock()
	stop.Mark = w.saved.Runs[len(w.saved.Runs)-1]
	w.mu.Unlock()
	for _, folder := range w.Folders {
		if err := membership.SaveRecord(w.FS, folder, stopFile, stop); err != nil {
			return err
		}
	}
	return membership.SaveRecord(w.FS, w.Dir, stopFile, stop)
}
