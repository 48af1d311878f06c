package consensus

// A leader applies only what it has synced itself, so its own slow disk holds up every answer though the followers have committed without it.
// A long wait for the disk may be one that all share. But if a majority of others has synced an entry and the leader still has not, that is
// its own trouble, and it need not wait for sickTicks to be sure. Only time depends on this.

// trailTicks outlast a hiccup, and leave time for the hand-over and the callers' second attempt within a second.
const trailTicks = electionTicks

// trail times a leader's own log against its followers'.
type trail struct {
	// ofMajority is the last entry that a majority had at the last tick. At so many ticks in a row the leader has lacked that.
	ofMajority, ticks uint64
}

// trailing is the last finding that the log has trailed for trailTicks or more. It counts for all the groups that a node leads, since they share the log.
type trailing struct{ ticks, at uint64 }

// tickTrail waits for level 3, since only then are the gateways told to take their requests to the successor.
func (r *replica) tickTrail() {
	t, l := &r.trail, &r.host.loop
	t.ticks++
	if r.backing.Promised(r.id).Index >= t.ofMajority {
		t.ticks = 0
	}
	t.ofMajority = r.backing.OfMajority().Index
	if t.ticks >= max(trailTicks, l.trailedTicks()) && r.host.config.AtLevelThree() {
		l.trailing = trailing{ticks: t.ticks, at: l.ticks}
	}
}

// trailedTicks returns for how long the log has lately trailed, or 0.
func (l *loop) trailedTicks() uint64 {
	if l.ticks > l.trailing.at+electionTicks {
		return 0
	}
	return l.trailing.ticks
}
