//go:build !linux || race

package client

import (
	"net"
	"syscall"
)

func direct(socket net.Conn, _ syscall.RawConn) net.Conn { return socket }
