package console

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

type clusterPage struct{ *varvepb.StatusResponse }

func (v *visit) cluster() error {
	status, err := call[varvepb.StatusResponse](v, "Status", &varvepb.StatusRequest{})
	if err != nil {
		return err
	}
	return v.show("cluster", clusterPage{status})
}

// NodesIn returns a zone's nodes.
func (p clusterPage) NodesIn(zone string) []*varvepb.Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node *varvepb.Node) bool { return node.Zone != zone })
}

// OtherGateways returns, for each zone, a gateway that is up and is not at this address. The page names them if its own node dies.
func (p clusterPage) OtherGateways(address string) (others []*varvepb.Node) {
	for _, node := range p.Nodes {
		named := slices.ContainsFunc(others, func(other *varvepb.Node) bool { return other.Zone == node.Zone })
		if !named && node.Address != address && p.State(node) == "up" && slices.Contains(node.Roles, "gateway") {
			others = append(others, node)
		}
	}
	return others
}

// State is one word for a node.
func (p clusterPage) State(node *varvepb.Node) string {
	switch {
	case !node.Up:
		return "down"
	case slices.Contains(p.NodesSilent, node.Name):
		return "silent"
	case node.Draining:
		return "draining"
	}
	return "up"
}

// NodesAnswering leaves out the silent, which only a root can mark down.
func (p clusterPage) NodesAnswering() int { return int(p.NodesUp) - len(p.NodesSilent) }

// WorstFirst returns the problems, errors before warnings.
func (p clusterPage) WorstFirst() []*varvepb.Problem {
	return slices.SortedStableFunc(slices.Values(p.Problems), func(a, b *varvepb.Problem) int { return cmp.Compare(a.Severity, b.Severity) })
}
