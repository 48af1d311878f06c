//go:build !race

package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The socket never blocks, so Go's scheduler need not hear of these calls. If it did, it would wake its monitor thread for
// them, and hand the processor to another thread during a long one. Unlike read and write, they pass by the kernel's layer of files.

func receive(fd uintptr, into []byte) (int, error) { return call(unix.SYS_RECVFROM, fd, into, 0) }
func send(fd uintptr, data []byte) (int, error) {
	return call(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL)
}

func call(number, fd uintptr, data []byte, flags uintptr) (int, error) {
	for {
		n, _, errno := unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
