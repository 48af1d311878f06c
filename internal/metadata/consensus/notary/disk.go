package notary

import (
	"iter"
	"maps"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// load takes in all that reads of both files, since what they hold only ever rises. If something is in neither, and that is not since
// none was made, it keeps a note of NoGroup from then on, which says that it has lost notes.
func (n *Notary) load() {
	contents := n.file.Load()
	for path, err := range contents.Harm {
		n.config.Log.Warn("a notary's record cannot be read", "path", path, "error", err)
	}
	lost := contents.Incomplete || contents.Blank && (n.config.MustExist || len(contents.Harm) > 0)
	for _, body := range contents.Bodies {
		if err := n.takeIn(body); err != nil {
			lost = true
			n.config.Log.Warn("a notary's record is not understood", "error", err)
		}
	}
	if lost {
		n.config.Log.Warn("a notary has lost its notes, and answers for no silent voter until the leaders have renewed them")
		n.giveUpNotes()
	}
	n.changes++
	n.saveSoon()
}

// giveUpNotes keeps only the terms. Any position may be behind what was confirmed, and would pass for one that has been renewed.
func (n *Notary) giveUpNotes() {
	for group, note := range n.noted {
		n.noted[group] = Noted{Term: note.Term}
	}
	n.noted[NoGroup] = Noted{Term: 1}
}

func (n *Notary) takeIn(body []byte) error {
	saved := &consensuspb.Notes{}
	if err := saved.UnmarshalVT(body); err != nil {
		return err
	}
	sets := map[uint64][]byte{}
	for _, note := range saved.Notes {
		sets[note.Group] = note.Sets
		if note.SetsOf != 0 {
			note.Sets = sets[note.SetsOf]
		}
		n.noted[note.Group] = n.noted[note.Group].With(note)
	}
	n.learn(saved.Starts)
	return nil
}

// save writes what the disk lacks, and sends the answers that have waited for that. A build of level 2 would not see additions.
func (n *Notary) save() {
	n.sweep()
	mayAdd := n.config.AtLevelThree()
	var added bool
	var err error
	if mayAdd {
		added, err = n.addChanges()
	}
	if !added {
		err = n.saveAll(mayAdd)
	}
	if err != nil {
		err = errs.New(errs.Full, "this notary cannot save its notes: %v", err)
	}
	n.release(err, false)
}

// sweep drops the notes of deleted groups.
func (n *Notary) sweep() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.noted) > n.sweepAt {
		maps.DeleteFunc(n.noted, func(group uint64, _ Noted) bool { return n.config.Deleted(group) })
		maps.DeleteFunc(n.removals, func(group uint64, _ namedRemovals) bool { return n.config.Deleted(group) })
		n.sweepAt = 2 * len(n.noted)
	}
}

// addChanges writes the notes that have changed to both files, if they fit there.
func (n *Notary) addChanges() (fits bool, err error) {
	n.mu.Lock()
	changes, due := n.changes, n.changes > n.saved
	body := n.encode(maps.Keys(n.changedAt), len(n.changedAt), n.startsChangedAt > n.saved)
	n.mu.Unlock()
	if !due {
		return true, nil
	}
	if len(body) == 0 {
		body, _ = (&consensuspb.Notes{Trial: true}).MarshalVT() // It cannot fail.
	}
	if !n.file.Fits(len(body)) {
		return false, nil
	}
	if err := n.file.Add(body); err != nil {
		return true, err
	}
	n.reach(changes, changes, changes)
	return true, nil
}

// saveAll writes all the notes to one file. The other has them after the next save.
func (n *Notary) saveAll(roomy bool) error {
	n.mu.Lock()
	changes, inBoth, due := n.changes, n.begun, n.changes > n.saved
	body := n.encode(maps.Keys(n.noted), len(n.noted), true)
	n.mu.Unlock()
	if !due {
		return nil
	}
	began := time.Now()
	if err := n.file.Save(body, roomy); err != nil {
		return err
	}
	firm := inBoth
	// If the node stops before the second write, and the first file is harmed as well, that is one of the faulty disks that a strict set bears.
	if time.Since(began) >= slowSave {
		firm = changes
	}
	n.reach(changes, inBoth, firm)
	return nil
}

// reach follows a write.
func (n *Notary) reach(begun, saved, firm uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.begun, n.saved, n.firm = begun, saved, max(n.firm, firm)
	// A map that has once held every group would stay as slow to walk.
	unsaved := map[uint64]uint64{}
	for group, change := range n.changedAt {
		if change > saved {
			unsaved[group] = change
		}
	}
	n.changedAt = unsaved
	if saved < begun {
		n.saveSoon()
	}
}

// encode returns a file's body with the notes of so many groups.
func (n *Notary) encode(groups iter.Seq[uint64], count int, withStarts bool) []byte {
	all, room := &consensuspb.Notes{Notes: make([]*consensuspb.Note, 0, count)}, make([]consensuspb.Note, count)
	firstWith := map[string]uint64{}
	for group := range groups {
		note := n.noted[group]
		saved := note.into(&room[len(all.Notes)], group)
		saved.SetsOf = firstWith[note.sets]
		if saved.SetsOf == 0 && note.sets != "" {
			saved.Sets, firstWith[note.sets] = []byte(note.sets), group
		}
		all.Notes = append(all.Notes, saved)
	}
	if withStarts {
		for peer, number := range n.starts {
			all.Starts = append(all.Starts, StartToWire(peer, number))
		}
	}
	body, _ := all.MarshalVT() // It cannot fail.
	return body
}

// release sends the answers that the disk now has, or with an error fails them all.
func (n *Notary) release(err error, last bool) {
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
