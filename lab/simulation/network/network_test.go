package network_test

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/lab/simulation/network"
)

// The network takes no locks, so each of these tests uses it from one goroutine, on a fake clock.

const (
	oneWay      = 10 * time.Millisecond
	bufferBytes = 100
)

type pair struct {
	client, server *network.Host
	near, far      net.Conn
}

func withPair(t *testing.T, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		n := network.New(func(string, string, []byte) time.Duration { return oneWay }, bufferBytes)
		p := pair{client: n.Add("client:1"), server: n.Add("server:1")}
		listener := p.server.Listen()
		var err error
		if p.near, err = p.client.Dial(t.Context(), "server:1"); err == nil {
			p.far, err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		test(t, p)
	})
}

// expectRead reads to the connection's end.
func expectRead(t *testing.T, conn net.Conn, want string, wantErr error, least, most time.Duration) {
	t.Helper()
	began := time.Now()
	got, err := io.ReadAll(conn)
	if took := time.Since(began); string(got) != want || !errors.Is(err, wantErr) || took < least || took > most {
		t.Errorf("read %q and %v after %v, want %q and %v after %v to %v", got, err, took, want, wantErr, least, most)
	}
}

func TestBytesArriveLateInOrderAndThenTheEnd(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		_, _ = io.WriteString(p.far, "one ")
		_, _ = io.WriteString(p.far, "two")
		p.server.Hangup()
		expectRead(t, p.near, "one two", nil, oneWay, oneWay)
		if _, err := p.client.Dial(t.Context(), "server:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial to a host without a process gave %v", err)
		}
	})
}

func TestAWriterWaitsForAReaderThatLags(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		_ = p.near.SetWriteDeadline(time.Now().Add(time.Second))
		if n, err := p.near.Write(make([]byte, 2*bufferBytes)); n != bufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes and got %v", n, err)
		}
	})
}

func TestClosingWithBytesUnreadResetsTheConnection(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		_, _ = io.WriteString(p.near, "unread")
		_ = p.far.Close()
		expectRead(t, p.near, "", syscall.ECONNRESET, oneWay, oneWay)
		if _, err := io.WriteString(p.near, "more"); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a write after the reset gave %v", err)
		}
	})
}

func TestAHostWithoutPowerIsSilentUntilTheProbesGiveUp(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.server.PowerOff()
		if _, err := io.WriteString(p.near, "anyone there?"); err != nil {
			t.Errorf("a write gave %v", err)
		}
		expectRead(t, p.near, "", syscall.ETIMEDOUT, 2*time.Minute, 3*time.Minute)
		if _, err := p.client.Dial(t.Context(), "server:1"); !errors.Is(err, syscall.ETIMEDOUT) {
			t.Errorf("a dial gave %v", err)
		}
	})
}

func TestAHostThatHasBootedResetsItsOldConnections(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.server.PowerOff()
		p.server.Listen()
		_, _ = io.WriteString(p.near, "hello again")
		expectRead(t, p.near, "", syscall.ECONNRESET, 0, oneWay)
	})
}
