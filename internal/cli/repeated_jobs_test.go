package cli

import (
	"encoding/json"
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

func TestAShellJobIsReplayedWhileItsBaseIsKeptAndThenToldItsVersion(t *testing.T) {
	for _, files := range []int{2, 5000} { // The second takes several entries.
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			s := newShell(t)
			changes := []client.Change{client.Put("pub/old", client.Bytes(nil))}
			for i := range files {
				changes = append(changes, client.Put(fmt.Sprint("stage/", i), client.Bytes(nil)))
			}
			_, err := s.client.Publish(t.Context(), "tiles", changes, client.PublishOptions{})
			must(t, err)
			job := func() client.Outcome {
				txn := "varve://tiles@" + strings.TrimSpace(s.want(0, "txn", "begin", "tiles", "-q", "--key", "move"))
				s.want(0, "mv", "-r", txn+"/stage/", txn+"/pub/")
				return result[client.Outcome](s, "txn", "commit", txn)
			}
			first, again := job(), job()
			if !again.Replayed || again.Version != first.Version {
				t.Errorf("the first run gave %+v, and the second %+v", first, again)
			}

			s.want(0, "ns", "set", "tiles", "--keep-versions", "1", "--keep-for", "0", "--yes")
			harness.Eventually(t, "the job's base to expire", func() error {
				ns, err := s.client.GetNamespace(t.Context(), "tiles")
				if err == nil && ns.Oldest < first.Version {
					return fmt.Errorf("the oldest version is %d", ns.Oldest)
				}
				return err
			})
			var printed struct{ Error errorJSON }
			must(t, json.Unmarshal([]byte(s.want(2, "txn", "begin", "tiles", "--key", "move", "--json")), &printed))
			if printed.Error.CommittedVersion != first.Version || !strings.Contains(printed.Error.Message, fmt.Sprint("has made version ", first.Version)) {
				t.Errorf("the command line says %+v", printed.Error)
			}
			_, err = s.client.Begin(t.Context(), "tiles", client.BeginOptions{Key: "move"})
			if client.Code(err) != client.Invalid || client.AlreadyCommitted(err) != first.Version {
				t.Errorf("Go says %v", err)
			}
		})
	}
}

func TestAUsedKeySaysThatOnlyAnotherJobNeedsANewOne(t *testing.T) {
	s := newShell(t)
	s.want(0, "put", "-r", folderOf(t, map[string]string{"a": "1"}), "varve://tiles/", "--key", "job")
	txn := "varve://tiles@" + strings.TrimSpace(s.want(0, "txn", "begin", "tiles", "-q", "--key", "job"))
	for _, other := range [][]string{
		{"put", "-r", folderOf(t, map[string]string{"a": "2"}), "varve://tiles/", "--key", "job"},
		{"rm", "varve://tiles/a", "--key", "job"},
		{"txn", "commit", txn},
	} {
		refusal := s.want(2, append(other, "--json")...)
		if !strings.Contains(refusal, "use a new key only if this is another job. If it is the same job, that is done") {
			t.Errorf("%q is told %s", other, refusal)
		}
	}
}
