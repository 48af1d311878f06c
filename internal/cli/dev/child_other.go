//go:build !linux

package dev

import "syscall"

// childAttributes leave the nodes in this process's group. Only Linux can tie a child's life to its parent's,
// so elsewhere the nodes outlive a `kill -9` that is not sent to the whole group.
func childAttributes() *syscall.SysProcAttr { return nil }
