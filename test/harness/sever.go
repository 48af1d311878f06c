package harness

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// Sever parts some nodes of a tapped cluster from others, both ways, until heal is called or the test ends. Their
// connections fall silent, streams too, and what was sent on them meanwhile is lost. Clients and Peers reach all.
// A blank node does not say who it is, so it reaches none of `some`.
func (c *Cluster) Sever(t testing.TB, some, others []string) (heal func()) {
	s := &severance{some: some, others: append(slices.Clone(others), blankCaller), healed: make(chan struct{})}
	c.traps.mu.Lock()
	defer c.traps.mu.Unlock()
	c.traps.severed = append(c.traps.severed, s)
	heal = sync.OnceFunc(func() {
		c.traps.mu.Lock()
		defer c.traps.mu.Unlock()
		c.traps.severed = slices.DeleteFunc(c.traps.severed, func(other *severance) bool { return other == s })
		close(s.healed)
	})
	t.Cleanup(heal)
	return heal
}

const blankCaller = "(blank)"

type severance struct {
	some, others []string
	healed       chan struct{}
}

// between returns a severance that parts two nodes, or nil.
func (ts *traps) between(a, b string) *severance {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	for _, s := range ts.severed {
		if slices.Contains(s.some, a) && slices.Contains(s.others, b) || slices.Contains(s.some, b) && slices.Contains(s.others, a) {
			return s
		}
	}
	return nil
}

// severable is one direction of a connection between two nodes.
type severable struct {
	io.Reader
	traps *traps
	a, b  string
}

func (s severable) Read(into []byte) (int, error) {
	n, err := s.Reader.Read(into)
	if severed := s.traps.between(s.a, s.b); severed != nil {
		<-severed.healed
		return 0, errors.New("severed")
	}
	return n, err
}

// callerOf names the node that opened a connection, from its first request, which it leaves unread.
func (t *tap) callerOf(from *bufio.Reader) string {
	var head []byte
	for !bytes.Contains(head, []byte("\r\n\r\n")) {
		var err error
		if head, err = from.Peek(max(len(head)+1, from.Buffered())); err != nil {
			return ""
		}
	}
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(head)))
	if err != nil {
		return ""
	}
	if path := request.URL.Path; path == "/peer/greet" || path == "/peer/join" {
		return blankCaller
	}
	return t.names[transport.CallerAddress(request)]
}
