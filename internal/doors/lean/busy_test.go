package lean

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAServerIsBusyWhileLateAnswersKeepComingAndNotAfterOneStall(t *testing.T) {
	var l lateness
	for range 1000 {
		l.note(time.Second)
	}
	for now := time.Second; now < 8*time.Second; now += 10 * time.Millisecond {
		queue := now >= 3*time.Second && now < 6*time.Second
		if queue {
			l.note(now)
		}
		changing := now%(3*time.Second) < 3*busyRound
		if !changing && l.busy(now) != queue {
			t.Fatalf("at %v, busy is %v", now, !queue)
		}
	}
}

func TestABusyServerSaysSoInEveryReply(t *testing.T) {
	withRig(t, func(r *rig) {
		r.server.lateness.busyUntil.Store(int64(time.Hour))
		r.send(post("/v1/late", "", "Prefer: processing\r\nTE: trailers\r\n"))
		for _, status := range []int{http.StatusProcessing, http.StatusOK} {
			response, err := http.ReadResponse(r.in, nil)
			if err != nil || response.Body.Close() != nil || response.StatusCode != status || response.Header.Get(varvepb.HeaderBusy) == "" {
				r.t.Fatalf("got %v, %v", response, err)
			}
		}
		if r.server.lateness.count != 1 {
			t.Errorf("%d late answers were counted", r.server.lateness.count)
		}
	})
}

func TestABusyServerSaysSoOnTheFullPathToo(t *testing.T) {
	withRig(t, func(r *rig) {
		r.server.lateness.busyUntil.Store(int64(time.Hour))
		large := strings.Repeat("x", maxBodyBytes+1)
		r.send(post("/v1/late", large, "Prefer: processing\r\nTE: trailers\r\n"), post("/v1/echo", large))
		for _, status := range []int{http.StatusProcessing, http.StatusOK, http.StatusOK} {
			response, err := http.ReadResponse(r.in, nil)
			if err != nil || response.Body.Close() != nil || response.StatusCode != status || response.Header.Get(varvepb.HeaderBusy) == "" {
				r.t.Errorf("got %v, %v", response, err)
			}
		}
	})
}
