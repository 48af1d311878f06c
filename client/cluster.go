package client

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// InitOptions are the options of Init.
type InitOptions struct {
	// Force founds the cluster even though some of the addresses that the node was told to join do not answer.
	// If those are members of a cluster, this makes a second one.
	// It spares the wait for machines that are not up yet; no gain was measured. It is off because the silent ones may be a
	// cluster already (journal, bug-27). Turn it on only when they are known never to have been in one.
	Force bool
}

// Init founds a cluster on the client's endpoint, and returns its ID. It works once. The client must have
// only that endpoint, since a retry on another node would found a second cluster.
func (c *Client) Init(ctx context.Context, options InitOptions) (clusterID string, err error) {
	if c.gateways.listed != 1 {
		return "", invalid("a cluster is founded on one node, but %d endpoints were given", c.gateways.listed)
	}
	var out varvepb.InitResponse
	if err := c.change(ctx, "Init", &varvepb.InitRequest{Force: options.Force}, &out, "ask this node for its status, or repeat on this same node; never on another"); err != nil {
		return "", err
	}
	return out.ClusterId, nil
}
