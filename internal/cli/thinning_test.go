package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/cite"
)

func TestThinningThatKeepsLessIsConfirmed(t *testing.T) {
	s := newShell(t)
	for _, step := range []struct {
		flags  string
		status int
	}{
		{"--keep-hourly 7d", 2}, // It has no other limit.
		{"--keep-for 1h --keep-hourly 7d", 2},
		{"--keep-for 1h --keep-hourly 7d --yes", 0},
		{"--keep-daily 365d", 0},
		{"--keep-hourly 14d", 0},
		{"--keep-hourly 1d", 2},
		{"--keep-daily 0", 2},
		{"--keep-for 0", 2}, // That would leave thinning with no other limit.
		{"--keep-for 400d --keep-hourly 0 --keep-daily 0", 0},
		{"--keep-daily 500d", 0},
	} {
		s.want(step.status, strings.Fields("ns set tiles "+step.flags)...)
	}
	if shown := s.want(0, "ns", "show", "tiles"); !strings.Contains(shown, "each day's last for 500d") {
		t.Errorf("it shows\n%s", shown)
	}
	s.want(0, strings.Fields("ns set tiles --keep-for 0 --keep-daily 0")...)
}

func TestAFoldersSnapshotIsCitedComparedSyncedAndRolledBackToByItself(t *testing.T) {
	s := newShell(t, "--keep-versions", "1", "--keep-for", "0")
	s.put("june/a", "old tile")
	s.put("model", "old checkpoint")
	s.want(2, "snapshot", "create", "varve://tiles/june", "cited")
	s.want(4, "snapshot", "create", "varve://tiles/july/", "cited")
	s.want(0, "snapshot", "create", "varve://tiles/june/", "cited")
	s.want(0, "snapshot", "create", "varve://tiles", "whole")
	s.put("june/a", "new tile!")
	s.put("june/b", "another")
	s.put("model", "new checkpoint")

	usage := result[client.HistoryUsage](s, "du", "--history", "varve://tiles")
	want := []client.SnapshotHistory{{Name: "whole", Version: 2, Bytes: 22, OwnBytes: 14}, {Name: "cited", Version: 2, Bytes: 8}}
	if usage.SnapshotBytes != 22 || len(usage.Folders) != 2 || usage.Folders[1].Path != "june/" || len(usage.Snapshots) != 2 || [2]client.SnapshotHistory(usage.Snapshots) != [2]client.SnapshotHistory(want) {
		t.Errorf("history is %+v", usage)
	}
	s.want(4, "du", "--history", "varve://tiles/july")
	s.want(2, "du", "--history", "varve://tiles@whole")
	s.want(0, "snapshot", "rm", "tiles", "whole", "--yes")

	if cited := result[cite.Citation](s, "snapshot", "cite", "tiles", "cited"); cited.Files != 1 || cited.Address != "varve://tiles@cited/june/" {
		t.Errorf("it is cited as %+v", cited)
	}
	if differences := result[[]client.Difference](s, "diff", "varve://tiles@cited"); len(differences) != 2 {
		t.Errorf("it differs by %+v", differences)
	}
	s.want(4, "cat", "varve://tiles@cited/model")
	s.want(2, "revert", "varve://tiles@cited")
	s.want(2, "branch", "create", "varve://tiles@cited", "work")

	dir := folderOf(t, map[string]string{"model": "mine", "june/stale": "x"})
	s.want(0, "sync", "--delete", "varve://tiles@cited", dir)
	for path, there := range map[string]bool{"model": true, "june/a": true, "june/stale": false} {
		if _, err := os.Stat(filepath.Join(dir, path)); (err == nil) != there {
			t.Errorf("after the sync, %s: %v", path, err)
		}
	}

	s.want(0, "rollback", "varve://tiles@cited")
	s.holds("varve://tiles", "june/a=old tile model=new checkpoint")
	s.want(0, "audit", "tiles")
}
