package hugepages

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	// As much is kept ready as the heap grows by in a second, up to mostAheadBytes.
	mostAheadBytes = 48 << 20
	// The heap is looked at after one part in pauseShare of the time since it last grew, within these bounds.
	pauseShare, leastPause, mostPause = 64, 50 * time.Millisecond, 2 * time.Second
)

// frontier follows the heap through the addresses that Prefer has given it. Go hands out the lowest free ones first.
type frontier struct {
	// The heap had baseBytes when it reached the address from.
	from, to  uintptr
	baseBytes uint64
	heapBytes uint64
}

// advance returns the addresses that the heap will soon reach, if it goes on as it has in the time given.
func (f *frontier) advance(heapBytes uint64, took time.Duration) (from, to uintptr) {
	grownBytes := heapBytes - min(f.heapBytes, heapBytes)
	aheadBytes := uintptr(min(float64(grownBytes)/took.Seconds(), mostAheadBytes)) &^ (hugeBytes - 1)
	f.heapBytes = heapBytes
	from = min(f.from+uintptr(heapBytes-min(f.baseBytes, heapBytes)), f.to)
	return from, min(from+aheadBytes, f.to)
}

// touchAhead takes the heap's page faults, for as long as the process runs. One of a huge page takes 10 ms and more if the kernel
// must compact its memory for it, or a virtual machine's host must supply it, and would hold up every commit of a beat (journal 242).
func (f *frontier) touchAhead() {
	for grewAt := time.Now(); ; {
		pause := max(time.Since(grewAt)/pauseShare, leastPause)
		if pause > mostPause/4 {
			pause = pulse.Next(mostPause)
		}
		time.Sleep(pause)
		from, to := f.advance(heapSize(), pause)
		if time.Now().Unix()/5&1 == 0 {
			grewAt = time.Now()
			continue
		}
		for at := roundUp(from); at+hugeBytes <= to; at += hugeBytes {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugeBytes, unix.MADV_POPULATE_WRITE); errno == unix.EINVAL {
				return // The kernel is too old.
			}
			grewAt = time.Now()
		}
	}
}

func roundUp(address uintptr) uintptr { return (address + hugeBytes - 1) &^ (hugeBytes - 1) }

// heapSize leaves out what has been given back to the kernel.
func heapSize() uint64 { return sizeOf("heap/objects", "heap/unused", "heap/free", "heap/stacks") }

// sizeOf adds up some of the runtime's classes of memory.
func sizeOf(classes ...string) (bytes uint64) {
	samples := make([]metrics.Sample, len(classes))
	for i, class := range classes {
		samples[i].Name = "/memory/classes/" + class + ":bytes"
	}
	metrics.Read(samples)
	for _, s := range samples {
		bytes += s.Value.Uint64()
	}
	return bytes
}
