package bind

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// GetNamespace describes a namespace, freshly.
func (n *Namespaces) GetNamespace(ctx context.Context, r *varvepb.GetNamespaceRequest) (*varvepb.Namespace, error) {
	ns, err := n.Lookup(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	q, _, err := n.shared.ask(ctx, topic{namespace: ns, describes: true}, nil, func(ctx context.Context, q *sharedQuery) {
		q.answer, q.leader, q.err = n.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	})
	if err != nil {
		return nil, cmp.Or(n.checkHope(ns), n.CheckSuccessor(ctx, ns, err))
	}
	description := q.answer.Description.CloneVT()
	description.Notes = namespace.Notes(description.Settings)
	if len(ns.Replicas) < 3 {
		description.Notes = append(description.Notes, "the cluster was too small for 3 replicas of the namespace's metadata")
	}
	if ns.RestsUntil > n.maps.Map().RestClock().GetNow() {
		description.Notes = append(description.Notes, "its name still rests after a deletion, so S3 cannot write here yet")
	}
	if now := n.maps.Map().ClusterLevel(); now >= level.Three {
		description.ClusterLevel = now
	}
	description.Public = n.maps.Map().Public(ns.Name)
	description.Name, description.Id, description.Replicas, description.Leader = ns.Name, ns.Id, n.ReplicaNames(q.answer.Voters), n.NodeName(q.leader)
	return description, nil
}

// NodeName is what a client is told for a node's ID.
func (n *Namespaces) NodeName(id uint32) string {
	if node := n.maps.Map().Node(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %d", id)
}

// ReplicaNames returns those of the replicas' nodes.
func (n *Namespaces) ReplicaNames(replicas []uint64) []string {
	list := make([]string, len(replicas))
	for i, id := range replicas {
		list[i] = n.NodeName(consensus.ReplicaID(id).Peer().Node)
	}
	return list
}

func (n *Namespaces) checkHope(ns *clusterpb.Namespace) error {
	if !n.maps.Map().Hopeless(ns.Id) {
		return nil
	}
	return errs.New(errs.Damaged, "every replica of namespace %[1]s is gone; `varve ns recover %[1]s` brings it back from its backup, "+
		"and if it has none, `varve ns rm %[1]s --yes` removes it", ns.Name)
}
