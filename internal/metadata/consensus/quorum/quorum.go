// Package quorum says who is enough: which voters are a majority, and which members of a set of notaries may decide, or answer
// a restart. It is arithmetic on IDs and positions, with no state, network or clock.
//
// It promises that those who decide and those who are asked afterwards always meet: two majorities in one voter, and the holders
// of a decision and those who answer a restart in more disks than may be faulty. model/quorum.pml checks the latter.
package quorum

// Majority returns the fewest of so many that are more than half.
func Majority(total int) int { return total/2 + 1 }

// IsMajority reports whether count are more than half of total.
func IsMajority(count, total int) bool { return count >= Majority(total) }

// Spare returns how many of count a majority of total can do without. It is negative if they are too few.
func Spare(count, total int) int { return count - Majority(total) }

// Blocks reports whether the rest of total are no majority without count of them. Half will do for that.
func Blocks(count, total int) bool { return !IsMajority(total-count, total) }
