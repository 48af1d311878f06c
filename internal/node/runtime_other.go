//go:build !linux

package node

func tuneKernel() {}
