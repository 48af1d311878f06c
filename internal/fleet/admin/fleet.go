// Package admin owns what an operator asks and orders about the cluster's nodes: its health, which nodes can be
// stopped, draining and removal, and a node's handing over when it is told to stop.
//
// It moves nothing itself: a drain is a mark in the map, which repair and the reconcilers act on. It promises that what it
// could not find out never counts as good news, and that every order is safe to repeat.
package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	rootTimeout = 2 * time.Second
	maxCulprits = 10
	rootName    = "(root)"
)

// Fleet answers an operator, on any node.
type Fleet struct {
	net      *transport.Net
	maps     *cluster.Cache
	meta     *route.Client
	silences *silences
	turns    sync.Map // node → *semaphore.Weighted
	// replacements are the checks of CheckReplaceable that are under way.
	replacements   singleflight.Group
	unfinishedStop atomic.Pointer[stopProgress]
}

// New returns a Fleet, which needs no closing. downAfter is how long a node may be silent before it is marked down.
func New(net *transport.Net, maps *cluster.Cache, client *route.Client, downAfter time.Duration) *Fleet {
	return &Fleet{net: net, maps: maps, meta: client, silences: &silences{tooLong: 3 * downAfter}}
}

// refresh returns the root's map and its leader, or else this node's map and an error.
func (f *Fleet) refresh(ctx context.Context) (m *cluster.Map, leader uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, rootTimeout)
	defer cancel()
	leader, err = f.meta.Refresh(ctx)
	return f.maps.Map(), leader, err
}

// ListNodes describes the members. While the root does not answer, what it says may be old, but a node that is silent is not called up.
func (f *Fleet) ListNodes(ctx context.Context, _ *varvepb.ListNodesRequest) (*varvepb.ListNodesResponse, error) {
	m, _, rootErr := f.refresh(ctx)
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	members := m.Members()
	nodes := describe(m, members)
	if rootErr != nil && ctx.Err() == nil {
		silent := f.askReports(m).silent()
		for i, node := range members {
			nodes[i].Up = nodes[i].Up && !silent[node.Id]
		}
	}
	return &varvepb.ListNodesResponse{Nodes: nodes}, nil
}

func describe(m *cluster.Map, nodes []*clusterpb.Node) (described []*varvepb.Node) {
	replicas := replicasByPeer(m)
	for _, node := range nodes {
		described = append(described, &varvepb.Node{
			Name: node.Name, Address: node.Address, Zone: node.Zone, Machine: node.Machine, Roles: roles(node),
			Up: !node.Down, Draining: node.Draining, WrittenOff: node.DeclaredDead, Cell: node.Cell,
			Slow: cluster.SlownessOf(node).Roles(node), SlowCause: cluster.SlownessOf(node).String(),
			Incarnation: node.Incarnation, FreeBytes: node.FreeBytes, Replicas: replicas[cluster.Peer(node)],
			Full: cluster.Fullness(node), MaintenanceUntilUnixMs: untilUnixMs(node.Maintenance),
		})
	}
	return described
}

func roles(node *clusterpb.Node) (list []string) {
	for i, has := range []bool{node.Gateway, node.Store, node.Meta} {
		if has {
			list = append(list, []string{"gateway", "store", "meta"}[i])
		}
	}
	return list
}

func member(m *cluster.Map, name string) (*clusterpb.Node, error) {
	if name == "" {
		return nil, errs.New(errs.Invalid, "a node's name is needed")
	}
	if node := m.NodeNamed(name); node != nil && !node.Removed {
		return node, nil
	}
	return nil, errs.New(errs.NotFound, "there is no node %.255q; see `varve node ls`", name)
}

func liveNamespaces(m *cluster.Map) []*clusterpb.Namespace {
	return slices.DeleteFunc(slices.Clone(m.Namespaces()), func(ns *clusterpb.Namespace) bool { return ns.Tombstone != nil })
}

// group is the root or a namespace, with the voters that the map lists.
type group struct {
	id       uint64
	name     string
	replicas []uint64
}

func groups(m *cluster.Map) []group {
	all := []group{{cluster.RootGroup, rootName, m.Root()}}
	for _, ns := range liveNamespaces(m) {
		all = append(all, group{ns.Id, ns.Name, ns.Replicas})
	}
	return all
}

func peerOf(replica uint64) transport.Peer { return consensus.ReplicaID(replica).Peer() }

// replicasByPeer counts learners too.
func replicasByPeer(m *cluster.Map) map[transport.Peer]uint32 {
	counts := map[transport.Peer]uint32{}
	for _, replicaSet := range m.ReplicaSets {
		for _, replica := range replicaSet.Replicas {
			counts[peerOf(replica.Id)]++
		}
	}
	return counts
}

// naming adds the first few culprits to a message.
func naming(message string, culprits []string) string {
	if len(culprits) == 0 {
		return message
	}
	slices.Sort(culprits)
	message += ": " + strings.Join(culprits[:min(len(culprits), maxCulprits)], ", ")
	if more := len(culprits) - maxCulprits; more > 0 {
		message += fmt.Sprintf(" and %d more", more)
	}
	return message
}

// reasons are sentences for an operator.
type reasons []string

func (r *reasons) addIfAny(message string, culprits []string) {
	if len(culprits) > 0 {
		*r = append(*r, naming(message, culprits))
	}
}

func (r reasons) String() string { return strings.Join(r, "; ") }

func countFunc[T any](all []T, pass func(T) bool) (count int) {
	for _, one := range all {
		if pass(one) {
			count++
		}
	}
	return count
}

func filter[T any](all []T, pass func(T) bool) (passed []T) {
	for _, one := range all {
		if pass(one) {
			passed = append(passed, one)
		}
	}
	return passed
}
