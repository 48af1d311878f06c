package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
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
