package hugepages

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	hugeBytes = 2 << 20
	// A larger mapping is the heap, which Prefer has seen to, or else mostly empty.
	mostMappingBytes = 256 << 20
	gatherEvery      = 3 * time.Second
	// The kernel gives up on a file while another process is at it, or its pages are being written.
	mostTries = 8
)

// Gather moves the program's code, and what Go's runtime keeps beside the heap, into huge pages. A thread that wakes has
// lost its translations, and a commit's path lies on hundreds of small pages of those (journal 240). It runs for as long as the process does.
func Gather() {
	if !allowed("[madvise]") && !allowed("[always]") {
		return
	}
	for gatheredBytes, tries := uint64(0), 0; ; {
		time.Sleep(pulse.Next(gatherEvery))
		if bytes := runtimeBytes(); bytes >= gatheredBytes+hugeBytes {
			if tries++; gatherAll() || tries >= mostTries {
				gatheredBytes = bytes
			}
		}
	}
}

// runtimeBytes grows with the heap.
func runtimeBytes() (bytes uint64) {
	const class = "/memory/classes/metadata/"
	samples := []metrics.Sample{{Name: class + "mspan/inuse:bytes"}, {Name: class + "mspan/free:bytes"}, {Name: class + "other:bytes"}}
	metrics.Read(samples)
	for _, s := range samples {
		bytes += s.Value.Uint64()
	}
	return bytes
}

// gatherAll reports false if another try may do more. A kernel that cannot do it at all refuses at once.
func gatherAll() (done bool) {
	maps, _ := os.ReadFile("/proc/self/maps")
	program, _ := os.Executable()
	done = true
	for _, m := range parseMappings(string(maps), program) {
		for at := (m.from + hugeBytes - 1) &^ (hugeBytes - 1); at+hugeBytes <= m.to; at += hugeBytes {
			if m.program || mostlyResident(at) {
				_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugeBytes, unix.MADV_COLLAPSE)
				done = done && errno != unix.EAGAIN
			}
		}
	}
	return done
}

// mapping is a part of the program's file that all its processes share, or else private memory.
type mapping struct {
	from, to uintptr
	program  bool
}

func parseMappings(maps, program string) (found []mapping) {
	for line := range strings.Lines(maps) {
		var m mapping
		var rights, offset, device string
		var inode uint64
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %d", &m.from, &m.to, &rights, &offset, &device, &inode); err != nil {
			continue
		}
		m.program = strings.HasPrefix(rights, "r-") && strings.HasSuffix(line, " "+program+"\n") && inode != 0
		if m.to-m.from <= mostMappingBytes && (m.program || rights == "rw-p" && inode == 0) {
			found = append(found, m)
		}
	}
	return found
}

// mostlyResident reports whether a huge page at an address would take little more memory than the small ones do.
func mostlyResident(at uintptr) bool {
	pages, resident := make([]byte, hugeBytes/os.Getpagesize()), 0
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugeBytes, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		return false
	}
	for _, page := range pages {
		resident += int(page & 1)
	}
	return 2*resident >= len(pages)
}
