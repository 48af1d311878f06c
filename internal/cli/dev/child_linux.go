package dev

import "syscall"

// childAttributes keep Ctrl-C from the nodes, so that they are stopped once, and have the kernel kill them
// if this process dies without doing so.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
