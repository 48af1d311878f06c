package witness

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/transport"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

// A clean stop leaves a record that names some witnesses. A start from that disk is proven once a majority of them
// have saved its run, and have shown none since the stop. Two majorities share a witness, so only one start is.
//
// Only a witness that saw the stop and has run ever since counts. Any other may have been put back to an image
// of its own, and so have forgotten the run that it alone knew of. That is believed only about a voter that is lost.

const (
	stopFile = "stop"
	// wantedWitnesses lets a start be proven with any three nodes away, which is what the stores are built to bear.
	wantedWitnesses = 7
	// barred takes the place of a run among those present at a stop. Such a node neither vouches nor stands.
	barred = 0
)

// takeStop removes the record before anything else is written, or a crash would pass for a clean stop.
func (w *Witness) takeStop() error {
	stop, runs := &pb.Stop{}, w.ledger.Runs
	err := membership.LoadRecord(w.FS, w.Dir, stopFile, stop)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// A ledger that is lost says nothing against the roles' folders.
	whole := err == nil && (len(runs) == 0 || sameMark(stop.Mark, runs[len(runs)-1]))
	for _, folder := range w.Folders {
		stamp := &pb.Stop{}
		whole = whole && membership.LoadRecord(w.FS, folder, stopFile, stamp) == nil && sameMark(stamp.Mark, stop.Mark)
	}
	if whole {
		w.stop = stop
		for _, peer := range stop.Witnesses {
			w.witnessAt(fromWire(peer)).ofStop = true
		}
		for _, presence := range stop.Present {
			w.sawStop[fromWire(presence.Peer)] = presence.Run
		}
	}
	dir, err := w.FS.OpenDir(w.Dir)
	if err != nil {
		return err
	}
	return errors.Join(w.FS.Remove(w.FS.PathJoin(w.Dir, stopFile)), dir.Sync(), dir.Close())
}

// weighStop needs the lock.
func (w *Witness) weighStop(m *cluster.Map) {
	if w.standing != Pending {
		return
	}
	vouching, hopeful, half := 0, 0, len(w.stop.Witnesses)/2
	for peer, known := range w.witnesses {
		if known.ofStop && known.vouches {
			vouching++
		} else if known.ofStop && w.sawStop[peer] != 0 && !known.restarted && !w.gone(m, peer) {
			hopeful++
		}
	}
	if vouching > half {
		w.standing, w.trusted = Proven, true
	} else if vouching+hopeful <= half {
		w.standing = Unproven
	}
}

// uncontested reports that most witnesses of the last stop, restarted or not, know firsthand of no other start from it.
// Of two, as in a cluster of three, one will do, since the group must agree too and has only those two. It needs the lock.
func (w *Witness) uncontested() bool {
	if w.stop == nil || w.overtaken {
		return false
	}
	confirming, named := 0, len(w.stop.Witnesses)
	for _, known := range w.witnesses {
		if known.ofStop && known.firsthand && known.saved {
			confirming++
		}
	}
	return confirming > named/2 || confirming == 1 && named == 2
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

// Leave is for a clean stop, after Run and while the Net still works. It raises the counter a last time, chooses
// the witnesses of this stop, and notes which of them, and of the fellow voters, have seen it.
func (w *Witness) Leave() {
	m := w.Maps.Map()
	w.mu.Lock()
	cleared := w.cleared
	w.mu.Unlock()
	_ = w.save(cleared) // RecordStop finds that out too.
	candidates, visits := w.candidates(m), map[transport.Peer]*pb.Visit{}
	w.mu.Lock()
	w.chooseWitnesses(m)
	for peer, known := range w.witnesses {
		if (known.ofNextStop || known.fellow && !w.gone(m, peer)) && !m.Node(peer.Node).GetDown() {
			visits[peer] = w.visitTo(known)
			if known.ofNextStop {
				visits[peer].Mark, visits[peer].Leaving = w.synced, true
			}
		}
	}
	w.mu.Unlock()
	asked := slices.Collect(maps.Keys(visits))
	responses := callAll(context.Background(), w.Net, asked, kindVisit, func(peer transport.Peer) transport.Message { return visits[peer] })
	w.mu.Lock()
	defer w.mu.Unlock()
	silent, staying := slices.Clone(candidates), 0
	for peer, response := range responses {
		memory := &pb.Memory{}
		if memory.UnmarshalVT(response) != nil {
			continue
		}
		silent = slices.DeleteFunc(silent, func(other transport.Peer) bool { return other == peer })
		if w.takeTestimony(peer, memory); w.judge(peer, memory.Mark) && !memory.Leaving {
			w.present = append(w.present, &pb.Presence{Peer: toWire(peer), Run: memory.OwnRun})
			if slices.Contains(candidates, peer) {
				staying++
			}
		}
	}
	// If just half stay, they are made a majority, so that the node can restart while the others are away.
	if w.nextWitnesses = candidates; len(silent) > 0 && 2*staying == len(candidates) {
		w.nextWitnesses = slices.DeleteFunc(candidates, func(peer transport.Peer) bool { return peer == silent[0] })
	}
}

// mayStayClean reports whether the next run could be told all that this one could have been.
// A node that has crashed would pass for firsthand by then. It needs the lock.
func (w *Witness) mayStayClean() bool {
	for _, known := range w.witnesses {
		if (known.ofStop || known.fellow) && known.answered && !known.firsthand {
			return false
		}
	}
	return w.stop != nil && !w.overtaken
}

// stillPresent returns those who saw the last stop, for a stop on probation. It bars each node that has answered from
// another run, and does not stand. That run may have been an old image; but it has heard from this node now, so it stays
// firsthand when it is found out, and its next run may be proven. It needs the lock.
func (w *Witness) stillPresent() (present []*pb.Presence) {
	runs := maps.Clone(w.sawStop)
	for peer, known := range w.witnesses {
		if known.answered && known.restarted && !known.vouches && !w.stands(peer) {
			runs[peer] = barred
		}
	}
	for peer, run := range runs {
		present = append(present, &pb.Presence{Peer: toWire(peer), Run: run})
	}
	return present
}

// RecordStop follows Leave, once every role has closed without an error. `settled` says that no replica was still
// on probation. If one was, the stop must not wash its doubts away: it is clean only if the last one still may be,
// and only those who saw that one can prove it.
func (w *Witness) RecordStop(settled bool) error {
	m := w.Maps.Map()
	w.mu.Lock()
	stop := &pb.Stop{
		Witnesses: convert(w.nextWitnesses, toWire), Present: w.present, Crashes: m.Node(w.self.Node).GetCrashes(),
		Unchecked: !w.confessed && (w.standing != Proven || w.owesCheck(m)),
	}
	earned, unmarked := settled, w.synced == nil
	if !earned && w.mayStayClean() {
		earned, stop.Witnesses, stop.Present = true, w.stop.Witnesses, w.stillPresent()
	}
	earned = earned && !w.refuted()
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
