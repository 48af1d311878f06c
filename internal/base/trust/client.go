package trust

import (
	"context"
	"crypto/tls"
	"net"
)

// Client makes a client's handshake, and returns a connection that moves many records with each system call. It closes with no farewell.
// If it fails it closes `raw`.
func Client(ctx context.Context, raw net.Conn, config *tls.Config) (net.Conn, error) {
	c := encrypt(newSocket(raw), tls.Client, config)
	if err := c.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	c.abrupt.Store(true)
	return c, nil
}
