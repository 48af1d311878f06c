package cli

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestTheTwoStepsOfASettingMeetOneNamespace(t *testing.T) {
	s := newShell(t)
	var once sync.Once
	var opened atomic.Bool
	status := s.meddled(func(route string) {
		if route == "SetPublic" {
			opened.Store(true)
		} else if opened.Load() {
			once.Do(s.succeed)
		}
	}).exit("ns", "set", "tiles", "--public", "--max-staged", "1GiB")
	if ns := result[client.Namespace](s, "ns", "show", "tiles"); status == 0 || ns.Settings.MaxStagedBytes == 1<<30 {
		t.Errorf("it exited with %d, and the successor stages %d bytes; public: %v", status, ns.Settings.MaxStagedBytes, ns.Public)
	}
	s.want(0, "ns", "set", "tiles", "--public", "--max-staged", "1GiB")
}

func TestAnOrderWhoseReplyWasLostIsNotGivenAgainOnceItIsUndone(t *testing.T) {
	const unknown = 6
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 4})
	s := shell{t, cluster.Endpoints()[0], cluster.ConfigFile(), cluster.Client()}
	drain := func() {
		if err := s.client.DrainNode(t.Context(), "n4"); err != nil {
			t.Error(err)
		}
	}
	harness.Eventually(t, "a drain", func() error { return s.client.DrainNode(t.Context(), "n4") })
	status := s.losingFirstSuccess("DrainNode", drain).exit("node", "drain", "n4", "--cancel")
	if now, err := s.client.GetDrain(t.Context(), "n4"); err != nil || !now.Draining || status != unknown {
		t.Errorf("it exited with %d, and left %+v, %v", status, now, err)
	}
	s.losingFirstSuccess("DrainNode", func() {}).want(0, "node", "drain", "n4", "--cancel")
}

func TestSettingsThatWereSettledAreNotReadBackFromASuccessor(t *testing.T) {
	s := newShell(t)
	old := result[client.Namespace](s, "ns", "show", "tiles").ID
	config := harness.Admin()
	config.Endpoints, config.RetryBudget = []string{s.endpoint}, 5*time.Second
	config.Transport = roundTrip(func(r *http.Request) (*http.Response, error) {
		reply, err := harness.Keyless().RoundTrip(r)
		switch {
		case err == nil && r.URL.Path == "/v1/UpdateNamespace":
			_ = reply.Body.Close()
			return nil, http.ErrAbortHandler
		case err == nil && r.URL.Path == "/v1/Settle":
			s.succeed()
		}
		return reply, err
	})
	c, err := client.New(config)
	must(t, err)
	defer c.Close()
	ns, err := c.UpdateNamespace(t.Context(), "tiles", client.Settings{MaxStagedBytes: 1 << 30})
	if err == nil && (ns.ID != 0 && ns.ID != old || ns.Settings.MaxStagedBytes != 1<<30) {
		t.Errorf("it answered with %+v", ns)
	}
}

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }
