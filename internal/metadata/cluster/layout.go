package cluster

import "github.com/tidewater-imaging/varve/proto/clusterpb"

// InService reports whether a node is a store that the cluster counts on. It may be down for the moment.
func InService(node *clusterpb.Node) bool {
	return node.GetStore() && !node.DeclaredDead && !node.Draining && !node.Removed && !node.StoreDead
}

// SameMachine reports whether two nodes fail together. A node that names no machine has one of its own.
func SameMachine(a, b *clusterpb.Node) bool {
	return a.Id == b.Id || a.Machine != "" && a.Machine == b.Machine
}

// MachinesByZone counts the machines in each zone that have a node which passes.
func MachinesByZone(nodes []*clusterpb.Node, pass func(*clusterpb.Node) bool) map[string]int {
	byZone, seen := map[string]int{}, map[string]bool{}
	for _, node := range nodes {
		if pass(node) && (node.Machine == "" || !seen[node.Machine]) {
			seen[node.Machine] = true
			byZone[node.Zone]++
		}
	}
	return byZone
}

// fits reports whether a store may take place i of a layout, in which nil is a place that nothing holds.
func fits(store *clusterpb.Node, layout []*clusterpb.Node, i, perZone int) bool {
	inZone := 0
	for j, other := range layout {
		if j == i || other == nil {
			continue
		}
		if SameMachine(store, other) {
			return false
		}
		if other.Zone == store.Zone {
			inZone++
		}
	}
	return inZone < perZone
}
