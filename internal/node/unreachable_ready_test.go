package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestANodeThatNoOtherCanReachIsNotReady(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	hidden := nodes[2]
	s.partition(func(from, to string) bool {
		return from != tester && (from == hidden.Advertise) != (to == hidden.Advertise)
	})
	s.await("it is marked down", func() bool { return s.mapAt(nodes[0]).NodeNamed(hidden.Name).GetDown() })
	ready := func(p *process) bool { status, _ := s.request("GET", p, "/readyz"); return status == http.StatusOK }
	s.await("it alone is not ready", func() bool { return !ready(hidden) && ready(nodes[0]) && ready(nodes[1]) })
	s.heal()
	s.await("it is ready again", func() bool { return ready(hidden) })
}

func TestANodeThatCallsOutAndCannotBeCalledIsNotReady(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	config := blank("n4", "a", "n1:1")
	config.Roles = []string{"gateway"}
	s.partition(func(_, to string) bool { return to == config.Advertise })
	hidden := s.start(config)
	s.await("it is marked down", func() bool { return s.mapAt(nodes[0]).NodeNamed(hidden.Name).GetDown() })
	time.Sleep(15 * time.Second) // Most of the time that a start is given.
	s.await("it says why it is not ready", func() bool {
		_, said := s.request("GET", hidden, "/readyz")
		return strings.Contains(said, "no other reaches it at n4:1")
	})
}
