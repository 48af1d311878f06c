package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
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

func TestAShellJobThatMovesAFolderIsReplayedPastRetention(t *testing.T) {
	s := newShell(t)
	s.want(0, "ns", "set", "tiles", "--keep-versions", "1", "--yes")
	for _, files := range []int{2, 5000} { // The second takes several entries.
		changes := []client.Change{client.Put("pub/old", client.Bytes(nil))}
		for i := range files {
			changes = append(changes, client.Put(fmt.Sprint("stage/", i), client.Bytes(nil)))
		}
		if _, err := s.client.Publish(t.Context(), "tiles", changes, client.PublishOptions{}); err != nil {
			t.Fatal(err)
		}
		job := func() client.Outcome {
			txn := "varve://tiles@" + strings.TrimSpace(s.want(0, "txn", "begin", "tiles", "-q", "--key", fmt.Sprint("move-", files)))
			s.want(0, "mv", "-r", txn+"/stage/", txn+"/pub/")
			return result[client.Outcome](s, "txn", "commit", txn)
		}
		first := job()
		harness.Eventually(t, "the job's base to expire", func() error {
			if ns, err := s.client.GetNamespace(t.Context(), "tiles"); err != nil || ns.Oldest < first.Version {
				return fmt.Errorf("the oldest version is %d: %w", ns.Oldest, err)
			}
			return nil
		})
		if again := job(); !again.Replayed || again.Version != first.Version {
			t.Errorf("the first run gave %+v, and the second %+v", first, again)
		}
	}
}
