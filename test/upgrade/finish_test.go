package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAFinishWaitsForTheBackupsOfIdleAndEmptyNamespacesAndIsThenOnEveryDisk(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 4)
	s.create("empty", striped())
	s.create("idle", striped()).commit(put("a", "kept"))
	harness.Eventually(t, "both to have backups", func() error {
		groups := map[string]bool{}
		for _, path := range s.backupFiles() {
			group, _, _ := strings.Cut(filepath.Base(path), "-")
			if info, err := os.Stat(path); err == nil && info.Size() > 0 {
				groups[group] = true
			}
		}
		if len(groups) != 2 {
			return fmt.Errorf("there are those of %v", groups)
		}
		return nil
	})
	s.crashInto(thisBuild)
	s.Tap()
	s.AwaitRecovery()
	before := s.backupFiles()
	parcels := s.Hold(t, harness.Requests, func(m harness.Message) bool { return m.Kind == transport.KindBackup })

	interrupted := s.commandLine([]string{"upgrade", "finish"})
	must(t, interrupted.Start())
	config := s.ConfigFor()
	harness.Eventually(t, "only backups to be left", func() error {
		status := s.Varve("--config", config, "upgrade", "status")
		if strings.Count(status.Stdout, `"backup"`) != 2 || strings.Contains(status.Stdout, `"replica"`) {
			return fmt.Errorf("%v", status)
		}
		return nil
	})
	must(t, interrupted.Process.Kill())
	_ = interrupted.Wait() // It was killed.
	if upgrade := s.call("GetUpgrade", object{}); upgrade["level"] != float64(level.Newest) || upgrade["finished_level"] != 0.0 {
		t.Fatalf("while backups are left, the upgrade is %v", upgrade)
	}

	parcels.Release()
	s.finishUpgrade()
	s.KillDev()
	after := s.backupFiles()
	if len(after) < 2 || slices.ContainsFunc(after, func(file string) bool { return slices.Contains(before, file) }) {
		t.Errorf("the backups were %v, and are %v", before, after)
	}
	// A lost root is recovered from the map of whichever node is left.
	for _, node := range s.Nodes() {
		saved := &clusterpb.Delta{}
		must(t, membership.LoadRecord(vfs.Default, node.Dir, "map", saved))
		if saved.Level != level.Newest || saved.FinishedLevel != level.Newest {
			t.Errorf("the map that %s has saved is at level %d, and finished to %d", node.Name, saved.Level, saved.FinishedLevel)
		}
	}
}

func (s *site) backupFiles() (paths []string) {
	for _, node := range s.Nodes() {
		found, err := filepath.Glob(filepath.Join(node.Dir, "store", "backup", "*"))
		must(s.t, err)
		paths = append(paths, found...)
	}
	return paths
}
