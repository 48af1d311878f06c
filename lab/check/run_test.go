package check

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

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
