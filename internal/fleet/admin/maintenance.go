package admin

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// Maintenance is judged anew if another node changes meanwhile, as those that have just restarted do.
	maintenanceAttempts = 3
	// An end waits this long for nodes that have started again to lose their down marks.
	returnTimeout = 5 * time.Second
)

// MaintainNodes begins, renews or ends the maintenance of some nodes or of a zone. It begins only if it is ok to stop them.
func (f *Fleet) MaintainNodes(ctx context.Context, r *varvepb.MaintainNodesRequest) (*varvepb.MaintainNodesResponse, error) {
	if err := checkMaintainRequest(r); err != nil {
		return nil, err
	}
	began := time.Now()
	for attempt := 1; ; attempt++ {
		m, nodes, err := f.nodesToMaintain(ctx, r)
		if err != nil {
			return nil, err
		}
		command, err := f.judgeMaintenance(ctx, m, nodes, r)
		if err != nil {
			return nil, err
		}
		err = f.orderMaintenance(ctx, command)
		if err == nil {
			return &varvepb.MaintainNodesResponse{Names: namesOf(nodes), UntilUnixMs: untilUnixMs(command.Maintenance)}, nil
		}
		if !errs.Is(err, errs.Conflict) {
			return nil, err
		}
		if attempt == maintenanceAttempts || time.Since(began) > stopTimeout {
			return nil, errs.New(errs.Unavailable, "nodes kept changing while the request was judged, so nothing was applied; try again: %v", err)
		}
	}
}

func checkMaintainRequest(r *varvepb.MaintainNodesRequest) error {
	switch {
	case (len(r.Names) == 0) == (r.Zone == ""):
		return errs.New(errs.Invalid, "name either some nodes or a zone")
	case r.End && r.DurationMs != 0:
		return errs.New(errs.Invalid, "maintenance cannot both end and go on for a time")
	case r.End:
		return nil
	}
	if err := cluster.CheckMaintenanceLasts(r.DurationMs); err != nil {
		return err
	}
	return nil
}

func (f *Fleet) nodesToMaintain(ctx context.Context, r *varvepb.MaintainNodesRequest) (*cluster.Map, []*clusterpb.Node, error) {
	if _, err := f.meta.Refresh(ctx); err != nil {
		return nil, nil, err
	}
	if err := route.Permitted(ctx); err != nil {
		return nil, nil, err
	}
	m := f.maps.Map()
	if m.ClusterLevel() < level.Three {
		return nil, nil, errs.New(errs.Invalid, "maintenance needs a finished upgrade; until `varve upgrade finish`, ask `varve node ok-to-stop` before each restart")
	}
	for _, name := range r.Names {
		if _, err := member(m, name); err != nil {
			return nil, nil, err
		}
	}
	nodes := filter(m.Members(), func(node *clusterpb.Node) bool { return node.Zone == r.Zone || slices.Contains(r.Names, node.Name) })
	if len(nodes) == 0 {
		return nil, nil, errs.New(errs.NotFound, "there is no zone %.255q; see `varve node ls`", r.Zone)
	}
	for _, node := range nodes {
		if err := m.CheckUnchanged(node.MaintenanceEpoch, new(r.GetSeenEpoch())); err != nil {
			return nil, nil, err
		}
	}
	return m, nodes, nil
}

// judgeMaintenance asks nothing before a renewal, which takes no node away that was not given up already.
func (f *Fleet) judgeMaintenance(ctx context.Context, m *cluster.Map, nodes []*clusterpb.Node, r *varvepb.MaintainNodesRequest) (*clusterpb.Maintain, error) {
	command := &clusterpb.Maintain{SeenEpoch: m.Epoch()}
	for _, node := range nodes {
		command.Nodes = append(command.Nodes, node.Id)
	}
	if r.End {
		f.awaitReturn(ctx, command.Nodes)
		return command, nil
	}
	if countFunc(nodes, cluster.InMaintenance) < len(nodes) {
		if why := f.objectToStop(ctx, m, command.Nodes); len(why) > 0 {
			return nil, errs.New(errs.Conflict, "%s; %v; nothing was applied, so ask again once that has passed", naming("the cluster cannot spare these nodes now", namesOf(nodes)), why)
		}
	}
	until := time.Now().Add(time.Duration(r.DurationMs)*time.Millisecond + time.Second - 1)
	command.Maintenance = &clusterpb.Maintenance{DurationMs: uint32(r.DurationMs), UntilUnix: uint32(until.Unix())}
	return command, nil
}

// awaitReturn keeps an end that comes a moment before the nodes' appeals from setting off their repair.
func (f *Fleet) awaitReturn(ctx context.Context, ids []uint32) {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	for ctx.Err() == nil {
		changed, m := f.maps.Changed(), f.maps.Map()
		if !slices.ContainsFunc(ids, func(id uint32) bool { return m.Node(id).Down && cluster.InMaintenance(m.Node(id)) }) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// orderMaintenance returns a conflict only if the command was not applied. The root gives one for a second copy too.
func (f *Fleet) orderMaintenance(ctx context.Context, command *clusterpb.Maintain) error {
	if err := route.Permitted(ctx); err != nil {
		return err
	}
	_, refusal := f.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_Maintain{Maintain: command}})
	if !errs.Is(refusal, errs.Conflict) {
		return refusal
	}
	m, _, err := f.refresh(ctx)
	nodes := filter(m.Nodes(), func(node *clusterpb.Node) bool { return slices.Contains(command.Nodes, node.Id) })
	switch {
	case err == nil && !slices.ContainsFunc(nodes, func(node *clusterpb.Node) bool { return !proto.Equal(node.Maintenance, command.Maintenance) }):
		return nil
	case err == nil && !slices.ContainsFunc(nodes, func(node *clusterpb.Node) bool { return node.MaintenanceEpoch > command.SeenEpoch }):
		return refusal
	}
	return errs.New(errs.Unknown, "the map changed while the request was judged (%v); it is safe to ask again", refusal)
}

// untilUnixMs is 0 for no maintenance.
func untilUnixMs(maintenance *clusterpb.Maintenance) int64 {
	return cluster.MaintenanceUntil(maintenance).UnixMilli()
}

func namesOf(nodes []*clusterpb.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
