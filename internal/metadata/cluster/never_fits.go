package cluster

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

// neverFits refuses what no waiting lets in. Level 0 gave a time to retry, and no remedy.
func (m *Machine) neverFits(remedy, format string, args ...any) *errs.Error {
	if m.state.Level() < level.One {
		return errs.New(errs.Full, format, args...)
	}
	return errs.NeverFits(format+remedy, args...)
}
