package client

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// soonestRenewal is within the shortest time for which a transaction may idle.
const soonestRenewal = 250 * time.Millisecond

// latestRenewal is within the 15 s after which one that writes looks abandoned, and holds its access key's other jobs to the cap.
const latestRenewal = 10 * time.Second

// Transaction is a handle on a transaction, which reads its own writes over its base and commits them at once.
// All its state is in the namespace's log, so any number of processes may use it, each with a handle of its own.
// Read it with the Client's methods, at its Address.
type Transaction struct {
	Namespace string `json:"namespace"`
	// Ref is such as "txn-8f3ak2q7", or a branch's name.
	Ref string `json:"ref"`
	// Base is the version that it began at. Only the handle from Begin has it.
	Base uint64 `json:"base"`
	// BranchID keeps Publish, Commit and Abort from a later branch of the same name. The handle from Begin has it, and ListBranches
	// gives it. If it is 0 they mean the last branch that was given the name, as reads always do, but the last two are Invalid
	// for a day after an earlier branch of that name has ended, unless the same Client made the open one.
	BranchID uint64 `json:"branch_id,omitempty"`

	client *Client
}

// BeginOptions shape a transaction.
type BeginOptions struct {
	// TTL is how long it may go unused: from a second to 30 days. 0 means the gateway's default.
	TTL time.Duration
	// Bytes is the most that it will upload, if that is known. The namespace then sets that much staging room aside, or
	// refuses at once. Without it, the youngest transaction fails with Full should the room run out.
	Bytes uint64
	// ReadOnly takes no writes, and only keeps its base from expiring. The base may then be any retained Ref.
	ReadOnly bool
	Ref      string
	Author   string
	// HoldsLater has a read-only one keep all later versions from expiring too.
	HoldsLater bool
	// Branch makes it a branch: a transaction with this name for its ref, which does not expire, and begins at any
	// retained Ref. It takes neither TTL nor Bytes. To commit it is to merge it, and to abort it is to delete it.
	Branch string
	// Key is the idempotency key that it will commit with. A job that runs again then begins where its first run did, and so asks for
	// the same changes. Once that version has expired, Begin is Invalid: see AlreadyCommitted.
	Key string
}

// Resolution says what becomes of the paths that another commit has changed since a transaction's base.
type Resolution string

const (
	// Ours makes them what the transaction sees there. One that it wrote on a condition is still a Conflict.
	Ours Resolution = "ours"
	// Theirs leaves them as the newest version has them.
	Theirs Resolution = "theirs"
)

// TransactionInfo describes a transaction that has not ended.
type TransactionInfo struct {
	Ref  string `json:"ref"`
	Base uint64 `json:"base"`
	// State is open, read-only or committing.
	State string `json:"state"`
	// Changes counts the paths written or deleted.
	Changes     uint64        `json:"changes"`
	StagedBytes uint64        `json:"staged_bytes"`
	TTL         time.Duration `json:"ttl_ns"`
	Idle        time.Duration `json:"idle_ns"`
	Began       time.Time     `json:"began,omitzero"`
	Author      string        `json:"author"`
	BranchID    uint64        `json:"branch_id,omitempty"`
	// MergeState is as in a Review.
	MergeState string `json:"merge_state,omitempty"`
}

// Begin opens a transaction.
func (c *Client) Begin(ctx context.Context, namespace string, options BeginOptions) (*Transaction, error) {
	if err := (Address{Namespace: namespace, Ref: options.Ref}).check(names.CheckPrefix); err != nil {
		return nil, err
	}
	if options.TTL < 0 {
		return nil, invalid("a transaction cannot idle for %v", options.TTL)
	}
	w := write{client: c, namespace: namespace, advice: "it is safe to begin another: one that nobody uses expires", brief: true}
	if options.Branch != "" {
		w.advice = "it is safe to repeat: if the branch was made, its name is then reported as taken"
	}
	var begun *varvepb.Outcome
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		begun = out // Settle answers into the same.
		return c.call(ctx, gateway, "BeginTransaction", &varvepb.BeginTransactionRequest{
			Namespace: namespace, TtlMs: encodeMs(options.TTL), RequestId: id, ReadOnly: options.ReadOnly, Ref: options.Ref, Author: options.Author,
			Bytes: options.Bytes, Branch: options.Branch, IdempotencyKey: options.Key, HoldsLater: options.HoldsLater,
		}, out)
	}
	outcome, err := w.run(ctx)
	if err != nil {
		return nil, err
	}
	if options.Branch != "" {
		c.branches.Store(branchName{namespace, options.Branch}, begun.GetBranchId())
	}
	return &Transaction{Namespace: namespace, Ref: outcome.Transaction, Base: outcome.Version, BranchID: begun.GetBranchId(), client: c}, nil
}

// Transaction returns a handle on a transaction or a branch that any process began. It asks the cluster nothing.
func (c *Client) Transaction(namespace, ref string) *Transaction {
	return &Transaction{Namespace: namespace, Ref: ref, client: c}
}

// ListTransactions returns those that have not ended, oldest first.
func (c *Client) ListTransactions(ctx context.Context, namespace string) ([]TransactionInfo, error) {
	return c.listTransactions(ctx, &varvepb.ListTransactionsRequest{Namespace: namespace})
}

// ListBranches returns a namespace's branches, oldest first.
func (c *Client) ListBranches(ctx context.Context, namespace string) ([]TransactionInfo, error) {
	return c.listTransactions(ctx, &varvepb.ListTransactionsRequest{Namespace: namespace, Branches: true})
}

// MayChange reports whether an address lies in a transaction or a branch, where files may change between two reads.
// Only the namespace can tell a branch's name from a snapshot's.
func (c *Client) MayChange(ctx context.Context, a Address) (bool, error) {
	if !names.IsName(a.Ref) {
		return a.InTransaction(), nil
	}
	var out varvepb.ListResponse
	err := c.query(ctx, c.near(a.Namespace), "List", &varvepb.ListRequest{Namespace: a.Namespace, Ref: a.Ref, Prefix: "/"}, &out)
	return out.Branch, err
}

func (c *Client) listTransactions(ctx context.Context, in *varvepb.ListTransactionsRequest) ([]TransactionInfo, error) {
	if err := names.CheckNamespace(in.Namespace); err != nil {
		return nil, err
	}
	list := []TransactionInfo{}
	for {
		var out varvepb.ListTransactionsResponse
		if err := c.query(ctx, c.near(in.Namespace), "ListTransactions", in, &out); err != nil {
			return nil, err
		}
		for _, t := range out.Transactions {
			list = append(list, decodeTransaction(t))
		}
		if out.Next == 0 {
			return list, nil
		}
		in.From = out.Next
	}
}

// transactionsOf returns some that include all of an author's. A gateway of the release before refuses to pick them out.
func (c *Client) transactionsOf(ctx context.Context, namespace, author string) ([]TransactionInfo, error) {
	list, err := c.listTransactions(ctx, &varvepb.ListTransactionsRequest{Namespace: namespace, Author: author})
	if Code(err) == Invalid {
		return c.ListTransactions(ctx, namespace)
	}
	return list, err
}

// Address returns where a path is read, or a prefix listed, inside the transaction.
func (t *Transaction) Address(path string) Address {
	return Address{Namespace: t.Namespace, Ref: t.Ref, Path: path}
}

func (t *Transaction) check() error {
	if !names.MayTakeWrites(t.Ref) {
		return invalid("%.80q is neither a branch's name nor a transaction's ref, such as txn-8f3ak2q7", t.Ref)
	}
	return t.Address("").check(names.CheckPrefix)
}

// Commit makes one version of all that the transaction has written, and waits however large that is. The
// first committer wins on each path: the loser gets a Conflict that lists them, and stays open. Write those again, or
// commit with OnConflict. One that has expired is NotFound. To commit it again after it has committed gives the same version,
// but once a branch's name has been given again, only with its BranchID.
// Of the options, Message, Author, Labels, Key, IfHead, IfState and OnConflict count.
func (t *Transaction) Commit(ctx context.Context, options PublishOptions) (outcome Outcome, err error) {
	if err := t.check(); err != nil {
		return Outcome{}, err
	}
	err = t.endMeant(ctx, func(branchID uint64) (err error) {
		outcome, err = t.commit(ctx, options, branchID)
		return err
	})
	return outcome, err
}

func (t *Transaction) commit(ctx context.Context, options PublishOptions, branchID uint64) (Outcome, error) {
	w := write{client: t.client, namespace: t.Namespace, advice: "commit it again: a transaction commits at most once"}
	if names.IsName(t.Ref) {
		w.advice = "merge it again: a branch is merged at most once"
	}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		in := &varvepb.CommitTransactionRequest{
			Namespace: t.Namespace, Transaction: t.Ref, BranchId: branchID, Options: options.encode(id), OnConflict: string(options.OnConflict),
			IfState: options.IfState,
		}
		return t.client.call(ctx, gateway, "CommitTransaction", in, out)
	}
	return w.run(ctx)
}

// Abort ends the transaction, and is safe to repeat. One that has committed is a Conflict.
func (t *Transaction) Abort(ctx context.Context) error {
	if err := t.check(); err != nil && !names.IsImplicit(t.Ref) {
		return err
	}
	in := &varvepb.TransactionRequest{Namespace: t.Namespace, Transaction: t.Ref}
	if names.IsName(t.Ref) {
		// A branch's name can be given again, so a late copy of this request must do nothing.
		return t.endMeant(ctx, func(branchID uint64) error {
			w := write{client: t.client, namespace: t.Namespace, advice: "it is safe to delete it again"}
			w.send = func(gateway route, id *varvepb.RequestId, _ *varvepb.Outcome) *failure {
				in.RequestId, in.BranchId = id, branchID
				return t.client.call(ctx, gateway, "AbortTransaction", in, &varvepb.AbortTransactionResponse{})
			}
			_, err := w.run(ctx)
			return err
		})
	}
	return t.client.change(ctx, "AbortTransaction", in, &varvepb.AbortTransactionResponse{}, "it is safe to abort it again")
}

// Renew starts the transaction's idle time afresh, as every read and write in it does.
func (t *Transaction) Renew(ctx context.Context) (TransactionInfo, error) {
	if err := t.check(); err != nil {
		return TransactionInfo{}, err
	}
	in := &varvepb.TransactionRequest{Namespace: t.Namespace, Transaction: t.Ref}
	var out varvepb.Transaction
	if err := t.client.query(ctx, t.client.near(t.Namespace), "RenewTransaction", in, &out); err != nil {
		return TransactionInfo{}, err
	}
	return decodeTransaction(&out), nil
}

// KeepAlive renews the transaction in the background, until stop is called or the context or the transaction ends.
func (t *Transaction) KeepAlive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for pause := soonestRenewal; names.IsTransaction(t.Ref) && sleep(ctx, pause); {
			info, err := t.Renew(ctx)
			if Code(err) == NotFound || Code(err) == Invalid {
				return
			}
			pause = max(soonestRenewal, info.TTL/4)
			if info.State != "read-only" {
				pause = min(pause, latestRenewal)
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

// awaitIdle waits while a transaction is at work on a large change, so that no upload is sent just to be
// refused. If it fails, the write that follows finds out why.
func (c *Client) awaitIdle(ctx context.Context, transaction Address) {
	in := &varvepb.ListRequest{Namespace: transaction.Namespace, Ref: transaction.Ref, Prefix: "/"} // A folder's key may ask that too.
	_ = c.query(ctx, c.near(in.Namespace), "List", in, &varvepb.ListResponse{})
}

func decodeTransaction(t *varvepb.Transaction) TransactionInfo {
	return TransactionInfo{
		Ref: t.Ref, Base: t.Base, State: t.State, Changes: t.Changes, StagedBytes: t.StagedBytes,
		TTL: decodeMs(t.TtlMs), Idle: decodeMs(t.IdleMs), Began: decodeTime(t.BeganUnixMs), Author: t.Author, BranchID: t.GetBranchId(), MergeState: t.MergeState,
	}
}
