package bind

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// outageMemory is how long after a read has found no leader the next need not wait for an election.
const outageMemory = 30 * time.Second

// outage is the last time that a namespace was found without a leader, and what a fresh read was told of that.
type outage struct {
	seen time.Time
	err  error
}

func (n *Namespaces) hadOutage(ns *clusterpb.Namespace) bool {
	last, known := n.outages.Load(ns.Id)
	return known && time.Since(last.(outage).seen) <= outageMemory
}

// askFixed reads at a snapshot or a numbered version. What those hold never changes, but the snapshot can be removed and the
// namespace deleted, which a replica may have missed. So the leader is asked, and if it cannot answer, a majority of the replicas.
// One replica's word is taken only in an outage.
func (n *Namespaces) askFixed(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query, sent *route.SentQuery) (*pb.Answer, error) {
	known, _ := n.outages.Load(ns.Id)
	last, _ := known.(outage)
	led := false
	if sent != nil || time.Since(last.seen) > outageMemory || n.meta.IsLed(ctx, ns.Id) {
		if known != nil {
			n.outages.Delete(ns.Id)
		}
		answer, err := n.askLeader(ctx, ns, query, sent)
		if answer != nil || !errs.Is(err, errs.Unavailable) {
			return answer, err
		}
		led, last.err = n.meta.IsLed(ctx, ns.Id), err
	}
	if ctx.Err() != nil {
		return nil, last.err // The search was cut short, and so shows no outage.
	}
	if !led {
		n.outages.Store(ns.Id, outage{time.Now(), last.err})
	}
	answer := n.meta.QueryStale(ctx, ns, query, led)
	if answer == nil {
		return nil, errs.From(last.err, errs.Unavailable).CloneVT()
	} else if answer.Error != nil {
		return answer, answer.Error
	}
	// A later owner of the name has other numbers, and a deletion waits for every replica. So only what is known already counts.
	if n.maps.Map().Namespace(ns.Name).GetId() != ns.Id {
		_, err := n.LookupFresh(ctx, ns.Name)
		return nil, cmp.Or(err, ErrRecreated(ns.Name))
	}
	return answer, nil
}

// WithdrawSnapshot returns nil once no replica would serve a removed snapshot in an outage. Unless it is known to be removed, the
// leader is asked: a name that was never given may be yet.
func (n *Namespaces) WithdrawSnapshot(ctx context.Context, ns *clusterpb.Namespace, name string, removed bool) error {
	if !removed {
		if answer, _, err := n.meta.Query(ctx, ns, namespace.ReadOf(name)); answer == nil {
			return errs.New(errs.Unknown, "snapshot %q was not there to remove, but a replica may not have heard of that (%v)", name, err)
		} else if !answer.Withdrawn {
			return nil
		}
	}
	// This node's map may be too old to have all the voters.
	answer, _, err := n.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	if err != nil && !answer.GetWithdrawn() {
		return errs.New(errs.Unknown, "snapshot %q is removed, but a replica may not have heard of that (%v)", name, err)
	}
	recorded := name
	if answer.GetWithdrawn() {
		recorded = "" // The whole namespace has ended meanwhile.
	}
	unheard, err := n.meta.RecordRemoval(ctx, ns.Id, recorded)
	if err != nil {
		return errs.New(errs.Unknown, "snapshot %q is removed, but the notaries have not heard of that (%v)", name, err)
	}
	return n.errUnheard("snapshot", name, unheard, n.meta.Withdraw(ctx, ns, name, answer.Voters))
}

// WithdrawNamespace returns nil once no replica would serve a deleted namespace in an outage.
func (n *Namespaces) WithdrawNamespace(ctx context.Context, ns *clusterpb.Namespace) error {
	unheard, _ := n.meta.RecordRemoval(ctx, ns.Id, "") // It asks no leader, and so cannot fail.
	return n.errUnheard("namespace", ns.Name, unheard, n.meta.Withdraw(ctx, ns, "", nil))
}

// WithdrawLast is WithdrawNamespace for the one that had a name last.
func (n *Namespaces) WithdrawLast(ctx context.Context, name string) error {
	var last *clusterpb.Namespace
	for _, ns := range n.maps.Map().Namespaces() {
		if ns.Name == name && ns.Tombstone != nil && ns.Epoch > last.GetEpoch() {
			last = ns
		}
	}
	if last == nil {
		return nil
	}
	return n.WithdrawNamespace(ctx, last)
}

// errUnheard names the replicas first, since every one of those must hear, and only most notaries.
func (n *Namespaces) errUnheard(kind, name string, notaries, replicas []uint64) error {
	if len(replicas) == 0 {
		replicas = notaries
	}
	return errs.Pending(n.ReplicaNames(replicas), "%s %q is removed", kind, name)
}
