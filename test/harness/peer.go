package harness

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// strangerID is that of no member.
	strangerID    = 60_000
	shardsPerPage = 1000
)

// Peer speaks to the nodes as they speak to each other. It lets a test see what lies on the stores and what a
// single replica believes, and say what a node might say too late.
type Peer struct {
	t testing.TB
	// Net is for messages that Peer has no method for.
	Net     *transport.Net
	cluster *Cluster
	maps    *cluster.Cache
	meta    *route.Client
	stores  *store.Client
}

// Shard is a shard on a node's disk, be it in the trash.
type Shard struct {
	Node string
	Name block.ShardName
}

// Peer returns a peer that is closed when the test ends. All nodes must be running.
func (c *Cluster) Peer() *Peer {
	c.t.Helper()
	status, err := c.Client().Status(c.t.Context())
	c.must(err)
	quiet := slog.New(slog.DiscardHandler)
	p := &Peer{t: c.t, cluster: c}
	// Any node's saved map will do to find the root, once it has them all.
	if !await(func() bool {
		p.maps = membership.LoadMap(vfs.Default, c.Nodes()[0].Dir, status.ClusterID, quiet)
		return len(p.maps.Map().Nodes()) == len(c.Nodes())
	}) {
		c.t.Fatal("the first node did not save a map of all nodes")
	}
	p.Net = transport.New(transport.Config{
		ClusterID: status.ClusterID, Self: transport.Peer{Node: strangerID, Incarnation: 1}, Log: quiet,
		Address: membership.NewAddresses(p.maps).Lookup, Dial: AsNode().Dial(nil),
	})
	c.t.Cleanup(p.Net.Close)
	p.meta, p.stores = route.NewClient(p.Net, p.maps), store.NewClient(p.Net)
	return p
}

// To returns the address of whichever incarnation of a node answers.
func (p *Peer) To(name string) transport.Peer {
	p.t.Helper()
	for _, node := range p.maps.Map().Nodes() {
		if node.Name == name {
			return transport.Peer{Node: node.Id}
		}
	}
	p.t.Fatalf("the map has no node %q", name)
	return transport.Peer{}
}

// Namespace returns a namespace's record. It needs the root group only the first time.
func (p *Peer) Namespace(id uint64) *clusterpb.Namespace {
	p.t.Helper()
	Eventually(p.t, "the root's map", func() (err error) {
		if p.maps.Map().NamespaceByID(id) == nil {
			_, err = p.meta.Refresh(p.t.Context())
		}
		return err
	})
	return p.maps.Map().NamespaceByID(id)
}

// AwaitReplica waits until the peer's map gives a namespace a replica on the node, as Ask needs after a move.
func (p *Peer) AwaitReplica(namespace uint64, node string) {
	p.t.Helper()
	onNode := func(replica uint64) bool { return consensus.ReplicaID(replica).Peer().Node == p.To(node).Node }
	Eventually(p.t, "the map to show a replica on "+node, func() error {
		_, err := p.meta.Refresh(p.t.Context())
		if err == nil && !slices.ContainsFunc(p.Namespace(namespace).Replicas, onNode) {
			err = errors.New("it shows none")
		}
		return err
	})
}

// Propose puts a command into a namespace's log.
func (p *Peer) Propose(namespace uint64, command *pb.Command) *pb.Result {
	p.t.Helper()
	result, err := p.meta.Propose(p.t.Context(), p.Namespace(namespace), command, new(route.Doubt))
	p.cluster.must(err)
	return result
}

// Ask asks the replica on one node what its own rows say, however stale they are.
func (p *Peer) Ask(node string, namespace uint64, query *pb.Query) (*pb.Answer, error) {
	p.t.Helper()
	ns := p.Namespace(namespace)
	for _, replica := range ns.Replicas {
		if consensus.ReplicaID(replica).Peer().Node == p.To(node).Node {
			return p.meta.QueryReplica(p.t.Context(), ns, replica, query)
		}
	}
	p.t.Fatalf("%s has no replica of %s", node, ns.Name)
	return nil, nil
}

// Layout returns the shards that a file's rows name. Its upload may have left more, sent to stores that lagged.
func (p *Peer) Layout(namespace uint64, ref, path string) (shards []Shard) {
	p.t.Helper()
	var answer *pb.Answer
	Eventually(p.t, "the places of "+path, func() (err error) {
		query := &pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: math.MaxInt64}}}
		answer, _, err = p.meta.Query(p.t.Context(), p.Namespace(namespace), query)
		return err
	})
	for _, place := range answer.Located.Places {
		for _, shard := range place.Pack.Shards {
			shards = append(shards, Shard{p.maps.Map().Node(shard.Node).Name, block.NameOf(namespace, place.Pack, shard)})
		}
	}
	return shards
}

// Shards returns a namespace's shards on the nodes, or on all running ones if none is named. Each maps to
// whether it is in the trash.
func (p *Peer) Shards(namespace uint64, nodes ...string) map[Shard]bool {
	p.t.Helper()
	if len(nodes) == 0 {
		nodes = p.cluster.Running()
	}
	shards := map[Shard]bool{}
	for _, node := range nodes {
		Eventually(p.t, node+" to list its shards", func() error {
			return p.list(node, namespace, func(shard Shard, trashed bool, _ int64) { shards[shard] = trashed })
		})
	}
	return shards
}

// Sizes is Shards of all running nodes, with each shard's bytes.
func (p *Peer) Sizes(namespace uint64) map[Shard]int64 {
	p.t.Helper()
	sizes := map[Shard]int64{}
	for _, node := range p.cluster.Running() {
		Eventually(p.t, node+" to list its shards", func() error {
			return p.list(node, namespace, func(shard Shard, _ bool, bytes int64) { sizes[shard] = bytes })
		})
	}
	return sizes
}

func (p *Peer) list(node string, namespace uint64, found func(shard Shard, trashed bool, bytes int64)) error {
	ctx, cancel := context.WithTimeout(p.t.Context(), Timeout)
	defer cancel()
	for from := (block.ShardName{Namespace: namespace}); ; from.Serial++ {
		page, err := p.stores.List(ctx, p.To(node), from, shardsPerPage)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, shard := range page {
			from = shard.Name
			if from.Namespace != namespace {
				return nil
			}
			found(Shard{node, shard.Name}, shard.Trashed, shard.Bytes)
		}
	}
}

// Plant stores a shard as a gateway would, and tells no log of it.
func (p *Peer) Plant(shard Shard, data []byte) {
	p.t.Helper()
	Eventually(p.t, shard.Node+" to take a shard", func() error {
		done := make(chan error, 1)
		p.stores.Start(p.t.Context(), p.To(shard.Node), shard.Name, data, Timeout, func(err error) { done <- err })
		return <-done
	})
}
