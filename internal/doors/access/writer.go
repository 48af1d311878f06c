package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Writer is a caller at one write, whose changes may arrive over a long time.
type Writer struct {
	caller    Caller
	namespace string
	// limits is nil if the caller may write to the whole namespace. Else it has the grants that the write began with.
	limits []*varvepb.Grant
}

// BeginWrite returns an error unless the caller may write to some folder of a namespace.
func (c Caller) BeginWrite(ctx context.Context, namespace string) (Writer, error) {
	if err := c.Decide(ctx, Need{Right: Write, Namespace: namespace, Extent: AnyPath}); err != nil {
		return Writer{}, err
	}
	return c.WriterIn(namespace), nil
}

// WriterIn is BeginWrite for a caller who has been let in.
func (c Caller) WriterIn(namespace string) Writer {
	w := Writer{caller: c, namespace: namespace}
	if !c.Has(Write, namespace) {
		w.limits = append([]*varvepb.Grant{}, c.Parts(namespace)...)
	}
	return w
}

// Count adds a write to its namespace's traffic.
func (w Writer) Count(more Traffic) { w.caller.Count(w.namespace, more) }

// Limited reports whether the caller may write only to some folders.
func (w Writer) Limited() bool { return w.limits != nil }

// MayChange holds one change to the caller's limits: what it writes, and what it reads.
// The transaction is the one that it goes to, if any.
func (w Writer) MayChange(ctx context.Context, transaction string, change *varvepb.Change) error {
	if !w.Limited() {
		return nil
	}
	if err := w.caller.Decide(ctx, Need{Right: Write, Namespace: w.namespace, Path: change.GetPath()}); err != nil {
		return err
	}
	if err := w.caller.CheckRef(ctx, w.namespace, change.GetRestore().GetFromRef()); err != nil {
		return err
	}
	if err := w.caller.CheckRef(ctx, w.namespace, change.GetCopy().GetFromRef()); err != nil {
		return err
	}
	switch from := change.GetCopy(); {
	case from == nil:
		return nil
	case from.Move:
		return w.caller.Decide(ctx, Need{Right: Write, Namespace: w.namespace, Path: from.From})
	default:
		return w.caller.MayReadAt(ctx, w.namespace, cmp.Or(from.FromRef, transaction), from.From)
	}
}

// MaySkip is for a block that the caller names by its hash, in place of its bytes. A hash from a paper's manifest must not open
// another folder's file, so a limited key sends every byte.
func (w Writer) MaySkip() error {
	if !w.Limited() {
		return nil
	}
	refusal := errs.New(errs.Unavailable, "key %s is limited to folders, and so must send every block; nothing was applied", w.caller.name)
	refusal.SendBytes = true
	return refusal
}

// MayCommit asks again, since an upload can outlast its key, or a right that it has used.
func (w Writer) MayCommit(ctx context.Context) error {
	if !w.Limited() {
		return w.caller.May(ctx, Write, w.namespace)
	}
	for _, grant := range w.limits {
		if err := w.caller.Decide(ctx, Need{Right: grant.Right, Namespace: w.namespace, Ref: grant.Snapshot, Path: grant.Folder}); err != nil {
			return err
		}
	}
	return w.caller.Decide(ctx, Need{Right: Write, Namespace: w.namespace, Extent: AnyPath})
}

// IdempotencyKey returns the one that the log is to have. A limited key has its own, so that it can neither find out which jobs
// others have run, nor take a job's key before that does.
func (w Writer) IdempotencyKey(given string) string {
	if !w.Limited() || given == "" {
		return given
	}
	// The hash tells long ones apart, and keeps others from guessing their way into the key's own.
	return fmt.Sprintf("%.30s (of key %s, %.16x)", given, w.caller.name, sha256.Sum256([]byte(given)))
}

// Own gives a commit's options that idempotency key.
func (w Writer) Own(options *varvepb.CommitOptions) {
	if w.Limited() && options != nil {
		options.IdempotencyKey = w.IdempotencyKey(options.IdempotencyKey)
	}
}

// Screen takes out of a write's failure what a limited key may not know: the namespace's sizes, and paths beyond its limits.
func (w Writer) Screen(err error) error {
	if err == nil || !w.Limited() || w.caller.Sees(w.namespace) {
		return err
	}
	failure := errs.From(err, errs.Unknown)
	hidden := func(p *varvepb.PathVersion) bool { return !w.caller.Allows(ToRead(w.namespace, "", p.Path)) }
	switch {
	case failure.Code == errs.Full:
		failure = failure.CloneVT()
		failure.Message = fmt.Sprintf("there is no room for this in %s, whose admin can see why; nothing was applied", w.namespace)
	case failure.Code == errs.Overloaded:
		failure = failure.CloneVT()
		failure.Message = fmt.Sprintf("the cluster is too busy for this just now, or too much is open in the transactions of %s", w.namespace)
	case slices.ContainsFunc(failure.Paths, hidden):
		failure = failure.CloneVT()
		failure.Paths, failure.Message = slices.DeleteFunc(failure.Paths, hidden), "a file beyond this key's limits stands in the way"
	default:
		return w.caller.Screen(w.namespace, err)
	}
	return failure
}
