package consensus

// tickOutage reports each tick in which the group can decide nothing, once that has lasted longer than an election does.
func (r *replica) tickOutage() {
	b := &r.backing
	if b.leaderlessTicks++; r.leader != 0 {
		b.leaderlessTicks = 0
	}
	if c := &r.host.config; c.Outage != nil && max(b.leaderlessTicks, b.waitedTicks) >= unnotedTicks {
		c.Outage(r.group, c.Tick)
	}
}
