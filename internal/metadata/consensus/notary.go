package consensus

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	notesFile = "notes"
	// maxNoted groups fit in the file.
	maxNoted = 1 << 17
	// cannotTell is the last term in the answer of a notary that may have had a note of the group, and has none now.
	cannotTell = math.MaxUint64
)

// NotaryConfig says where a notary keeps its notes.
type NotaryConfig struct {
	FS  vfs.FS
	Dir string
	Net *transport.Net
	Log *slog.Logger
	// MustExist says that a notary has run here before, so that files which are missing, or begin with zeros, are a loss and not a beginning.
	MustExist bool
	// Deleted reports whether a group is known to have ended for good.
	Deleted func(group uint64) bool
}

// notary is a node's part in groups that it has no replica of (backing.go). For each it keeps a term and the position
// of an entry, and no command. It refuses a note that rests on a start which it knows to be overtaken, so a voter that
// has asked it has heard all that it will ever note on that voter's forgotten promises.
type notary struct {
	config NotaryConfig
	file   twin
	wake   chan struct{}
	// sweepAt is the number of notes at which those of deleted groups are next dropped.
	sweepAt int

	mu     sync.Mutex
	noted  map[uint64]noted
	starts map[transport.Peer]uint64
	// changes counts those in memory, of which the newer file has the first `begun`, and both have the first `saved`.
	changes, begun, saved uint64
	// firm are those that it may tell of. They are the saved ones, unless its disk is slow.
	firm   uint64
	held   []heldAnswer
	closed bool
}

type noted struct {
	term    uint64
	last    position
	removed uint64
	sets    string // as in a Note
}

func (n noted) with(note *consensuspb.Note) noted {
	if last := (position{note.LastTerm, note.LastIndex}); n.last.before(last) {
		if n.last = last; len(note.Sets) > 0 && n.sets != string(note.Sets) {
			n.sets = string(note.Sets)
		}
	}
	n.term, n.removed = max(n.term, note.Term), max(n.removed, note.Removed)
	return n
}

func (n noted) into(note *consensuspb.Note, group uint64) *consensuspb.Note {
	note.Group, note.Term, note.LastTerm, note.LastIndex = group, n.term, n.last.term, n.last.index
	note.Removed = n.removed
	return note
}

// heldAnswer waits for the disk to have so many changes.
type heldAnswer struct {
	changes uint64
	notes   *consensuspb.Notes
	reply   transport.Reply
}

// RunNotary serves until ctx ends.
func RunNotary(ctx context.Context, config NotaryConfig) {
	n := openNotary(config)
	config.Net.Handle(KindNotes, n.handle)
	config.Net.Handle(kindLook, n.handleLook)
	n.run(ctx)
}

// TryNotaries has nodes save their notes, and returns the failures: errs.Full where the disk refuses them, for whatever reason.
// A sound group calls only some notaries, or none, so nothing else shows that one could not.
func TryNotaries(ctx context.Context, net *transport.Net, peers []transport.Peer) map[transport.Peer]error {
	failures := map[transport.Peer]error{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range slices.Compact(quorum.PlainNotaries(peers)) {
		calls.Go(func() {
			if _, err := net.Call(ctx, id.Peer(), transport.Control, KindNotes, &consensuspb.Notes{Trial: true}); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[id.Peer()] = err
			}
		})
	}
	calls.Wait()
	return failures
}

func openNotary(config NotaryConfig) *notary {
	n := &notary{
		config: config, file: twin{fs: config.FS, stem: config.FS.PathJoin(config.Dir, notesFile)}, wake: make(chan struct{}, 1),
		noted: map[uint64]noted{}, starts: map[transport.Peer]uint64{},
	}
	n.load()
	return n
}

func (n *notary) run(ctx context.Context) {
	for {
		select {
		case <-n.wake:
			n.save()
		case <-ctx.Done():
			n.release(errs.New(errs.Unavailable, "this node is shutting down"), true)
			return
		}
	}
}

// load takes in both files, since what they hold only ever rises. If neither has a record, and that is not since
// none was made, it keeps a note of hostGroup from then on, which says that it has lost notes.
func (n *notary) load() {
	harmed := n.config.MustExist
	for _, path := range []string{n.file.path(0), n.file.path(1)} {
		saved := &consensuspb.Notes{}
		body, err := n.file.read(path)
		if err == nil {
			err = saved.UnmarshalVT(body)
		}
		if errors.Is(err, syscall.EIO) {
			_ = n.config.FS.Remove(path) // A bad sector could not be overwritten in part. If this fails, so may a save.
		}
		harmed = harmed || ignoreMissing(err) != nil
		if ignoreMissing(err) != nil {
			n.config.Log.Warn("a notary's record cannot be read", "path", path, "error", err)
			continue
		}
		sets := map[uint64][]byte{}
		for _, note := range saved.Notes {
			if sets[note.Group] = note.Sets; note.SetsOf != 0 {
				note.Sets = sets[note.SetsOf]
			}
			n.noted[note.Group] = n.noted[note.Group].with(note)
		}
		n.learn(saved.Starts)
	}
	if harmed && n.file.saves == 0 {
		n.config.Log.Warn("a notary has lost its notes, and answers for no silent voter until the leaders have renewed them")
		n.noted[hostGroup] = noted{term: 1}
	}
	n.changes++
	signal(n.wake)
}

// mayHaveLost reports whether nobody may pass over a voter of the group on this notary's word.
func (n *notary) mayHaveLost(group uint64) bool {
	return n.noted[hostGroup].term > 0 && n.noted[group].last == position{} || n.config.Deleted(group)
}

func (n *notary) handle(_ transport.Peer, request []byte, reply transport.Reply) {
	if notes := n.receive(KindNotes, request, reply); notes != nil {
		if now, err := n.take(notes, reply); now {
			reply(notes, err)
		}
	}
}

// receive returns the notes of a call, unless it has refused them or passed them on.
func (n *notary) receive(kind transport.Kind, request []byte, reply transport.Reply) *consensuspb.Notes {
	if reply == nil {
		return nil
	}
	notes := &consensuspb.Notes{}
	if err := notes.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable notes: %v", err))
		return nil
	}
	if to := ReplicaID(notes.PassTo); to != 0 {
		notes.PassTo = 0
		n.config.Net.Go(to.Peer(), transport.Control, kind, notes, notePatience, func(answers []byte, err error) { reply(transport.Raw(answers), err) })
		return nil
	}
	return notes
}

// take puts an answer in the place of each note, and reports whether they may go now. Else they follow the next save.
func (n *notary) take(notes *consensuspb.Notes, reply transport.Reply) (now bool, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	groups := len(n.noted)
	for _, note := range notes.Notes {
		if _, known := n.noted[note.Group]; !known && (noted{}).with(note) != (noted{}) {
			groups++
		}
	}
	if n.closed || groups > maxNoted || len(n.starts) >= maxStarts {
		return true, errs.New(errs.Unavailable, "this node takes no more notes")
	}
	if notes.Trial {
		n.changes++
	}
	for i, note := range notes.Notes {
		later, had := n.learn(note.Starts), n.noted[note.Group]
		if next := had.with(note); len(later) == 0 && next != had {
			n.noted[note.Group] = next
			n.changes++
		}
		notes.Notes[i] = n.noted[note.Group].into(&consensuspb.Note{}, note.Group)
		notes.Notes[i].Upgraded = isOfARestart(note) // 120cca21 reads it.
		if notes.Notes[i].Starts = later; note.AsksSets {
			notes.Notes[i].Sets = []byte(n.noted[note.Group].sets)
		}
		// The note of a commit says nothing of removals, so those who only ask are put off until it is renewed.
		onlyAsks := note.Term == 0 && len(note.Starts) == 0
		if n.mayHaveLost(note.Group) || onlyAsks && n.noted[hostGroup].term > 0 && n.noted[note.Group].removed == 0 {
			notes.Notes[i].LastTerm = cannotTell
		}
	}
	if n.firm == n.changes {
		return true, nil
	}
	n.held = append(n.held, heldAnswer{n.changes, notes, reply})
	signal(n.wake)
	return false, nil
}

func isOfARestart(note *consensuspb.Note) bool { return note.Term == 0 && len(note.Starts) > 0 }

// learn returns the starts that it knows to have overtaken any of these.
func (n *notary) learn(starts []*consensuspb.Start) (later []*consensuspb.Start) {
	for _, start := range starts {
		if peer, number := peerOf(start), start.GetNumber(); number > max(n.starts[peer], firstStart) && number <= math.MaxInt64 {
			n.starts[peer] = number
			n.changes++
		}
	}
	return n.laterThan(starts)
}

func (n *notary) laterThan(starts []*consensuspb.Start) (later []*consensuspb.Start) {
	for _, start := range starts {
		if peer := peerOf(start); start.GetNumber() < n.starts[peer] {
			later = append(later, startToWire(peer, n.starts[peer]))
		}
	}
	return later
}

// save writes all the notes at once, to one file. There are a few thousand.
func (n *notary) save() {
	n.mu.Lock()
	if len(n.noted) > n.sweepAt {
		maps.DeleteFunc(n.noted, func(group uint64, _ noted) bool { return n.config.Deleted(group) })
		n.sweepAt = 2 * len(n.noted)
	}
	all, changes, due := &consensuspb.Notes{}, n.changes, n.changes > n.saved
	room := make([]consensuspb.Note, len(n.noted))
	firstWith := map[string]uint64{}
	for group, note := range n.noted {
		saved := note.into(&room[len(all.Notes)], group)
		if saved.SetsOf = firstWith[note.sets]; saved.SetsOf == 0 && note.sets != "" {
			saved.Sets, firstWith[note.sets] = []byte(note.sets), group
		}
		all.Notes = append(all.Notes, saved)
	}
	for peer, number := range n.starts {
		all.Starts = append(all.Starts, startToWire(peer, number))
	}
	n.mu.Unlock()
	body, err := all.MarshalVT()
	began := time.Now()
	if err == nil && due {
		err = n.file.save(body)
	}
	if err != nil {
		n.release(errs.New(errs.Full, "this notary cannot save its notes: %v", err), false)
		return
	}
	n.mu.Lock()
	if n.saved, n.begun = n.begun, changes; n.saved < changes {
		signal(n.wake)
	}
	// If the node stops before the second write, and the first file is harmed as well, that is one of the faulty disks that a strict set bears.
	if n.firm = max(n.firm, n.saved); time.Since(began) >= slowSave {
		n.firm = changes
	}
	n.mu.Unlock()
	n.release(nil, false)
}

// release sends the answers that the disk now has, or with an error fails them all.
func (n *notary) release(err error, last bool) {
	n.mu.Lock()
	count := 0
	for count < len(n.held) && (err != nil || n.held[count].changes <= n.firm) {
		count++
	}
	due := n.held[:count]
	n.held, n.closed = n.held[count:], last
	n.mu.Unlock()
	for _, answer := range due {
		answer.send(err)
	}
}

func (a heldAnswer) send(err error) {
	if errs.Is(err, errs.Full) && a.notes.EvenUnsaved {
		for _, note := range a.notes.Notes {
			note.Unsaved = true
		}
		err = nil
	}
	a.reply(a.notes, err)
}
