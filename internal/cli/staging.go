package cli

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A plan of many steps is not one request, which would need them all in memory and begin again after each fault. It is written
// into a transaction, a part at a time, and that is committed. An idempotency key compares the same either way (journal 424).
// Its bytes go to a second transaction, which a repeat takes over, as it does for a smaller upload.

const (
	// A part is as much as one write to a transaction holds.
	partChanges, partBlocks = 1000, 50_000
	partsAtOnce             = 6
	// heldBytes is the least that is worth a holder's extra requests.
	heldBytes    = 32 << 20
	abortTimeout = 5 * time.Second
	// changesLife is how long the transaction with the changes outlasts a command that is killed. A repeat has no use for it.
	changesLife = 5 * time.Minute
)

// publishPlan makes one version of a plan's steps, or writes them into the address's transaction or branch.
func (a *app) publishPlan(ctx context.Context, c *client.Client, to client.Address, p *plan, changeOf func(step) client.Change, f *commitFlags) (client.Outcome, error) {
	if p.few() {
		return a.publish(ctx, c, to, batch{converted(converted(p.held, writtenStep.step), changeOf), p.bytes}, f)
	}
	ns, err := c.GetNamespace(ctx, to.Namespace)
	if err != nil {
		return client.Outcome{}, err
	}
	s := &stager{plan: p, flags: f, changeOf: changeOf, blockBytes: int64(ns.Settings.BlockSize), bar: a.startProgress("publishing")}
	defer s.bar.finish()
	s.bar.total.Store(p.bytes)
	s.name = uploadName(authorOr(f.options.Author), to)
	if to.Ref == "" {
		return s.commitWithHolder(ctx, c, to.Namespace)
	}
	t := c.Transaction(to.Namespace, to.Ref)
	t.BranchID = f.branchID
	return s.writeInto(ctx, t)
}

type stager struct {
	plan       *plan
	flags      *commitFlags
	changeOf   func(step) client.Change
	blockBytes int64
	// name is the same for a repeat. Each transaction adds to it, so that no upload takes another's for its own, and aborts it.
	name string
	bar  *progress
	// holder is nil if the bytes go with the changes.
	holder *client.Transaction

	skippedBytes atomic.Int64
	// written is set once some part is in the transaction, or may be.
	written atomic.Bool
}

// commitWithHolder leaves the holder behind after a failure, for a repeat to find.
func (s *stager) commitWithHolder(ctx context.Context, c *client.Client, namespace string) (_ client.Outcome, err error) {
	if s.flags.sendAll || s.plan.bytes < heldBytes {
		return s.commit(ctx, c, namespace)
	}
	s.holder, err = c.Holder(ctx, namespace, s.name)
	if err != nil {
		return client.Outcome{}, unapplied(err)
	}
	defer s.holder.KeepAlive(ctx)()
	outcome, err := s.commit(ctx, c, namespace)
	if err == nil {
		abort(ctx, s.holder)
	}
	return outcome, err
}

func abort(ctx context.Context, t *client.Transaction) {
	brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_ = t.Abort(brief) // Otherwise it expires.
}

func (s *stager) commit(ctx context.Context, c *client.Client, namespace string) (client.Outcome, error) {
	options := s.flags.options
	t, err := c.Begin(ctx, namespace, client.BeginOptions{Author: s.name + " all", TTL: changesLife, Key: options.Key})
	if client.AlreadyCommitted(err) != 0 {
		// The first run's base has expired. The commit still tells whether this is the same job.
		t, err = c.Begin(ctx, namespace, client.BeginOptions{Author: s.name + " all", TTL: changesLife})
	}
	if err != nil {
		return client.Outcome{}, unapplied(err)
	}
	defer t.KeepAlive(ctx)()
	var outcome client.Outcome
	err = unapplied(s.writeParts(ctx, t))
	if err == nil {
		// As in any commit, only a change with a condition loses to another writer.
		options.Author, options.OnConflict, options.Protection = authorOr(options.Author), client.Ours, ""
		outcome, err = t.Commit(ctx, options)
		outcome.SkippedBytes, outcome.Transaction = s.skippedBytes.Load(), ""
	}
	switch client.Code(err) {
	case client.Unknown:
		cause, _, _ := strings.Cut(messageOf(err), "; commit it again")
		return client.Outcome{}, errs.New(errs.Unknown, "%s; `varve txn commit %s` says which, and finishes it if need be", cause, t.Address(""))
	case "":
		return outcome, nil
	}
	abort(ctx, t)
	failure := errs.From(err, errs.Unavailable)
	failure.Message = strings.TrimSuffix(failure.Message, "; "+t.Ref+" stays open, with all that it holds")
	return client.Outcome{}, failure
}

// unapplied is for the failure of a write to a transaction that nobody will commit.
func unapplied(err error) error {
	if client.Code(err) == client.Unknown {
		return errs.New(errs.Unavailable, "a part of the upload got no answer; nothing was applied")
	}
	return err
}

func (s *stager) writeInto(ctx context.Context, t *client.Transaction) (client.Outcome, error) {
	if o := s.flags.options; o.Message != "" || o.Key != "" || o.IfHead != nil || len(o.Labels) > 0 {
		return client.Outcome{}, invalid("a message, labels, an idempotency key and a condition on the head belong to the transaction's commit, or the branch's merge")
	}
	defer t.KeepAlive(ctx)()
	err := s.writeParts(ctx, t)
	if err != nil && s.written.Load() {
		// Every other code promises that nothing was applied.
		partial := errs.New(errs.Unknown, "part of the write may be in %s, and then another part failed (%s: %s); do not commit it as it is: write the rest, or abort it",
			t.Ref, client.Code(err), strings.TrimSuffix(messageOf(err), "; nothing was applied"))
		partial.Paths = errs.From(err, errs.Unknown).Paths
		return client.Outcome{}, partial
	}
	return client.Outcome{Transaction: t.Ref, SkippedBytes: s.skippedBytes.Load()}, err
}

func (s *stager) writeParts(ctx context.Context, t *client.Transaction) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	var part []step
	var blocks int64
	send := func() {
		steps := part
		group.Go(func() error { return s.writePart(ctx, t, steps) })
		part, blocks = nil, 0
	}
	for next, err := range s.plan.steps() {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, interrupted(ctx))
		}
		more := (next.size + s.blockBytes - 1) / s.blockBytes
		if len(part) == partChanges || len(part) > 0 && blocks+more > partBlocks {
			send()
		}
		part, blocks = append(part, next), blocks+more
	}
	send()
	return group.Wait()
}

// writePart hashes even small files first, so that a repeat finds them stored.
func (s *stager) writePart(ctx context.Context, t *client.Transaction, steps []step) error {
	options := client.PublishOptions{Protection: s.flags.options.Protection, SkipKnown: !s.flags.sendAll, Holder: s.holder}
	options.ResumeAs = fmt.Sprintf("%s %08x", s.name, crc32.ChecksumIEEE([]byte(steps[0].path)))
	if options.SkipKnown {
		if err := hashAll(ctx, steps, s.blockBytes); err != nil {
			return err
		}
	}
	var counted atomic.Int64
	options.Progress = func(sent int64) { s.bar.done.Add(sent - counted.Swap(sent)) }
	outcome, err := t.Publish(ctx, converted(steps, func(each step) client.Change { return s.flags.conditional(s.changeOf(each)) }), options)
	if err == nil || client.Code(err) == client.Unknown {
		s.written.Store(true)
	}
	s.skippedBytes.Add(outcome.SkippedBytes)
	s.bar.done.Add(outcome.SkippedBytes)
	return err
}

// hashAll gives its blocks to each file that has none.
func hashAll(ctx context.Context, steps []step, blockBytes int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for i := range steps {
		if file := &steps[i]; !file.deletes && file.blocks == nil {
			group.Go(func() (err error) {
				file.blocks, err = file.source().Blocks(ctx, blockBytes)
				return file.explain(err)
			})
		}
	}
	return group.Wait()
}

// explain names the file in the failure to read it, if there was one.
func (f localFile) explain(err error) error {
	if err == nil {
		return nil
	}
	return errs.New(client.Code(err), "cannot read %q: %s", f.name, messageOf(err))
}

// healFrom offers a plan's files for the lost ones that are cut unevenly.
func (a *app) healFrom(ctx context.Context, c *client.Client, namespace string, p *plan, f *commitFlags) error {
	for chunk, err := range p.chunks() {
		if err == nil {
			err = a.healParts(ctx, c, namespace, converted(chunk, step.source), f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
