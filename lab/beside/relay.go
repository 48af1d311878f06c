//go:build linux

package main

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"time"
)

// moveAway has the config name one endpoint, a relay to the first node that holds all bytes back. That is a link with delay, and
// without loss or a limit to its window. It lasts until the context ends.
func (c *cluster) moveAway(ctx context.Context, roundTrip time.Duration) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", hubHost+":0")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(ctx, "tcp", hostOf(0)+port)
			if err != nil {
				_ = near.Close()
				continue
			}
			go carry(near, far, roundTrip/2)
			go carry(far, near, roundTrip/2)
		}
	}()
	text, err := json.Marshal(map[string]any{
		"endpoints": []string{"https://" + listener.Addr().String()}, "access_key": c.config.AccessKey, "secret_key": c.config.SecretKey, "ca_file": c.config.CAFile,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(c.configFile(), text, 0o600)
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
		for buffer := make([]byte, 256*kib); ; {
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
