package consensus

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A promise that a replica has forgotten was counted only with backing (package backing). So other voters have it too,
// or the notaries have a note of it, or once they have heard of this start, will never take one.
// So a replica need not hear from a silent minority, if it takes the notaries' term, and those who answer hold what they noted.
//
// That all have answered is not enough either, if one of them may have forgotten the same promise, or has lost its disk. So the
// notaries are spared only if every other voter is settled. They are also the ones who know that the group's era has ended.
//
// A set of level 1 notes nothing that every voter has, not even the naming of its successor. Two old voters could so take it for
// the group's. Therefore nobody is passed over on its word.

// silenceTicks spare the notaries a question when a voter is only slow. Only time depends on it.
const silenceTicks = 2 * maxProbeTicks

// passing is the part of an inquiry that is about the silent.
type passing struct {
	// heardAt is the tick of a voter's last answer, or else of the first probe.
	heardAt map[ReplicaID]uint64
	// request is its question to the notaries.
	request *backing.Request
	askedAt uint64
	noted   notary.Noted
	// The notes have been ahead of every voter since this tick, and for so long. Else both are 0.
	aheadSince, aheadTicks uint64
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
	if slices.ContainsFunc(sets, func(set []uint64) bool { return !quorum.IsStrict(set) }) {
		return false
	}
	return r.askNotaries(sets, missing, q.soundlyAnswers) && !r.newestOfThoseWhoAnswer().Before(q.noted.Last)
}

func (p *passing) soundlyAnswers(notary transport.Peer) bool {
	return p.request.HasAgreed(notary) && !p.request.IsFaulty(notary)
}

// notariesConfirm reports whether a round is complete in which nobody is silent. If too few notaries have answered, it returns the rest.
//
// A promise is then hidden only if two voters' disks are faulty. So a notary whose disk is known to be faulty too is not waited for.
func (r *replica) notariesConfirm(witnesses []ReplicaID) (confirmed bool, awaited []ReplicaID) {
	q, now := r.inquiry, r.host.loop.ticks
	sets := slices.DeleteFunc(r.setsToAsk(), func(set []uint64) bool { return len(set) == 0 })
	if r.othersAreSettled() {
		return true, nil
	}
	if len(sets) == 0 {
		// The disks may be from before the group named its first set, which could then be any.
		everyNode := r.possibleNotaries()
		if len(everyNode) == 0 {
			awaited = r.knowOfMoreMachines(witnesses)
			return len(awaited) == 0, awaited
		}
		sets = append(sets, quorum.StrictNotaries(everyNode, quorum.Silence{}, quorum.OneZone).ToWire())
	}
	hasNoMoreToTell := func(notary transport.Peer) bool {
		return q.request.HasAnswered(notary) || r.lostDisk(NewReplicaID(notary, 0))
	}
	if !r.askNotaries(sets, nil, hasNoMoreToTell) {
		awaited = q.request.Notaries(func(notary transport.Peer) bool {
			return notary != r.id.Peer() && !r.hasToldAll(notary, nil)
		})
		for _, id := range awaited {
			q.heardAt[id] = q.askedAt + silenceTicks // Until then it waits even for those that it can do without.
		}
		return false, awaited
	}
	if !r.summarise(witnesses).newest.Before(q.noted.Last) || !r.lastPosition().Before(q.noted.Last) {
		return true, nil
	}
	// The notes may only be newer than the answers, which are asked for again.
	awaited = slices.DeleteFunc(slices.Clone(witnesses), r.speaks)
	if len(awaited) == 0 {
		q.aheadSince = cmp.Or(q.aheadSince, now)
		q.aheadTicks = now - q.aheadSince
	}
	return false, awaited
}

func (r *replica) possibleNotaries() []transport.Peer {
	return r.host.config.Directory.PossibleNotaries(quorum.ReplicaIDs(r.members().Voters))
}

// knowOfMoreMachines returns the voters by whose maps the group may have had notaries. This node's map is from before the
// fourth machine, so it cannot ask those until the newer map has reached it.
func (r *replica) knowOfMoreMachines(witnesses []ReplicaID) []ReplicaID {
	return slices.DeleteFunc(slices.Clone(witnesses), func(id ReplicaID) bool { return !r.inquiry.answers[id].GetMayHaveNotaries() })
}

// othersAreSettled is false of a lone voter, since nobody else has what it may have forgotten.
func (r *replica) othersAreSettled() bool {
	if len(r.voters()) == 1 && quorum.NotariesFromWire(r.members().Notaries).Strict() {
		return false
	}
	return !slices.ContainsFunc(r.voters(), func(id ReplicaID) bool { return id != r.id && !r.inquiry.answers[id].GetSettled() })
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
		return present >= 2 && quorum.IsMajority(present, len(ids))
	}
	staying := slices.DeleteFunc(quorum.ReplicaIDs(members.Voters), r.left)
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
	add(r.backing.NamingsToWire())
	for _, a := range r.inquiry.answers {
		add(a.Namings)
	}
	return sets
}

// askNotaries reports whether enough of each set have answered. A notary on this very node does not count.
// The rest, but for the silent voters, get a while too, in case one of those has an old disk as well.
func (r *replica) askNotaries(sets [][]uint64, silent []ReplicaID, counts func(notary transport.Peer) bool) bool {
	q, self := r.inquiry, r.id.Peer()
	if q.request == nil || q.request.Sender() != (backingView{r}) {
		question := &consensuspb.Note{Group: r.group, Starts: []*consensuspb.Start{notary.StartToWire(self, r.start)}}
		q.askedAt = r.host.loop.ticks
		q.request = r.host.loop.outbox.NewRequest(backingView{r}, question, nil, func(answer *consensuspb.Note) {
			if answer.LastTerm == notary.CannotTell {
				answer.LastTerm, answer.LastIndex = 0, 0
			}
			q.noted = q.noted.With(answer)
			if r.inquiry == q && len(answer.Starts) == 0 && !r.overtaken() {
				r.review()
			}
		})
	}
	q.request.Sets, q.request.Relays = sets, slices.Sorted(maps.Keys(q.answers))
	q.request.Send()
	awaited := func(id uint64) bool {
		return !q.request.HasAnswered(ReplicaID(id).Peer()) && !counts(ReplicaID(id).Peer()) && r.host.loop.ticks < q.askedAt+silenceTicks &&
			!slices.ContainsFunc(silent, func(voter ReplicaID) bool { return voter.Peer() == ReplicaID(id).Peer() })
	}
	// Of five voters, none of them silent, it takes three faulty disks to hide a promise. They need their notaries only to hear of a
	// later era, and half of a plain set meets the most of it that a recovery has fenced.
	halfWillDo := len(silent) == 0 && len(r.members().Voters) >= 5
	return !slices.ContainsFunc(sets, func(ids []uint64) bool {
		set := quorum.NotariesFromWire(ids)
		enough := set.CanAnswer(self, counts) || halfWillDo && !set.Wide() && set.CanNote(counts)
		if set.Strict() {
			enough = r.strictSetAnswers(set, silent)
		}
		return !enough || slices.ContainsFunc(ids, awaited)
	})
}

// strictSetAnswers counts a disk that is known to be faulty as one of the two that the set bears, so it is not waited for. This
// replica's may be the other. More are done without only if no voter is silent, since then nobody is left to wait for.
func (r *replica) strictSetAnswers(set quorum.Notaries, silent []ReplicaID) bool {
	q, excuses := r.inquiry, quorum.FaultyDisks-1
	return set.CanAnswer(r.id.Peer(), func(peer transport.Peer) bool {
		if !r.hasToldAll(peer, silent) {
			return false
		}
		lostItsLog := func(id ReplicaID) bool { return id.Peer() == peer && r.lostDisk(id) }
		if len(silent) == 0 || q.soundlyAnswers(peer) && !slices.ContainsFunc(r.voters(), lostItsLog) {
			return true
		}
		excuses--
		return excuses >= 0
	})
}

// hasToldAll reports whether a member of a set has no more to tell. A voter's log is a part of that. One that has left the group
// has dropped its log, which is moot only to those who know of its removal from their own.
func (r *replica) hasToldAll(peer transport.Peer, silent []ReplicaID) bool {
	untold := func(id ReplicaID) bool { return id.Peer() == peer && (slices.Contains(silent, id) || r.left(id)) }
	return r.lostDisk(NewReplicaID(peer, 0)) ||
		r.inquiry.request.HasAnswered(peer) && !slices.ContainsFunc(slices.Concat(silent, quorum.ReplicaIDs(r.members().Voters)), untold)
}

// newestOfThoseWhoAnswer counts only logs that could lead, and whose namings were told. If the notaries have noted more,
// the group may have other notaries by now.
func (r *replica) newestOfThoseWhoAnswer() quorum.Position {
	newest, voters := r.lastPosition(), r.voters()
	for id, a := range r.inquiry.answers {
		if last := (quorum.Position{Term: a.LastTerm, Index: a.LastIndex}); a.MayLead && slices.Contains(voters, id) && newest.Before(last) {
			newest = last
		}
	}
	return newest
}
