package client

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Upgrade says how far a rolling upgrade has come. It is finished when Level is NewestLevel.
type Upgrade struct {
	// Level is the cluster's, and NewestLevel the highest that the build of any node has.
	Level       int `json:"level"`
	NewestLevel int `json:"newest_level"`
	// WaitingFor are the nodes whose builds lack that, or that do not answer.
	WaitingFor []string    `json:"waiting_for"`
	Nodes      []NodeBuild `json:"nodes"`
}

// NodeBuild has only the name of a node that does not answer.
type NodeBuild struct {
	Name        string `json:"name"`
	Build       string `json:"build"`
	NewestLevel int    `json:"newest_level"`
}

func upgradeOf(out *varvepb.Upgrade) Upgrade {
	upgrade := Upgrade{Level: int(out.Level), NewestLevel: int(out.NewestLevel), WaitingFor: orEmpty(out.WaitingFor)}
	for _, node := range out.Nodes {
		upgrade.Nodes = append(upgrade.Nodes, NodeBuild{node.Name, node.Build, int(node.NewestLevel)})
	}
	return upgrade
}

// GetUpgrade asks every node for its build.
func (c *Client) GetUpgrade(ctx context.Context) (Upgrade, error) {
	var out varvepb.Upgrade
	err := c.anywhere().read(ctx, c.patiently(ctx, "GetUpgrade", &varvepb.GetUpgradeRequest{}, &out))
	return upgradeOf(&out), err
}

// FinishUpgrade raises the cluster's level, after which no node can go back to a build that lacks it. It is a Conflict while any node is waited for.
func (c *Client) FinishUpgrade(ctx context.Context) (Upgrade, error) {
	var out varvepb.Upgrade
	err := c.order(ctx, "FinishUpgrade", &varvepb.FinishUpgradeRequest{}, &out)
	return upgradeOf(&out), err
}
