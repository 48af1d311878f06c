package witness

import (
	"cmp"
	"slices"
	"time"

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
	// vouches says that it saved this run in the very run of its own that saw the last stop, and restarted that it has left that one.
	vouches, restarted bool
	// saved says that its disk has had this run, and recorded that it has at least tried. Its groups cannot wait for
	// a disk that has failed or hangs; such a node stops cleanly only if it can save, and else is on probation itself.
	saved, recorded bool
	// proven and pending are the standing of its own start, as it last said.
	proven, pending bool
	// firstRun is the run of its own that first answered. The proof of a later one says nothing of what that knew.
	firstRun uint64
	// current says that it has this run on its disk, and is not known to have restarted since.
	current bool
}

// takeTestimony needs the lock.
func (w *Witness) takeTestimony(peer transport.Peer, memory *pb.Memory) {
	known := w.witnessAt(peer)
	known.lastRun, known.current = memory.LastRun, memory.LastRun == w.run && memory.Saved
	known.firstRun = cmp.Or(known.firstRun, memory.OwnRun)
	proven := memory.Proven && memory.OwnRun == known.firstRun
	w.heard = w.heard || proven && !known.proven
	known.proven, known.pending = proven, memory.Pending
	known.restarted = memory.OwnRun != w.sawStop[peer]
	known.vouches = known.vouches || known.current && !known.restarted
	if memory.LastRun != w.run {
		known.firsthand = known.firsthand || memory.Firsthand && !known.answered
		if !w.descendsFrom(memory.LastRun) {
			w.overtaken, w.standing = true, Unproven
			w.doubtLedger()
		}
		return
	}
	saved, recorded := known.saved || memory.Saved, known.recorded || memory.Saved || memory.Unsavable
	w.heard = w.heard || saved != known.saved || recorded != known.recorded
	known.saved, known.recorded, known.wanted = saved, recorded, known.wanted && !recorded
}

// doubtLedger is for a ledger that may be old, and lack runs. Each node's entry is in doubt until that node is heard
// from, however often this one stops cleanly meanwhile. It needs the lock.
func (w *Witness) doubtLedger() {
	for _, entry := range w.ledger.Watched {
		g := w.guests[entry.Peer.GetNode()]
		entry.Firsthand = g != nil && g.run != 0 && g.run == entry.Run
	}
}

// Refuted reports that this run's replicas may have forgotten something which probation has not made up for.
func (w *Witness) Refuted() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.refuted()
}

func (w *Witness) refuted() bool { return w.trusted && w.overtaken || w.ledger.Behind != "" }

// descendsFrom needs the lock.
func (w *Witness) descendsFrom(run uint64) bool {
	return run == 0 || run == w.stop.GetMark().GetRun() || slices.ContainsFunc(w.ledger.Runs, func(own *pb.Mark) bool { return own.Run == run })
}

// Recorded is that of consensus.Records.
func (w *Witness) Recorded(peer transport.Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.witnessAt(peer)
	if known.fellow = true; !known.recorded && !known.wanted {
		known.wanted = true
		w.nudge()
	}
	return known.recorded
}

// Proven is that of consensus.Records.
func (w *Witness) Proven() bool { return w.Standing() == Proven }

// Vouches is that of consensus.Records.
func (w *Witness) Vouches(peer transport.Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.witnessAt(peer).vouches
}

// Stands is that of consensus.Records.
func (w *Witness) Stands(peer transport.Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stands(peer)
}

// stands needs the lock.
func (w *Witness) stands(peer transport.Peer) bool {
	known := w.witnessAt(peer)
	if run, listed := w.sawStop[peer]; listed && run == barred {
		return false
	}
	return known.firsthand && known.current && known.proven
}

// Firsthand is that of consensus.Records.
func (w *Witness) Firsthand(peer transport.Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.witnessAt(peer)
	return known.firsthand && known.saved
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
		g.run, entry.Firsthand = visit.Run, true
	}
	answer := func() func() {
		saved, hung := w.isSaved(entry), !w.savingSince.IsZero() && time.Since(w.savingSince) > visitTimeout
		memory := &pb.Memory{
			Mark: entry.Mark, LastRun: entry.Run, Saved: saved, Unsavable: !saved && (w.unsavable || hung),
			Firsthand: entry.Firsthand, Leaving: w.stopping, OwnRun: w.run,
			Proven: w.standing == Proven && !w.Newborn, Pending: w.standing == Pending,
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
