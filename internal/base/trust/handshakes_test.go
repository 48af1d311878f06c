package trust

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/socket"
)

func TestOnlyABusyNodePacesHandshakesAndItKeepsNoneForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 2 * maxWaitingHandshakes
		for busy, want := range map[bool]int{false: clients, true: clients - maxWaitingHandshakes + runtime.GOMAXPROCS(0)} {
			h, began := &handshakes{busy: func() bool { return busy }}, time.Now()
			var all sync.WaitGroup
			var served atomic.Int64
			for range clients {
				all.Go(func() {
					if h.await(nil) == nil {
						served.Add(1)
					}
				})
			}
			time.Sleep(handshakeGap)
			if synctest.Wait(); served.Load() != int64(want) {
				t.Errorf("busy %v: %d have had their turn, want %d", busy, served.Load(), want)
			}
			if all.Wait(); served.Load() != clients || time.Since(began) > handshakeWait {
				t.Errorf("busy %v: %d were served in %v", busy, served.Load(), time.Since(began))
			}
		}
	})
}

func TestAClientThatHasLeftBeforeItsTurnCostsNoHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, leaves := range []bool{false, true} {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if leaves {
			_ = client.Close()
			_, _ = conn.Read(make([]byte, 1))
		}
		h := &handshakes{busy: func() bool { return true }, nextTurn: time.Now().Add(time.Hour)}
		if err := h.await(socket.NewGathering(conn)); (err != nil) != leaves {
			t.Errorf("leaves %v: %v", leaves, err)
		}
	}
}
