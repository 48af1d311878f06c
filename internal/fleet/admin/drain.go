package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A root of five may shrink to this many for a drain, and no further.
const leastRootVoters = 3

// DrainNode marks a node as draining, unless the rest could not hold what it has, or takes the mark away.
func (f *Fleet) DrainNode(ctx context.Context, r *varvepb.DrainNodeRequest) (*varvepb.Node, error) {
	m, node, err := f.freshMember(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	if node.Draining == r.Cancel {
		if err := m.CheckUnchanged(cluster.FateEpoch(node), new(r.GetSeenEpoch())); err != nil {
			return nil, err
		}
		update := &clusterpb.UpdateNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Draining: new(!r.Cancel)}
		if !r.Cancel {
			if err := f.checkDrain(ctx, m, node); err != nil {
				return nil, err
			}
			update.SeenFatesEpoch = m.FatesEpoch()
		}
		if err := f.order(ctx, &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}}); err != nil {
			return nil, err
		}
	}
	described := describe(m, []*clusterpb.Node{node})[0]
	described.Draining = !r.Cancel
	return described, nil
}

func (f *Fleet) freshMember(ctx context.Context, name string) (*cluster.Map, *clusterpb.Node, error) {
	if _, err := f.meta.Refresh(ctx); err != nil {
		return nil, nil, err
	}
	m := f.maps.Map()
	node, err := member(m, name)
	return m, node, cmp.Or(route.Permitted(ctx), err)
}

// order sends the root a command that names the records which it was decided on. If these have changed, the request
// must be judged anew. Whether it was applied is then unknown, since the change may be that of an earlier copy.
func (f *Fleet) order(ctx context.Context, command *clusterpb.Command) error {
	if err := route.Permitted(ctx); err != nil {
		return err
	}
	_, err := f.meta.Root(ctx, command)
	if errs.Is(err, errs.Conflict) {
		return errs.New(errs.Unknown, "the map changed while the request was judged (%v); it is safe to ask again", err)
	}
	return err
}

// checkDrain refuses a drain that could never end, or would stop writes.
func (f *Fleet) checkDrain(ctx context.Context, m *cluster.Map, leaving *clusterpb.Node) error {
	stays := func(node *clusterpb.Node) bool { return node != leaving && !node.Draining && !node.DeclaredDead }
	stores := total(cluster.MachinesByZone(m.Nodes(), func(node *clusterpb.Node) bool { return cluster.InService(node) && stays(node) }))
	hosts := countFunc(m.Nodes(), func(node *clusterpb.Node) bool { return node.Meta && stays(node) })
	var narrow, full, homeless []string
	homeless = appendIf(leaving.Meta && hosts < min(len(m.Root()), leastRootVoters), homeless, rootName)
	for _, s := range askAll(ctx, orderTimeout, m, liveNamespaces(m), f.settings) {
		if s.err != nil && leaving.Store {
			return errs.New(errs.Unavailable, "cannot tell what namespace %s needs: %v", s.ns.Name, s.err)
		}
		voters := min(len(s.ns.Replicas), int(s.ns.ReplicaSet.GetSize()))
		homeless = appendIf(leaving.Meta && hosts < voters, homeless, fmt.Sprintf("%s (%d replicas)", s.ns.Name, voters))
		if !leaving.Store {
			continue
		}
		for _, scheme := range block.SchemesInUse(s.answer) {
			_, err := m.Place(scheme, 1, func(node uint32) bool { return node != leaving.Id })
			name := fmt.Sprintf("%s (%s)", s.ns.Name, block.FormatScheme(scheme))
			narrow, full = appendIf(block.Width(scheme) > stores, narrow, name), appendIf(errs.Is(err, errs.Full), full, name)
		}
	}
	var why reasons
	if leaving.Store {
		wide, heldBytes := f.held(ctx, m, leaving, stores)
		narrow = slices.Compact(slices.Sorted(slices.Values(append(narrow, wide...))))
		if room := roomOf(m, stays); room < heldBytes {
			why = append(why, fmt.Sprintf("it holds %d bytes of shards, and the stores that are left have room for %d", heldBytes, room))
		}
	}
	why.addIfAny(fmt.Sprintf("the stores that are left, on %d machines, are too few for", stores), narrow)
	why.addIfAny("the stores that are left are too full for", full)
	why.addIfAny(fmt.Sprintf("the %d meta nodes that are left are too few for", hosts), homeless)
	if len(why) > 0 {
		return errs.New(errs.Conflict, "node %s cannot be drained until another joins: %v", leaving.Name, why)
	}
	return nil
}

// held looks at the packs on a node, which may have been written with other settings than today's. It names those that
// are wider than `machines`. A namespace that does not answer is left out, or it would forbid every drain.
func (f *Fleet) held(ctx context.Context, m *cluster.Map, node *clusterpb.Node, machines int) (wide []string, bytes uint64) {
	for _, c := range f.countAll(ctx, orderTimeout, m, census{holder: node.Id, fresh: true}) {
		bytes += c.answer.HeldBytes
		if block.Width(c.answer.HeldWidest) > machines {
			wide = append(wide, fmt.Sprintf("%s (%s)", c.ns.Name, block.FormatScheme(c.answer.HeldWidest)))
		}
	}
	return wide, bytes
}

func roomOf(m *cluster.Map, stays func(*clusterpb.Node) bool) (bytes uint64) {
	for _, node := range m.Nodes() {
		if cluster.InService(node) && stays(node) {
			bytes += cluster.BytesForRepair(node)
		}
	}
	return bytes
}

// GetDrain counts what a node still holds.
func (f *Fleet) GetDrain(ctx context.Context, r *varvepb.GetDrainRequest) (*varvepb.Drain, error) {
	m, node, err := f.freshMember(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	return f.drainOf(ctx, m, node), nil
}

// drainOf believes a namespace's count only once its log knows of the drain: until then its gate lets new shards in.
// And a count of none stands only once the backup has it, since a recovery would go back to that.
func (f *Fleet) drainOf(ctx context.Context, m *cluster.Map, node *clusterpb.Node) *varvepb.Drain {
	drain := &varvepb.Drain{Draining: node.Draining, Replicas: replicasByPeer(m)[cluster.Peer(node)]}
	if node.Store {
		counts := f.countAll(ctx, orderTimeout, m, census{suspects: suspects(m, nil), holder: node.Id, fresh: true})
		for _, c := range counts {
			drain.Packs += c.answer.Held
			drain.Stuck = appendIf(c.answer.HeldLost > 0 && len(drain.Stuck) < maxCulprits, drain.Stuck, c.ns.Name)
			unsure := c.err != nil || c.answer.NodesEpoch < cluster.FateEpoch(node)
			drain.Uncounted = appendIf(unsure && len(drain.Uncounted) < maxCulprits, drain.Uncounted, c.ns.Name)
		}
		if node.Draining && drain.Packs == 0 && len(drain.Uncounted) == 0 {
			behind := f.backupsNeeding(ctx, m, leavers{node}, counts)
			drain.Uncounted = behind[:min(len(behind), maxCulprits)]
		}
	}
	drain.Drained = node.Draining && drain.Packs == 0 && drain.Replicas == 0 && len(drain.Uncounted) == 0
	return drain
}
