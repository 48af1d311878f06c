package backup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/proto/backuppb"
)

func TestANewBaseOfALargeNamespaceIsDueOnlyIfItWouldSaveRoom(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		baseBytes, entryBytes, rowsBytes int64
		due                              bool
	}{
		"its history is kept":      {gib, 1500 * gib, 1000 * gib, false},
		"its history expires":      {gib, 5 * gib, gib, true},
		"it has been thinned":      {100 * gib, 30 * gib, gib, true},
		"it has just had one":      {100 * gib, gib, gib, false},
		"it is small, as its base": {1 << 20, 6 << 20, 3 << 20, true},
	} {
		kept := remoteCopy{held: &backuppb.Holding{BaseBytes: c.baseBytes, EntryBytes: c.entryBytes}, rowsBytes: c.rowsBytes, based: true}
		if kept.outgrown(1) != c.due {
			t.Errorf("if %s, one is due: %v", name, !c.due)
		}
	}
}

func TestABackupIsSentAnewOnceItsRowsHaveHalvedThoughNoEntriesFollow(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		kept remoteCopy
		due  bool
	}{
		"its rows have halved":                    {remoteCopy{rowsBytes: 30 * gib, mostRowsBytes: 70 * gib}, true},
		"they have lost a third":                  {remoteCopy{rowsBytes: 46 * gib, mostRowsBytes: 70 * gib}, false},
		"they halved, and are still about as big": {remoteCopy{rowsBytes: 90 * gib, mostRowsBytes: 200 * gib}, false},
		"a new leader finds them far smaller":     {remoteCopy{rowsBytes: gib, mostRowsBytes: gib}, true},
		"they were as small for its base":         {remoteCopy{rowsBytes: gib, mostRowsBytes: gib, based: true}, false},
		"they could not be measured":              {remoteCopy{mostRowsBytes: 70 * gib}, false},
	} {
		c.kept.held = &backuppb.Holding{BaseBytes: 100 * gib, EntryBytes: gib}
		if c.kept.outgrown(1) != c.due {
			t.Errorf("if %s, one is due: %v", name, !c.due)
		}
	}
}

func TestTheBaseOfALargeNamespaceComesFromFrozenRows(t *testing.T) {
	r := newRig(t)
	r.rowsBytes.Store(largeRowsBytes)
	r.awaitHeld(r.commit(10), r.ranked[0], r.ranked[1])
	r.awaitHeld(r.commit(10), r.ranked[0], r.ranked[1])
	r.expectRestored(r.ranked[0])
	r.mu.Lock()
	defer r.mu.Unlock()
	if frozen := r.frozen.Load(); frozen != int64(r.exports) {
		t.Errorf("%d of %d exports were frozen", frozen, r.exports)
	}
}

// restartLarge has a keeper lose power, and take a file of over 16 KiB for a large one from then on.
func (r *rig) restartLarge(node uint32) *Keeper {
	r.mesh.Cut(node)
	defer r.mesh.Heal(node)
	r.disks[node] = &disk{MemFS: r.disks[node].CrashClone(vfs.CrashCloneCfg{})}
	config := KeeperConfig{FS: r.disks[node], Dir: "/backup", Net: r.mesh.Restart(node, 1), Maps: r.maps, Log: slog.New(slog.DiscardHandler), ScrubEvery: time.Hour}
	r.keepers[node] = keep(config, 16<<10)
	return r.keepers[node]
}

func TestAStartReadsOnlyTheEndsOfALargeFileAndTheScrubTheRest(t *testing.T) {
	for _, c := range []struct {
		name string
		// rotAt counts from the end if it is negative.
		rotAt            int64
		atStart, atScrub bool
	}{{"none", 0, false, false}, {"in the middle", 20 << 10, false, true}, {"at the start", 100, true, true}, {"at the end", -100, true, true}} {
		t.Run("rot "+c.name, func(t *testing.T) {
			r := newRig(t)
			node, index := r.ranked[0], uint64(0)
			for range 40 {
				index = r.commit(1)
				r.awaitHeld(index, node)
			}
			r.awaitQuiet()
			paths, _ := r.files(node)
			if c.rotAt != 0 {
				rot(t, r.disks[node], paths[len(paths)-1], c.rotAt)
			}
			keeper := r.restartLarge(node)
			must(t, keeper.open())
			chain := keeper.chain(tiles)
			chain.mu.Lock()
			must(t, chain.verify())
			held := chain.holding(false).Index
			chain.mu.Unlock()
			if found := held < index; found != c.atStart || chain.wasSkimmed() == found {
				t.Fatalf("after the start it holds %d of %d entries", held, index)
			}
			keeper.scrub(t.Context(), keeper.allChains())
			if held := r.offer(node, header{someEntries, tiles, 0, 0, 1}).Index; held < index != c.atScrub {
				t.Fatalf("after the scrub it holds %d of %d entries", held, index)
			}
			r.leader.post(r.leader.recheck)
			r.awaitHeld(r.commit(1), node)
			r.awaitQuiet()
			r.expectRestored(node)
		})
	}
}

func rot(t *testing.T, files vfs.FS, path string, at int64) {
	file, err := files.OpenReadWrite(path, "")
	must(t, err)
	info, err := file.Stat()
	must(t, err)
	_, err = file.WriteAt([]byte("rot"), (at+info.Size())%info.Size())
	must(t, err)
	must(t, file.Sync())
	must(t, file.Close())
}
