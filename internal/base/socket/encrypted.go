package socket

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/poison"
)

// The library makes a system call for each record of 16 KiB, and those cost more than the cipher does.
// So records are read and written many at a time, through buffers that a quiet connection does not hold.
const (
	recordBytes = 16 << 10
	gatherBytes = 128 << 10
	// framingBytes is room for the headers and tags of that many records.
	framingBytes = 1 << 10
)

type buffer = [gatherBytes + framingBytes]byte

var buffers = poison.Pool{New: func() any { return new(buffer) }}

// Encrypted is a TLS connection that writes up to gatherBytes with one call.
type Encrypted struct {
	*tls.Conn
	socket  *Gathering
	writing sync.Mutex
	behind  bool // the socket still holds part of an offer
	// Abrupt is for those whose messages show their own ends. A farewell could wait seconds on a dead link.
	Abrupt atomic.Bool
}

// Server is tls.Server.
func Server(s *Gathering, config *tls.Config) *Encrypted {
	return &Encrypted{Conn: tls.Server(s, config), socket: s}
}

// Client makes the handshake, and closes `raw` if that fails. The connection is Abrupt.
func Client(ctx context.Context, raw net.Conn, config *tls.Config) (net.Conn, error) {
	s := NewGathering(raw)
	c := &Encrypted{Conn: tls.Client(s, config), socket: s}
	if err := c.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	c.Abrupt.Store(true)
	return c, nil
}

// Read takes all the records that have come, where the library takes one. Its callers set deadlines and timers for each call.
func (c *Encrypted) Read(into []byte) (n int, err error) {
	n, err = c.Conn.Read(into)
	for more := 0; err == nil && n < len(into) && len(c.socket.ahead) >= recordBytes+framingBytes; n += more {
		more, err = c.Conn.Read(into[n:])
	}
	return n, err
}

func (c *Encrypted) Write(data []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.behind {
		c.behind = false
		if err := c.socket.flush(); err != nil {
			return 0, err
		}
	}
	if len(data) <= recordBytes {
		return c.Conn.Write(data)
	}
	// A handshake's messages must not be held back.
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	for written < len(data) {
		piece := data[written:min(written+gatherBytes, len(data))]
		c.socket.gather()
		_, err := c.Conn.Write(piece)
		if flushErr := c.socket.flush(); flushErr != nil {
			return written, flushErr
		} else if err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

// Offerer returns a write that never waits, or nil if the connection has none. It takes up to 128 KiB, after the handshake.
// Unless all has left, the caller's next call must be a Write, if only of nothing, which sends the rest first.
func (c *Encrypted) Offerer() func(data []byte) (whole bool) {
	if c.socket.descriptor == nil {
		return nil
	}
	return func(data []byte) bool {
		c.writing.Lock()
		defer c.writing.Unlock()
		c.socket.gather()
		_, err := c.Conn.Write(data)
		c.behind = !c.socket.offer(err)
		return !c.behind
	}
}

func (c *Encrypted) Close() error {
	if c.Abrupt.Load() {
		return c.socket.Close()
	}
	return c.Conn.Close()
}

// Gathering lies beneath TLS. It has one reader at a time.
type Gathering struct {
	net.Conn
	descriptor *Conn // or nil
	reader     io.Reader

	// ahead has been read and not yet taken. It lies in `held`, if that is set.
	ahead []byte
	held  *buffer
	// streaming says that the last read found a record's worth waiting, so that more is likely to follow.
	streaming bool

	mu       sync.Mutex
	gathered []byte // nil unless writes are held back
	// broken is the failure of a flush. The library took those records for sent, so no other may follow them.
	broken error
}

// NewGathering takes any connection, though the system's own costs least.
func NewGathering(conn net.Conn) *Gathering {
	s := &Gathering{Conn: conn, descriptor: Of(conn), reader: conn}
	if s.descriptor == nil {
		s.descriptor = New(conn)
	}
	if s.descriptor != nil {
		s.reader = s.descriptor
	}
	return s
}

// Descriptor is nil unless the connection is the system's own.
func (s *Gathering) Descriptor() *Conn { return s.descriptor }

// Unread puts back what was read from the connection before anything else.
func (s *Gathering) Unread(first []byte) { s.ahead = first }

func (s *Gathering) Read(into []byte) (int, error) {
	if len(s.ahead) == 0 && !s.streaming {
		n, err := s.reader.Read(into)
		s.streaming = n >= recordBytes
		return n, err
	}
	if len(s.ahead) == 0 {
		s.held = buffers.Get().(*buffer)
		n, err := s.reader.Read(s.held[:])
		if s.ahead, s.streaming = s.held[:n], n >= recordBytes; n == 0 {
			s.release()
			return 0, err
		}
	}
	n := copy(into, s.ahead)
	if s.ahead = s.ahead[n:]; len(s.ahead) == 0 {
		s.release()
	}
	return n, nil
}

func (s *Gathering) release() {
	if s.held != nil {
		buffers.Put(s.held)
	}
	s.held, s.ahead = nil, nil
}

func (s *Gathering) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.broken != nil:
		return 0, s.broken
	case s.gathered != nil:
		s.gathered = append(s.gathered, data...)
		return len(data), nil
	}
	return s.send(data)
}

// send waits only for what the socket does not take at once.
func (s *Gathering) send(data []byte) (int, error) {
	taken := s.descriptor.Offer(data)
	if taken == len(data) {
		return taken, nil
	}
	n, err := s.Conn.Write(data[taken:])
	return taken + n, err
}

func (s *Gathering) gather() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = buffers.Get().(*buffer)[:0]
}

func (s *Gathering) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken == nil {
		_, s.broken = s.send(s.gathered)
	}
	s.endGathering()
	return s.broken
}

// offer is flush for a caller that cannot wait. What is left stays gathered, and an error is kept for the flush.
func (s *Gathering) offer(err error) (whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken = cmp.Or(s.broken, err); s.broken != nil {
		return false
	}
	if taken := s.descriptor.Offer(s.gathered); taken < len(s.gathered) {
		s.gathered = s.gathered[:copy(s.gathered, s.gathered[taken:])]
		return false
	}
	s.endGathering()
	return true
}

func (s *Gathering) endGathering() {
	buffers.Put((*buffer)(s.gathered[:len(buffer{})]))
	s.gathered = nil
}
