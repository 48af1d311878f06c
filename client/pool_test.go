package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestSmallRequestsShareOneConnectionAndNoneIsWrittenIntoOneThatWasClosed(t *testing.T) {
	s := newScript(t, map[string][]step{"publish": {take(outcome(7)), take(settled(Conflict)), take(outcome(8))}})
	var opened atomic.Int64
	server := httptest.NewUnstartedServer(s)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	c := newClient(t, Config{Endpoints: []string{server.URL}, RetryBudget: time.Nanosecond})
	for _, want := range []string{"", Conflict, ""} {
		_, err := publishSmallFile(t.Context(), c)
		wantCode(t, err, want)
	}
	if server.Close(); opened.Load() != 1 {
		t.Fatalf("it opened %d connections", opened.Load())
	}
	_, err := publishSmallFile(t.Context(), c)
	wantCode(t, err, Unavailable)
}

func TestAHeaderCannotSmuggleARequestIn(t *testing.T) {
	c := newClient(t, Config{Endpoints: []string{newScript(t, map[string][]step{}).gateway().URL}, RetryBudget: time.Nanosecond})
	_, _, err := c.Read(t.Context(), Address{Namespace: "tiles", Path: "a"}, ReadOptions{IfMatch: "x\r\n\r\nGET /"})
	if err == nil || !strings.Contains(err.Error(), "header") {
		t.Fatal(err)
	}
}

// rawGateway answers each request with the next of some replies, and closes the connection after one that ends in "<close>".
func rawGateway(t *testing.T, heard func(*http.Request), replies ...string) string {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, buffers, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		for ; err == nil; r, err = http.ReadRequest(buffers.Reader) {
			heard(r)
			reply, last := strings.CutSuffix(replies[int(asked.Add(1)-1)%len(replies)], "<close>")
			if _, _ = io.WriteString(conn, reply); last {
				return
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestARequestKeepsItsEndpointsPathAndBearsTheKeyAndTheClusterThatFirstAnswered(t *testing.T) {
	heard := make(chan string, 2)
	gateway := rawGateway(t, func(r *http.Request) {
		key, _, _ := r.BasicAuth()
		heard <- r.RequestURI + " " + key + " " + r.Header.Get(varvepb.HeaderCluster)
	}, "HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\nVarve-At: 1\r\nVarve-Version: 1\r\nVarve-Cluster: ours\r\nContent-Length: 2\r\n\r\nhi")
	c := newClient(t, Config{Endpoints: []string{gateway + "/behind%20proxy"}, AccessKey: "key", SecretKey: "secret", HedgeAfter: time.Hour})
	for _, cluster := range []string{"", "ours"} {
		data, _, err := c.Read(t.Context(), Address{Namespace: "tiles", Path: "a b"}, ReadOptions{})
		if err != nil || string(data) != "hi" {
			t.Fatalf("read %q, %v", data, err)
		}
		if got := <-heard; got != "/behind%20proxy/v1/files/tiles/a%20b key "+cluster {
			t.Fatalf("the gateway heard %q", got)
		}
	}
}

func TestABodyThatIsCutShortIsNoAnswer(t *testing.T) {
	gateway := rawGateway(t, func(*http.Request) {}, "HTTP/1.1 200 OK\r\nVarve-At: 1\r\nVarve-Version: 1\r\nContent-Length: 9\r\n\r\n<close>")
	c := newClient(t, Config{Endpoints: []string{gateway}, RetryBudget: time.Nanosecond})
	_, _, err := c.Read(t.Context(), Address{Namespace: "tiles", Path: "a"}, ReadOptions{})
	if wantCode(t, err, Unavailable); !strings.Contains(err.Error(), "unexpected EOF") {
		t.Fatal(err)
	}
}

func TestTheEndOfItsContextInterruptsARequestOnAConnectionThatWasIdle(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	gateway := rawGateway(t, func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "second") {
			cancel(errors.New("the caller left"))
		}
	}, "HTTP/1.1 200 OK\r\nVarve-At: 1\r\nVarve-Version: 1\r\nContent-Length: 0\r\n\r\n", "")
	c := newClient(t, Config{Endpoints: []string{gateway}, SilenceTimeout: time.Hour, AnswerTimeout: time.Hour})
	_, _, err := c.Read(ctx, Address{Namespace: "tiles", Path: "first"}, ReadOptions{})
	wantCode(t, err, "")
	_, _, err = c.Read(ctx, Address{Namespace: "tiles", Path: "second"}, ReadOptions{})
	if wantCode(t, err, Unavailable); !strings.Contains(err.Error(), "the caller left") {
		t.Fatal(err)
	}
}

func TestAnAttemptIsNotLateWhileItConnectsOrItsAnswerLiesUnread(t *testing.T) {
	const delay = time.Minute
	gateway := rawGateway(t, func(*http.Request) {}, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
	c := newClient(t, Config{Endpoints: []string{gateway}, HedgeAfter: delay})
	w := c.unarmed(t.Context(), route{url: gateway})
	if w.setDialling(true); w.excuse(delay) <= 0 {
		t.Error("a handshake is late at once")
	}
	if w.since = w.since.Add(-firstHedgeFactor * delay); w.excuse(delay) > 0 {
		t.Error("a handshake is never late")
	}
	conn, err := c.own.take(w)
	wantCode(t, err, "")
	defer conn.Close()
	if w.hold(conn); w.excuse(delay) <= 0 {
		t.Error("the handshake's time counts")
	}
	if w.connected = w.connected.Add(-delay); w.excuse(delay) > 0 {
		t.Error("silence is excused")
	}
	wantCode(t, conn.send(&message{method: http.MethodGet, path: "/"}), "")
	for began := time.Now(); w.excuse(delay) <= 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > delay {
			t.Fatal("an unread answer is late")
		}
	}
	if head, _ := conn.in.Peek(4); string(head) != "HTTP" {
		t.Errorf("the answer now begins with %q", head)
	}
}
