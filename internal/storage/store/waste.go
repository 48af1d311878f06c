package store

import "time"

const (
	// A log that is in use may waste from one part in tightParts of its live bytes to one in roomyParts. The first takes twenty
	// times as much copying (journal 212), so it is for when room is short: between the two, the log wastes one part in freeParts
	// of what is free. That leaves most of it, though a dozen stores share the file system.
	tightParts, roomyParts, freeParts = 10, 2, 64
	// Where shards die fast, waste is what spares the copying, and it is soon given back. So a log may waste as much as it is given
	// in churnTimes of recentTicks, up to one part in churnFreeParts of what is free (journal 245).
	churnTimes, churnFreeParts = 4, 8
	// It may also waste some of what it has lately been given. Copies die within seconds of each other, and a segment that
	// is rewritten in the middle of that is mostly copied in vain.
	maxDyingBytes = 512 << 20
	// A segment of which under one part in nearlyDeadParts is live waits for no allowance. To copy that little costs less than
	// a new file does, which this one can then replace.
	nearlyDeadParts = 16
)

// allowance is how much waste the log may hold: one part in `parts` of its live bytes, and some slack.
type allowance struct{ parts, slackBytes int64 }

func (t *tidier) allow(liveBytes int64, quiet, pressed bool) allowance {
	switch {
	case quiet:
		return allowance{quietParts(liveBytes), 16 << 10}
	case pressed:
		return allowance{8, minSegmentBytes}
	}
	dyingBytes, tightBytes := min(t.recentBytes, maxDyingBytes), liveBytes/tightParts
	spaceBytes := t.disk.spaceBytes()
	bytes := max(spaceBytes/freeParts, min(spaceBytes/churnFreeParts, churnTimes*t.recentBytes))
	bytes = min(bytes, liveBytes/roomyParts+dyingBytes)
	return allowance{tightParts, maxSegmentBytes + max(bytes-tightBytes, dyingBytes/4)}
}

// quietParts is strict with a log of up to 512 MiB, and less so up to 4 GiB. Waste that is spread evenly is given back
// only by copying everything, which a large log should not do for a hundredth of itself (journal 80).
func quietParts(liveBytes int64) int64 {
	const most, least, leastFromBytes = 64, 8, 4 << 30
	return min(max(least*leastFromBytes/(1+liveBytes), least), most)
}

// choose reports whether the log wastes too much, and returns the segment that is to be rewritten, if any.
func (t *tidier) choose(quiet, pressed bool) (chosen account, over bool) {
	var liveBytes, wasteBytes int64
	var counted []account
	for _, a := range t.disk.accounts.all() {
		if !a.missing && !a.unread && (!a.open || quiet || pressed) {
			counted, liveBytes, wasteBytes = append(counted, a), liveBytes+a.liveBytes, wasteBytes+a.wasteBytes()
		}
	}
	allowed := t.allow(liveBytes, quiet, pressed)
	over = wasteBytes > liveBytes/allowed.parts+allowed.slackBytes
	return t.best(counted, func(a account) bool {
		if over {
			return a.wasteBytes() > a.liveBytes/allowed.parts
		}
		return !quiet && a.liveBytes <= a.fileBytes/nearlyDeadParts && t.appender.tails.wants(a.fileBytes)
	}), over
}

// best returns the segment that gives most for what must be copied. Age counts too, since the records of a young one are
// still dying. It passes by those whose copy would not fit, since half a rewrite takes room and gives none.
func (t *tidier) best(oldestFirst []account, worthwhile func(account) bool) (best account) {
	roomBytes, now, bestGain := t.disk.availableBytes()+t.disk.spareBytes(), time.Now(), 0.0
	for i, a := range oldestFirst {
		gain := float64(a.wasteBytes()) / float64(max(1, a.liveBytes)) * float64(len(oldestFirst)-i)
		if gain > bestGain && a.liveBytes <= roomBytes && !now.Before(a.retryAt) && worthwhile(a) {
			best, bestGain = a, gain
		}
	}
	return best
}
