package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
)

// An entry whose packs are stored waits a beat for the rest of its batch, to share its messages and syncs, but within these bounds.
const leastCompanyWait, longestCompanyWait = 2 * time.Millisecond, 20 * time.Millisecond

// departure is a batch on its way from the stores to the logs. Its entries leave together, unless some wait for a store: those
// hold up no others, whose receipts would grow old meanwhile.
type departure struct {
	*batcher
	began    time.Time
	answered sync.Once

	gate    sync.Mutex
	entries []*entry
	// timeout runs from when the first entry could leave. Once it has, each of the others leaves as soon as it can.
	timeout *time.Timer
	apart   bool
}

// send makes the bytes durable, and then proposes the entries. It does not wait for the logs, so a namespace
// without a leader holds up no other.
func (b *batcher) send(batch []*member) {
	if len(batch) == 0 {
		return
	}
	d, unwritten := &departure{batcher: b, began: time.Now(), entries: entriesOf(batch)}, make([]*packs.Unwritten, 0, len(batch))
	for _, m := range batch {
		b.pl.records.Stages.Note(stages.WriteBeat, d.began.Sub(m.joined))
	}
	for _, e := range d.entries {
		unwritten = e.pack(unwritten)
	}
	d.consider()
	b.pl.packs.WriteEach(context.Background(), unwritten, d.consider)
	for _, u := range unwritten {
		recycle.Put(u.Data)
	}
}

// consider follows the end of any pack's write.
func (d *departure) consider() {
	d.gate.Lock()
	defer d.gate.Unlock()
	stored := 0
	for _, e := range d.entries {
		if e.stored() {
			stored++
		}
	}
	switch {
	case stored == 0:
	case d.apart || stored == len(d.entries):
		d.leave()
	case d.timeout == nil:
		d.timeout = time.AfterFunc(d.companyWait(), func() {
			d.gate.Lock()
			defer d.gate.Unlock()
			d.leave()
		})
	}
}

func (b *batcher) companyWait() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return min(max(b.beatLength(), leastCompanyWait), longestCompanyWait)
}

// leave proposes the entries whose packs are stored.
func (d *departure) leave() {
	first, next := !d.apart, time.Duration(0)
	d.apart = true
	if d.timeout != nil {
		d.timeout.Stop()
	}
	if first {
		if slices.ContainsFunc(d.entries, (*entry).hasReceipts) {
			d.noteRound(&d.stores, d.began)
		}
		for _, m := range d.takeThoseWithoutBytes() {
			d.pl.noteSince(stages.WriteBeat, m.joined, 1)
			d.entries = addLate(d.entries, m)
		}
		next = d.nextBatchWithin()
	}
	left := time.Now()
	noteRound := func() { d.answered.Do(func() { d.noteRound(&d.logs, left) }) }
	d.pl.net.Together(func() {
		if first {
			d.pl.namespaces.SendQueries(next)
		}
		d.entries = slices.DeleteFunc(d.entries, func(e *entry) bool {
			stored := e.stored()
			if stored {
				d.pl.noteSince(stages.WriteStore, d.began, e.uploads())
				e.propose(d.pl, noteRound)
			}
			return stored
		})
	})
}
