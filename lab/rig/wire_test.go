package rig

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// arrival is a byte, or the end of the connection as 0, and how long after the start it came.
type arrival struct {
	b     byte
	after time.Duration
}

// connect returns one end of a connection over a wire, and all that arrives at the other.
func connect(t *testing.T, link Link) (*Wire, net.Conn, <-chan arrival) {
	near, far := net.Pipe()
	wire, began, arrivals := NewWire(1), time.Now(), make(chan arrival, 1000)
	wire.Set(link)
	go func() {
		for b := make([]byte, 1); ; {
			if _, err := io.ReadFull(far, b); err != nil {
				arrivals <- arrival{0, time.Since(began)}
				return
			}
			arrivals <- arrival{b[0], time.Since(began)}
		}
	}()
	conn := wire.Wrap(near)
	t.Cleanup(func() { _, _ = far.Close(), conn.Close(); wire.Set(Link{}) })
	return wire, conn, arrivals
}

func send(t *testing.T, conn net.Conn, bytes ...byte) {
	t.Helper()
	for _, b := range bytes {
		if _, err := conn.Write([]byte{b}); err != nil {
			t.Fatal(err)
		}
	}
}

func expect(t *testing.T, arrivals <-chan arrival, wanted ...arrival) {
	t.Helper()
	for _, want := range wanted {
		if got := <-arrivals; got != want {
			t.Fatalf("got %v, not %v", got, want)
		}
	}
}

func TestACutHoldsBytesAndTheEndOfTheConnectionUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wire, conn, arrivals := connect(t, Link{})
		send(t, conn, 1)
		wire.Set(Link{Cut: true})
		send(t, conn, 2, 3)
		_ = conn.Close()
		time.Sleep(time.Second)
		wire.Set(Link{})
		expect(t, arrivals, arrival{1, 0}, arrival{2, time.Second}, arrival{3, time.Second}, arrival{0, time.Second})
	})
}

func TestAClosedConnectionGivesUpOnACutThatLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, conn, arrivals := connect(t, Link{Cut: true})
		send(t, conn, 1)
		go func() { time.Sleep(time.Second); _ = conn.Close() }()
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("a read that Close interrupts ends with %v", err)
		}
		expect(t, arrivals, arrival{0, time.Second + linger})
	})
}

func TestJitterKeepsTheOrderOfBytesAlsoWhenItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wire, conn, arrivals := connect(t, Link{Delay: time.Second, Jitter: time.Second})
		for b := byte(1); b <= 100; b++ {
			if send(t, conn, b); b == 50 {
				wire.Set(Link{})
			}
		}
		for b := byte(1); b <= 100; b++ {
			if got := <-arrivals; got.b != b || got.after < time.Second || got.after > 2*time.Second {
				t.Fatalf("got %v in the place of %d", got, b)
			}
		}
	})
}

func TestAWriterWaitsAtAFullCutUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, conn, _ := connect(t, Link{Cut: true})
		deadline := time.Now().Add(time.Second)
		_ = conn.SetWriteDeadline(deadline)
		if _, err := conn.Write(make([]byte, maxHeldBytes)); err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Equal(deadline) {
			t.Fatalf("it ended with %v, %v before its deadline", err, time.Until(deadline))
		}
	})
}

func TestALostWriteSeemsToSucceedAndEndsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, conn, arrivals := connect(t, Link{Loss: 1})
		send(t, conn, 1)
		expect(t, arrivals, arrival{0, 0})
		if _, err := conn.Write([]byte{2}); err == nil {
			t.Fatal("the next write succeeded")
		}
	})
}

func TestADialWaitsAtACutAndFailsAtARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wire := NewWire(1)
		wire.Set(Link{Cut: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := wire.Pass(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a dial across a cut ended with %v", err)
		}
		time.AfterFunc(time.Second, func() { wire.Set(Link{}) })
		if err := wire.Pass(t.Context()); err != nil {
			t.Fatalf("a dial across a cut that healed ended with %v", err)
		}
		if wire.Set(Link{Refused: true}); wire.Pass(t.Context()) == nil {
			t.Fatal("a refused dial passed")
		}
	})
}
