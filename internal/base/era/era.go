// Package era owns the numbers that a group takes after the loss of its majority (rule 11).
//
// A group begins in era 0, and each recovery gives it a later one. Its log's indexes and terms, a namespace's versions and the
// map's epochs then start above all that an earlier era can reach, even one whose replicas still run. So no number is given twice.
package era

const (
	// span lasts for 30 years at 10,000 commits a second. It is a power of ten, so that people can read a version.
	span = 10_000_000_000_000
	// Last keeps every number below 2^53, which is as far as JSON is exact.
	Last = 1<<53/span - 1

	termBits = 32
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
// it begins each at the start, so the mirror takes the second half of the next era, and of all later ones. Its ID picks
// one of 40,000 places there, to keep it from other mirrors of that source.
func AfterMirror(head, id uint64) uint64 {
	const places, apart = 40_000, span / 100_000
	return Start(Of(head)+1) + span/2 + id%places*apart
}

// Offset returns how far a number lies into its era.
func Offset(number uint64) uint64 { return number % span }
