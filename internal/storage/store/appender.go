package store

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	maxQueuedRecords = 16 << 10
	maxQueuedBytes   = 64 << 20
	// maxBatchBytes keeps the first record of a batch from waiting long for the last.
	maxBatchBytes = 2 << 20
	// No disk takes pressedBytes in roomyFor.
	roomyFor = 50 * time.Millisecond
)

// pending is a record on its way into the log. done gets nil once it is synced and in the index.
type pending struct {
	header
	sums, data         []byte
	from               position // of the original, if this is a copy
	makesRoom, lasting bool
	stored             bool // by the time of done
	done               func(error)
}

// appender is the one goroutine that writes the log. It takes whatever waits, and syncs once for all of it.
type appender struct {
	disk        *disk
	index       *index
	queue       chan []*pending
	errands     chan func(*tails)
	queuedBytes atomic.Int64
	stopped     chan struct{}

	// together runs the sending of a sync's receipts, so that they leave at once.
	together atomic.Pointer[func(func())]

	tails *tails
	// roomyAt is when the disk was last found far from full.
	roomyAt time.Time
	novelty *novelty
	records []byte
	entries []entry
}

func startAppender(d *disk, x *index, last segmentID) *appender {
	a := &appender{
		disk: d, index: x, queue: make(chan []*pending, maxQueuedRecords), stopped: make(chan struct{}),
		errands: make(chan func(*tails)), novelty: newNovelty(x), tails: newTails(d, last),
	}
	a.together.Store(new(func(send func()) { send() }))
	go a.run()
	return a
}

// add never blocks. The records share a batch. The caller holds the claim on each name until done.
func (a *appender) add(records ...*pending) {
	bytes := 0
	for _, p := range records {
		bytes += len(p.data)
	}
	if a.queuedBytes.Add(int64(bytes)) <= maxQueuedBytes {
		select {
		case a.queue <- records:
			return
		default:
		}
	}
	for _, p := range records {
		a.finish(p, errs.New(errs.Overloaded, "too many shards wait for the store's disk"))
	}
}

func (a *appender) finish(p *pending, err error) {
	a.queuedBytes.Add(-int64(len(p.data)))
	p.stored = err == nil
	p.done(err)
}

func (a *appender) stop() {
	close(a.queue)
	<-a.stopped
}

// inTurn runs errand between two batches, and waits for it.
func (a *appender) inTurn(errand func(*tails)) {
	done := make(chan struct{})
	a.errands <- func(t *tails) {
		defer close(done)
		errand(t)
	}
	<-done
}

func (a *appender) run() {
	defer close(a.stopped)
	defer a.tails.close()
	var batch []*pending
	for {
		select {
		case errand := <-a.errands:
			errand(a.tails)
		case first, open := <-a.queue:
			if !open {
				return
			}
			batch = a.writeBatch(append(batch[:0], first...))
			clear(batch)
		}
	}
}

// writeBatch adds whatever waits to a batch, and finishes them all.
func (a *appender) writeBatch(batch []*pending) []*pending {
	bytes := 0
	for counted := 0; counted < len(batch); counted++ {
		bytes += batch[counted].recordBytes()
		if counted == len(batch)-1 && bytes < maxBatchBytes && len(a.queue) > 0 {
			batch = append(batch, <-a.queue...)
		}
	}
	young, lasting := batch[:0], []*pending(nil)
	for _, p := range a.sift(batch, bytes) {
		if p.lasting || p.isCopy() {
			lasting = append(lasting, p)
		} else {
			young = append(young, p)
		}
	}
	a.writeAll(&a.tails.young, young)
	// A start must meet a record before its copy.
	if t := &a.tails.lasting; slices.ContainsFunc(lasting, func(p *pending) bool { return p.from.segment > t.end.segment }) {
		t.closeSegment()
	}
	a.writeAll(&a.tails.lasting, lasting)
	return batch
}

func (a *appender) writeAll(t *tail, records []*pending) {
	for len(records) > 0 {
		n, err := a.write(t, records)
		written := records[:n]
		(*a.together.Load())(func() {
			for _, p := range written {
				a.finish(p, coded(err))
			}
		})
		records = records[n:]
	}
}

func (p *pending) isCopy() bool { return p.from != position{} }

// admit measures a disk that is far from full only now and then, since that costs as much as a small write.
func (a *appender) admit(bytes int) error {
	if time.Since(a.roomyAt) >= roomyFor {
		free, err := a.disk.freeBytes()
		if err != nil || free < int64(bytes) {
			return a.disk.admit(bytes)
		}
		if free > pressedBytes {
			a.roomyAt = time.Now()
		}
	}
	return a.disk.writable()
}

// sift finishes the records that are not to be written, and returns the others. A copy may use the disk's
// reserve, since it is how room is made.
func (a *appender) sift(batch []*pending, batchBytes int) []*pending {
	refusal := a.admit(batchBytes)
	f := a.index.finder()
	defer f.close()
	wanted := batch[:0]
	for _, p := range batch {
		var err error
		switch {
		case p.isCopy():
		case p.makesRoom && refusal != nil:
			err = cmp.Or(a.checkNew(&f, p.name), a.disk.admitShards(batchBytes, true))
		default:
			err = cmp.Or(a.checkNew(&f, p.name), refusal)
		}
		if err != nil {
			a.finish(p, err)
		} else {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

func (a *appender) checkNew(f *finder, name block.ShardName) error {
	if a.novelty.certain(name) {
		return nil
	}
	_, taken, err := f.find(name)
	if taken {
		return errTaken(name)
	}
	return err
}

// write stores as many records as fit one segment, and returns how many its result is for.
func (a *appender) write(t *tail, batch []*pending) (int, error) {
	if err := a.disk.failure(); err != nil {
		return len(batch), err
	}
	if t.room() < batch[0].recordBytes() {
		if err := t.advance(); err != nil {
			return len(batch), err
		}
	}
	a.records, a.entries = a.records[:0], a.entries[:0]
	for _, p := range batch {
		if len(a.records)+p.recordBytes() > t.room() {
			break
		}
		at := position{t.end.segment, t.end.offset + uint32(len(a.records))}
		a.entries = append(a.entries, entry{header: p.header, at: at, from: p.from})
		if !p.isCopy() {
			a.disk.churnBytes.Add(int64(p.recordBytes()))
		}
		a.records = append(append(p.append(a.records, at), p.sums...), p.data...)
	}
	a.records = append(a.records, make([]byte, endBytes)...)
	if err := t.write(a.records); err != nil {
		return len(a.entries), err
	}
	if t == &a.tails.young {
		t.prepare()
	}
	// A copy looks its original up, for which a table may have to be opened.
	err := a.index.add(a.entries, t.checkpoint(), applyWritten)
	for transient(err) && a.index.fs.wait(time.After(roomPoll)) {
		err = a.index.add(a.entries, t.checkpoint(), applyWritten)
	}
	if errors.As(err, new(lookupError)) && unreadable(err) {
		a.index.damaged(a.disk.suspect(err)) // The store must stop in any case, and this way it opens again if its disk works.
	}
	if err != nil {
		a.disk.fail(err) // a later checkpoint would pass these records by
	}
	return len(a.entries), err
}

// applyWritten points a row to a record that has just been synced. A copy takes over the row of its original
// as that is now: it may have been trashed, or purged, while the copy was written.
func applyWritten(e *edit, written entry) error {
	if written.from == (position{}) {
		e.replace(written.name, place{}, written.place())
		return nil
	}
	before, _, err := e.find(written.name)
	if err == nil && before.at == written.from {
		after := before
		after.at = written.at
		e.replace(written.name, before, after)
	}
	return err
}
