package node

import "github.com/cockroachdb/pebble/v2/vfs"

// owingFS counts as used what large commits have yet to write to the node's disk, so that no upload takes their room.
type owingFS struct {
	vfs.FS
	node *node
}

func (f owingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if server := f.node.owing.Load(); server != nil {
		usage.AvailBytes -= min(usage.AvailBytes, server.OwedBytes())
	}
	return usage, err
}
