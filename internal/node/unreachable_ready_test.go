package node_test

import (
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestANodeThatNoOtherCanReachIsNotReady(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	hidden := nodes[2]
	s.partition(func(from, to string) bool {
		return from != tester && (from == hidden.Advertise) != (to == hidden.Advertise)
	})
	s.await("it is marked down", func() bool { return s.mapAt(nodes[0]).NodeNamed(hidden.Name).GetDown() })
	status, _ := s.request("GET", hidden, "/readyz")
	knownbug.Expect(t, "health-says-ok", status == http.StatusOK, "/readyz says ok on a node that no other reaches, and that is marked down")
}
