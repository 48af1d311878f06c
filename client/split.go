package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// What one write to a transaction may hold. A single change may have more blocks.
const (
	maxPartChanges     = 1000
	maxPartChangeBytes = 5 << 20
	maxPartBlocks      = 100_000
)

// Publish writes changes of any kind into the transaction, and makes no version. Conditions and sources are
// read as the transaction sees them. Message, Key and IfHead belong to Commit, and are refused here.
// All of it goes to one branch: that of the handle's BranchID, or else the one that has the name at the call.
//
// Up to 1,000 changes are one atomic write, or Invalid if they have over about 6 MiB of names and metadata, or 100,000 blocks.
// More changes, or one to a large folder among others, go in parts:
// deletes, then copies, moves and restores, then puts. That is refused beforehand if a part would read what
// an earlier one changed, or might write what that wrote. If a part fails after another has succeeded, the error is Unknown and says how far it got.
func (t *Transaction) Publish(ctx context.Context, changes []Change, options PublishOptions) (Outcome, error) {
	if err := cmp.Or(t.check(), checkCommit(t.Namespace, changes)); err != nil {
		return Outcome{}, err
	}
	if options.Message != "" || options.Key != "" || options.IfHead != nil || len(options.Labels) > 0 {
		return Outcome{}, invalid("a message, an idempotency key and a condition on the head belong to the transaction's commit, or the branch's merge")
	}
	t, err := t.Bind(ctx)
	if err != nil {
		return Outcome{}, err
	}
	ctx, options.Author = t.naming(ctx), ""
	return t.client.publishResumably(ctx, t.Address(""), changes, options, func(changes []Change, options PublishOptions) (Outcome, error) {
		return t.publish(ctx, changes, options)
	})
}

func (t *Transaction) publish(ctx context.Context, changes []Change, options PublishOptions) (Outcome, error) {
	fileBytes, _, once := measure(changes)
	if len(changes) <= maxPartChanges {
		// If the gateway finds it too large, it is refused whole, since parts would not be atomic.
		outcome, err := t.publishParts(ctx, [][]Change{changes}, options)
		if len(changes) == 1 || once || !errs.From(err, Unknown).GetSendAlone() || !slices.ContainsFunc(changes, isRecursive) {
			return outcome, err
		}
	}
	blockSize := int64(maxBlockBytes)
	if fileBytes < 0 || fileBytes > smallBytes {
		ns, err := t.client.GetNamespace(ctx, t.Namespace)
		if err != nil {
			return Outcome{}, err
		}
		blockSize = cmp.Or(int64(ns.Settings.BlockSize), blockSize)
	}
	parts := split(changes, blockSize)
	if err := checkApart(parts); err != nil {
		return Outcome{}, err
	}
	if len(parts) == 1 || !names.IsName(t.Ref) {
		return t.publishParts(ctx, parts, options)
	}
	outcome, err := t.publishParts(ctx, parts, options)
	if err != nil {
		return Outcome{}, err
	}
	// Below level 2, a cluster gives each part to the branch that has the name then.
	if after, err := t.Renew(ctx); err != nil || after.BranchID != t.BranchID {
		return Outcome{}, errs.New(Unknown, "%s may hold only part of the write: that went in parts, and the branch "+
			"has been merged or deleted meanwhile, or cannot be asked; write it all again", t.Ref)
	}
	return outcome, nil
}

func (t *Transaction) publishParts(ctx context.Context, parts [][]Change, options PublishOptions) (Outcome, error) {
	total, written := Outcome{Transaction: t.Ref}, 0
	var sentBefore int64
	for i, part := range parts {
		if i > 0 && parts[i-1][0].recursive {
			t.client.awaitIdle(ctx, t.Address(""))
		}
		var sentNow int64
		counted := options
		if options.Progress != nil {
			counted.Progress = func(sent int64) { sentNow = sent; options.Progress(sentBefore + sent) }
		}
		outcome, err := t.client.publish(ctx, t.Address(""), part, counted)
		if err != nil {
			return Outcome{}, t.partial(err, written)
		}
		total.SkippedBytes, written, sentBefore = total.SkippedBytes+outcome.SkippedBytes, written+len(part), sentBefore+sentNow
	}
	return total, nil
}

// partial makes the failure of a later part Unknown, since every other code promises that nothing was applied.
func (t *Transaction) partial(err error, written int) error {
	if written == 0 {
		return err
	}
	cause := errs.From(err, Unknown)
	e := errs.New(Unknown, "part of the write is in %s: it took %d of the changes, and then the next part failed (%s: %s); "+
		"do not commit it as it is: write the rest, or abort it",
		t.Ref, written, cause.Code, strings.TrimSuffix(cause.Message, "; nothing was applied"))
	e.Paths = cause.Paths
	return e
}

// fitting returns how many of the first changes one write can hold, which is at least one.
func fitting(changes []Change, blockSize int64) int {
	var changeBytes, blocks int64
	for i := range changes {
		changeBytes += changes[i].encodedBytes()
		blocks += (max(changes[i].source.size, 0) + blockSize - 1) / blockSize
		if i == maxPartChanges || changeBytes > maxPartChangeBytes || i > 0 && blocks > maxPartBlocks {
			return max(i, 1)
		}
	}
	return len(changes)
}

// split cuts changes into parts, with each recursive change alone. Deletes come first, so that a write wins over one.
func split(changes []Change, blockSize int64) (parts [][]Change) {
	order := func(a, b Change) int { return a.turn() - b.turn() }
	if !slices.IsSortedFunc(changes, order) {
		changes = slices.Clone(changes)
		slices.SortStableFunc(changes, order)
	}
	for len(changes) > 0 {
		n := fitting(changes, blockSize)
		if i := slices.IndexFunc(changes[:n], isRecursive); i >= 0 {
			n = max(i, 1)
		}
		parts, changes = append(parts, changes[:n]), changes[n:]
	}
	return parts
}

func isRecursive(change Change) bool { return change.recursive }

func (c *Change) turn() int {
	switch c.op {
	case opDelete:
		return 0
	case opPut:
		return 2
	}
	return 1
}

// checkApart refuses parts that would not mean what the whole does, in which every change reads the files
// as they were before it, and no path is written twice.
func checkApart(parts [][]Change) error {
	changed, written, filled := footprint{}, map[string]bool{}, footprint{}
	for _, part := range parts {
		for i := range part {
			c := &part[i]
			readsSource := (c.op == opCopy || c.op == opMove) && c.fromRef == ""
			readsPath := c.hasIfVersion || c.op == opDelete && !c.missingOK
			// A restore changes only what differs, and so reads its folder. Which paths a folder's change writes is not known here.
			overwrites := c.op == opRestore && changed.meets(c.path) || c.op != opDelete && filled.meets(c.path)
			if c.op != opDelete && !c.recursive && written[c.path] {
				return invalid("the write has %q twice", c.path)
			}
			if readsSource && changed.meets(c.from) || readsPath && changed.meets(c.path) || overwrites {
				return invalid("the write is too large to be atomic, and its change of %q depends on a path that another changes; "+
					"make them separate writes, in the order that you mean", c.path)
			}
			if c.op != opDelete && !c.recursive {
				written[c.path] = true
			}
		}
		for i := range part {
			if changed.add(part[i].path); part[i].op == opMove {
				changed.add(part[i].from)
			}
			if part[i].op != opDelete {
				filled.add(part[i].path)
			}
		}
	}
	return nil
}

// footprint holds files and whole folders as true, and the folders above them as false.
type footprint map[string]bool

func (f footprint) add(path string) {
	for _, folder := range foldersAbove(path) {
		if !f[folder] {
			f[folder] = false
		}
	}
	f[path] = true
}

// meets reports whether a file or folder has anything in common with the footprint.
func (f footprint) meets(path string) bool {
	_, found := f[path]
	return found || slices.ContainsFunc(foldersAbove(path), func(folder string) bool { return f[folder] })
}

func foldersAbove(path string) []string {
	folders := []string{""}
	for i := range len(path) - 1 {
		if path[i] == '/' {
			folders = append(folders, path[:i+1])
		}
	}
	return folders
}
