package node

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/background"
)

// A write that finds no room waits for some. But a thin volume or NFS may say only at the sync that it is full, and Linux may
// then drop the pages and let the next sync succeed. So the replicas stop, as on a failed disk, and the node begins a new
// life once there is room. That reads the disk and recovers as after a crash.

const (
	roomProbeFile = "room.probe"
	// roomProbeBytes keep a disk that has room for only a page or two from restarting its node again and again.
	roomProbeBytes = 256 << 10
)

var errRoomBack = errors.New("the disk of the log and the tables had no room, and has some again")

// awaitRoom returns errRoomBack when replicas that lack of room has stopped may be opened again, and nil when ctx ends.
func (n *node) awaitRoom(ctx context.Context) error {
	for {
		background.Sleep(ctx, reopenPause)
		if ctx.Err() != nil {
			return nil
		}
		// The next life opens the store too, and would hang or end on one that is dead.
		storeOpens := n.store == nil || !n.store.Dead()
		onlyLacksRoom := n.server.Host().StoppedForRoom() && !n.metaFS.failed.Load()
		if storeOpens && onlyLacksRoom && n.probeRoom() == nil {
			n.Log.Warn("the disk has room again, so the node opens its replicas anew")
			return errRoomBack
		}
	}
}

// probeRoom writes and syncs a new file beside the log and the tables. Its bytes are random, since zeros may take no room.
func (n *node) probeRoom() error {
	path := n.FS.PathJoin(n.Dir, metaFolder, roomProbeFile)
	file, err := n.metaFS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	noise := make([]byte, roomProbeBytes)
	rand.Read(noise)
	_, err = file.Write(noise)
	return errors.Join(err, file.Sync(), file.Close(), n.metaFS.Remove(path))
}
