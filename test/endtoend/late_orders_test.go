package endtoend

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// copier keeps a copy of each call, as a network does that holds one attempt up while the next succeeds.
type copier struct {
	http.RoundTripper
	mu     sync.Mutex
	copies []*http.Request
}

func (c *copier) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return c.RoundTripper.RoundTrip(r)
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	now, late := *r, *r
	now.Body, late.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	c.mu.Lock()
	c.copies = append(c.copies, &late)
	c.mu.Unlock()
	return c.RoundTripper.RoundTrip(&now)
}

func TestALateCopyOfAnOrderDoesNotRedoWhatWasUndone(t *testing.T) {
	s, ctx := scene.New(t, 5, client.Settings{}), t.Context()
	network, config := &copier{RoundTripper: harness.Keyless()}, harness.Admin()
	config.Endpoints, config.Transport = []string{s.Endpoint()}, network
	copied, err := client.New(config)
	must(t, err)
	newKey(t, s.C, "lab", client.KeyOptions{})

	must(t, copied.SetPublic(ctx, "tiles", true))
	_, err = copied.UpdateKey(ctx, "lab", map[string]client.Right{"tiles": client.WriteRight})
	must(t, err)
	harness.Eventually(t, "a drain", func() error { return copied.DrainNode(ctx, "n5") })
	must(t, s.C.SetPublic(ctx, "tiles", false))
	_, err = s.C.UpdateKey(ctx, "lab", map[string]client.Right{"tiles": client.NoRight})
	must(t, err)
	must(t, s.C.CancelDrain(ctx, "n5"))

	for _, late := range network.copies {
		response, err := network.RoundTripper.RoundTrip(late.WithContext(ctx))
		must(t, err)
		must(t, response.Body.Close())
	}
	c := s.Client(s.Gateway)
	if keys, err := c.ListKeys(ctx); err != nil || slices.ContainsFunc(keys, func(key client.Key) bool { return len(key.Rights) > 0 }) {
		t.Errorf("a right is back: %+v, %v", keys, err)
	}
	if scene.Describe(t, c, "tiles").Public {
		t.Error("the namespace is public again")
	}
	if drain, err := c.GetDrain(ctx, "n5"); err != nil || drain.Draining {
		t.Errorf("the node drains again: %+v, %v", drain, err)
	}
}
