//go:build !linux

package machine

func memoryBytes() int64 { return smallBytes }
