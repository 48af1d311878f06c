package trust

import "time"

// RenewalsPerLapse is how often a node asks for word in the time for which it trusts what it knows.
const RenewalsPerLapse = 12

// HasLapsed reports whether word that was asked for at some time is too old by either clock: the monotonic one stands still
// while a machine is suspended, and the wall clock can be set back.
func HasLapsed(asked time.Time, trustFor time.Duration) bool {
	now := time.Now()
	return now.Sub(asked) > trustFor || now.UnixMilli()-asked.UnixMilli() > trustFor.Milliseconds()
}
