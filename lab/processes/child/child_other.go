//go:build !linux

package child

import "syscall"

// Attributes are empty, since only Linux can tie a child's life to its parent's.
func Attributes() *syscall.SysProcAttr { return nil }
