package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// censusTimeout is how long a gateway that still shows signs of life may take to hear from every namespace.
const censusTimeout = 3 * time.Minute

// Node is a member of the cluster.
type Node struct {
	Name string `json:"name"`
	// State sums up the flags: up, draining, down or written-off.
	State   string `json:"state"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// Machine is empty for a node with a machine of its own.
	Machine  string   `json:"machine"`
	Roles    []string `json:"roles"`
	Up       bool     `json:"up"`
	Draining bool     `json:"draining"`
	// Slow has the roles in which it is far slower than its peers, and is spared work: leader, store or gateway.
	Slow []string `json:"slow,omitempty"`
	// SlowCause is then processor, network or disk.
	SlowCause string `json:"slow_cause,omitempty"`
	// Cell is that of its store. A small cluster has only cell 0.
	Cell uint32 `json:"cell,omitempty"`
	// WrittenOff says that it has been down for so long that its shards are rebuilt elsewhere.
	WrittenOff  bool   `json:"written_off"`
	Incarnation uint32 `json:"incarnation"`
	// Replicas counts the groups, the root among them, that have a replica on it.
	Replicas  int    `json:"replicas"`
	FreeBytes uint64 `json:"free_bytes"`
	// Full is the part of its store's capacity that shards take, from 0 to 1, to within 0.02.
	Full float64 `json:"full"`
	// MaintenanceUntil is about when its maintenance ends by itself, and zero if it is in none.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
}

func nodeOf(n *varvepb.Node) Node {
	state := "up"
	switch {
	case n.WrittenOff:
		state = "written-off"
	case !n.Up:
		state = "down"
	case n.Draining:
		state = "draining"
	}
	return Node{
		Name: n.Name, State: state, Address: n.Address, Zone: n.Zone, Machine: n.Machine, Roles: orEmpty(n.Roles),
		Up: n.Up, Draining: n.Draining, WrittenOff: n.WrittenOff, Incarnation: n.Incarnation, Replicas: int(n.Replicas), FreeBytes: n.FreeBytes,
		Cell: n.Cell, Slow: n.Slow, SlowCause: n.SlowCause, Full: n.Full, MaintenanceUntil: timeOrZero(n.MaintenanceUntilUnixMs),
	}
}

// ListNodes returns the members, in the order in which they joined.
func (c *Client) ListNodes(ctx context.Context) ([]Node, error) {
	var out varvepb.ListNodesResponse
	if err := c.query(ctx, c.anywhere(), "ListNodes", &varvepb.ListNodesRequest{}, &out); err != nil {
		return nil, err
	}
	nodes := make([]Node, len(out.Nodes))
	for i, n := range out.Nodes {
		nodes[i] = nodeOf(n)
	}
	return nodes, nil
}

// DrainNode starts the emptying of a node, and GetDrain follows it. It is a Conflict if the rest could not hold what the node has.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.order(ctx, "DrainNode", &varvepb.DrainNodeRequest{Name: name, SeenEpoch: new(uint64)}, &varvepb.Node{})
}

// CancelDrain lets a node take shards and replicas again.
func (c *Client) CancelDrain(ctx context.Context, name string) error {
	return c.order(ctx, "DrainNode", &varvepb.DrainNodeRequest{Name: name, Cancel: true, SeenEpoch: new(uint64)}, &varvepb.Node{})
}

// Drain is what a node still holds.
type Drain struct {
	Draining bool `json:"draining"`
	// Drained says that it holds nothing and will be given nothing, so that it can be removed.
	Drained  bool   `json:"drained"`
	Packs    uint64 `json:"packs"`
	Replicas int    `json:"replicas"`
	// Uncounted are the first few namespaces that could not count, or have not heard of the drain yet.
	Uncounted []string `json:"uncounted"`
	// Stuck are the first few namespaces with packs on it that cannot be read, and so cannot be moved.
	Stuck []string `json:"stuck"`
}

// GetDrain has every namespace count its packs on a node.
func (c *Client) GetDrain(ctx context.Context, name string) (Drain, error) {
	var out varvepb.Drain
	if err := c.anywhere().read(ctx, c.patiently(ctx, "GetDrain", &varvepb.GetDrainRequest{Name: name}, &out)); err != nil {
		return Drain{}, err
	}
	return Drain{
		Draining: out.Draining, Drained: out.Drained, Packs: out.Packs, Replicas: int(out.Replicas),
		Uncounted: orEmpty(out.Uncounted), Stuck: orEmpty(out.Stuck),
	}, nil
}

// RemoveOptions are the options of RemoveNode and RemoveNodes.
type RemoveOptions struct {
	// Force removes a node that is down even though packs or majorities depend on it.
	// Groups and repair then go on without it; no gain was measured. It is off because that can give up a pack's last copy
	// (journal 35 and bug-11). Turn it on only when the node's disk is gone for good.
	Force bool
}

// RemoveNode says that a node, which must be drained or down, is gone for good. The notes say what Force overruled.
func (c *Client) RemoveNode(ctx context.Context, name string, options RemoveOptions) (notes []string, err error) {
	return c.RemoveNodes(ctx, []string{name}, options)
}

// RemoveNodes is RemoveNode for several, which are judged together: if one is refused, none is removed.
func (c *Client) RemoveNodes(ctx context.Context, names []string, options RemoveOptions) (notes []string, err error) {
	// Naming the incarnation keeps a retry from removing a new disk that has taken the name meanwhile.
	nodes, err := c.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	request := &varvepb.RemoveNodeRequest{Force: options.Force}
	for _, name := range names {
		i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name })
		if i < 0 {
			return nil, errs.New(NotFound, "there is no node %q; see `varve node ls`", name)
		}
		request.Nodes = append(request.Nodes, &varvepb.NodeToRemove{Name: name, Incarnation: nodes[i].Incarnation})
	}
	var out varvepb.RemoveNodeResponse
	err = c.order(ctx, "RemoveNode", request, &out)
	return orEmpty(out.Notes), err
}

// StopVerdict says whether nodes can be stopped, and if not, why.
type StopVerdict struct {
	OK      bool     `json:"ok"`
	Reasons []string `json:"reasons"`
}

// OkToStop says whether reads and writes would go on without the nodes. It reserves nothing, and a no is no error.
func (c *Client) OkToStop(ctx context.Context, nodes ...string) (StopVerdict, error) {
	var out varvepb.OkToStopResponse
	if err := c.anywhere().read(ctx, c.patiently(ctx, "OkToStop", &varvepb.OkToStopRequest{Names: nodes}, &out)); err != nil {
		return StopVerdict{}, err
	}
	return StopVerdict{OK: out.Ok, Reasons: orEmpty(out.Reasons)}, nil
}

// patiently returns an attempt at a method that has to hear from every namespace.
func (c *Client) patiently(ctx context.Context, method string, in request, out reply) func(gateway route) *failure {
	return func(gateway route) *failure {
		body, err := in.MarshalVT()
		if err != nil {
			return localFailure(err)
		}
		w := c.watch(ctx, gateway)
		w.relax(3, 1+censusTimeout/c.config.AnswerTimeout)
		return c.exchange(w, "/v1/"+method, body, out)
	}
}

// order makes a change to a node that is safe to repeat. No refusal ends a doubt: the earlier attempt may still be on its
// way, and be judged on another map.
func (c *Client) order(ctx context.Context, method string, in request, out reply) error {
	f, doubt := c.runChange(ctx, in, c.patiently(ctx, method, in, out))
	switch {
	case f == nil:
		return nil
	case doubt:
		return unknown(f.err, "look at `varve node ls`, or repeat it")
	}
	return f.err
}

// LostFile has a block that has lost more shards than its protection covers. Uploading the same content, to any
// path of the namespace, heals every version of it.
type LostFile struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// It is the path's content from FromVersion on, and before UntilVersion, which is 0 while it is at the head.
	FromVersion  uint64 `json:"from_version"`
	UntilVersion uint64 `json:"until_version"`
	// MayReturn says that it reads again if nodes that are down return with their disks.
	MayReturn bool `json:"may_return"`
	// Branch is set if the file is that branch's own, and so has no versions.
	Branch string `json:"branch,omitempty"`
}

// ListLost yields the lost files of every retained version, those at the head first, and last those of branches.
func (c *Client) ListLost(ctx context.Context, namespace string) iter.Seq2[LostFile, error] {
	return func(yield func(LostFile, error) bool) {
		in := &varvepb.ListLostRequest{Namespace: namespace}
		err := names.CheckNamespace(namespace)
		for err == nil {
			var out varvepb.ListLostResponse
			err = c.query(ctx, c.near(namespace), "ListLost", in, &out)
			if err != nil {
				break
			}
			for _, f := range out.Files {
				if !yield(LostFile{f.Path, int64(f.Size), f.FromVersion, f.UntilVersion, f.MayReturn, f.Branch}, nil) {
					return
				}
			}
			in.From = out.Next
			if len(out.Next) == 0 {
				return
			}
		}
		yield(LostFile{}, err)
	}
}
