package store

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	maxQueuedPuts  = 16 << 10
	maxQueuedBytes = 64 << 20
	// maxBatchBytes keeps the first record of a batch from waiting long for the last.
	maxBatchBytes = 2 << 20
	// No disk takes roomyBytes in roomyFor.
	roomyBytes, roomyFor = 1 << 30, 50 * time.Millisecond
)

// appender takes records to the ends of the log.
type appender struct {
	disk        *disk
	index       *index
	tails       *tails
	queues      [tailCount]chan *parcel
	queuedBytes atomic.Int64
	writers     sync.WaitGroup

	// together runs the sending of a sync's receipts, so that they leave at once.
	together atomic.Pointer[func(func())]
}

// writer is the one goroutine that writes an end. It takes whatever waits, and syncs once for all of it.
type writer struct {
	*appender
	queue chan *parcel
	// roomyAt is when the disk was last found far from full.
	roomyAt time.Time
	batch   []*parcel
	mayRest bool // after the last batch
	entries []entry

	gathering gathering
}

func startAppender(d *disk, x *index, last segmentID) *appender {
	a := &appender{disk: d, index: x, tails: newTails(d, last)}
	a.together.Store(new(func(send func()) { send() }))
	for i := range a.queues {
		w := &writer{appender: a, queue: make(chan *parcel, maxQueuedPuts)}
		a.queues[i] = w.queue
		a.writers.Go(func() { w.run(&a.tails.ends[i]) })
	}
	return a
}

// add never blocks. The caller holds the claim on each new name until the parcel is done.
func (a *appender) add(p *parcel) {
	if a.queuedBytes.Add(p.shardBytes()) <= maxQueuedBytes {
		select {
		case a.queues[p.life] <- p:
			return
		default:
		}
	}
	a.finish(p, errs.New(errs.Overloaded, "too many shards wait for the store's disk"))
}

func (a *appender) finish(p *parcel, err error) {
	a.queuedBytes.Add(-p.shardBytes())
	p.done(err)
}

func (a *appender) stop() {
	for _, queue := range a.queues {
		close(queue)
	}
	a.writers.Wait()
	a.tails.close()
}

func (w *writer) run(t *tail) {
	for first := range w.queue {
		if w.disk.busy.Load() && t.life < Recoded {
			time.Sleep(w.gathering.pause())
		}
		w.batch = append(w.batch[:0], first)
		began := time.Now()
		t.inTurn(w.writeBatch)
		w.gathering.note(len(w.batch), len(w.queue))
		if clear(w.batch); w.mayRest && w.disk.busy.Load() {
			time.Sleep(w.gathering.upkeepRest(time.Since(began)))
		}
	}
}

// writeBatch adds whatever waits to the batch, and finishes them all.
func (w *writer) writeBatch(t *tail) {
	bytes := 0
	for counted := 0; counted < len(w.batch); counted++ {
		bytes += len(w.batch[counted].records)
		if counted == len(w.batch)-1 && bytes < maxBatchBytes && len(w.queue) > 0 {
			w.batch = append(w.batch, <-w.queue)
		}
	}
	var newest segmentID
	for _, p := range w.batch {
		newest = max(newest, p.entries[0].from.segment)
	}
	if newest > t.end.segment {
		t.closeSegment() // A start must meet a record before its copy.
	}
	w.mayRest = t.life >= Recoded && newest == 0 && bytes < maxBatchBytes
	w.writeAll(t, w.sift(bytes))
}

func (w *writer) writeAll(t *tail, parcels []*parcel) {
	for len(parcels) > 0 {
		n, err := w.write(t, parcels)
		written := parcels[:n]
		(*w.together.Load())(func() {
			for _, p := range written {
				w.finish(p, coded(err))
			}
		})
		parcels = parcels[n:]
	}
}

// admit measures a disk that is far from full only now and then, since that costs as much as a small write.
func (w *writer) admit(bytes int) error {
	if time.Since(w.roomyAt) >= roomyFor {
		free, err := w.disk.freeBytes()
		free -= w.disk.holdings.keptBytes()
		if err != nil || free < int64(bytes) {
			return w.disk.admitShards(bytes, asClient)
		}
		if free > roomyBytes {
			w.roomyAt = time.Now()
		}
	}
	return w.disk.writable()
}

// sift finishes the parcels that are not to be written, and returns the others. Copies may use the disk's
// reserve, since they are how room is made.
func (w *writer) sift(batchBytes int) []*parcel {
	err := w.index.edit(func(e *edit) error {
		for _, p := range w.batch {
			p.refusal = checkNew(e, p)
		}
		return nil
	})
	wanted, noRoom := w.batch[:0], w.admit(batchBytes)
	for _, p := range w.batch {
		refusal := noRoom
		if p.claim != asClient && noRoom != nil {
			refusal = w.disk.admitShards(batchBytes, p.claim)
		}
		if refusal = cmp.Or(p.refusal, refusal, err); refusal != nil && !p.copies() {
			w.finish(p, refusal)
		} else {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

func checkNew(e *edit, p *parcel) error {
	if p.copies() {
		return nil
	}
	for i, next := range p.entries {
		e.expectEntries(p.entries, i)
		if _, taken, err := e.findUnchanged(next.name); taken || err != nil {
			return cmp.Or(err, errTaken(next.name))
		}
	}
	return nil
}

// write stores as many records as fit one segment, and returns how many parcels its result is for.
func (w *writer) write(t *tail, parcels []*parcel) (int, error) {
	err := w.disk.failure()
	if p := parcels[0]; err == nil && t.room() < p.entries[p.written].recordBytes() {
		err = t.advance()
	}
	whole := 0
	for w.entries = w.entries[:0]; err == nil && whole < len(parcels); whole++ {
		p := parcels[whole]
		entries, ended := p.take(t.end, t.room())
		if w.entries = append(w.entries, entries...); !p.copies() {
			w.disk.churnBytes.Add(int64(len(ended) - endBytes))
		}
		if err = t.write(ended); p.written < len(p.entries) {
			break
		}
	}
	if err == nil {
		err = w.gathering.time(t.sync)
	}
	if err == nil {
		t.prepare()
		err = w.addToIndex(t)
	}
	if err != nil {
		return len(parcels), err
	}
	return whole, nil
}

func (w *writer) addToIndex(t *tail) error {
	// A run that has left memory is looked up, for which a table may have to be opened.
	err := w.index.add(w.entries, t.checkpoint, applyWritten)
	for transient(err) && w.index.fs.wait(time.After(roomPoll)) {
		err = w.index.add(w.entries, t.checkpoint, applyWritten)
	}
	if errors.As(err, new(lookupError)) && unreadable(err) {
		w.index.damaged(w.disk.suspect(err)) // The store must stop in any case, and this way it opens again if its disk works.
	}
	if err != nil {
		w.disk.fail(err) // a later checkpoint would pass these records by
	}
	return err
}

// applyWritten points a row to a record that has just been synced. A copy takes over the row of its original
// as that is now: it may have been trashed, or purged, while the copy was written.
func applyWritten(e *edit, written entry) error {
	before, _, err := e.findUnchanged(written.name)
	switch {
	case err != nil:
	case written.from == position{}:
		e.replace(written.name, before, written.place())
	case before.at == written.from:
		after := before
		after.at = written.at
		e.replace(written.name, before, after)
	}
	return err
}
