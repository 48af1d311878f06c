package admin

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// A voter that runs is not yet one that serves. One that has been away for long is sent all of its group's rows, which can take hours,
// and the group stops for that time if it needs this voter. Only the leader knows, so the status and OkToStop both go by its word.

// voterMargin returns how many more of a group's voters can be lost, which is negative if too few serve, and whether all of them do.
// keepPace are those that the leader counts on, and runs says which of them are there to be counted.
func voterMargin(voters, keepPace []uint64, runs func(voter uint64) bool) (losses int, whole bool) {
	serving := countFunc(voters, func(voter uint64) bool { return slices.Contains(keepPace, voter) && runs(voter) })
	return quorum.Spare(serving, len(voters)), serving == len(voters)
}

// leading describes a leader for its node's report. It names the voters only if one of them lags, since a node may lead
// thousands of groups. One that has only just been elected cannot tell yet.
func leading(group uint64, status consensus.Status) *fleetpb.Replica {
	leader := &fleetpb.Replica{Group: group, Id: uint64(status.Self), Term: status.Term}
	lags := func(voter consensus.ReplicaID) bool { return !slices.Contains(status.InStep, voter) }
	if !status.JustElected && slices.ContainsFunc(status.Voters, lags) {
		leader.Voters, leader.CaughtUp = numbers(status.Voters), numbers(status.InStep)
	}
	return leader
}
