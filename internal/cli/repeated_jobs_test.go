package cli

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestAShellJobThatSyncsIntoATransactionIsReplayed(t *testing.T) {
	s, dir := newShell(t), folderOf(t, map[string]string{"a": "1"})
	synced := func(flags ...string) string {
		txn := "varve://tiles@" + strings.TrimSpace(s.want(0, append([]string{"txn", "begin", "tiles", "-q"}, flags...)...))
		s.want(0, "sync", dir, txn+"/june/")
		return txn
	}
	first := result[client.Outcome](s, "txn", "commit", synced("--key", "night-7"))
	s.put("other", "1")
	if again := result[client.Outcome](s, "txn", "commit", synced("--key", "night-7")); !again.Replayed || again.Version != first.Version {
		t.Errorf("the first run gave %+v, and the second %+v", first, again)
	}
	if refusal := s.want(2, "txn", "commit", synced(), "--key", "night-7", "--json"); !strings.Contains(refusal, "that is done; to have it replayed, name the key when") {
		t.Errorf("a run that names its key too late is told %s", refusal)
	}
}
