package era

import "math/bits"

// Mirrors of mirrors hear nothing of each other. So the places form a fixed tree, and each namespace first gives those that are its own there.
//
// The places lie in rows of `ranks`. A mirror's rank is its place in its row, counted from a number that its ID shares with its source's.
// A namespace that is no mirror owns rank 0 in each row. A rank is a node of one tree, numbered in preorder, and each step down that
// tree moves on by a fixed number of rows. So a place has one giver.

const ranks, rows = 200, places / 200

// FamilyOf returns the number that a namespace's ranks are counted from.
func FamilyOf(id uint64) uint32 { return uint32(id / places % ranks) }

// InFamily changes a random ID as little as it takes to have the family of a source's.
func InFamily(id, source uint64) uint64 {
	return id - uint64(FamilyOf(id))*places + uint64(FamilyOf(source))*places
}

// Founders returns the places of a namespace that is no mirror, from a random one on.
func Founders(family uint32, random uint64) (own []uint32) {
	for row := range uint64(rows) {
		own = append(own, uint32((random%rows+row)%rows)*ranks+family%ranks)
	}
	return own
}

// Heirs returns those of a mirror. The earlier have more of their own, and each lies far from all before it.
func Heirs(family, place uint32) (own []uint32) {
	rank := (place + ranks - family%ranks) % ranks
	for i, heir := range heirsOf(rank) {
		row := uint32(bits.Reverse8(uint8(i+1))) * rows >> 8 // A half, a quarter, three quarters, and so on.
		own = append(own, (place+row*ranks+heir-rank)%places)
	}
	return own
}

// heirsOf gives each heir a third of the ranks that are left below its giver.
func heirsOf(rank uint32) (heirs []uint32) {
	for next, end := uint32(1), uint32(ranks); next < end; {
		share := max(1, (end-next)/3)
		switch {
		case rank < next:
			heirs, next = append(heirs, next), next+share
		case rank < next+share:
			next, end = next+1, next+share
		default:
			next += share
		}
	}
	return heirs
}
