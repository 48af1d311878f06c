// Package era owns the numbers that a group takes after the loss of its majority (rule 11).
//
// A group begins in era 0, and each recovery gives it a later one. Its log's indexes and terms, a namespace's versions and the
// map's epochs then start above all that an earlier era can reach, even one whose replicas still run. So no number is given twice.
package era

import "slices"

const (
	// span lasts for 30 years at 10,000 commits a second. It is a power of ten, so that people can read a version.
	span = 10_000_000_000_000
	// Last keeps every number below 2^53, which is as far as JSON is exact.
	Last = 1<<53/span - 1

	termBits = 32

	// Mirrors begin at one of so many places in an era's second half, so far apart.
	places, placeSpan = 40_000, span / 100_000
)

// Start returns an era's first index, version or epoch.
func Start(era uint32) uint64 { return uint64(era) * span }

// Of returns the era of an index, a version or an epoch.
func Of(number uint64) uint32 { return uint32(number / span) }

// Begins reports whether a number is the first of an era that a recovery has begun.
func Begins(number uint64) bool { return number > 0 && number%span == 0 }

// FirstTerm returns the Raft term of an era's first entry.
func FirstTerm(era uint32) uint64 { return uint64(era) << termBits }

// OfTerm returns the era of a Raft term.
func OfTerm(term uint64) uint32 { return uint32(term >> termBits) }

// AfterMirror returns the first version that a mirror makes itself. Its source is not told, and may be recovered into any era. But
// it begins each at the start, so the mirror takes the second half of the next era, and of all later ones. Its ID names
// its place there, which keeps it from other mirrors of that source.
func AfterMirror(head, id uint64) uint64 {
	return Start(Of(head)+1) + span/2 + uint64(PlaceOf(id))*placeSpan
}

// PlaceOf returns the place that a namespace has if it is a mirror.
func PlaceOf(id uint64) uint32 { return uint32(id % places) }

// AtPlace changes a random ID as little as it takes to have a place.
func AtPlace(id uint64, place uint32) uint64 { return id - id%places + uint64(place) }

// FreePlace returns one that is at least 10^12/n versions from each of n that are taken, and from the era's end. That is the first such of
// those that are the giver's own (family.go). Else it is drawn from a quarter of all, or more, so that chance keeps it from the others.
func FreePlace(taken, own []uint32, random uint64) (place uint32, found bool) {
	apart := places / 4 / max(1, len(taken))
	if apart == 0 {
		return 0, false
	}
	for _, place := range own {
		if !slices.ContainsFunc(taken, func(other uint32) bool { return int(max(place, other)-min(place, other)) < apart }) {
			return place, true
		}
	}
	return drawPlace(taken, apart, random)
}

// AnyPlace is for when FreePlace finds none. With so many taken, the next place is 10^12/n away or more.
func AnyPlace(taken []uint32, random uint64) (place uint32, found bool) {
	return drawPlace(taken, 1, random)
}

func drawPlace(taken []uint32, apart int, random uint64) (place uint32, found bool) {
	near, free := make([]bool, places), []uint32{}
	for _, other := range taken {
		for i := max(0, int(other)-apart+1); i < min(places, int(other)+apart); i++ {
			near[i] = true
		}
	}
	for i := range uint32(places - apart + 1) {
		if !near[i] {
			free = append(free, i)
		}
	}
	if len(free) == 0 {
		return 0, false
	}
	return free[random%uint64(len(free))], true
}

// Offset returns how far a number lies into its era.
func Offset(number uint64) uint64 { return number % span }
