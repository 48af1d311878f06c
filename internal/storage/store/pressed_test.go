package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheRoomThatIsKeptForRepairDoesNotKeepTheTrashFromClients(t *testing.T) {
	t.Parallel()
	const diskSize = 64 << 20
	disk := newSmallDisk()
	disk.capacity.Store(diskSize)
	r := openRig(t, Config{FS: disk, Dir: "/store"})
	must(t, r.put(0, small))
	if r.store.Pressed() {
		t.Fatal("pressed, with most of the disk free")
	}
	r.store.KeepForRepair(func(int64) int64 { return diskSize })
	if free := r.store.FreeBytes(); free != 0 || !r.store.Pressed() || !r.store.disk.pressed() {
		t.Errorf("clients have %d bytes; the trash is emptied: %v, and segments give back their waste: %v", free, r.store.Pressed(), r.store.disk.pressed())
	}
}

// Gateways refuse the largest namespace by the room for clients, long before that has gone.
func TestTheTrashIsEmptiedByWhatIsFreeForClients(t *testing.T) {
	t.Parallel()
	const freeBytes, keptBytes = 300 << 30, 280 << 30
	r := openRig(t, Config{FS: measuredDisk{newFaultFS(), vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1<<40 - freeBytes, AvailBytes: freeBytes}}, Dir: "/store"})
	if r.store.Pressed() {
		t.Fatal("pressed, with over a quarter of the disk free")
	}
	r.store.KeepForRepair(func(int64) int64 { return keptBytes })
	if !r.store.Pressed() {
		t.Errorf("the trash rests, though clients have only %d bytes", r.store.FreeBytes())
	}
}

type measuredDisk struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (d measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return d.usage, nil }
