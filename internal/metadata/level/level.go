// Package level numbers the sets of rules by which a log is applied.
//
// What an entry does depends on its group's level, and never on the build. Replicas that were stopped at different
// entries, and go on with a newer build, then still reach the same rows and give the same results. A leader stamps each
// entry with the level that it asks for. The group rises to that before the entry's command runs, and never goes back.
//
// So the rules of a level are fixed once it is released, down to the bytes of each row and result, and the work
// that each step counts. Leaders ask for the cluster's level, which is the root's, and which only `varve upgrade finish` raises.
// Until then nodes of the build before still serve, or may come back. So nothing that they would misread or answer otherwise, be it a file,
// a message or a query's answer, may depend on more than that level.
package level

import "fmt"

const (
	// Zero has the rules of data format 4.10, whose entries and rows name no level.
	Zero = iota
	// One has those of de1d3e55, the first release of data format 5.10.
	One
	// Two has those of 120cca21.
	Two
	// Three has those of this build.
	Three

	// Newest is the highest that this build can apply.
	Newest = Three
	// Oldest is the lowest at which it serves a cluster. It applies the logs of all levels: each namespace begins at level 0,
	// a sealed or empty one never rises, and an idle one's backup keeps its old entries.
	Oldest = Two
)

// Check fails for a level whose rules this build lacks. A replica must stop there: to guess would make it differ from the others.
func Check(level uint32) error {
	if level > Newest {
		return fmt.Errorf("the log is at level %d, and this build has the rules only up to level %d; run a newer one", level, Newest)
	}
	return nil
}
