package replicas

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

type action string

const (
	rest     action = "rest"      // there is nothing to do, or nothing that is safe
	await    action = "await"     // a newcomer is catching up
	add      action = "add"       // make a replica a learner
	promote  action = "promote"   // make a learner a voter
	remove   action = "remove"    // take a replica out of Raft
	handOver action = "hand over" // let another voter lead
	report   action = "report"    // tell the root how far Raft has come
)

type step struct {
	action  action
	replica consensus.ReplicaID
	act     clusterpb.Act // of a report
}

// nextStep says what a group's leader should do to make Raft agree with the map. It looks at nothing else, so a
// new leader carries on from wherever the last one stopped.
func nextStep(m *cluster.Map, group uint64, status consensus.Status) step {
	// A leader with an old map may have added a learner that had been removed.
	for _, members := range [][]consensus.ReplicaID{status.Learners, status.Voters} {
		for _, id := range members {
			if m.Left(group, id) && id != status.Self && canSpare(status, id) {
				return step{action: remove, replica: id}
			}
		}
	}
	next := step{action: rest}
	for _, replica := range m.ReplicaSet(group).GetReplicas() {
		var s step
		switch id := consensus.ReplicaID(replica.Id); {
		case replica.Stage == cluster.Leaving:
			s = seeOut(m, group, status, id)
		case replica.Stage != cluster.Voter && !m.Lost(group, id):
			s = seeIn(status, replica.Stage, id)
		}
		if s.action == await {
			next = s
		} else if s != (step{}) {
			return s
		}
	}
	return next
}

func seeIn(status consensus.Status, stage clusterpb.Stage, id consensus.ReplicaID) step {
	votes, learns := slices.Contains(status.Voters, id), slices.Contains(status.Learners, id)
	switch {
	case stage == cluster.Learner && votes:
		return step{} // This node's map is behind.
	case !votes && !status.CanChange(id):
		return step{}
	case stage == cluster.Learner && !learns:
		return step{action: add, replica: id}
	case votes:
		return step{report, id, clusterpb.Act_ACT_CONFIRM}
	case !learns || !slices.Contains(status.CaughtUp, id):
		return step{action: await, replica: id}
	case stage == cluster.Learner:
		return step{report, id, clusterpb.Act_ACT_ADMIT}
	}
	return step{action: promote, replica: id}
}

func seeOut(m *cluster.Map, group uint64, status consensus.Status, id consensus.ReplicaID) step {
	switch {
	case !slices.Contains(status.Voters, id) && !slices.Contains(status.Learners, id):
		return step{report, id, clusterpb.Act_ACT_REMOVE}
	case !canSpare(status, id):
		return step{}
	case id != status.Self:
		return step{action: remove, replica: id}
	}
	// A leader that removed itself would leave the group without one for an election's time.
	heirs := status.CaughtUp
	if preferred := m.PreferredLeader(group); slices.Contains(heirs, preferred) {
		heirs = []consensus.ReplicaID{preferred}
	}
	for _, other := range heirs {
		if replica := m.Replica(group, other); replica != nil && replica.Stage == cluster.Voter && slices.Contains(status.Voters, other) {
			return step{action: handOver, replica: other}
		}
	}
	return step{}
}

// canSpare reports whether those that keep pace would be a majority without a member.
func canSpare(status consensus.Status, id consensus.ReplicaID) bool {
	others, keepPace := 0, 0
	for _, voter := range status.Voters {
		if voter == id {
			continue
		}
		others++
		if slices.Contains(status.CaughtUp, voter) {
			keepPace++
		}
	}
	return (quorum.IsMajority(keepPace, others) || others == len(status.Voters)) && status.CanChange(id)
}
