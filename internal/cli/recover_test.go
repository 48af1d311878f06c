package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARecoveryNamesOnlyAVersionThatItHasMade(t *testing.T) {
	for resumed, want := range map[uint64]string{8: "", 10_000_000_000_000: "as 10000000000000"} {
		if got := formatResumed(client.Recovery{LastVersion: 7, ResumedVersion: resumed}, "as"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestARecoveryDoesNotCountLostFilesThatItCouldNotList(t *testing.T) {
	for want, fails := range map[string]bool{"cannot be read: 0 files": false, "cannot be read: not known yet": true} {
		gateway := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if fails && r.URL.Path == "/v1/ListLost" {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.Header().Set("Content-Type", varvepb.ContentType)
		})
		args := []string{"ns", "recover", "tiles", "--yes", "--retry-for", "0", "--endpoint", gateway}
		if status, output := run(t, args...); status != 0 || !strings.Contains(output, want) {
			t.Errorf("it exits with %d, and does not say %q", status, want)
		}
		if _, output := run(t, append(args, "--json")...); strings.Contains(output, "lost_files_cut") != fails {
			t.Errorf("its JSON is %s", output)
		}
	}
}
