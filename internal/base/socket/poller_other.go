//go:build !linux

package socket

// Poller takes no connection here.
type Poller struct{}

func (*Poller) add(uintptr, *Conn) (uintptr, bool) { return 0, false }
func (*Poller) remove(uintptr)                     {}
