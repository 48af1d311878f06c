package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/ballast"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

const (
	ballastFolder = "ballast"
	ballastEvery  = time.Second
	// leastBallastBytes, or a quarter of a smaller reserve, are for the log's next segments, the starts, the notes and the map.
	leastBallastBytes = 16 << 20
	// The room for deleting every file is several times what their rows take. So only usualBallastBytes of it are held
	// while the disk has roomyFactor times as much free.
	usualBallastBytes, roomyFactor = 256 << 20, 4
	// The rows of a deletion are written long after it has lowered the sum. If something is filling the disk, their room would be gone
	// by then. So on a disk that has next to nothing free, what is no longer wanted is held for so long.
	surplusLife = 5 * time.Minute
)

// keepBallast holds the room that a meta node needs for deleting, so that no other program can take it.
// A build at level 2 would never give it up.
func (n *node) keepBallast(ctx context.Context, maps *cluster.Cache) {
	ticker := pulse.NewTicker(ballastEvery)
	defer ticker.Stop()
	var wanted ballastAim
	for {
		if maps.Map().ClusterLevel() >= level.Three {
			// Any other failure may pass, and the roles on this disk report it.
			err := n.adjustBallast(&wanted)
			if errors.Is(err, ballast.ErrUnsupported) {
				n.Log.Info("the room for deleting is not kept from other programs on this disk", "because", err)
				return
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// ballastAim is how much is wanted, and since when.
type ballastAim struct {
	bytes uint64
	since time.Time
}

func (n *node) adjustBallast(aim *ballastAim) error {
	usage, err := n.FS.GetDiskUsage(n.Dir)
	if err != nil {
		return err
	}
	reserve, deleting := uint64(n.ReserveBytes), n.server.DeletionBytes()
	if usage.AvailBytes+n.diskBallast.Bytes() > roomyFactor*(reserve+deleting) {
		deleting = min(deleting, usualBallastBytes)
	}
	wanted := min(leastBallastBytes, reserve/4) + deleting
	if wanted != aim.bytes {
		*aim = ballastAim{wanted, time.Now()}
	}
	if usage.AvailBytes >= reserve/4 || time.Since(aim.since) > surplusLife {
		n.diskBallast.Shrink(wanted)
	}
	return n.diskBallast.Grow(wanted, usage.AvailBytes-min(usage.AvailBytes, reserve))
}
