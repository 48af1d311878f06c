package consensus

import (
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A promise that a replica has forgotten was counted only with backing (backing.go). If all voters gave the same, it stands
// without this one. Otherwise the notaries have a note of it, or once they have heard of this start, will never take one.
// So a replica need not hear from a silent minority, if it takes the notaries' term, and those who answer hold what they noted.

// silenceTicks spare the notaries a question when a voter is only slow. Only time depends on it.
const silenceTicks = 2 * maxProbeTicks

// passing is the part of an inquiry that is about the silent.
type passing struct {
	// heardAt is the tick of a voter's last answer, or else of the first probe.
	heardAt map[ReplicaID]uint64
	errand  *errand
	askedAt uint64
	noted   noted
}

func (r *replica) speaks(id ReplicaID) bool {
	return r.host.loop.ticks < r.inquiry.heardAt[id]+silenceTicks
}

// mayPassOver reports whether the round is complete without these.
func (r *replica) mayPassOver(missing []ReplicaID) bool {
	q := r.inquiry
	if slices.ContainsFunc(missing, r.speaks) || !r.host.config.Directory.Checked() || !r.majorityAnswers() {
		return false
	}
	sets := r.setsToAsk()
	if slices.ContainsFunc(sets, func(set []uint64) bool { return len(set) == 0 }) {
		return false
	}
	return r.askNotaries(sets, missing) && !r.newestOfThoseWhoAnswer().before(q.noted.last)
}

// tooEarlyToTell reports whether a recovery that lacks these is still on its usual course. To pass over a voter takes
// its silence, then that of any dead notary, and a pause between probes after each.
func (r *replica) tooEarlyToTell(missing []ReplicaID) bool {
	// Below its floor it waits for the holder of a newer log to be elected, which takes a few seconds at most if that answers.
	if r.served && r.silentTicks >= 4*silenceTicks {
		return false
	}
	// Each round begins with no answers. Until those of the last are back, it cannot pass over the same voters again.
	if slices.ContainsFunc(missing, func(id ReplicaID) bool { return slices.Contains(r.inquiry.previous.witnesses, id) && r.speaks(id) }) {
		return true
	}
	usualTicks := uint64(silenceTicks)
	if !r.served && len(r.members().Notaries) > 0 && r.majorityAnswers() {
		usualTicks = 4 * silenceTicks
	}
	return !slices.ContainsFunc(missing, func(id ReplicaID) bool { return r.host.loop.ticks >= r.inquiry.heardAt[id]+usualTicks })
}

// majorityAnswers must also hold of the voters that stay. One of those, other than this, has had a part in all that
// was decided with no note, and so knows of every set of notaries.
func (r *replica) majorityAnswers() bool {
	q, members := r.inquiry, r.members()
	answers := func(id ReplicaID) bool { return id == r.id || q.answers[id].GetMembers().GetIndex() > 0 }
	isMajority := func(ids []ReplicaID) bool {
		present := len(slices.DeleteFunc(slices.Clone(ids), func(id ReplicaID) bool { return !answers(id) }))
		return present >= 2 && 2*present > len(ids)
	}
	staying := slices.DeleteFunc(replicaIDs(members.Voters), r.left)
	remove := func(byIndex map[uint64]uint64) {
		for index, leaver := range byIndex {
			staying = slices.DeleteFunc(staying, func(id ReplicaID) bool { return index > members.Index && uint64(id) == leaver })
		}
	}
	remove(r.removals())
	for _, a := range q.answers {
		remove(a.Removals)
	}
	return isMajority(r.voters()) && isMajority(staying)
}

// setsToAsk returns the newest notaries that are known to be committed, and all that any log here names after them.
func (r *replica) setsToAsk() [][]uint64 {
	members := r.members()
	sets := [][]uint64{members.Notaries}
	add := func(byIndex map[uint64]*consensuspb.Naming) {
		for index, named := range byIndex {
			if index > members.Index {
				sets = append(sets, named.GetNotaries())
			}
		}
	}
	add(r.namingsToWire())
	for _, a := range r.inquiry.answers {
		add(a.Namings)
	}
	return sets
}

// askNotaries reports whether enough of each set have answered. A notary on this very node does not count.
// The rest, but for the silent voters, get a while too, in case one of those has an old disk as well.
func (r *replica) askNotaries(sets [][]uint64, silent []ReplicaID) bool {
	q, self := r.inquiry, r.id.Peer()
	if q.errand == nil || q.errand.replica != r {
		question := &consensuspb.Note{Starts: []*consensuspb.Start{startToWire(self, r.start)}}
		q.askedAt = r.host.loop.ticks
		q.errand = r.newErrand(question, nil, func(answer *consensuspb.Note) {
			if q.noted = q.noted.with(answer); r.inquiry == q && len(answer.Starts) == 0 && !r.overtaken() {
				r.review()
			}
		})
	}
	q.errand.sets, q.errand.relays = sets, slices.Sorted(maps.Keys(q.answers))
	q.errand.send()
	awaited := func(id uint64) bool {
		return !q.errand.hasAgreed(ReplicaID(id).Peer()) && r.host.loop.ticks < q.askedAt+silenceTicks &&
			!slices.ContainsFunc(silent, func(voter ReplicaID) bool { return voter.Peer() == ReplicaID(id).Peer() })
	}
	return !slices.ContainsFunc(sets, func(set []uint64) bool {
		return !NotariesFromWire(set).CanAnswer(self, q.errand.hasAgreed) || slices.ContainsFunc(set, awaited)
	})
}

// newestOfThoseWhoAnswer counts only logs that could lead, and whose namings were told. If the notaries have noted more,
// the group may have other notaries by now.
func (r *replica) newestOfThoseWhoAnswer() position {
	newest, voters := position{r.lastTerm, r.last}, r.voters()
	for id, a := range r.inquiry.answers {
		if last := (position{a.LastTerm, a.LastIndex}); a.MayLead && slices.Contains(voters, id) && newest.before(last) {
			newest = last
		}
	}
	return newest
}
