package transport

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
)

// narrowConn takes only half of every third offer.
type narrowConn struct {
	t       *testing.T
	written bytes.Buffer
	rest    []byte
	offers  int
}

func (c *narrowConn) Offerer() func([]byte) bool {
	return func(data []byte) bool {
		if len(c.rest) > 0 {
			c.t.Error("an offer has followed one that left a rest")
		}
		if c.offers++; c.offers%3 == 0 {
			data, c.rest = data[:len(data)/2], bytes.Clone(data[len(data)/2:])
		}
		c.written.Write(data)
		return len(c.rest) == 0
	}
}

func (c *narrowConn) Write(data []byte) (int, error) {
	c.written.Write(c.rest)
	c.rest = nil
	return c.written.Write(data)
}

func TestFramesKeepTheirOrderWhoeverWritesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senders, frames = 4, 300
		conn, o := &narrowConn{t: t}, newOutbox(&beat{}, Control)
		var running sync.WaitGroup
		running.Go(func() { _ = o.writeTo(conn) }) // It ends by being closed.
		synctest.Wait()
		for sender := range Kind(senders) {
			running.Go(func() {
				for id := range uint64(frames) {
					if due, err := o.put(header{frameSend, sender, id}, make(Raw, id*id%(2*chunkBytes)), atOnce); err != nil {
						t.Error(err)
					} else if due {
						o.flush()
					}
				}
			})
		}
		synctest.Wait()
		o.close()
		running.Wait()
		reader, next := newLinkReader(&conn.written, func(int) {}), [senders]uint64{}
		for range senders * frames {
			h, _, err := reader.next()
			if err != nil || h.id != next[h.kind] {
				t.Fatalf("after %v came %v, %v", next, h, err)
			}
			next[h.kind]++
		}
	})
}
