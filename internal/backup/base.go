package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/backuppb"
)

const (
	// A new base is due once the entries take so many times its bytes, and a little. So bases add at most a quarter to what is sent.
	entriesPerBase  = 4
	leastEntryBytes = 1 << 20
	rowsBytes       = 256 << 10
	// Rows of largeRowsBytes take seconds to send, for which they are frozen on the disk.
	largeRowsBytes = 64 << 20
	// A backup is not compressed. So until a leader has seen otherwise, it takes the rows to have had this small a part of its bytes.
	leastRowsShare = 8

	// A node sends so many bases at once: of those that only save room, of those without which a keeper has nothing,
	// and of those for which a snapshot waits.
	maxRoutineBases = 1
	maxNeededBases  = 4
	maxAwaitedBases = 12
	// restFactor is how many times as long as it has worked a job rests that nobody waits for, or a base that has failed.
	restFactor = 3
	// longestWork is the most that one record counts for. More than that was a pause.
	longestWork = 20 * time.Millisecond
	// laggingRecords is how far one keeper of a base may fall behind before it holds up the other.
	laggingRecords = 16
)

// outgrown reports whether a new base is due, or would be with so many times the entries.
func (c *remoteCopy) outgrown(times int64) bool {
	return c.outdated || c.held.GetUnreadable() || c.hasShrunk(times) || times*c.held.GetEntryBytes() > c.dueBytes()+leastEntryBytes
}

func (c *remoteCopy) heldBytes() int64 { return c.held.GetBaseBytes() + c.held.GetEntryBytes() }

// hasShrunk reports whether a large backup is mostly of rows that have gone, as after thinning. No entries need follow that, so
// their bytes would never make a base due. Each such base is of at most half the rows of the last.
func (c *remoteCopy) hasShrunk(times int64) bool {
	mostRowsBytes := c.mostRowsBytes
	if !c.based {
		mostRowsBytes = max(mostRowsBytes, c.heldBytes()/leastRowsShare)
	}
	// A keeper for which a base is due within a tenth gets it along with the other.
	halfBytes := min(mostRowsBytes, c.heldBytes()) / 2
	return c.heldBytes() >= largeRowsBytes && c.rowsBytes > 0 && c.rowsBytes < halfBytes+(times-1)*halfBytes/10
}

// dueBytes is how much the entries may take. A large namespace goes by what a new base would take, and not by the old one. If it
// keeps its history, its rows grow as fast as its entries, so a base would save no room and none is ever due. If it has been
// thinned, one is due soon.
func (c *remoteCopy) dueBytes() int64 {
	baseBytes := c.held.GetBaseBytes()
	if max(baseBytes, c.rowsBytes) < largeRowsBytes {
		return entriesPerBase * baseBytes
	}
	return max(entriesPerBase*c.rowsBytes, baseBytes/entriesPerBase)
}

// measure says how large a group's rows are, but spares one that has little in its backup the cost of asking.
func (s *Source) measure(g *group) {
	mayBeDue := slices.ContainsFunc(g.copies, func(c *remoteCopy) bool {
		return c.needsBase() || c.held.GetEntryBytes() > leastEntryBytes/2 || c.outdated || c.heldBytes() >= largeRowsBytes
	})
	if mayBeDue && time.Since(g.measuredAt) >= s.Every {
		g.rowsBytes, g.measuredAt = s.replicas.RowsBytes(g.id), time.Now()
	}
	for _, c := range g.copies {
		c.rowsBytes, c.mostRowsBytes = g.rowsBytes, max(c.mostRowsBytes, g.rowsBytes)
	}
}

// considerBase sends one if it is due. A keeper for which one soon will be gets it too, so that the rows are read once.
func (s *Source) considerBase(g *group) {
	var takers []*remoteCopy
	s.measure(g)
	leastBase := s.replicas.LeastBase(g.id)
	for _, c := range g.copies {
		c.outdated = c.held.GetIndex() > 0 && c.held.BaseIndex < leastBase
		if c.sure && !c.basing && c.failed == nil && (c.needsBase() || c.outgrown(2)) && !time.Now().Before(c.baseAfter) {
			takers = append(takers, c)
		}
	}
	// An operator waits for the outdated ones of all namespaces at once, so those stand in line too.
	needed, limit := slices.ContainsFunc(takers, func(c *remoteCopy) bool { return c.needsBase() || c.outdated }), maxRoutineBases
	if !needed && !slices.ContainsFunc(takers, func(c *remoteCopy) bool { return c.outgrown(1) }) {
		return
	}
	if _, awaited := s.marks.of(g.id); needed && awaited {
		limit = maxAwaitedBases
	} else if needed {
		limit = maxNeededBases
	}
	if s.bases < limit {
		s.beginBase(g, takers, !slices.ContainsFunc(g.copies, (*remoteCopy).keepsUp))
	} else if needed && !g.inLine {
		g.inLine, s.needBases = true, append(s.needBases, g)
	}
}

// baseUnderWay has a group's rows as of an entry, or a later one.
type baseUnderWay struct{ group, index uint64 }

// BasesUnderWay calls visit for each base that this node is sending, which no keeper may know of yet.
func (s *Source) BasesUnderWay(visit func(group, index uint64)) {
	if s == nil {
		return
	}
	for key := range s.underWay.Range {
		base := key.(*baseUnderWay)
		visit(base.group, base.index)
	}
}

func (s *Source) beginBase(g *group, takers []*remoteCopy, urgent bool) {
	sending := &baseUnderWay{g.id, g.goal}
	s.underWay.Store(sending, nil)
	if g.rowsBytes >= largeRowsBytes {
		s.beginLargeBase(g, takers, urgent, sending)
		return
	}
	rows, err := s.replicas.Export(g.id)
	if err != nil {
		s.underWay.Delete(sending)
		s.Log.Debug("a namespace's rows cannot be backed up yet", "group", g.id, "error", err)
		return
	}
	s.bases++
	s.sendRows(g, takers, urgent, sending, rows)
}

// beginLargeBase has the rows frozen while the source goes on with the other groups.
func (s *Source) beginLargeBase(g *group, takers []*remoteCopy, urgent bool, sending *baseUnderWay) {
	s.bases++
	for _, c := range takers {
		c.basing = true
	}
	s.helpers.Go(func() {
		rows, err := s.replicas.ExportFrozen(s.ctx, g.id)
		if err != nil {
			s.underWay.Delete(sending)
			s.Log.Debug("a namespace's rows cannot be backed up yet", "group", g.id, "error", err)
			s.post(func() {
				s.bases--
				for _, c := range takers {
					c.basing, c.baseAfter = false, time.Now().Add(s.Every)
				}
			})
			return
		}
		keepOpen := context.AfterFunc(s.ctx, rows.Close) // The source may end before it hears of them.
		s.post(func() {
			if keepOpen() {
				s.sendRows(g, takers, urgent, sending, rows)
			}
		})
	})
}

// sendRows closes them at the end.
func (s *Source) sendRows(g *group, takers []*remoteCopy, urgent bool, sending *baseUnderWay, rows consensus.Export) {
	var sendings sync.WaitGroup
	outlets := make([]outlet, len(takers))
	for i, c := range takers {
		c.basing = true
		if c.needsBase() {
			c.after = rows.Index // Entries go on beside it, or the log could outrun a large base.
		}
		outlets[i] = outlet{make(chan []byte, laggingRecords), make(chan struct{})}
		sendings.Go(func() { s.sendBase(g, c, outlets[i]) })
	}
	s.helpers.Go(func() {
		if err := s.readBase(g.id, rows, outlets, urgent); err != nil {
			s.Log.Debug("a base of a namespace's backup has failed", "group", g.id, "error", err)
		}
		rows.Close()
		for _, o := range outlets {
			close(o.records)
		}
		sendings.Wait()
		s.underWay.Delete(sending)
		s.post(func() { s.bases-- })
	})
}

// outlet takes a base's records to one keeper, until that is gone.
type outlet struct {
	records chan []byte
	gone    chan struct{}
}

func (o outlet) refuses(record []byte) bool {
	select {
	case o.records <- record:
		return false
	case <-o.gone:
		return true
	}
}

func (s *Source) readBase(id uint64, rows consensus.Export, outlets []outlet, urgent bool) error {
	h, began, outlets := header{someRows, id, 0, rows.Index, rows.Term}, time.Now(), slices.Clone(outlets)
	contents := pairs(recycle.Get(2 * rowsBytes)[:0])
	defer recycle.Put(contents)
	var slice background.Slice
	flush := func() error {
		record := h.seal(contents)
		slice.GiveWay()
		if !urgent {
			s.rest(time.Since(began))
		}
		outlets = slices.DeleteFunc(outlets, func(o outlet) bool { return o.refuses(record) })
		if len(outlets) == 0 {
			return errors.New("no keeper takes it")
		}
		h.after, contents, began = h.after+1, contents[:0], time.Now()
		return nil
	}
	err := rows.Each(func(key, value []byte) error {
		contents = contents.with(key, value)
		if len(contents) < rowsBytes {
			return nil
		}
		return flush()
	})
	h.kind = lastRows
	if err != nil {
		return err
	}
	return flush()
}

// rest takes turns with the other bases that nobody waits for, so that together they use a third of a core at most.
func (s *Source) rest(worked time.Duration) {
	s.resting <- struct{}{}
	background.Sleep(s.ctx, restFactor*min(worked, longestWork))
	<-s.resting
}

func (s *Source) sendBase(g *group, c *remoteCopy, o outlet) {
	defer close(o.gone)
	began, attempt, failure := time.Now(), rand.Uint64(), &backuppb.Holding{Failure: "the rows could not be read"}
	for record := range o.records {
		s.sentBytes.Add(uint64(len(record)))
		answer := deliverEach(s.ctx, s.Net, c.peer, &backuppb.Parcel{Items: []*backuppb.Item{{Group: g.id, Record: record, Attempt: attempt}}})[0]
		if answer.Failure != "" {
			failure = answer
			break
		}
		if kindOf(record) == lastRows {
			failure = nil
		}
	}
	s.post(func() {
		c.basing, c.baseFailed = false, failure
		if failure != nil {
			c.baseAfter = time.Now().Add(min(restFactor*time.Since(began), callTimeout) + s.Every/2)
		} else {
			c.based, c.mostRowsBytes = true, c.rowsBytes
		}
		c.doubt()
		s.schedule(g)
	})
}
