package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// stopPacing is for a connection that crosses no network, as between the nodes of one machine's disks. BBR, where that is the
// default, would space its packets out with a timer for each (journal 210). Any user may choose Reno, which does not.
func stopPacing(fd uintptr) {
	_ = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno") // Then the default stays.
}

// limitUnsent keeps a writer from running megabytes ahead of its reader, by when the bytes have left the processor's cache.
// It does not limit what is on the wire.
func limitUnsent(fd uintptr) {
	const unsentBytes = 256 << 10
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // Likewise.
}
