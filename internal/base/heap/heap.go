// Package heap starts Go's collections itself, well before the runtime would.
//
// The runtime lets the heap double, though most of a node's is rows that never become garbage. And it starts so late that every
// goroutine which allocates must help with the marking, or wait for it, which holds commits up for 100 ms and more (journal 192).
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	// Garbage may take one part in liveShare of what lives. A collection's cost follows the memory that has pointers, so garbage
	// may also take scannedTimes that.
	liveShare, scannedTimes = 5, 3
	// With less garbage than leastGarbageBytes, the heap is at its limit and left to the runtime.
	leastGarbageBytes = 32 << 20
	// From largeBytes on, farPercent puts the runtime's goal so far off that no goroutine need help to reach it.
	// A smaller heap can double between two looks, so its goal stays near (journal 296).
	largeBytes, farPercent = 256 << 20, 200
	// The heap is looked at after a quarter of the time in which it should fill, within these bounds.
	leastPause, maxPause = 20 * time.Millisecond, 100 * time.Millisecond
	// One that would take over idleFilling is an idle node's, which is better left asleep.
	idleFilling, idlePause = time.Minute, 500 * time.Millisecond
)

// sizes are in bytes. The runtime would end its next collection when used reaches goal. It counts the ballast as used and live.
type sizes struct{ used, live, scanned, goal, ballast int64 }

func readSizes(ballastBytes int64) sizes {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	size := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return sizes{size(0), size(1), size(2), size(3), ballastBytes}
}

// mostGarbageBytes is as much as really lives, or as the ballast.
func (s sizes) mostGarbageBytes() int64 { return max(s.live-s.ballast, s.ballast, 1) }

// percent is the runtime's setting. To change it stops the world, so it moves in steps.
func (s sizes) percent() int {
	if s.live-s.ballast >= largeBytes {
		return farPercent
	}
	const step = 5
	return int(150*s.mostGarbageBytes()/max(s.live, s.ballast, 1)+step-1) / step * step
}

// roomBytes is how much more may be allocated before a collection is due. A third of the way to the goal is always left for it to run in.
func (s sizes) roomBytes(spareBytes int64) int64 {
	return s.live + min(max(spareBytes, s.live/liveShare, scannedTimes*s.scanned), s.mostGarbageBytes(), (s.goal-s.live)/3*2) - s.used
}

// Collect does so whenever it is due, until the context ends. The runtime's own rules stay in force, for garbage that comes faster.
// Garbage may take spareBytes, if as much lives. The caller keeps ballastBytes alive, and never touches them.
func Collect(ctx context.Context, spareBytes, ballastBytes int64) {
	timer, last := time.NewTimer(maxPause), readSizes(ballastBytes)
	defer timer.Stop()
	percent := last.percent()
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	look := func() sizes {
		now := readSizes(ballastBytes)
		if now.percent() == percent {
			return now
		}
		percent = now.percent()
		debug.SetGCPercent(percent)
		return readSizes(ballastBytes)
	}
	for pause := maxPause; ; timer.Reset(pause) {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := look()
		if now.live == last.live {
			now.scanned = last.scanned // The runtime adds all that has been allocated since the last collection.
		}
		if now.roomBytes(spareBytes) <= 0 && now.used-now.live >= leastGarbageBytes/8 {
			runtime.GC()
			last = look()
			continue
		}
		fills := float64(pause) * float64(now.roomBytes(spareBytes)) / float64(max(now.used-last.used, 1))
		pause, last = time.Duration(min(max(fills/4, float64(leastPause)), float64(maxPause))), now
		if fills > float64(idleFilling) {
			pause = pulse.Next(idlePause)
		}
	}
}
