package cli

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestARecoveryNamesOnlyAVersionThatItHasMade(t *testing.T) {
	for resumed, want := range map[uint64]string{8: "", 10_000_000_000_000: "as 10000000000000"} {
		if got := formatResumed(client.Recovery{LastVersion: 7, ResumedVersion: resumed}, "as"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
