package commit

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// clockLife spares most requests without an ID, as all of S3's are, a round trip. A clock is then off by no more than this,
// which is far less than an ID's birth may be.
const clockLife = 10 * time.Second

// clock is a namespace's logged time, on which the IDs of the gateway's own requests are born.
type clock struct {
	namespace, loggedMs uint64
	heard               time.Time
	// era is the namespace's then. An old group may have run on beside its recovery, and so be ahead of it.
	era uint32
}

func (pl *Pipeline) readClock(ctx context.Context, ns *clusterpb.Namespace) (*clock, error) {
	if known, ok := pl.clocks.Load(ns.Id); ok && known.(*clock).era == ns.Era && time.Since(known.(*clock).heard) < clockLife {
		return known.(*clock), nil
	}
	answer, err := pl.namespaces.Ask(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	c := &clock{ns.Id, answer.GetDescription().GetLoggedMs(), time.Now(), ns.Era}
	if err == nil {
		pl.clocks.Store(ns.Id, c)
	}
	return c, err
}

func (c *clock) mint() *varvepb.RequestId {
	nonce := make([]byte, requests.NonceBytes)
	rand.Read(nonce)
	return &varvepb.RequestId{NamespaceId: c.namespace, BirthMs: c.loggedMs + uint64(time.Since(c.heard).Milliseconds()), Nonce: nonce}
}

// request is one write to a namespace's log, across all the gateway's attempts at it (rule 9).
type request struct {
	pl *Pipeline
	ns *clusterpb.Namespace
	id *varvepb.RequestId
	// askable is set if the client knows the ID, and so can ask again.
	askable bool
	// writeName, if its client gives one, outlasts the ID.
	writeName []byte
	doubt     route.Doubt
	// evidence is what the command that it proposes rests on, or nil.
	evidence *route.Evidence
	// mayHaveLosses is what the namespace has said with the request's outcome.
	mayHaveLosses bool
}

func (pl *Pipeline) newRequest(ctx context.Context, ns *clusterpb.Namespace, id *varvepb.RequestId) (*request, error) {
	r := &request{}
	return r, r.begin(ctx, pl, ns, id)
}

// begin checks the ID that a request came with, or makes one up.
func (r *request) begin(ctx context.Context, pl *Pipeline, ns *clusterpb.Namespace, id *varvepb.RequestId) error {
	*r = (request{pl: pl, ns: ns, id: id, askable: id != nil})
	switch {
	case id == nil:
		clock, err := pl.readClock(ctx, ns)
		r.id = clock.mint()
		return err
	case len(id.Nonce) != requests.NonceBytes || id.NamespaceId == 0:
		return errs.New(errs.Invalid, "a request ID needs the namespace's ID and a nonce of %d bytes", requests.NonceBytes)
	case id.NamespaceId != ns.Id:
		// Either the caller or this node is behind. Make sure that next time it is not this node.
		if _, err := pl.namespaces.LookupFresh(ctx, ns.Name); err != nil {
			return err
		}
		return bind.ErrRecreated(ns.Name)
	}
	return nil
}

func (r *request) decide(ctx context.Context, command *pb.Command) (*varvepb.Outcome, error) {
	result, err := r.propose(ctx, command)
	return r.conclude(ctx, result, err)
}

// decide has a namespace's log decide a client's request, which carries no bytes.
func (pl *Pipeline) decide(ctx context.Context, name string, command *pb.Command) (*varvepb.Outcome, error) {
	ns, err := pl.namespaces.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	if begin := command.GetBegin(); begin != nil {
		err = pl.namespaces.Resolve(ctx, ns, &begin.Ref)
	} else if snapshot := command.GetCreateSnapshot(); snapshot != nil {
		err = pl.namespaces.Resolve(ctx, ns, &snapshot.Ref)
	}
	if err != nil {
		return nil, err
	}
	return pl.decideIn(ctx, ns, command)
}

func (pl *Pipeline) decideIn(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command) (*varvepb.Outcome, error) {
	kind := admit.Commit
	if command.GetSettle() != nil || command.GetCommitTransaction() != nil {
		kind = admit.Ending
	}
	ticket, err := pl.limits.Admit(admit.FlowOf(ctx, ns), kind)
	if err != nil {
		return nil, err
	}
	r, err := pl.newRequest(ctx, ns, command.Request)
	if err != nil {
		return nil, err
	}
	w := admit.Write{Began: time.Now(), Namespace: ns, ID: r.id, Settle: command.GetSettle() != nil}
	if commit := command.GetCommitTransaction(); commit != nil {
		err = r.confirmTransaction(ctx, commit)
	} else if imported := command.GetImport(); imported != nil {
		err = r.confirmImport(ctx, imported)
	}
	if err != nil {
		return nil, pl.records.NoteWrite(ctx, w, nil, err)
	}
	turn := ticket.Await()
	result, err := r.propose(ctx, command)
	outcome, err := r.conclude(ctx, result, err)
	turn.End(err)
	err = pl.records.NoteWrite(ctx, w, outcome, err)
	if name := result.GetRemovedSnapshot(); w.Settle && name != "" {
		if err := pl.namespaces.WithdrawSnapshot(ctx, ns, name, true); err != nil {
			return nil, err
		}
	}
	return outcome, err
}

// Settle returns what the log recorded for a request, after recording it as cancelled if there was nothing.
func (pl *Pipeline) Settle(ctx context.Context, r *varvepb.SettleRequest) (*varvepb.Outcome, error) {
	if r.RequestId == nil {
		return nil, errs.New(errs.Invalid, "say which request to settle")
	}
	return pl.decide(ctx, r.Namespace, &pb.Command{Request: r.RequestId, Op: &pb.Command_Settle{Settle: &pb.Settle{}}})
}

// logged returns a caller's options as the log is to have them.
func logged(ctx context.Context, given *varvepb.CommitOptions) *varvepb.CommitOptions {
	return logIn(&varvepb.CommitOptions{}, admit.CallerOf(ctx), given)
}

func logIn(options *varvepb.CommitOptions, committer string, given *varvepb.CommitOptions) *varvepb.CommitOptions {
	options.Committer = committer
	if given != nil {
		options.Message, options.IdempotencyKey, options.IfHead, options.Author = given.Message, given.IdempotencyKey, given.IfHead, given.Author
		options.KeyDigest, options.Labels = given.KeyDigest, given.Labels
	}
	return options
}
