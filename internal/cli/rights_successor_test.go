package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// losingFirstSuccess returns a shell that never hears of the first call of a method that succeeds. `then` runs before it can ask again.
func (s shell) losingFirstSuccess(method string, then func()) shell {
	gateway, err := url.Parse(s.endpoint)
	must(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = harness.Keyless()
	var mu sync.Mutex
	lost := false
	s.endpoint = serve(s.t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if lost || !strings.HasSuffix(r.URL.Path, method) {
			proxy.ServeHTTP(w, r)
			return
		}
		reply := httptest.NewRecorder()
		proxy.ServeHTTP(reply, r)
		if lost = reply.Code == http.StatusOK; lost {
			then()
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", reply.Header().Get("Content-Type"))
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w)
	})
	return s
}

func (s shell) wantTilesClosed() {
	s.t.Helper()
	if result[client.Namespace](s, "ns", "show", "tiles").Public {
		s.t.Error("the namespace is public")
	}
	keys, err := s.client.ListKeys(s.t.Context())
	must(s.t, err)
	for _, key := range keys {
		if len(key.Rights) > 0 {
			s.t.Errorf("%s has %v", key.Name, key.Rights)
		}
	}
}

// exit runs a command whose status is judged after its effects.
func (s shell) exit(args ...string) int {
	status, _ := run(s.t, append(args, "--config", s.config, "--endpoint", s.endpoint)...)
	return status
}

func TestARightWhoseReplyWasLostIsNotGivenAgainOnceItHasEnded(t *testing.T) {
	const unknown = 6
	s := newShell(t)
	s.want(0, "key", "create", "lab")
	closeAgain := func() {
		if err := s.client.SetPublic(t.Context(), "tiles", false); err != nil {
			t.Error(err)
		}
	}
	for _, c := range []struct {
		method string
		end    func()
		args   []string
	}{
		{"SetPublic", s.succeed, []string{"ns", "set", "tiles", "--public"}},
		{"SetPublic", closeAgain, []string{"ns", "set", "tiles", "--public"}},
		{"UpdateKey", s.succeed, []string{"key", "set", "lab", "--write", "tiles"}},
	} {
		status := s.losingFirstSuccess(c.method, c.end).exit(c.args...)
		if s.wantTilesClosed(); status != unknown {
			t.Fatalf("%q exited with %d", c.args, status)
		}
	}
	s.losingFirstSuccess("SetPublic", func() {}).want(0, "ns", "set", "tiles", "--public")
}

func TestCreatingAPublicNamespaceDoesNotOpenItsSuccessor(t *testing.T) {
	s := newShell(t)
	s.want(0, "ns", "rm", "tiles", "--yes")
	var once sync.Once
	status := s.meddled(func(route string) {
		if route == "SetPublic" {
			once.Do(s.succeed)
		}
	}).exit("ns", "create", "tiles", "--public", "--reuse")
	if s.wantTilesClosed(); status == 0 {
		t.Error("it has succeeded")
	}
}

func TestAKeyGetsNoRightInTheSuccessorOfTheNamespaceWhoseIDIsGiven(t *testing.T) {
	s := newShell(t)
	s.want(0, "key", "create", "lab")
	old := s.idOfTiles()
	s.succeed()
	s.want(4, "key", "set", "lab", "--write", "tiles", old)
	s.want(4, "key", "create", "other", "--write", "tiles", old)
	s.wantTilesClosed()
	s.want(0, "key", "set", "lab", "--write", "tiles", s.idOfTiles())
}
