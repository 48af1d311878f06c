//go:build !unix

package client

import "net"

// canPeek is false where only a goroutine could tell that an idle socket has been closed. There net/http makes every request.
const canPeek = false

func isQuiet(net.Conn) bool { return false }
