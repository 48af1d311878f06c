package backup

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/backuppb"
)

const (
	// runBytes bounds the entries of a record, and parcelBytes the records of a message, but for one that is larger.
	runBytes    = 2 << 20
	parcelBytes = 4 << 20
	// keptRuns wait for the slower keeper, so that they are read and compressed once.
	keptRuns = 4
)

// remoteCopy is what a leader knows of one keeper's backup of one namespace.
type remoteCopy struct {
	peer      transport.Peer
	fateEpoch uint64
	// held is the keeper's last word, and sure says that nothing has put it in doubt. doubts voids the answers that were on their way.
	held   *backuppb.Holding
	sure   bool
	doubts int
	// after is the entry that the next run follows. It is beyond `held` only while a base is on its way.
	after uint64
	// gap says that the log no longer reaches back to what is held.
	gap bool
	// outdated says that the base is from before the namespace rose to the cluster's level.
	outdated bool
	// busy says that an item is in a lane or waits for one, and resting that one has failed in this round.
	busy, resting bool
	// failed and baseFailed are the last answers to an item and to a base, if they were failures.
	failed, baseFailed *backuppb.Holding
	basing             bool
	baseAfter          time.Time
	// rowsBytes is that of its group. mostRowsBytes is the most that it has been since this node sent the base, or else since it leads.
	rowsBytes, mostRowsBytes int64
	based                    bool
}

func (c *remoteCopy) doubt() { c.sure, c.doubts = false, c.doubts+1 }

func (c *remoteCopy) needsBase() bool { return c.held != nil && (c.held.Index == 0 || c.gap) }

// failure is why the keeper gets no further, or nil.
func (c *remoteCopy) failure() *backuppb.Holding {
	if c.needsBase() {
		return cmp.Or(c.failed, c.baseFailed)
	}
	return c.failed
}

func (c *remoteCopy) keepsUp() bool { return c.held != nil && !c.needsBase() && c.failed == nil }

// run is a record of entries.
type run struct {
	after, index uint64
	record       []byte
}

// lane is the way to one keeper. One parcel is on it at a time, and the next gathers meanwhile.
type lane struct {
	peer     transport.Peer
	items    []*backuppb.Item
	senders  []sender
	bytes    int
	inFlight bool
	waiting  []sender
}

// sender is whom an item's answer is for.
type sender struct {
	*group
	*remoteCopy
	doubtsThen int
	upTo       uint64
}

// feed sends a keeper its next run, or asks what it holds.
func (s *Source) feed(g *group, c *remoteCopy) {
	awaitsBase := c.needsBase() && !c.basing
	if awaitsBase && c.failed != nil {
		c.sure = false // It gets one only once it has answered again.
	}
	if c.busy || c.resting || c.sure && (c.after >= g.goal || awaitsBase) {
		return
	}
	l := s.lanes[c.peer]
	if l == nil {
		l = &lane{peer: c.peer}
		s.lanes[c.peer] = l
	}
	var next run
	if c.sure && !l.inFlight && len(l.waiting) == 0 {
		var err error
		next, err = s.runAfter(g, c.after)
		if err != nil {
			c.gap = true
			return
		}
	}
	c.busy = true
	if from := (sender{g, c, c.doubts, next.index}); l.inFlight || len(l.waiting) > 0 || len(l.items) == maxItems || l.bytes > 0 && l.bytes+len(next.record) > parcelBytes {
		l.waiting = append(l.waiting, from)
	} else {
		item := &backuppb.Item{Group: g.id, Record: next.record}
		if g.leads {
			item.Goal = g.goal
		}
		l.items, l.senders, l.bytes = append(l.items, item), append(l.senders, from), l.bytes+len(next.record)
	}
}

func (s *Source) runAfter(g *group, after uint64) (run, error) {
	for _, made := range g.records {
		if made.after == after {
			return made, nil
		}
	}
	s.contents = s.contents[:0]
	last, err := s.replicas.ReadApplied(g.id, after, g.goal, runBytes, func(command consensus.Command) {
		var key [binary.MaxVarintLen64]byte
		s.contents = s.contents.with(binary.AppendUvarint(key[:0], command.Index-after), command.Data)
	})
	if err != nil {
		return run{}, err
	}
	made := run{after, last.Index, header{someEntries, g.id, after, last.Index, last.Term}.seal(s.contents)}
	g.records = append(g.records[max(0, len(g.records)+1-keptRuns):], made)
	return made, nil
}

func (s *Source) dispatch(l *lane) {
	if len(l.items) == 0 {
		return
	}
	parcel, senders := &backuppb.Parcel{Items: l.items}, l.senders
	s.sentBytes.Add(uint64(l.bytes))
	l.items, l.senders, l.bytes, l.inFlight = nil, nil, 0, true
	s.helpers.Go(func() {
		holdings := deliverEach(s.ctx, s.Net, l.peer, parcel)
		s.post(func() {
			for i, from := range senders {
				from.hear(holdings[i])
			}
			for _, from := range append(l.waiting, senders...) {
				from.busy = false
				s.schedule(from.group)
			}
			l.inFlight, l.waiting = false, nil
		})
	})
}

func (from sender) hear(answer *backuppb.Holding) {
	c := from.remoteCopy
	switch {
	case answer.Failure != "":
		c.failed, c.resting = answer, true
	case from.doubtsThen != c.doubts:
	case c.basing:
		c.held, c.sure, c.failed, c.after = answer, true, nil, max(c.after, from.upTo, answer.Index)
	default:
		c.held, c.sure, c.failed, c.after, c.gap = answer, true, nil, answer.Index, c.gap && answer.Index <= c.held.Index
	}
}
