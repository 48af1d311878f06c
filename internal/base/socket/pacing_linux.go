package socket

import "syscall"

// stopPacing is for a connection that crosses no network, as between the nodes of one machine's disks. BBR, where that is the
// default, would space its packets out with a timer for each (journal 210). Any user may choose Reno, which does not.
func stopPacing(fd uintptr) {
	_ = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno") // Then the default stays.
}
