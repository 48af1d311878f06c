package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// maxChangeBytes is the most that a change of members or notaries takes, so larger entries need not be read to find them.
const maxChangeBytes = 4 + 8*quorum.MaxNotaries

// roster is what a replica knows of its group's members beyond its rows. Recovery needs it to say who
// "every other voter" is, when the rows may be old, and others may have applied a change that this one has not.
type roster struct {
	changes []change             // in the log, in order; some at the head may be applied by now
	told    *consensuspb.Members // the newest that came with a probe or an answer
}

type change struct {
	index uint64
	kind  raftpb.ConfChangeType
	id    uint64
}

func (r *replica) loadChanges() error {
	for index := r.seen.Index + 1; index <= r.last; index++ {
		if bytes := r.entries.DataBytes(index); bytes == 0 || bytes > maxChangeBytes {
			continue
		}
		entries, err := r.entries.Entries(index, index+1, 0)
		if err != nil {
			return err
		}
		r.noteChanges(entries)
	}
	return nil
}

// noteChanges takes in new entries, which replace any from the same index on.
func (r *replica) noteChanges(entries []*raftpb.Entry) {
	changes := slices.DeleteFunc(r.roster.changes, func(c change) bool { return c.index <= r.seen.Index || c.index >= entries[0].GetIndex() })
	for _, e := range entries {
		// One that cannot be read stops the replica when it is applied.
		if c := readChange(e); c != nil {
			changes = append(changes, change{index: e.GetIndex(), kind: c.GetType(), id: c.GetNodeId()})
		}
	}
	r.roster.changes = changes
	r.backing.TakeEntries(entries)
}

// changing reports whether the log has a change of members or notaries that is not applied.
func (r *replica) changing() bool {
	changes := r.roster.changes
	return r.backing.HasUnappliedNaming() || len(changes) > 0 && changes[len(changes)-1].index > r.seen.Index
}

// committing reports whether such a change is committed, but not yet applied.
func (r *replica) committing(kind raftpb.ConfChangeType, id uint64) bool {
	return slices.ContainsFunc(r.roster.changes, func(c change) bool {
		return c.kind == kind && c.id == id && r.seen.Index < c.index && c.index <= r.commit
	})
}

func (r *replica) mayLead() bool {
	return slices.Contains(r.seen.Voters, uint64(r.id)) || r.committing(raftpb.ConfChangeAddNode, uint64(r.id))
}

// shuns reports whether the replica is known to be removed. It may not know that itself, and go on leading or
// campaigning. It gets no promise, since it would not be asked what was promised.
func (r *replica) shuns(id uint64) bool {
	return id == r.seen.Departed || id == r.roster.told.GetDeparted() || r.committing(raftpb.ConfChangeRemoveNode, id)
}

func (r *replica) promotions() map[uint64]uint64 { return r.unappliedChanges(raftpb.ConfChangeAddNode) }

func (r *replica) removals() map[uint64]uint64 {
	return r.unappliedChanges(raftpb.ConfChangeRemoveNode)
}

func (r *replica) unappliedChanges(kind raftpb.ConfChangeType) (byIndex map[uint64]uint64) {
	for _, c := range r.roster.changes {
		if c.kind == kind && c.index > r.seen.Index {
			if byIndex == nil {
				byIndex = map[uint64]uint64{}
			}
			byIndex[c.index] = c.id
		}
	}
	return byIndex
}

// members returns the newest that the replica knows of.
func (r *replica) members() *consensuspb.Members {
	if r.roster.told.GetIndex() > r.seen.Index {
		return r.roster.told
	}
	return &consensuspb.Members{Index: r.seen.Index, Voters: r.seen.Voters, Departed: r.seen.Departed, Notaries: r.seen.Notaries}
}

func (r *replica) learnMembers(m *consensuspb.Members) {
	if m.GetIndex() > r.roster.told.GetIndex() {
		r.roster.told = m
	}
}

// possibleVoters are all who may be voters in anybody's eyes, and hold a promise that this replica has forgotten.
func (r *replica) possibleVoters() []ReplicaID {
	members := r.members()
	ids := quorum.ReplicaIDs(members.Voters)
	promote := func(byIndex map[uint64]uint64) {
		for index, id := range byIndex {
			if index > members.Index {
				ids = append(ids, ReplicaID(id))
			}
		}
	}
	promote(r.promotions())
	for _, a := range r.inquiry.answers {
		promote(a.Promotions)
	}
	if r.departedMatters(members) {
		ids = append(ids, ReplicaID(members.Departed))
	}
	ids = append(ids, r.listedSince(slices.Concat(ids, []ReplicaID{ReplicaID(members.Departed)}))...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// listedSince returns the directory's voters that are newer than all these. An old image may know of none that is left.
func (r *replica) listedSince(known []ReplicaID) []ReplicaID {
	return slices.DeleteFunc(r.host.config.Directory.Voters(r.group), func(listed ReplicaID) bool {
		return slices.ContainsFunc(known, func(id ReplicaID) bool { return id.Generation() >= listed.Generation() })
	})
}

// departedMatters reports whether the voter that was removed last could still use a forgotten promise. It has
// none if this disk knew of its removal. Otherwise it needs a third voter, unless the group had only three, and
// finds none once all have said that they shun it. Those removed earlier can win or commit nothing more.
func (r *replica) departedMatters(members *consensuspb.Members) bool {
	if members.Departed == 0 || members.Departed == r.seen.Departed {
		return false
	}
	return len(members.Voters) < 3 || slices.ContainsFunc(members.Voters, func(id uint64) bool {
		a := r.inquiry.answers[ReplicaID(id)]
		return a != nil && a.Members.GetDeparted() != members.Departed
	})
}

func (r *replica) left(id ReplicaID) bool {
	return id != r.id && r.host.config.Directory.Left(r.group, id)
}

func (r *replica) voters() []ReplicaID { return slices.DeleteFunc(r.possibleVoters(), r.left) }

// witnesses are those who must answer, unless they are passed over. A lone voter asks its learners, since it may have promoted them
// with nobody else to remember it.
//
// Those that are known to have lost their disks are left out, if they are a minority. Whatever only they and this
// replica had is still here, unless this disk is old too, and then a majority of disks has been lost.
func (r *replica) witnesses() []ReplicaID {
	voters := r.voters()
	ids := slices.Clone(voters)
	if len(ids) == 1 && ids[0] == r.id {
		ids = quorum.ReplicaIDs(r.seen.Learners)
		for _, c := range r.roster.changes {
			if c.kind == raftpb.ConfChangeAddLearnerNode && c.index > r.seen.Index && !slices.Contains(ids, ReplicaID(c.id)) {
				ids = append(ids, ReplicaID(c.id))
			}
		}
	}
	keptDisks := len(slices.DeleteFunc(slices.Clone(voters), r.lostDisk))
	return slices.DeleteFunc(ids, func(id ReplicaID) bool {
		return id == r.id || r.left(id) || quorum.IsMajority(keptDisks, len(voters)) && r.lostDisk(id)
	})
}

func (r *replica) lostDisk(id ReplicaID) bool {
	q, directory := r.inquiry, r.host.config.Directory
	return id != r.id && (q.noLog[id] || q.givenUp[id.Peer()] || directory.LostDisk(r.group, id)) && directory.Checked()
}
