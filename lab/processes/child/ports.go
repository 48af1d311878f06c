package child

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports are lent in ranges that lie above Varve's defaults and those of scripts/demo.sh (9500 to 9999), and below those
// that the kernel gives to sockets which ask for none, even where those begin at 16384. So the port of a killed node
// stays free until the node returns.
const (
	firstPort     = 10000
	portsPerRange = 64
	portRanges    = 99
	// There is one range for a large cluster, below the defaults.
	widePort, widePorts = 8200, 600
)

// Ports reserves count ports in a row, and returns the first. The reservation is a socket that listens just
// below them, so other processes see it, and it cannot outlive this one.
func Ports(count int) (first int, reservation io.Closer, err error) {
	base, size, ranges := firstPort, portsPerRange, portRanges
	if count >= size {
		base, size, ranges = widePort, widePorts, 1
	}
	if count >= size {
		return 0, nil, fmt.Errorf("%d ports can be reserved at once, not %d", size-1, count)
	}
	for _, i := range rand.Perm(ranges) {
		port := base + i*size
		guard, err := net.Listen("tcp", Loopback(port))
		if err != nil {
			continue
		}
		if allFree(port+1, count) {
			return port + 1, guard, nil
		}
		_ = guard.Close()
	}
	return 0, nil, errors.New("no range of ports is free")
}

// allFree dials and does not listen: a process that is being forked would hold a copy of a listening socket
// for a moment after it is closed.
func allFree(first, count int) bool {
	for port := first; port < first+count; port++ {
		if conn, err := net.DialTimeout("tcp", Loopback(port), Timeout); err == nil {
			_ = conn.Close()
			return false
		}
	}
	return true
}

// Loopback returns the address of a port.
func Loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
