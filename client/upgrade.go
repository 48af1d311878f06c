package client

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Upgrade says how far a rolling upgrade has come. It is finished when FinishedLevel is NewestLevel.
type Upgrade struct {
	// Level is the cluster's, and NewestLevel the highest that the build of any node has.
	Level       int `json:"level"`
	NewestLevel int `json:"newest_level"`
	// WaitingFor are the nodes whose builds lack that, or that do not answer.
	WaitingFor []string    `json:"waiting_for"`
	Nodes      []NodeBuild `json:"nodes"`
	// FinishedLevel is the lowest whose rules anything in the cluster needs. It is 0 before the finish to level 3.
	FinishedLevel int `json:"finished_level"`
	// Left has the first of the LeftCount things that have yet to follow the cluster to Level.
	Left      []LeftBehind `json:"left"`
	LeftCount int          `json:"left_count"`
}

// LeftBehind is still below the cluster's level.
type LeftBehind struct {
	// What is "replica", "notaries", "backup", "removal" (of the namespace), or "node", for one that cannot say what it has.
	What      string `json:"what"`
	Namespace string `json:"namespace,omitempty"`
	Node      string `json:"node,omitempty"`
}

// NodeBuild has only the name of a node that does not answer.
type NodeBuild struct {
	Name        string `json:"name"`
	Build       string `json:"build"`
	NewestLevel int    `json:"newest_level"`
}

func upgradeOf(out *varvepb.Upgrade) Upgrade {
	upgrade := Upgrade{Level: int(out.Level), NewestLevel: int(out.NewestLevel), WaitingFor: orEmpty(out.WaitingFor)}
	upgrade.FinishedLevel, upgrade.LeftCount, upgrade.Left = int(out.FinishedLevel), int(out.LeftCount), []LeftBehind{}
	for _, left := range out.Left {
		upgrade.Left = append(upgrade.Left, LeftBehind{left.What, left.Namespace, left.Node})
	}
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
// It is Unknown, and can be repeated, while any replica or backup has yet to follow.
func (c *Client) FinishUpgrade(ctx context.Context) (Upgrade, error) {
	var out varvepb.Upgrade
	err := c.order(ctx, "FinishUpgrade", &varvepb.FinishUpgradeRequest{}, &out)
	return upgradeOf(&out), err
}
