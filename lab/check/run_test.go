package check

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARunAsksAgainForTheReplicasOfAGroupThatHadNotAnswered(t *testing.T) {
	replicas := []string{"n1", "n2", "n3"}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		namespace := &varvepb.Namespace{Name: "tiles", Id: 7}
		if r.URL.Path == "/v1/GetNamespace" {
			namespace.Replicas = replicas
		} else if r.URL.Path != "/v1/CreateNamespace" {
			stop() // The first commit, which is no part of this.
			return
		}
		body, _ := namespace.MarshalVT()
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		_, _ = w.Write(body)
	}))
	defer server.Close()
	r := &Run{transport: server.Client().Transport, random: rand.New(rand.NewPCG(1, 1)), record: &Record{}}
	r.roster.Store(&roster{all: []Gateway{{"n1", server.URL}}})
	_ = r.create(ctx, Load{}, NamespaceLoad{Name: "tiles"}) // It is cut short.
	if got := r.record.Namespaces[0].Replicas; !slices.Equal(got, replicas) {
		t.Errorf("the record has the replicas %v", got)
	}
}

type refusingTransport struct{}

func (refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, syscall.ECONNREFUSED
}

func TestARunThatMayWaitNoLongerIsJudgedAndCannotPass(t *testing.T) {
	for waitAtMost, want := range map[time.Duration]string{time.Minute: Inconclusive, time.Hour: Breached} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Transport: refusingTransport{}, Log: slog.New(slog.DiscardHandler), HealBound: 5 * time.Minute, WaitAtMost: waitAtMost}
			r := &Run{config: config, transport: config.Transport, epoch: time.Now(), stopWatch: func() {}, record: &Record{Untold: true}}
			r.roster.Store(&roster{all: []Gateway{{"n1", "http://127.0.0.1:1"}}})
			verdict := Check(r.Finish(t.Context()), nil)
			if verdict.Outcome() != want || (r.Now() < config.HealBound) != (want == Inconclusive) {
				t.Errorf("with %v to wait, it ended after %v: %v", waitAtMost, r.Now(), verdict.Err())
			}
		})
	}
}
