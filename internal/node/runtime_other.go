//go:build !linux

package node

func tuneKernel(int64) {}

// maxFiles is the least that Go leaves a process on the other systems.
func maxFiles() uint64 { return 10240 }
