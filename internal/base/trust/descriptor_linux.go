//go:build !race

package trust

import (
	"syscall"
	"unsafe"
)

const hasDescriptors = true

// The socket never blocks, so Go's scheduler need not hear of these calls. If it did, it would wake its monitor thread for
// them, and hand the processor to another thread during a long one (journal 145).

func readSocket(fd uintptr, into []byte) (int, error) { return transferRaw(syscall.SYS_READ, fd, into) }
func writeSocket(fd uintptr, data []byte) (int, error) {
	return transferRaw(syscall.SYS_WRITE, fd, data)
}

func transferRaw(call, fd uintptr, data []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
