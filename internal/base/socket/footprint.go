package socket

import (
	"crypto/tls"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// CoverTLS adds to the Footprint the state and the keys of TLS, once its handshake is over. It reports whether it has found them.
func (c *Conn) CoverTLS(secured *tls.Conn) bool {
	return c.Footprint.Add(secured, "in", "cipher", "aead") && c.Footprint.Add(secured, "out", "cipher", "aead")
}

// CoverPolling adds what Go's poller keeps, for a connection that is never parked. It reports whether it has found that.
func (c *Conn) CoverPolling() bool { return c.Footprint.Add(c.raw, "fd", "pfd", "pd", "runtimeCtx") }

// Prefetch asks for the connection and its Footprint.
func (c *Conn) Prefetch() {
	prefetch.Object(c)
	c.Footprint.Fetch()
}
