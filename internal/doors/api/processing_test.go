package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestALateReplyIsAnnouncedAndThenArrivesWhole(t *testing.T) {
	announced := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p := newProcessing(w)
		defer p.begin()
		p.gateways = []string{"a:1"}
		<-announced
		writeMessage(p, true, http.StatusOK, &varvepb.Outcome{Version: 7})
	}))
	defer server.Close()
	trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error { close(announced); return nil }}
	request, _ := http.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), trace), http.MethodGet, server.URL, nil)
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if out := (&varvepb.Outcome{}); out.UnmarshalVT(body) != nil || out.Version != 7 || response.Header.Get(varvepb.HeaderGateways) != "a:1" {
		t.Fatalf("got %v with %q", response, body)
	}
}
