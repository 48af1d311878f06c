package cluster

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// NewEntry stamps a command, and encodes it for the root's log. Only level 0 is left unasked, since all nodes stop for that.
func NewEntry(command *clusterpb.Command) ([]byte, error) {
	command.Level = level.One
	return command.MarshalVT()
}

// Level is that of the rules by which the root applies its log.
func (m *Map) Level() uint32 { return m.level }

// StoresList reports whether stores may be asked to answer from listings of their folders.
func (m *Map) StoresList() bool { return m.ClusterLevel() >= level.Three }

// ClusterLevel is the one that nodes go by. Level 0 ends with the root's first entry, for which nothing waits.
func (m *Map) ClusterLevel() uint32 { return max(m.level, level.One) }

// FinishedLevel is the lowest whose rules any replica, set of notaries or backup needs. It is 0 before the finish to level 3.
func (m *Map) FinishedLevel() uint32 { return m.finishedLevel }

// Finishing reports whether the root has risen, and not all has been shown to have followed it.
func (m *Map) Finishing() bool { return m.level >= level.Three && m.finishedLevel < m.level }

// ReadLevel returns that of a replica of the root.
func ReadLevel(rows *tables.Reader) uint32 { return readHead(rows).Level }

// CheckBuild fails unless a build that serves at some levels can serve this cluster.
func (m *Map) CheckBuild(oldest, newest uint32) *errs.Error {
	switch now := m.ClusterLevel(); {
	case now > newest:
		return errs.New(errs.Invalid, "the cluster has been upgraded to level %d, and this build goes only up to level %d; run the cluster's build", now, newest)
	case now < oldest:
		return errs.New(errs.Invalid, "the cluster is at level %d, and this build serves only from level %d on; "+
			"first upgrade to a build of level %d, and run `varve upgrade finish`", now, oldest, now+1)
	}
	return nil
}

func (m *Machine) raiseLevel(batch *tables.Batch, raise *clusterpb.RaiseLevel) *errs.Error {
	switch {
	case raise.GetFinished() && raise.Level == m.state.level && m.state.Finishing():
		m.change(batch, &clusterpb.Delta{FinishedLevel: raise.Level})
	case raise.GetLevel() <= m.state.level:
	case raise.Level != m.state.level+1 || m.state.level == level.Zero:
		return errs.New(errs.Invalid, "level %d does not follow level %d", raise.Level, m.state.level)
	case raise.SeenFatesEpoch != m.state.fatesEpoch:
		return errs.New(errs.Unavailable, "a node has come or gone meanwhile")
	default:
		batch.Fail(level.Check(raise.Level))
		m.change(batch, &clusterpb.Delta{Level: raise.Level})
	}
	return nil
}
