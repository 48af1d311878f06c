package schema

import "math"

// Never is a logged time that does not come.
const Never = math.MaxUint64

// Later adds to a logged time without wrapping round.
func Later(ms, byMs uint64) uint64 { return ms + min(byMs, Never-ms) }

// Less is a - b, or 0.
func Less(a, b uint64) uint64 { return a - min(a, b) }
