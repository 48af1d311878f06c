package notary

import (
	"errors"
	"io/fs"
	"maps"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// load takes in both files, since what they hold only ever rises. If neither has a record, and that is not since
// none was made, it keeps a note of NoGroup from then on, which says that it has lost notes.
func (n *Notary) load() {
	harmed := n.config.MustExist
	for _, path := range n.file.Paths() {
		saved := &consensuspb.Notes{}
		body, err := n.file.Read(path)
		if err == nil {
			err = saved.UnmarshalVT(body)
		}
		if errors.Is(err, syscall.EIO) {
			_ = n.config.FS.Remove(path) // A bad sector could not be overwritten in part. If this fails, so may a save.
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			harmed = true
			n.config.Log.Warn("a notary's record cannot be read", "path", path, "error", err)
			continue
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
	}
	if harmed && !n.file.HasRecord() {
		n.config.Log.Warn("a notary has lost its notes, and answers for no silent voter until the leaders have renewed them")
		n.noted[NoGroup] = Noted{Term: 1}
	}
	n.changes++
	n.saveSoon()
}

// save writes all the notes at once, to one file. There are a few thousand.
func (n *Notary) save() {
	n.mu.Lock()
	if len(n.noted) > n.sweepAt {
		maps.DeleteFunc(n.noted, func(group uint64, _ Noted) bool { return n.config.Deleted(group) })
		maps.DeleteFunc(n.removals, func(group uint64, _ namedRemovals) bool { return n.config.Deleted(group) })
		n.sweepAt = 2 * len(n.noted)
	}
	all, changes, due := &consensuspb.Notes{}, n.changes, n.changes > n.saved
	room := make([]consensuspb.Note, len(n.noted))
	firstWith := map[string]uint64{}
	for group, note := range n.noted {
		saved := note.into(&room[len(all.Notes)], group)
		saved.SetsOf = firstWith[note.sets]
		if saved.SetsOf == 0 && note.sets != "" {
			saved.Sets, firstWith[note.sets] = []byte(note.sets), group
		}
		all.Notes = append(all.Notes, saved)
	}
	for peer, number := range n.starts {
		all.Starts = append(all.Starts, StartToWire(peer, number))
	}
	n.mu.Unlock()
	body, err := all.MarshalVT()
	began := time.Now()
	if err == nil && due {
		err = n.file.Save(body)
	}
	if err != nil {
		n.release(errs.New(errs.Full, "this notary cannot save its notes: %v", err), false)
		return
	}
	n.mu.Lock()
	n.saved, n.begun = n.begun, changes
	if n.saved < changes {
		n.saveSoon()
	}
	n.firm = max(n.firm, n.saved)
	// If the node stops before the second write, and the first file is harmed as well, that is one of the faulty disks that a strict set bears.
	if time.Since(began) >= slowSave {
		n.firm = changes
	}
	n.mu.Unlock()
	n.release(nil, false)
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
