package consensus

import (
	"context"

	"go.etcd.io/raft/v3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// A group that has named no set presumes one (backing/naming.go). Another replica, or this one before its disk went back, may have
// presumed another. So at a restart it passes over no voter, and asks every node. The root presumes none, but its disks may be from
// before its first naming all the same, so it asks every node too.

// NameNotaries is for the leader, and fails as Propose does. The group will depend on these nodes at once, so
// it is refused unless enough of them answer.
func (h *Host) NameNotaries(ctx context.Context, group uint64, set quorum.Notaries) error {
	data, err := backing.EncodeNaming(set)
	if err != nil {
		return errs.New(errs.Invalid, "%v cannot be a group's notaries", set)
	}
	if err := h.room(); err != nil {
		return err
	}
	if !notary.EnoughAnswer(ctx, h.config.Net, set, answerWait) {
		return errs.New(errs.Unavailable, "too few of the nodes %v answer", set)
	}
	done := make(chan error, 1)
	h.submit(group, &proposal{kind: backing.EntryNaming, data: data, done: func(_ any, err error) { done <- err }})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return errs.New(errs.Unknown, "the notaries were proposed, but %v", ctx.Err())
	}
}

// presumeNotaries follows the directory, so that a set which was never named cannot stop the group for good.
func (r *replica) presumeNotaries() {
	var presumed []uint64
	if len(r.seen.Notaries) == 0 && (r.leads() || r.role == raft.StateCandidate) {
		presumed = r.presumedFor(r.seen.Voters)
	}
	r.backing.Presume(presumed)
}

func (r *replica) presumedFor(voters []uint64) []uint64 {
	return r.host.config.Directory.PresumedNotaries(r.group, quorum.ReplicaIDs(voters)).ToWire()
}
