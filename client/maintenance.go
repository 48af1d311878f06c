package client

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// NodeSet is either some nodes or all those of a zone.
type NodeSet struct {
	Names []string
	Zone  string
}

// Maintenance is the nodes that a request was for.
type Maintenance struct {
	Nodes []string `json:"nodes"`
	// Until is about when it ends by itself. It is zero after EndMaintenance.
	Until time.Time `json:"until,omitzero"`
}

// BeginMaintenance says that nodes will be away for up to a day, so that what they hold is not rebuilt meanwhile. It is
// a Conflict unless it is ok to stop them. For nodes that are in maintenance already, it sets a new end.
func (c *Client) BeginMaintenance(ctx context.Context, nodes NodeSet, length time.Duration) (Maintenance, error) {
	return c.maintain(ctx, &varvepb.MaintainNodesRequest{Names: nodes.Names, Zone: nodes.Zone, DurationMs: uint64(max(0, length.Milliseconds()))})
}

// EndMaintenance succeeds for nodes that are not in maintenance too.
func (c *Client) EndMaintenance(ctx context.Context, nodes NodeSet) (Maintenance, error) {
	return c.maintain(ctx, &varvepb.MaintainNodesRequest{Names: nodes.Names, Zone: nodes.Zone, End: true})
}

func (c *Client) maintain(ctx context.Context, request *varvepb.MaintainNodesRequest) (Maintenance, error) {
	var out varvepb.MaintainNodesResponse
	request.SeenEpoch = new(uint64)
	if err := c.order(ctx, "MaintainNodes", request, &out); err != nil {
		return Maintenance{}, err
	}
	return Maintenance{Nodes: out.Names, Until: timeOrZero(out.UntilUnixMs)}, nil
}

func timeOrZero(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}
