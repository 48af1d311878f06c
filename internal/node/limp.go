package node

import (
	"github.com/tidewater-imaging/varve/internal/base/machine"
	"github.com/tidewater-imaging/varve/internal/fleet/limp"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
)

// newMonitor returns one whose Serving has yet to be set, if the node is a gateway.
func (n *node) newMonitor(parts membership.Parts) *limp.Monitor {
	config := limp.Config{
		Net: parts.Net, Maps: parts.Maps, Hold: 2 * n.DownAfter, LogSyncs: &n.metaFS.logSyncs, StoreSyncs: &n.storeSyncs,
		Serving: func() bool { return false }, Cores: int(n.record.Cores), Log: n.Log,
	}
	if parts.Host != nil {
		config.Applied = parts.Host.Applied
	}
	if !n.SharesProcess {
		config.CPUTimes, config.HostTimes, config.CorePool = machine.CPUTimes, machine.HostTimes, machine.CorePool
	}
	return limp.New(config)
}
