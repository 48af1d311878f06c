package cli

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestABackupIsNotCalledCurrentWhileNoLeaderCanSay(t *testing.T) {
	for _, status := range []client.Status{{NodesSilent: []string{"n1"}}, {Problems: []client.Problem{{Code: "GROUP_NO_MAJORITY"}}}} {
		if got := describeBackup(status); !strings.HasPrefix(got, "not known") {
			t.Errorf("beside %v %v the backup is %s", status.NodesSilent, status.Problems, got)
		}
	}
}
