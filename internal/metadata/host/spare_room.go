package host

import "math"

// spareBytes is how much of the disk was free, beyond a reserve, when it was last measured. One that is not measured may have any room.
func (r *room) spareBytes(reserveBytes int64) int64 {
	if !r.measured.Load() {
		return math.MaxInt64
	}
	return int64(min(r.lastAvailable.Load(), math.MaxInt64)) - reserveBytes - int64(r.owed())
}
