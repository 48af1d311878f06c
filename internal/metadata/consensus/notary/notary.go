// Package notary owns a node's part in groups that it need have no replica of, and the calls by which others ask it.
//
// A commit that only a bare majority holds is lost if some of those come back on old disks while the rest are silent. So other
// nodes, the group's notaries, each keep a note of it: a term and the position of an entry, and no command. They also keep how far a
// group has removed snapshots (removals.go), and that its era has ended (fence.go).
//
// A notary promises that what it has answered is on its disk, and only ever rises; that it says so if it has lost its notes; and that
// it refuses a note which rests on a voter's start that it knows to be overtaken. So a voter that has restarted, and has asked it,
// has heard all that it will ever note on that voter's forgotten promises. model/notary.pml checks this.
package notary

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/twin"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	notesFile = "notes"
	// maxNoted groups fit in the file.
	maxNoted = 1 << 17
	// slowSave is how long a write of all the notes must take for the notary to answer before the second.
	slowSave = time.Second
	// sealAfter is long enough that a busy notary writes no seals.
	sealAfter = 100 * time.Millisecond
)

// Config says where a notary keeps its notes.
type Config struct {
	FS  vfs.FS
	Dir string
	Net *transport.Net
	Log *slog.Logger
	// MustExist says that a notary has run here before, so that files which are missing, or begin with zeros, are a loss and not a beginning.
	MustExist bool
	// Deleted reports whether a group is known to have ended for good.
	Deleted func(group uint64) bool
	// AtLevelThree reports whether no build of a lower level can open the files any more. Nil means that none can.
	AtLevelThree func() bool
}

// Notary keeps the notes of one node.
type Notary struct {
	config Config
	file   *twin.Log
	wake   chan struct{}
	// sweepAt is the number of notes at which those of deleted groups are next dropped.
	sweepAt int

	mu     sync.Mutex
	noted  map[uint64]Noted
	starts map[transport.Peer]uint64
	// removals are not saved.
	removals map[uint64]namedRemovals
	// changes counts those in memory, of which the newer file has the first `begun`, and both have the first `saved`.
	changes, begun, saved uint64
	// changedAt has the last change of each note that not both files have, and startsChangedAt that of any start.
	changedAt       map[uint64]uint64
	startsChangedAt uint64
	// firm are those that it may tell of. They are the saved ones, unless its disk is slow.
	firm   uint64
	held   []heldAnswer
	closed bool
}

// heldAnswer waits for the disk to have so many changes.
type heldAnswer struct {
	changes uint64
	notes   *consensuspb.Notes
	reply   transport.Reply
}

// Serve runs a notary on the node's network until ctx ends.
func Serve(ctx context.Context, config Config) {
	n := Open(config)
	config.Net.Handle(KindNotes, n.HandleNotes)
	config.Net.Handle(KindReadCheck, n.HandleReadCheck)
	n.Run(ctx)
}

// Open reads the notes. The caller hands the notary its calls, and has it Run.
func Open(config Config) *Notary {
	if config.AtLevelThree == nil {
		config.AtLevelThree = func() bool { return true }
	}
	n := &Notary{
		config: config, file: twin.NewLog(config.FS, config.FS.PathJoin(config.Dir, notesFile)), wake: make(chan struct{}, 1),
		noted: map[uint64]Noted{}, starts: map[transport.Peer]uint64{}, removals: map[uint64]namedRemovals{}, changedAt: map[uint64]uint64{},
	}
	n.load()
	return n
}

// Run saves notes, and sends the answers that wait for that, until ctx ends.
func (n *Notary) Run(ctx context.Context) {
	quiet := time.NewTimer(sealAfter)
	defer quiet.Stop()
	for {
		select {
		case <-n.wake:
			n.save()
			quiet.Reset(sealAfter)
		case <-quiet.C:
			n.file.Seal()
		case <-ctx.Done():
			n.file.Seal()
			n.file.Close()
			n.release(errs.New(errs.Unavailable, "this node is shutting down"), true)
			return
		}
	}
}

// mayHaveLost reports whether nobody may pass over a voter of the group on this notary's word.
func (n *Notary) mayHaveLost(group uint64) bool {
	return n.hasLostNotes() && n.noted[group].Last == quorum.Position{} || n.config.Deleted(group)
}

func (n *Notary) hasLostNotes() bool { return n.noted[NoGroup].Term > 0 }

// HandleNotes answers KindNotes.
func (n *Notary) HandleNotes(_ transport.Peer, request []byte, reply transport.Reply) {
	notes := n.receive(KindNotes, request, reply)
	if notes == nil {
		return
	}
	now, err := n.take(notes, reply)
	if now {
		reply(notes, err)
	}
}

// HandleReadCheck answers from memory, which has all that this notary has ever told a restarted voter that it knows.
func (n *Notary) HandleReadCheck(_ transport.Peer, request []byte, reply transport.Reply) {
	notes := n.receive(KindReadCheck, request, reply)
	if notes == nil {
		return
	}
	n.mu.Lock()
	for i, note := range notes.Notes {
		notes.Notes[i] = &consensuspb.Note{Group: note.Group, Term: n.noted[note.Group].Term, Starts: n.laterThan(note.Starts)}
	}
	closed := n.closed
	n.mu.Unlock()
	if closed {
		reply(nil, errs.New(errs.Unavailable, "this node is shutting down"))
		return
	}
	reply(notes, nil)
}

// receive returns the notes of a call, unless it has refused them or passed them on.
func (n *Notary) receive(kind transport.Kind, request []byte, reply transport.Reply) *consensuspb.Notes {
	if reply == nil {
		return nil
	}
	notes := &consensuspb.Notes{}
	if err := notes.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable notes: %v", err))
		return nil
	}
	if to := quorum.ReplicaID(notes.PassTo); to != 0 {
		notes.PassTo = 0
		n.config.Net.Go(to.Peer(), transport.Control, kind, notes, CallTimeout, func(answers []byte, err error) { reply(transport.Raw(answers), err) })
		return nil
	}
	return notes
}

// take puts an answer in the place of each note, and reports whether they may go now. Else they follow the next save.
func (n *Notary) take(notes *consensuspb.Notes, reply transport.Reply) (now bool, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	groups := len(n.noted)
	for _, note := range notes.Notes {
		if _, known := n.noted[note.Group]; !known && (Noted{}).With(note) != (Noted{}) {
			groups++
		}
	}
	if n.closed || groups > maxNoted || len(n.starts) >= MaxStarts {
		return true, errs.New(errs.Unavailable, "this node takes no more notes")
	}
	if notes.Trial {
		n.changes++
	}
	for i, note := range notes.Notes {
		n.rememberNames(note)
		later, had := n.learn(note.Starts), n.noted[note.Group]
		if next := had.With(note); len(later) == 0 && next != had {
			n.changes++
			n.noted[note.Group], n.changedAt[note.Group] = next, n.changes
		}
		notes.Notes[i] = n.noted[note.Group].into(&consensuspb.Note{}, note.Group)
		notes.Notes[i].Upgraded = isOfARestart(note) // 120cca21 reads it.
		notes.Notes[i].Starts = later
		if note.AsksSets {
			notes.Notes[i].Sets = []byte(n.noted[note.Group].sets)
		}
		onlyAsks := note.Term == 0 && len(note.Starts) == 0
		if r := n.removals[note.Group]; onlyAsks {
			notes.Notes[i].RemovedNamed, notes.Notes[i].RemovedUnnamed = r.named, r.unnamed
		}
		// The note of a commit says nothing of removals, so those who only ask are put off until it is renewed.
		mayLackRemovals := n.hasLostNotes() && n.noted[note.Group].removed == 0
		if n.mayHaveLost(note.Group) || onlyAsks && mayLackRemovals {
			notes.Notes[i].LastTerm = CannotTell
		}
	}
	if n.firm == n.changes {
		return true, nil
	}
	n.held = append(n.held, heldAnswer{n.changes, notes, reply})
	n.saveSoon()
	return false, nil
}

func isOfARestart(note *consensuspb.Note) bool { return note.Term == 0 && len(note.Starts) > 0 }

// learn returns the starts that it knows to have overtaken any of these.
func (n *Notary) learn(starts []*consensuspb.Start) (later []*consensuspb.Start) {
	for _, start := range starts {
		if peer, number := PeerOf(start), start.GetNumber(); number > max(n.starts[peer], FirstStart) && number <= math.MaxInt64 {
			n.changes++
			n.starts[peer], n.startsChangedAt = number, n.changes
		}
	}
	return n.laterThan(starts)
}

func (n *Notary) laterThan(starts []*consensuspb.Start) (later []*consensuspb.Start) {
	for _, start := range starts {
		if peer := PeerOf(start); start.GetNumber() < n.starts[peer] {
			later = append(later, StartToWire(peer, n.starts[peer]))
		}
	}
	return later
}

// saveSoon does not wait.
func (n *Notary) saveSoon() {
	select {
	case n.wake <- struct{}{}:
	default:
	}
}
