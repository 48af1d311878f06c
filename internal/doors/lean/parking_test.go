package lean

import (
	"bufio"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/socket"
)

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return socket.New(conn), nil
}

// parkedCrowd returns real connections to one server, which have been used at leisure. The first is also the handler.
func parkedCrowd(t *testing.T) (rigs []*rig) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for range 2 * crowd {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		rigs = append(rigs, &rig{t: t, conn: conn, in: bufio.NewReader(conn), left: make(chan struct{})})
	}
	rigs[0].server = New(&http.Server{
		Handler: rigs[0], IdleTimeout: idleTimeout, ErrorLog: log.New(io.Discard, "", 0),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return context.WithValue(ctx, connKey{}, true) },
	}, "/v1/")
	go func() { _ = rigs[0].server.Serve(socketListener{listener}) }()
	for range leisurelyLead + 2 {
		time.Sleep(leisurelyGap)
		for _, r := range rigs {
			r.send(post("/v1/echo", "a"))
			r.expectStatus(http.StatusOK)
		}
	}
	return rigs
}

func TestParkedConnectionsAreServedLikeAnyOther(t *testing.T) {
	rigs, small, large := parkedCrowd(t), post("/v1/echo", "abc"), strings.Repeat("y", 1<<20)
	rigs[1].send(post("/v1/echo", large))
	rigs[2].send(small[:9], "", small[9:])
	rigs[3].send(small)
	rigs[4].send(post("/v1/slow", ""))
	rigs[4].expectStatus(http.StatusProcessing)
	_ = rigs[4].conn.Close()
	<-rigs[0].left
	rigs[1].expect("full " + large)
	rigs[2].expect("full abc")
	rigs[3].expect("lean abc")
	rigs[0].server.Stop(t.Context())
	for _, r := range rigs {
		r.expectBreak()
	}
}
