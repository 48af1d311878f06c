package membership

import (
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A store that has less than fullBytes counts as full until it has roomyBytes. The gap keeps a store
// at the edge from changing the map all the time.
const (
	fullBytes  = 1 << 20
	roomyBytes = 4 << 20
)

// ReportedBytes is the free space that a store's record should show.
func ReportedBytes(free uint64) uint64 {
	if free < fullBytes {
		return 0
	}
	return free
}

// worthReporting says whether free space has changed enough to tell every node. Other changes than to and from
// full only shift the weights of placement, and wait until the store is `rested` from its last report.
func worthReporting(reported, free uint64, rested bool) bool {
	switch {
	case reported == 0:
		return free >= roomyBytes
	case free < fullBytes:
		return true
	}
	larger, smaller := max(reported, free), min(reported, free)
	return rested && larger-smaller > larger/8
}

// correctRoom adds a store's room to an update, if the record is too far off. What it holds is reported without a rest, since
// balancing goes by that, and would overshoot. A disk that fills from empty takes some dozens of such reports.
func correctRoom(update *clusterpb.UpdateNode, node *clusterpb.Node, room store.Room, atLevel uint32, rested bool) {
	due := worthReporting(node.FreeBytes, room.FreeBytes, rested)
	if atLevel >= level.Three {
		now := &clusterpb.Room{KeptBytes: ReportedBytes(room.KeptBytes), HeldBytes: room.HeldBytes, CapacityBytes: room.CapacityBytes}
		if room.CapacityBytes == 0 {
			now.HeldBytes, now.CapacityBytes = node.GetRoom().GetHeldBytes(), node.GetRoom().GetCapacityBytes()
		}
		reported := node.GetRoom().GetHeldBytes()
		due = due || max(reported, now.HeldBytes)-min(reported, now.HeldBytes) > cluster.ReportStepBytes(node) ||
			worthReporting(cluster.BytesForRepair(node), ReportedBytes(room.FreeBytes)+now.KeptBytes, rested)
		if due {
			update.Room = now
		}
	}
	if due {
		update.FreeBytes = new(ReportedBytes(room.FreeBytes))
	}
}
