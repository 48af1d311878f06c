package backup

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// restartOn gives a keeper a new process, on the same running machine.
func (r *rig) restartOn(node uint32, files vfs.FS) {
	r.mesh.Restart(node, 1)
	Keep(KeeperConfig{FS: files, Dir: "/backup", Net: r.mesh.Net(node), Maps: r.maps, Log: slog.New(slog.DiscardHandler)})
	r.held(node)
}

type diesBeforeRemoving struct{ vfs.FS }

func (diesBeforeRemoving) Remove(string) error { return syscall.EIO }

func TestWhatAKeeperConfirmsAfterAFailedSyncAndARestartIsOnItsDisk(t *testing.T) {
	for name, records := range map[string][]header{
		"a run's first record": {{lastRows, tiles, 0, 5, 1}, {someEntries, tiles, 5, 7, 1}},
		"a later record":       {{lastRows, tiles, 0, 5, 1}, {someEntries, tiles, 5, 6, 1}, {someEntries, tiles, 6, 7, 1}},
		"a base":               {{someRows, tiles, 0, 7, 1}, {lastRows, tiles, 1, 7, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			r, cache := newRig(t), disktest.NewPageCache()
			node, last := r.ranked[0], len(records)-1
			r.restartOn(node, diesBeforeRemoving{cache})
			for _, h := range records[:last] {
				r.offer(node, h)
			}
			if cache.FailNextSync("/backup/"); r.offer(node, records[last]).Failure == "" {
				t.Fatal("the sync has not failed")
			}
			r.restartOn(node, cache)
			confirmed := r.offer(node, header{someEntries, tiles, 7, 8, 1}).Index
			must(t, cache.Reboot())
			if r.restartOn(node, cache); confirmed != 8 || r.held(node) != confirmed {
				t.Errorf("the keeper has confirmed entry %d, and its disk has %d", confirmed, r.held(node))
			}
		})
	}
}

type readOnly struct{ vfs.FS }

func (readOnly) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, syscall.EROFS
}

func TestAnInheritedFileThatCannotBeWrittenServesOnlyARecovery(t *testing.T) {
	r := newRig(t)
	node := r.ranked[0]
	r.offer(node, header{lastRows, tiles, 0, 5, 1})
	r.restartOn(node, readOnly{r.disks[node]})
	if told := r.offer(node, header{someEntries, tiles, 0, 0, 1}); told.Index != 0 || r.held(node) != 5 {
		t.Errorf("a leader is told %v, and a recovery of entry %d", told, r.held(node))
	}
}

func TestAKeeperThatStartsOnABackupWithAGapSaysThatItHadMore(t *testing.T) {
	for name, file := range map[string]int{"in the base": 0, "in a run that another follows": 1, "in the last run": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			node := r.ranked[0]
			r.offer(node, header{lastRows, tiles, 0, 5, 1})
			r.offer(node, header{someEntries, tiles, 5, 6, 1})
			r.restartOn(node, r.disks[node])
			r.offer(node, header{someEntries, tiles, 6, 7, 1})
			r.offer(node, header{someEntries, tiles, 7, 8, 1})
			paths, _ := r.files(node)
			rotten, err := r.disks[node].OpenReadWrite(paths[file], "")
			must(t, err)
			_, err = rotten.WriteAt(make([]byte, headerBytes), 0)
			must(t, err)
			must(t, rotten.Close())

			r.restartOn(node, r.disks[node])
			holding, err := Ask(t.Context(), r.mesh.Net(3), peer(node), tiles)
			if must(t, err); holding.Index > 6 || holding.Had != 8 {
				t.Errorf("the keeper says %v", holding)
			}
		})
	}
}
