package replicas

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// home is a record of the map as one pass of planning would have it, with the work that it has.
type home struct {
	*clusterpb.Home
	// was is the map's record, or nil.
	was *clusterpb.Home
	// members are the hosts of its Nodes.
	members    []member
	namespaces int
	load
	// bytes are those of its namespaces' rows.
	bytes int64
	// held counts its namespaces' voters by host, but for members that have no other home.
	held map[*host]int
	// occupied says that a move which can wait must, if the home is hot.
	occupied bool
}

func (h *draft) newHome(record *clusterpb.Home) *home {
	at := &home{Home: record.CloneVT(), was: record, held: map[*host]int{}}
	var members []member
	for _, id := range record.Nodes {
		if on := h.hosts[id]; on != nil {
			members = append(members, member{host: on})
		}
	}
	at.set(members)
	return at
}

// home returns nil if there is none with that ID, or it has been given up.
func (h *draft) home(id uint32) *home {
	if id == 0 || int(id) > len(h.homes) || len(h.homes[id-1].members) == 0 {
		return nil
	}
	return h.homes[id-1]
}

func (h *draft) changedHomes() (changed []*clusterpb.Home) {
	for _, at := range h.homes {
		if at.was == nil || at.Hot != at.was.Hot || at.Standby != at.was.Standby || at.Pinned != at.was.Pinned ||
			!slices.Equal(at.Nodes, at.was.Nodes) || !slices.Equal(at.Gateways, at.was.Gateways) || !slices.Equal(at.Cells, at.was.Cells) {
			changed = append(changed, at.Home)
		}
	}
	return changed
}

// set replaces the members, and keeps the hosts' counts true.
func (at *home) set(members []member) {
	count := func(by int) {
		for i, m := range at.members {
			if m.host.homes += by; i == 0 {
				m.host.leads += by
			}
		}
	}
	count(-1)
	at.members, at.Nodes = members, nil
	count(1)
	for _, m := range members {
		at.Nodes = append(at.Nodes, m.host.Id)
	}
}

// replace puts the newcomer last, since it has no replicas to lead with. `from` may be nil.
func (at *home) replace(from, to *host) {
	at.set(append(slices.DeleteFunc(slices.Clone(at.members), func(m member) bool { return m.host == from }), member{host: to}))
}

func (at *home) hosts() func(func(int, *host) bool) {
	return func(visit func(int, *host) bool) {
		for i := 0; at != nil && i < len(at.members) && visit(i, at.members[i].host); {
			i++
		}
	}
}

func (at *home) wanted() *clusterpb.Home {
	if at == nil {
		return nil
	}
	return at.Home
}

func (at *home) has(on *host) bool { return at != nil && slices.Contains(at.Nodes, on.Id) }

// steady reports whether the home may be given work that can wait.
func (at *home) steady() bool {
	return len(at.members) > 0 && !slices.ContainsFunc(at.members, func(m member) bool { return !m.host.open || !m.host.steady })
}

// arrange decides which nodes make a home. One that has namespaces changes a node at a time, and only for a reason.
// The others cost nothing to change, and are formed anew from the nodes that are left.
func (h *draft) arrange() {
	var lived []*home
	for _, at := range h.homes {
		if at.namespaces == 0 {
			at.set(nil)
		} else if len(at.members) > 0 {
			lived = append(lived, at)
		}
	}
	if len(lived) > max(1, (h.staying+cluster.HomeSize-1)/cluster.HomeSize) {
		slices.MaxFunc(lived, func(a, b *home) int { return cmp.Or(cmp.Compare(a.shared(), b.shared()), cmp.Compare(b.mean, a.mean)) }).set(nil)
	}
	for _, at := range lived {
		h.takeBack(at)
	}
	for _, at := range lived {
		if len(at.members) > 0 {
			h.improve(at)
			at.chooseLeader()
		}
	}
	if free := h.formHomes(); len(free) > 0 {
		h.exchange(lived, free)
	}
}

func (at *home) shared() (sum int) {
	for _, on := range at.hosts() {
		sum += on.homes - 1
	}
	return sum
}

// takeBack gives a node that has returned its place again, which a node of another home has been keeping. It still has the
// replicas that were not yet replaced, and any other home would have to send it all. If it has most, it need not be steady.
func (h *draft) takeBack(at *home) {
	for _, to := range h.open {
		if to.homes > 0 || at.held[to] == 0 {
			continue
		}
		var from *host
		for _, on := range at.hosts() {
			if on.homes > 1 && crowding(to, at.members, on) <= crowding(on, at.members, on) && (from == nil || at.held[on] < at.held[from]) {
				from = on
			}
		}
		if from != nil && (at.held[to] > at.held[from] || to.steady) {
			at.replace(from, to)
		}
	}
}

// improve fills a vacancy, or else replaces a node that is leaving, that shares a machine or zone without need, or that has another home too.
func (h *draft) improve(at *home) {
	if len(at.members) < cluster.HomeSize {
		if to, _ := h.recruit(at.members, nil); to != nil {
			at.replace(nil, to)
			return
		}
	}
	for _, m := range slices.Backward(at.members) {
		from := m.host
		leaving, crowd := from.away && !from.awaited || from.Draining, crowding(from, at.members, from)
		if !leaving && crowd == 0 && from.homes == 1 {
			continue
		}
		if to, less := h.recruit(at.members, from); to != nil && (leaving || less < crowd || less == crowd && from.homes > 1 && to.homes == 0 && to.steady) {
			at.replace(from, to)
			return
		}
	}
}

// recruit returns the best host to join some members in place of one, or nil. It borrows from another home if it must.
func (h *draft) recruit(members []member, from *host) (best *host, least int) {
	for _, on := range h.open {
		crowd := crowding(on, members, from)
		better := best == nil || cmp.Or(cmp.Compare(crowd, least), cmp.Compare(on.homes, best.homes), cmp.Compare(on.leads, best.leads), cmp.Compare(best.Cores, on.Cores)) < 0
		if better && !slices.Contains(members, member{host: on}) {
			best, least = on, crowd
		}
	}
	return best, least
}

// chooseLeader moves a leader that has failed or is slow to the back, so that its return costs no second change.
func (at *home) chooseLeader() {
	old := at.members[0].host
	old.leads--
	best := slices.MinFunc(at.members, func(a, b member) int {
		unfit := func(on *host) bool { return absent(on.Node) || on.Draining }
		outpaced := func(on *host) bool { return cluster.SlownessOf(on.Node)&cluster.Outpaced != 0 }
		unproven := func(on *host) bool { return on != old && !on.steady }
		return cmp.Or(compareBools(unfit(a.host), unfit(b.host)), compareBools(slowToLead(a.host.Node), slowToLead(b.host.Node)),
			compareBools(unproven(a.host), unproven(b.host)), cmp.Compare(a.host.leads, b.host.leads), cmp.Compare(b.host.Cores, a.host.Cores),
			compareBools(isStarved(a.host.Node), isStarved(b.host.Node)), compareBools(outpaced(a.host), outpaced(b.host)))
	})
	old.leads++
	i := slices.Index(at.members, best)
	at.set(slices.Concat(at.members[i:], at.members[:i]))
}

// formHomes makes homes of the open hosts that have none, those with most cores together, for as long as no
// other host would make one safer. It returns the hosts that are left, by zone, if they are enough for another.
func (h *draft) formHomes() (free [][]*host) {
	byZone, count := map[string][]*host{}, 0
	for _, on := range h.open {
		if on.homes == 0 {
			byZone[on.Zone], count = append(byZone[on.Zone], on), count+1
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		slices.SortStableFunc(byZone[zone], func(a, b *host) int { return cmp.Compare(b.Cores, a.Cores) })
		free = append(free, byZone[zone])
	}
	last := 0
	formed, most := 0, h.mostHomes()
	for _, at := range h.homes {
		formed += min(len(at.members), 1)
	}
	for ; formed < most && (count >= cluster.HomeSize || formed == 0 && count > 0); formed++ {
		first := formed == 0
		members := draw(free, min(count, cluster.HomeSize))
		if slices.ContainsFunc(members, func(m member) bool { return h.couldBeSafer(members, m.host) }) && !first {
			return free
		}
		at := h.vacantHome(last)
		at.set(members)
		for i := range free {
			free[i] = withoutHomed(free[i], members)
		}
		last = int(at.Id)
		count -= len(members)
	}
	return nil
}

// mostHomes leaves most gateways of one core without replicas, since each kind of work would make the other's tail (journal 68).
func (h *draft) mostHomes() int {
	const leastHomes, sharedPerHome = 3, 8
	shared := 0
	for _, on := range h.open {
		if on.small() {
			shared++
		}
	}
	return max(leastHomes, (len(h.open)-shared+cluster.HomeSize-1)/cluster.HomeSize+shared/sharedPerHome)
}

func (on *host) small() bool { return on.Gateway && on.Cores == 1 }

// draw takes from the zones that have most left, so that the last hosts still differ in zone.
func draw(free [][]*host, count int) (members []member) {
	for range count {
		var best *host
		least, most := 0, 0
		for _, zone := range free {
			for _, on := range zone {
				if slices.Contains(members, member{host: on}) {
					continue
				}
				crowd := crowding(on, members, nil)
				if best == nil || cmp.Or(cmp.Compare(crowd, least), cmp.Compare(best.Cores, on.Cores), cmp.Compare(most, len(zone))) < 0 {
					best, least, most = on, crowd, len(zone)
				}
				if crowd < sharedMachine {
					break
				}
			}
		}
		members = append(members, member{host: best})
	}
	return members
}

func (h *draft) couldBeSafer(members []member, from *host) bool {
	crowd := crowding(from, members, from)
	return crowd > 0 && slices.ContainsFunc(h.open, func(on *host) bool {
		return crowding(on, members, from) < crowd && !slices.Contains(members, member{host: on})
	})
}

// withoutHomed takes some members out of their zone. They are near its front, so only that moves.
func withoutHomed(zone []*host, members []member) []*host {
	for _, m := range members {
		if len(zone) > 0 && zone[0].Zone == m.host.Zone {
			copy(zone[1:], zone[:slices.Index(zone, m.host)])
			zone = zone[1:]
		}
	}
	return zone
}

// vacantHome returns the first after that many, or a new one.
func (h *draft) vacantHome(after int) *home {
	i := after + slices.IndexFunc(h.homes[after:], func(at *home) bool { return len(at.members) == 0 && at.namespaces == 0 })
	if i < after {
		i, h.homes = len(h.homes), append(h.homes, &home{Home: &clusterpb.Home{Id: uint32(len(h.homes) + 1)}})
	}
	return h.homes[i]
}

// exchange helps free hosts that are too much alike to make a home, as when a whole zone joins: one of them takes
// the place of a follower whose zone has at least two fewer free.
func (h *draft) exchange(lived []*home, free [][]*host) {
	counts := map[string]int{}
	for _, on := range slices.Concat(free...) {
		counts[on.Zone]++
	}
	to := slices.MaxFunc(free, func(a, b []*host) int { return cmp.Compare(len(a), len(b)) })[0]
	for _, at := range lived {
		for i, from := range at.hosts() {
			if i > 0 && to.steady && at.steady() && from.homes == 1 && counts[from.Zone]+2 <= counts[to.Zone] &&
				crowding(to, at.members, from) <= crowding(from, at.members, from) {
				at.replace(from, to)
				return
			}
		}
	}
}
