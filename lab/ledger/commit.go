package ledger

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// Write is one change that a generator means to make. It deletes its path, or copies its slot's
// common path to it, or else puts Content there.
type Write struct {
	Key          workload.Key
	Content      content.Content
	Delete, Copy bool

	ifVersion uint64
	place     *place
}

// Commit is a commit that has been begun.
type Commit struct {
	// Serial is this generator's number for it.
	Serial uint32

	writes    []Write
	condition string
	ifHead    uint64
	began     uint64
	beganAt   time.Time
	// version is 0 until the commit is known to have been applied.
	version uint64

	// settled is set once nothing else refers to it or to its request.
	settled bool
	request target.Commit
	// A commit of few files needs no memory but this.
	writeRoom  [3]Write
	changeRoom [3]target.Change
}

// renew copies the writes, and makes room for as many changes. It uses the memory of a commit that is settled.
func (c *Commit) renew(writes []Write) *Commit {
	if c == nil || !c.settled {
		c = new(Commit)
	}
	c.version, c.settled, c.writes = 0, false, append(c.writeRoom[:0], writes...)
	c.request = target.Commit{Changes: slices.Grow(c.changeRoom[:0], len(writes))[:len(writes)]}
	return c
}

func (c *Commit) write(w *Write, version uint64) write {
	return write{
		version: version, began: c.began, ifVersion: w.ifVersion, size: w.Content.Size, commit: c.Serial,
		deleted: w.Delete, copied: w.Copy, conditional: c.condition == workload.OnPaths,
	}
}

// Begin records that a commit is about to be sent, and returns the request to send. Its conditions name
// the versions last learned. Every Begin is followed by an End. `last` is nil, or a commit that the caller is done with.
func (n *Namespace) Begin(last *Commit, writes []Write, condition string) (*Commit, *target.Commit) {
	prefetch.Object(&n.state)
	c := last.renew(writes)
	c.Serial, c.condition, c.beganAt, c.request.Namespace = n.ledger.commitSerial.Add(1), condition, time.Now(), n.Name
	if condition == workload.OnHead {
		c.request.IfHead = &c.ifHead
	}
	for i := range c.writes {
		c.request.Changes[i] = n.change(c, &c.writes[i])
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	c.began, c.ifHead = n.floor, n.head
	n.open++
	for i := range c.writes {
		w := &c.writes[i]
		w.place = n.place(w.Key.Slot)
		prefetch.Object(w.place)
	}
	for i := range c.writes {
		w := &c.writes[i]
		if n.places.open(c, w); w.Key.Serial == 0 {
			w.ifVersion = w.place.learned
		}
	}
	return c, &c.request
}

// Abandon returns a request whose files are never to be committed. They bear a serial of their own and are in no
// history, so it is wrong to find one anywhere.
func (n *Namespace) Abandon(writes []Write) *target.Commit {
	request, serial := &target.Commit{Namespace: n.Name}, n.ledger.commitSerial.Add(1)
	for _, w := range writes {
		request.Changes = append(request.Changes, n.Put(w.Key, w.Content, serial))
	}
	return request
}

func (n *Namespace) change(c *Commit, w *Write) target.Change {
	tree := n.ledger.Tree
	switch {
	case w.Delete:
		return target.Change{Path: tree.Path(w.Key), Delete: true}
	case w.Copy:
		return target.Change{Path: tree.Path(w.Key), From: tree.Path(workload.Key{Slot: w.Key.Slot})}
	}
	change := n.putOf(w.Key, &w.Content, c.Serial)
	if c.condition == workload.OnPaths {
		change.IfVersion = &w.ifVersion
	}
	return change
}

// End records and judges the store's answer. A commit that is left in doubt stays open: it may be applied at any time.
func (n *Namespace) End(c *Commit, outcome target.Outcome, err error) {
	prefetch.Object(&n.state)
	prefetch.Object(c)
	for i := range c.writes {
		prefetch.Object(c.writes[i].place)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	code := errs.Code(err)
	switch {
	case err == nil:
		n.acknowledge(c, outcome.Version)
		c.settled = c.version != 0
	case code == errs.Unknown || (code == "" && !errors.Is(err, target.ErrCannot)):
	case c.version != 0:
		n.Wrongf("commit %d was read as version %d, yet its writer was told: %v", c.Serial, c.version, err)
	default:
		n.close(c)
		n.learnFromFailure(c, errs.From(err, errs.Invalid))
		c.settled = code == errs.Conflict // An upload that has failed before its end may still be reading.
	}
}

func (n *Namespace) acknowledge(c *Commit, version uint64) {
	if !n.ledger.config.Abilities.Versioned {
		version = n.floor + 1
	}
	switch {
	case version <= c.began:
		n.Wrongf("commit %d made version %d, though %d existed before it was sent", c.Serial, version, c.began)
		return
	case c.version == 0:
		n.apply(c, version)
	case c.version != version:
		n.Wrongf("commit %d was acknowledged as version %d, and read as version %d", c.Serial, version, c.version)
	}
	n.head = max(n.head, version)
	n.remember(version)
	for _, w := range c.writes {
		switch {
		case w.Key.Serial != 0:
		case w.Delete:
			w.place.learn(0, version)
		default:
			w.place.learn(version, version)
		}
	}
}

// learn keeps the newest knowledge, since answers can arrive out of order.
func (p *place) learn(version, at uint64) {
	if at >= p.learnedAt {
		p.learned, p.learnedAt = version, at
	}
}

func (n *Namespace) learnFromFailure(c *Commit, failure *errs.Error) {
	switch failure.GetCode() {
	case errs.Conflict:
		n.head = max(n.head, failure.GetHead())
		for _, path := range failure.GetPaths() {
			if key, ok := n.ledger.Tree.Key(path.GetPath()); ok && key.Serial == 0 && n.known(key.Slot) != nil {
				n.known(key.Slot).learn(path.GetVersion(), failure.GetHead())
			}
		}
		if c.condition == workload.NoCondition {
			n.Wrongf("commit %d had no condition, yet its writer was told: %v", c.Serial, failure)
		}
	case errs.NotFound:
		for _, w := range c.writes {
			if (w.Delete || w.Copy) && !n.judge("a delete or a copy", workload.Key{Slot: w.Key.Slot}, sighting{}, since(c.began)) {
				return
			}
		}
	}
}

// apply records that a commit made a version.
func (n *Namespace) apply(c *Commit, version uint64) {
	n.close(c)
	c.version = version
	n.floor = max(n.floor, version)
	n.noteBirth(birth{version, c.beganAt})
	n.noteChange(c)
	if !n.made.add(version) {
		n.Wrongf("two commits both made version %d", version)
	}
	if c.condition == workload.OnHead {
		if !n.won.add(c.ifHead) || (n.ledger.config.Abilities.Consecutive && version != c.ifHead+1) {
			n.Wrongf("version %d was made on the condition that the head was %d, and so was not the only one to follow it", version, c.ifHead)
		}
	}
	for i := range c.writes {
		w := &c.writes[i]
		n.insert(w.place, w.Key, c.write(w, version))
	}
}

func (n *Namespace) close(c *Commit) {
	n.open--
	for i := range c.writes {
		n.places.close(&c.writes[i])
	}
}

// Resent judges the answer to an acknowledged commit that was sent again under the same key.
// It reports false if that is wrong.
func (n *Namespace) Resent(first, second target.Outcome, err error) bool {
	switch code := errs.Code(err); {
	case err == nil && (!second.Replayed || second.Version != first.Version):
		n.Wrongf("a commit that made version %d was sent again under its key, and got %+v", first.Version, second)
	case code == errs.Conflict || code == errs.Invalid:
		n.Wrongf("a commit that made version %d was sent again under its key, and was told: %v", first.Version, err)
	default:
		return true
	}
	return false
}
