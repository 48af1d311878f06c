package socket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair returns a connection, which is parked if there is a poller, and its other end.
func pair(t *testing.T, p *Poller) (*Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err := listener.Accept()
	must(t, err)
	c := New(accepted)
	t.Cleanup(func() { _, _ = c.Close(), far.Close() })
	must(t, c.SetDeadline(time.Now().Add(time.Minute)))
	if p != nil {
		if c.Park(p); c.poller == nil {
			t.Fatal("it was not parked")
		}
	}
	return c, far
}

func parkedOrNot(t *testing.T, test func(t *testing.T, c *Conn, far net.Conn)) {
	for name, p := range map[string]*Poller{"parked": new(Poller), "ordinary": nil} {
		t.Run(name, func(t *testing.T) {
			c, far := pair(t, p)
			test(t, c, far)
		})
	}
}

func readInBackground(c *Conn) <-chan error {
	ended := make(chan error, 1)
	go func() {
		_, err := c.Read(make([]byte, 9))
		ended <- err
	}()
	return ended
}

func TestTheLastBytesAndTheEndMayComeTogether(t *testing.T) {
	parkedOrNot(t, func(t *testing.T, c *Conn, far net.Conn) {
		_, err := far.Write([]byte("last"))
		must(t, errors.Join(err, far.Close()))
		time.Sleep(10 * beat)
		if got, err := io.ReadAll(c); string(got) != "last" || err != nil {
			t.Fatalf("read %q, %v", got, err)
		}
	})
}

func TestADeadlineEndsAReadAndCanBeMovedOn(t *testing.T) {
	parkedOrNot(t, func(t *testing.T, c *Conn, far net.Conn) {
		ended := readInBackground(c)
		must(t, c.SetDeadline(time.Now().Add(10*time.Millisecond)))
		if err, is := errors.AsType[net.Error](<-ended); !is || !err.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the read ended with %v", err)
		}
		must(t, c.SetReadDeadline(time.Time{}))
		ended = readInBackground(c)
		_, err := far.Write([]byte("a"))
		must(t, errors.Join(err, <-ended, c.SetWriteDeadline(time.Now())))
		if _, err := c.Write([]byte("a")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the write ended with %v", err)
		}
	})
}

func TestClosingEndsAReadAndTellsTheOtherEnd(t *testing.T) {
	parkedOrNot(t, func(t *testing.T, c *Conn, far net.Conn) {
		ended := readInBackground(c)
		time.Sleep(beat)
		if must(t, c.Close()); !errors.Is(<-ended, net.ErrClosed) {
			t.Error("the read did not find it closed")
		}
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the other end got %v", err)
		}
	})
}

func TestAWriteWaitsForASlowReceiverWhileAReadIsUnderWay(t *testing.T) {
	parkedOrNot(t, func(t *testing.T, c *Conn, far net.Conn) {
		const size = 32 << 20
		ended := readInBackground(c)
		go func() {
			if n, _ := io.Copy(io.Discard, far); n == size {
				_, _ = far.Write([]byte("whole"))
			}
		}()
		_, err := c.Write(make([]byte, size))
		must(t, errors.Join(err, c.CloseWrite(), <-ended))
	})
}

func TestNoReaderIsForgottenWhileConnectionsComeAndGo(t *testing.T) {
	var p Poller
	var all sync.WaitGroup
	for range 100 {
		c, far := pair(t, &p)
		all.Go(func() {
			defer c.Close()
			for buffer := make([]byte, 16); ; {
				n, err := c.Read(buffer)
				if _, _ = c.Write(buffer[:n]); err != nil {
					return
				}
				if rand.N(20) == 0 {
					go c.Unpark()
				}
				c.Park(&p)
			}
		})
		all.Go(func() {
			defer far.Close()
			for i := range rand.N(200) {
				sent := bytes.Repeat([]byte{byte(i)}, 1+rand.N(40))
				got := make([]byte, len(sent))
				_, _ = far.Write(sent)
				if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("sent %v, and got %v, %v", sent, got, err)
					return
				}
			}
		})
	}
	if all.Wait(); p.watch != nil {
		t.Error("the poller goes on without connections")
	}
}

// The names of the fields are another package's own, and a new release of Go may change them.
func TestTheFootprintFindsWhatGoKeepsForAConnection(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	plain, err := net.Dial("tcp", server.Listener.Addr().String())
	must(t, err)
	c, config := New(plain), server.Client().Transport.(*http.Transport).TLSClientConfig
	defer c.Close()
	config.ServerName = "127.0.0.1"
	secured := tls.Client(c, config)
	if must(t, secured.Handshake()); !c.CoverTLS(secured) || !c.CoverPolling() {
		t.Fatal("some of it was not found")
	}
	c.Prefetch()
}
