package client

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARangeOfTheGreatestLengthIsAllTheRest(t *testing.T) {
	data := randomBytes(100)
	s := newScript(t, map[string][]step{"files": {serveFile("tiles/a", data)}})
	got, _, err := s.client(Config{}).Read(t.Context(), Address{Namespace: "tiles", Path: "a"}, ReadOptions{Offset: 10, Length: math.MaxInt64})
	if err != nil || !bytes.Equal(got, data[10:]) {
		t.Errorf("got %d bytes and %v", len(got), err)
	}
}

func TestAReplyWithAnotherEtagThanWasAskedForIsNotBelieved(t *testing.T) {
	dropCondition := func(s *script, w http.ResponseWriter, r *http.Request) {
		r.Header.Del("If-Match")
		serveFile("tiles/a", randomBytes(100))(s, w, r)
	}
	s := newScript(t, map[string][]step{"files": {dropCondition, refuse(Conflict)}})
	_, _, err := s.client(Config{}).Read(t.Context(), Address{Namespace: "tiles", Path: "a"}, ReadOptions{IfMatch: "earlier"})
	wantCode(t, err, Conflict)
}

func TestAReplyWhoseEndCannotBeToldIsNotBelieved(t *testing.T) {
	headAlone := func(s *script, w http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			s.t.Error(err)
			return
		}
		defer connection.Close()
		_, _ = fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Type: %s\r\n\r\n", varvepb.ContentType)
	}
	s := newScript(t, map[string][]step{"GetNamespace": {headAlone, refuse(Denied)}})
	_, err := s.client(Config{}).GetNamespace(t.Context(), "tiles")
	wantCode(t, err, Denied)
}
