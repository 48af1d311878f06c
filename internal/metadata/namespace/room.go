package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// One small request can make any amount of work, long after its leader has admitted it. So each entry says whether room is
// short. Work that adds files is then refused if it still can be, and else waits.

// ErrShortOfRoom refuses what would add files.
func ErrShortOfRoom() error {
	return errs.New(errs.Full, "the disks of the namespace's replicas are full, but for the room that deleting needs; nothing was applied")
}

// paused reports whether a transaction's job must wait for room. A client's cannot be refused once it has begun to write,
// since that would cost the transaction all that it holds.
func (m *Machine) paused(lease uint64) bool {
	if !m.shortOfRoom {
		return false
	}
	t := m.leases.open[lease].Transaction
	return t.Kind == pb.Transaction_KIND_LONG && len(t.Jobs) > 0 && !t.Jobs[0].OnTrial && t.Jobs[0].Change.GetDelete() == nil
}

func (m *Machine) goesOn(lease uint64) bool { return !m.paused(lease) && !m.follows(lease) }

func (m *Machine) anyGoesOn(leases []uint64) bool { return slices.ContainsFunc(leases, m.goesOn) }
