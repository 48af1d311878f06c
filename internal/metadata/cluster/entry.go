package cluster

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// NewEntry stamps a command, and encodes it for the root's log.
func NewEntry(command *clusterpb.Command) ([]byte, error) {
	command.Level = level.Newest
	return command.MarshalVT()
}

// Level is that of the rules by which the root applies its log.
func (m *Map) Level() uint32 { return m.level }
