package cluster

import "github.com/tidewater-imaging/varve/internal/base/transport"

// Machines returns the first member of each machine that keeps anything which must last. A gateway alone does not.
func (m *Map) Machines() (machines []transport.Peer) {
	seen := map[string]bool{}
	for _, node := range m.Members() {
		if (node.Meta || node.Store) && (node.Machine == "" || !seen[node.Machine]) {
			machines, seen[node.Machine] = append(machines, Peer(node)), true
		}
	}
	return machines
}

// MachineOf returns the one of Machines that is on a member's machine, whichever disk that has by now. It is zero for any other node.
func (m *Map) MachineOf(peer transport.Peer) transport.Peer {
	if member := m.Node(peer.Node); member != nil && !member.Removed {
		for _, first := range m.Machines() {
			if SameMachine(member, m.Node(first.Node)) {
				return first
			}
		}
	}
	return transport.Peer{}
}
