package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// losingReply runs a command whose first request to a route is served but not answered. Other commands come before its retry.
func (s shell) losingReply(route, command string, meanwhile ...string) {
	gateway, err := url.Parse(s.endpoint)
	must(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = harness.Keyless()
	var lost atomic.Bool
	behind := s
	behind.endpoint = serve(s.t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path+"/", "/v1/"+route+"/") || lost.Swap(true) {
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		for _, other := range meanwhile {
			if status, _ := run(s.t, append(strings.Fields(other), "--config", s.config, "--endpoint", s.endpoint)...); status != 0 {
				s.t.Errorf("%q exited with %d", other, status)
			}
		}
		panic(http.ErrAbortHandler)
	})
	if behind.want(0, strings.Fields(command)...); !lost.Load() {
		s.t.Errorf("%q sent nothing to %s", command, route)
	}
}

func TestARetryAfterALostReplyDoesNothingToWhatHasComeSince(t *testing.T) {
	s := newShell(t)
	s.put("d/a", "1")
	s.losingReply("Commit", "mv -r varve://tiles/d varve://tiles/e", "cp varve://tiles/e/a varve://tiles/d/b")
	s.holds("varve://tiles/", "d/b=1 e/a=1")
	s.losingReply("Commit", "rm -r varve://tiles/d", "cp varve://tiles/e/a varve://tiles/d/c")
	s.holds("varve://tiles/", "d/c=1 e/a=1")
	s.put("e/a", "2")
	s.losingReply("Commit", "revert varve://tiles@~0", "cp varve://tiles/e/a varve://tiles/f")
	s.holds("varve://tiles/", "d/c=1 e/a=1 f=1")
	s.losingReply("publish", "sync --delete "+folderOf(t, map[string]string{"d/c": "3"})+" varve://tiles", "mv varve://tiles/d/c varve://tiles/f")
	s.holds("varve://tiles/", "f=3")

	s.want(0, "ns", "create", "other")
	s.losingReply("publish", "cp varve://tiles/f varve://other/f", "mv varve://other/f varve://other/g")
	s.holds("varve://other/", "g=3")
	s.losingReply("DeleteNamespace", "ns rm other --yes", "ns create other --reuse", "cp varve://tiles/f varve://other/f")
	s.holds("varve://other/", "f=3")

	s.want(0, "branch", "create", "varve://tiles", "b")
	s.want(0, "mv", "varve://tiles@b/f", "varve://tiles@b/g")
	s.losingReply("CommitTransaction", "branch merge varve://tiles@b", "branch create varve://tiles b", "mv varve://tiles@b/g varve://tiles@b/h")
	s.holds("varve://tiles@b/", "h=3")
	s.want(0, "branch", "create", "varve://tiles", "c")
	s.losingReply("AbortTransaction", "branch rm varve://tiles@c", "branch create varve://tiles c", "mv varve://tiles@c/g varve://tiles@c/i")
	s.losingReply("Commit", "rm varve://tiles@c/i", "cp varve://tiles/g varve://tiles@c/i")
	s.holds("varve://tiles@c/", "i=3")
	s.holds("varve://tiles/", "g=3")

	s.losingReply("CreateSnapshot", "snapshot create varve://tiles cited", "mv varve://tiles/g varve://tiles/h")
	s.holds("varve://tiles@cited/", "g=3")
	s.losingReply("DeleteSnapshot", "snapshot rm tiles cited --yes")
	s.losingReply("UpdateNamespace", "ns set tiles --keep-versions 0", "ns set tiles --keep-versions 1000 --yes")
	if kept := *result[client.Namespace](s, "ns", "show", "tiles").Settings.KeepVersions; kept != 1000 {
		t.Errorf("it keeps %d versions", kept)
	}
}
