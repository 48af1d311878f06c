package client

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Outcome is the answer to a write that was applied.
type Outcome struct {
	// Version is the version that was made, or that a snapshot names. A write to a transaction makes none.
	Version uint64 `json:"version"`
	// Replayed is set if an earlier request with the same idempotency key made the version.
	Replayed bool `json:"replayed"`
	// Transaction is the ref of the transaction that took the write, or that was begun.
	Transaction string `json:"transaction,omitempty"`
	// SkippedBytes were not uploaded, since the namespace had them.
	SkippedBytes int64 `json:"skipped_bytes,omitempty"`
}

// write is one small request to a namespace's log, across all its attempts. It keeps rule 9: once an attempt
// is in doubt, only the log's record (an outcome, or a settled error) turns Unknown into anything else.
type write struct {
	client    *Client
	namespace string
	// advice says how to go on safely if the doubt cannot be ended.
	advice string
	// brief says that its answer should take no time to speak of.
	brief bool
	// removes says that the log's record is not enough. The gateway must also have told every replica.
	removes bool
	pending pending
	// send makes one attempt.
	send func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure
}

// run sends the write until it has an answer. It takes a new ID only when the old one can never be applied.
func (w *write) run(ctx context.Context) (Outcome, error) {
	r := w.client.near(w.namespace)
	r.brief = w.brief
	for {
		k, err := w.client.clock(ctx, w.namespace)
		if err != nil {
			return Outcome{}, err
		}
		id, deadline := k.mint(), r.deadline
		var out varvepb.Outcome
		f, doubt := w.resend(ctx, r, id, &out)
		if f != nil && doubt && !f.err.Settled {
			f = w.pending.note(w.client.settle(ctx, r, w.namespace, id, &out, f, w.advice))
			if w.removes && (f == nil || f.err.Code == NotFound) {
				if f, _ = w.resend(ctx, r, id, &out); f != nil && !f.err.Settled {
					return Outcome{}, w.pending.result(&failure{err: unknown(f.err, w.advice)})
				}
			}
		}
		if f == nil {
			return w.client.applied(w.namespace, id, &out), nil
		}
		// Whatever progress this ID made has come to nothing, and earns the next one no more time.
		r.deadline = deadline
		if !w.client.mayStartOver(w.namespace, f) || !r.again(ctx, f) {
			return Outcome{}, w.pending.result(f)
		}
	}
}

// resend repeats the request under one ID.
func (w *write) resend(ctx context.Context, r *retrier, id *varvepb.RequestId, out *varvepb.Outcome) (last *failure, doubt bool) {
	for {
		f := w.pending.note(r.try(func(gateway route) *failure { return w.send(gateway, id, out) }))
		r.record(ctx, f)
		if f == nil {
			return nil, false
		}
		last, doubt = telling(last, f), doubt || f.doubt
		// A request that the log is at work on need not be sent again: Settle waits for it.
		if f.doubt && f.working() {
			r.progressed()
			return f, doubt
		}
		if !f.passing() || f.err.Settled || f.err.StaleRequest {
			return f, doubt
		}
		if !doubt && f.answered && !hasTimeFor(ctx, time.Since(r.started)) || !r.again(ctx, f) {
			return last, doubt
		}
	}
}

// hasTimeFor reports whether the context would outlast a pause and another refusal as slow as the last.
// To be cut off in the middle of one would turn a plain refusal into Unknown.
func hasTimeFor(ctx context.Context, refusal time.Duration) bool {
	deadline, ok := ctx.Deadline()
	return !ok || time.Until(deadline) > refusal+refusal/4+2*maxBackoff
}

// settle asks the log what became of a request that is in doubt because of `cause`. It returns nil with
// the outcome, or the recorded error, or else Unknown.
func (c *Client) settle(ctx context.Context, r *retrier, namespace string, id *varvepb.RequestId, out *varvepb.Outcome,
	cause *failure, advice string,
) *failure {
	in := &varvepb.SettleRequest{Namespace: namespace, RequestId: id}
	f, _ := r.run(ctx, func(gateway route) *failure { return c.call(ctx, gateway, "Settle", in, out) })
	if f == nil || f.err.Settled || len(f.err.UnheardBy) > 0 {
		return f
	}
	if f.err.StaleRequest {
		c.clocks.forget(namespace)
	}
	doubt := unknown(cause.err, advice)
	doubt.RequestId = hex.EncodeToString(id.GetNonce())
	return &failure{err: doubt, doubt: true}
}

// mayStartOver reports whether f says that the ID is spent, while the request itself may yet succeed.
// An ID that the namespace's clock has outrun, or not reached, is no fault of the caller's: should there be no time
// to start over, that is reported as Unavailable.
func (c *Client) mayStartOver(namespace string, f *failure) bool {
	switch {
	case f.doubt:
		return false
	case f.err.StaleRequest:
		c.clocks.forget(namespace)
		if f.err.Code == Invalid || f.err.Code == Unknown {
			f.err.Code = Unavailable
		}
		return true
	}
	return f.err.Settled && f.passing()
}

func (c *Client) applied(namespace string, id *varvepb.RequestId, out *varvepb.Outcome) Outcome {
	if out.LoggedMs != 0 {
		c.clocks.hear(namespace, id.NamespaceId, out.LoggedMs)
	}
	return Outcome{Version: out.Version, Replayed: out.Replayed, Transaction: out.Transaction}
}

// change calls a method that is safe to repeat, but that has no request ID to settle.
func (c *Client) change(ctx context.Context, method string, in request, out reply, advice string) error {
	var p pending
	f, doubt := c.runChange(ctx, in, func(gateway route) *failure { return p.note(c.call(ctx, gateway, method, in, out)) })
	if f != nil && doubt && !f.err.Settled && p.last == nil {
		return unknown(f.err, advice)
	}
	return p.result(f)
}

// runChange runs the attempts at a change to the cluster's map. One that can be undone names the epoch that it was made at, so that
// no late copy does it again. It learns that from its first refusal.
func (c *Client) runChange(ctx context.Context, in request, attempt func(gateway route) *failure) (f *failure, doubt bool) {
	const maxRaces = 64
	var seen *uint64
	switch in := in.(type) {
	case *varvepb.DrainNodeRequest:
		seen = in.SeenEpoch
	case *varvepb.MaintainNodesRequest:
		seen = in.SeenEpoch
	case *varvepb.UpdateKeyRequest:
		seen = in.SeenEpoch
	case *varvepb.SetPublicRequest:
		seen = in.SeenEpoch
	case *varvepb.RotateKeyRequest:
		seen = in.SeenEpoch
	case *varvepb.PublishSnapshotRequest:
		seen = in.SeenEpoch
	case *varvepb.UnpublishSnapshotRequest:
		seen = in.SeenEpoch
	}
	for range maxRaces {
		var doubted bool
		f, doubted = c.anywhere().run(ctx, attempt)
		if doubt = doubt || doubted; f == nil || seen == nil || !f.err.StaleRequest {
			break
		}
		// An attempt that had an epoch may have been applied, and been undone since, or have ended with its namespace or node.
		if doubted && *seen != 0 {
			return &failure{err: errs.New(Conflict, "another change has been made since it was first sent")}, true
		}
		*seen = f.err.Head
	}
	return f, doubt
}

func invalid(format string, args ...any) error { return errs.New(Invalid, format, args...) }
