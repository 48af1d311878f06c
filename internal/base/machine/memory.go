// Package machine says how much memory the process has to live in, and what a node's tables should take of it.
package machine

const (
	// A small machine has smallBytes, and is taken to run one node. That is also assumed where the system does not say.
	smallBytes = 4 << 30
	// A node's tables take at least tableSixteenths of its memory. Its buffers, Go's garbage and the kernel's cache of files need the rest.
	tableSixteenths, leastTableBytes = 5, 64 << 20
	// Beside otherBytes for those buffers and the kernel, all of a small machine is for the tables and a quarter as much garbage.
	otherBytes = 1856 << 20
	// A large machine may run a node for each of its disks, so a node that is told nothing counts on one part in usualNodes.
	usualNodes = 12
)

// TableMemoryBytes returns what the tables should take of a machine that so many nodes are known to share.
func TableMemoryBytes(nodes int) int64 { return tableMemoryBytes(memoryBytes(), nodes) }

func tableMemoryBytes(machineBytes int64, nodes int) int64 {
	nodeBytes := min(machineBytes/int64(nodes), max(machineBytes/usualNodes, smallBytes))
	return max(nodeBytes/16*tableSixteenths, (min(nodeBytes, smallBytes)-otherBytes)/5*4, leastTableBytes)
}
