package membership

import (
	"context"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// redialTime is the longest that the transport waits before it dials a node again.
const redialTime = time.Second

// Found makes this node the first member of a new cluster, unless there is any sign that it has a cluster already:
// a wiped first node must not found a second. The identity file decides it, and FoundRoot completes it.
// A silent address to join may be a member's, so it stops the founding too, unless `force` is set.
func (n *Newcomer) Found(ctx context.Context, force bool) (clusterID string, err error) {
	if err := n.beginFounding(); err != nil {
		return "", err
	}
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.founding = false
	}()
	blank, silent, err := n.lookAround(ctx)
	if err != nil {
		return "", err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkBlank(); err != nil {
		return "", err
	}
	if len(silent) > 0 && !force {
		return "", errs.New(errs.Unavailable,
			"no cluster was founded: there is no answer from %s, where one may exist already; start the nodes there, or use `varve init --force` if this cluster is surely new",
			strings.Join(silent, ", "))
	}
	identity := &membershippb.Identity{
		DiskId: n.identity.DiskId, ClusterId: randomID(), Node: cluster.FirstNode(n.describe()), Founder: true, FoundingDisks: blank,
	}
	if err := n.become(identity); err != nil {
		return "", errs.New(errs.Unknown, "the cluster may or may not be founded; restart the node to find out: %v", err)
	}
	return identity.ClusterId, nil
}

func (n *Newcomer) beginFounding() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkBlank(); err != nil {
		return err
	}
	if !n.describe().Meta {
		return errs.New(errs.Invalid, "a cluster is founded on a node with the meta role, which this one lacks")
	}
	if n.founding {
		return errs.New(errs.Unavailable, "this node is being asked to found a cluster already")
	}
	n.founding = true
	return nil
}

// checkBlank needs the lock.
func (n *Newcomer) checkBlank() error {
	if n.identity.ClusterId != "" {
		return errs.New(errs.Conflict, "this node is a member of cluster %s already", n.identity.ClusterId)
	}
	if n.sighting != "" {
		return errs.New(errs.Conflict, "this node will not found a second cluster: %s; start it with --join and a member's address", n.sighting)
	}
	return nil
}

// lookAround asks the addresses to join, and returns the blank disks there, and the addresses that are silent. First it gives a cluster that
// may know these addresses the time to call. That all of them are blank shows nothing, since they may have been lost together.
func (n *Newcomer) lookAround(ctx context.Context) (blank, silent []string, err error) {
	// It counts steps, and only from now, so that no stall of this process, in which it could hear no call, uses the time up.
	const step = redialTime / 10
	for left := redialTime + n.config.round()*3/2; left > 0; left -= step {
		pause(ctx, min(left, step), nil)
	}
	diskID := n.Identity().DiskId
	for i, standing := range n.greeter.GreetAll(ctx, n.config.Join, &membershippb.Greeting{}) {
		switch {
		case standing == nil && n.config.Join[i] == n.config.Address:
		case standing == nil:
			silent = append(silent, n.config.Join[i])
		case standing.DiskId == diskID:
		case standing.ClusterId != "":
			n.sight("%s is a member of cluster %s", n.config.Join[i], standing.ClusterId)
			return nil, nil, nil
		case standing.Founding:
			return nil, nil, errs.New(errs.Conflict, "%s is being asked to found a cluster too; ask only one node", n.config.Join[i])
		default:
			blank = append(blank, standing.DiskId)
		}
	}
	if ctx.Err() != nil {
		return nil, nil, errs.New(errs.Unavailable, "no cluster was founded: %v", ctx.Err())
	}
	return blank, silent, nil
}

// FoundRoot gives a founder its replica of the root. A start that follows a crash may call it again.
func FoundRoot(host *consensus.Host, identity *membershippb.Identity) error {
	founders := []consensus.ReplicaID{cluster.Replica(identity.Node, cluster.FirstGeneration)}
	return host.Found(cluster.RootGroup, founders, func(batch *tables.Batch) {
		cluster.Seed(batch, identity.ClusterId, identity.Node)
	})
}
