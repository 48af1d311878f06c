package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/machine"
)

const (
	// A disk is pressed when the room for clients is under one part in pressedParts, and under pressedBytes.
	pressedParts = 20
	pressedBytes = 4 << 30
	// One part in spareParts of the log is set aside, for when others have taken the reserve too: a rewrite
	// needs room before it gives any.
	spareParts = 100
)

func (d *disk) pressed() bool {
	if d.starved.Load() > 0 {
		return true
	}
	usage, err := d.fs.GetDiskUsage(d.dir)
	return err == nil && d.clientsBytes(usage) <= min(int64(usage.TotalBytes/pressedParts), pressedBytes)
}

// clientsBytes leaves out the reserve, and the room that is kept for repair. It may be negative.
func (d *disk) clientsBytes(usage vfs.DiskUsage) int64 {
	return int64(usage.AvailBytes) - d.reserveBytes - d.holdings.keptBytes()
}

// availableBytes includes the reserve. A disk that cannot tell is simply tried.
func (d *disk) availableBytes() int64 {
	usage, err := d.fs.GetDiskUsage(d.dir)
	if err != nil {
		return unmeasuredBytes
	}
	return int64(usage.AvailBytes)
}

// spaceBytes is the room beyond the reserve. A file system in memory shares that with every process, and does not say so.
func (d *disk) spaceBytes() int64 {
	bytes := d.availableBytes() - d.reserveBytes
	if d.inMemory {
		return min(bytes, machine.AvailableBytes())
	}
	return bytes
}

func (d *disk) noteMedium() {
	if dir, err := d.fs.OpenDir(d.dir); err == nil {
		d.inMemory = liesInMemory(dir)
		_ = dir.Close() // it was only looked at
	}
}

// layBallast sets ballastBytes aside, until the file that it returns is removed or the store starts again.
func (d *disk) layBallast() (path string, err error) {
	ballast, err := d.createTemp()
	if err != nil {
		return "", err
	}
	if _, err = ballast.Write(make([]byte, ballastBytes)); err != nil {
		d.discard(ballast)
		return "", err
	}
	return ballast.path, ballast.Close()
}

func (d *disk) spareBytes() int64 { return int64(len(d.spare)) * ballastBytes }

func (d *disk) spareWanted() int64 {
	var logBytes int64
	for _, a := range d.accounts.all() {
		logBytes += a.fileBytes
	}
	return min(logBytes/spareParts, maxSegmentBytes)
}

// keepSpare lays or removes ballast until about that much is spare. It lays none in the reserve.
func (d *disk) keepSpare(bytes int64) {
	for d.spareBytes() > bytes {
		last := len(d.spare) - 1
		if err := d.fs.Remove(d.spare[last]); err != nil {
			d.log.Warn("could not remove ballast", "path", d.spare[last], "error", err)
		}
		d.spare = d.spare[:last]
	}
	for d.spareBytes()+ballastBytes <= bytes && d.admit(ballastBytes) == nil {
		path, err := d.layBallast()
		if err != nil {
			return // it is tried again at the next tick
		}
		d.spare = append(d.spare, path)
	}
}
