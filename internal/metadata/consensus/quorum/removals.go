package quorum

// A group that waits lacks the answers of its set, so the removal of a snapshot is recorded more widely: on so many of all machines
// that any who can confirm a replica have three in common with them. model/removals.pml checks this.

// Confirmers returns how many machines must answer before a replica is read without its majority.
// So many are left after the loss of a replica and all that its blocks' protection covers, if three are.
func Confirmers(machines int) int { return max(FaultyDisks+1, min(Majority(machines), machines-3)) }

// Recorders returns how many machines must have recorded a removal before it is acknowledged.
func Recorders(machines int) int { return machines - Confirmers(machines) + FaultyDisks + 1 }
