package witness

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/transport"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

// A witness keeps the last run of each node that has visited it. A new run is first shown that one, and then asks to
// take its place, so no run is struck out unseen. If it is not in the disk's own past, the disk is overtaken: that
// run may have made promises. Unlike a mark, it does not make the disk unfit, since it may have made none.
//
// Before a run promises anything it is recorded where every later run will look:
//
//   - to end probation, by a majority of the group's other voters (consensus.Records);
//   - to skip probation, by a majority of the witnesses of its disk's stop (clean.go);
//   - to take shards, by a neighbour or by the root (shards.go).

// testimony is what a witness has said of this node's runs.
type testimony struct {
	lastRun uint64
	// firsthand says that it had not crashed since it heard from the run that it showed.
	firsthand bool
	// saved says that its disk has had this run, and recorded that it has at least tried. Its groups cannot wait for
	// a disk that has failed or hangs; such a node stops cleanly only if it can save, and else is on probation itself.
	saved, recorded bool
	// current says that it has this run on its disk, and is not known to have restarted since.
	current bool
}

// takeTestimony needs the lock.
func (w *Witness) takeTestimony(known *witness, memory *pb.Memory) {
	known.lastRun, known.current = memory.LastRun, memory.LastRun == w.run && memory.Saved
	if memory.LastRun != w.run {
		known.firsthand = known.firsthand || memory.Firsthand && !known.answered
		if !w.descendsFrom(memory.LastRun) {
			w.overtaken, w.standing = true, Unproven
		}
		return
	}
	saved, recorded := known.saved || memory.Saved, known.recorded || memory.Saved || memory.Unsavable
	w.heard = w.heard || saved != known.saved || recorded != known.recorded
	known.saved, known.recorded, known.wanted = saved, recorded, known.wanted && !recorded
}

// descendsFrom needs the lock.
func (w *Witness) descendsFrom(run uint64) bool {
	return run == 0 || run == w.stop.GetMark().GetRun() || slices.ContainsFunc(w.ledger.Runs, func(own *pb.Mark) bool { return own.Run == run })
}

// Recorded is that of consensus.Records.
func (w *Witness) Recorded(peer transport.Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.recorded(peer)
}

// Proven is that of consensus.Records.
func (w *Witness) Proven() bool { return w.Standing() == Proven }

// recorded needs the lock.
func (w *Witness) recorded(peer transport.Peer) bool {
	known := w.witnessAt(peer)
	if !known.recorded && !known.wanted {
		known.wanted = true
		w.nudge()
	}
	return known.recorded
}

// recordedByMost reports whether this node and those that have recorded its run are a majority without an absent
// voter. It needs the lock.
func (w *Witness) recordedByMost(a consensus.Absence) bool {
	count := 0
	for _, id := range a.Voters {
		if id.Peer() == w.self || id != a.Voter && w.recorded(id.Peer()) {
			count++
		}
	}
	return count > len(a.Voters)/2
}

// guest is what a witness knows of a visitor beyond the ledger.
type guest struct {
	// run is the last that has been heard from since the witness itself started.
	run uint64
	// answer is owed once the ledger has been saved.
	answer func() (send func())
}

// receive returns what is to be sent once the lock, which it needs, is free.
func (w *Witness) receive(entry *pb.Entry, visit *pb.Visit, reply transport.Reply) (send func()) {
	from := fromWire(entry.Peer)
	if w.guests[from.Node] == nil {
		w.guests[from.Node] = &guest{}
	}
	g := w.guests[from.Node]
	if visit.Record && entry.Run == visit.LastRun && entry.Run != visit.Run {
		entry.Run, w.dirty = visit.Run, true
		// It has restarted, perhaps from a disk that lacks its record of this node.
		if known := w.witnesses[from]; known != nil {
			known.current = false
		}
	}
	if entry.Run == visit.Run {
		g.run = visit.Run
	}
	answer := func() func() {
		saved, hung := w.isSaved(entry), !w.savingSince.IsZero() && time.Since(w.savingSince) > visitTimeout
		memory := &pb.Memory{
			Mark: entry.Mark, LastRun: entry.Run, Saved: saved, Unsavable: !saved && (w.unsavable || hung),
			Firsthand: w.unbroken || g.run != 0 && g.run == entry.Run, Leaving: w.stopping,
		}
		return func() { reply(memory, nil) }
	}
	if entry.Run != visit.Run || w.isSaved(entry) || w.stopping || g.answer != nil {
		return answer()
	}
	g.answer, w.urgent = answer, true
	w.nudge()
	return func() {}
}

// isSaved needs the lock.
func (w *Witness) isSaved(entry *pb.Entry) bool {
	return slices.ContainsFunc(w.saved.Watched, func(e *pb.Entry) bool { return fromWire(e.Peer) == fromWire(entry.Peer) && e.Run == entry.Run })
}

// answerGuests follows a save. One that came too late for it is told so, and asks again.
func (w *Witness) answerGuests() {
	var sends []func()
	w.mu.Lock()
	for _, g := range w.guests {
		if g.answer != nil {
			sends, g.answer = append(sends, g.answer()), nil
		}
	}
	w.mu.Unlock()
	for _, send := range sends {
		send()
	}
}
