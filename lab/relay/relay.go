// Package relay imitates a distant site: a link with delay, and without loss or a limit to its window.
package relay

import (
	"context"
	"net"
	"time"
)

// Start listens on a free port of a host, and holds back all bytes to and from a target. It lasts until the context ends.
func Start(ctx context.Context, host, target string, roundTrip time.Duration) (address string, _ error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", host+":0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(ctx, "tcp", target)
			if err != nil {
				_ = near.Close()
				continue
			}
			go carry(near, far, roundTrip/2)
			go carry(far, near, roundTrip/2)
		}
	}()
	return listener.Addr().String(), nil
}

func carry(from, to net.Conn, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	const packetsInFlight = 512
	held := make(chan packet, packetsInFlight)
	go func() {
		defer close(held)
		for buffer := make([]byte, 256<<10); ; {
			n, err := from.Read(buffer)
			held <- packet{time.Now().Add(delay), append([]byte(nil), buffer[:n]...)}
			if err != nil {
				return
			}
		}
	}()
	defer to.Close()
	for p := range held {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.data); err != nil {
			_ = from.Close() // That ends the reading.
		}
	}
}
