package child

import "syscall"

// Attributes have the kernel kill a child if its parent dies without cleaning up, as a test does at a time-out.
func Attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
