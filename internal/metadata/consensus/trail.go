package consensus

// A leader applies only what it has synced itself, so its own slow disk holds up every answer though the followers have committed without it.
// A long wait for the disk may be one that all share. But if a majority of others has synced an entry and the leader still has not, that is
// its own trouble, and it need not wait for sickTicks to be sure. Only time depends on this.

// trailTicks leave time for the hand-over and the callers' second attempt within a second.
const trailTicks = 6

// trail times a leader's own log against its followers'.
type trail struct {
	// goal is an entry that a majority had without the leader so many ticks ago.
	goal, ticks uint64
}

// trailing is the last finding that the log trails by trailTicks or more. It counts for all the groups that a node leads, since they share the log.
type trailing struct{ ticks, at uint64 }

// tickTrail waits for level 3, since only then are the gateways told to take their requests to the successor.
func (r *replica) tickTrail() {
	if r.backing.Promised(r.id).Index >= r.trail.goal {
		r.trail = trail{goal: r.backing.OfMajority().Index}
		return
	}
	r.trail.ticks++
	if l := &r.host.loop; r.trail.ticks >= max(trailTicks, l.trailedTicks()) && r.host.config.AtLevelThree() {
		l.trailing = trailing{ticks: r.trail.ticks, at: l.ticks}
	}
}

// trailedTicks returns by how much the log has lately trailed, or 0.
func (l *loop) trailedTicks() uint64 {
	if l.ticks > l.trailing.at+electionTicks {
		return 0
	}
	return l.trailing.ticks
}
