package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

func (o *operation) publish(ctx context.Context) {
	g, n := o.group, o.namespace
	if o.happens(g.Abandon) {
		o.abandon(ctx)
		return
	}
	condition := g.Condition
	if !o.abilities.Versioned {
		condition = workload.NoCondition
	}
	writes := o.drawFiles(make([]ledger.Write, 0, usualFiles))
	commit, request := n.Begin(o.last, writes, condition)
	request.Protection = o.protection()
	if o.happens(g.Resend) {
		request.Key = fmt.Sprintf("%s%d-%d", o.tag, o.Part, commit.Serial)
	}
	outcome, err := o.commit(ctx, commit, request)
	if err != nil {
		return
	}
	o.duplicates.offer(o.index, writes, o.random)
	if request.Key != "" {
		o.resend(ctx, request, outcome)
	}
}

// abandon uploads as a publish would, and leaves its transaction to expire. Its content may be published
// later as a duplicate, which then races the collector.
func (o *operation) abandon(ctx context.Context) {
	if !o.abilities.Transactions {
		o.skip(ctx)
		return
	}
	writes := o.drawFiles(nil)
	request := o.namespace.Abandon(writes)
	request.Protection, request.TTL = o.protection(), time.Duration(o.group.AbandonTTLS*float64(time.Second))
	bounded, cancel := context.WithTimeout(ctx, o.timeout(request.Bytes()))
	defer cancel()
	if err := o.conn.Abandon(bounded, request); err != nil {
		o.finish(ctx, time.Now(), 0, err)
		return
	}
	o.group.recorder.Record(o.due, time.Now(), report.Abandoned, 0)
	o.duplicates.offer(o.index, writes, o.random)
}

func (o *operation) protection() string {
	if o.group.Protection == "default" {
		return ""
	}
	return o.group.Protection
}

func (o *operation) drawFiles(writes []ledger.Write) []ledger.Write {
	files, common := o.files(), 0
	for range files {
		if o.happens(o.group.NewPaths) {
			writes = append(writes, ledger.Write{Key: o.ledger.NewPath(o.slots(1)[0]), Content: o.drawContent()})
		} else {
			common++
		}
	}
	for _, slot := range o.slots(common) {
		writes = append(writes, ledger.Write{Key: workload.Key{Slot: slot}, Content: o.drawContent()})
	}
	return writes
}

func (o *operation) drawContent() content.Content {
	if o.happens(o.group.DuplicateContent) {
		if c, ok := o.duplicates.draw(o.index, o.group.Size, o.random); ok {
			return c
		}
	}
	return content.Content{Seed: content.Mix(o.meeting.secret, o.random.Uint64()), Size: o.group.Size.Draw(o.random)}
}

func (o *operation) copyOrDelete(ctx context.Context) {
	writes := make([]ledger.Write, 0, usualFiles)
	for _, slot := range o.slots(o.files()) {
		if o.group.Op == workload.Copy {
			writes = append(writes, ledger.Write{Key: o.ledger.NewPath(slot), Copy: true})
		} else {
			writes = append(writes, ledger.Write{Key: workload.Key{Slot: slot}, Delete: true})
		}
	}
	commit, request := o.namespace.Begin(o.last, writes, workload.NoCondition)
	_, _ = o.commit(ctx, commit, request) // it has been recorded, and nothing follows
}

// commit sends a commit, and tells the ledger and the report how it ended.
func (o *operation) commit(ctx context.Context, commit *ledger.Commit, request *target.Commit) (target.Outcome, error) {
	o.last = commit
	outcome, err := o.send(ctx, request)
	ended := time.Now()
	o.namespace.End(commit, outcome, err)
	o.finish(ctx, ended, request.Bytes(), err)
	return outcome, err
}

func (o *operation) send(ctx context.Context, request *target.Commit) (target.Outcome, error) {
	ctx = o.limiter.begin(ctx, o.timeout(request.Bytes()))
	defer o.limiter.end()
	return o.conn.Commit(ctx, request)
}

// resend repeats an acknowledged publish, as a job would that had lost the answer. It is one more operation, due at once.
func (o *operation) resend(ctx context.Context, request *target.Commit, first target.Outcome) {
	o.due, o.last = time.Now(), nil // If this is left in doubt, the request may still be in use.
	if !o.abilities.Versioned {
		o.group.recorder.Record(o.due, o.due, report.Skipped, 0)
		return
	}
	second, err := o.send(ctx, request)
	switch {
	case !o.namespace.Resent(first, second, err):
		o.finish(ctx, time.Now(), 0, ledger.ErrWrong)
	case err != nil:
		o.finish(ctx, time.Now(), 0, err)
	default:
		o.group.recorder.Record(o.due, time.Now(), report.Replay, 0)
	}
}

const maxDuplicatesPerNamespace = 4096

// duplicates keeps a uniform sample of all that has been published in each namespace, overwritten since or not.
// Equal bytes in two namespaces are never shared, so they would be no duplicate.
type duplicates struct {
	mu sync.Mutex
	// kept is nil if no group draws from it.
	kept    [][]content.Content
	offered []int64
}

func newDuplicates(w *workload.Workload) *duplicates {
	for _, g := range w.Groups {
		if g.DuplicateContent > 0 {
			return &duplicates{kept: make([][]content.Content, w.Namespaces), offered: make([]int64, w.Namespaces)}
		}
	}
	return &duplicates{}
}

func (d *duplicates) offer(namespace int, writes []ledger.Write, random *rand.Rand) {
	if d.kept == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range writes {
		d.offered[namespace]++
		if len(d.kept[namespace]) < maxDuplicatesPerNamespace {
			d.kept[namespace] = append(d.kept[namespace], w.Content)
		} else if i := random.Int64N(d.offered[namespace]); i < maxDuplicatesPerNamespace {
			d.kept[namespace][i] = w.Content
		}
	}
}

// draw returns earlier content of a size that the group could have drawn itself, if it finds any.
func (d *duplicates) draw(namespace int, size *workload.Amount, random *rand.Rand) (content.Content, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	kept := d.kept[namespace]
	if len(kept) == 0 {
		return content.Content{}, false
	}
	first := random.IntN(len(kept))
	for i := range kept {
		if c := kept[(first+i)%len(kept)]; size.Min() <= c.Size && c.Size <= size.Max() {
			return c, true
		}
	}
	return content.Content{}, false
}
