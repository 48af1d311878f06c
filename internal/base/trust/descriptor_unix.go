//go:build unix && (race || !linux)

package trust

import "syscall"

const hasDescriptors = true

// These also tell the race detector that a read follows the write of its bytes.

func readSocket(fd uintptr, into []byte) (int, error)  { return syscall.Read(int(fd), into) }
func writeSocket(fd uintptr, data []byte) (int, error) { return syscall.Write(int(fd), data) }
