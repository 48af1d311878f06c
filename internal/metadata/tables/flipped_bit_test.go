package tables

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
)

// footerBytes are the only ones of a table that no checksum covers, so each of their bits is tried. Elsewhere one in each byte is.
const footerBytes = 53

func TestAFlippedBitInATableOrTheManifestIsDamageOrChangesNoRow(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, Options{FS: fs, Dir: "/tables"})
	put(t, db, 7, "a=1", "b=2", "c=3")
	must(t, db.Flush(t.Context()))
	rows := db.Batch(7)
	rows.DeleteRange([]byte("b"), []byte("c"))
	rows.Put([]byte("d"), row("4"))
	must(t, rows.Commit())
	rows.Close()
	must(t, errors.Join(db.Flush(t.Context()), db.Close()))
	image := fuzztest.TakeImage(t, fs, "/tables")
	maps.DeleteFunc(image, func(_ string, data []byte) bool { return len(data) == ballastBytes })

	var trials errgroup.Group
	trials.SetLimit(256) // Each read of a damaged table pauses.
	for _, path := range image.Files() {
		sound := []string{"a=1 c=3 d=4"}
		if strings.Contains(path, "MANIFEST") {
			// Pebble takes a bad record for the end of the file. The Raft log knows what was flushed, and notices.
			sound = append(sound, "a=1 b=2 c=3", "")
		} else if !isTable(path) {
			continue
		}
		for bit := range 8 * len(image[path]) {
			if at := bit / 8; at < len(image[path])-footerBytes && bit%8 != at%8 {
				continue
			}
			flipped := maps.Clone(image)
			flipped[path] = slices.Clone(image[path])
			flipped[path][bit/8] ^= 1 << (bit % 8)
			disk := flipped.Restore(t)
			trials.Go(func() error {
				if err := checkDamaged(disk, sound); err != nil {
					t.Errorf("bit %d of byte %d of the %d in %s: %v", bit%8, bit/8, len(image[path]), path, err)
				}
				return nil
			})
		}
	}
	must(t, trials.Wait())
}

// checkDamaged wants tables to give sound rows, or else both a read and a scrub to call them damaged.
func checkDamaged(fs vfs.FS, sound []string) error {
	var reports atomic.Int64
	db, err := Open(Options{FS: fs, Dir: "/tables", Damaged: func(Damage) { reports.Add(1) }})
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return fmt.Errorf("it is not called damage: %w", err)
	}
	defer db.Close()
	rows := db.View(7)
	defer rows.Close()
	if got := list(rows); rows.Err() == nil && !slices.Contains(sound, got) {
		return fmt.Errorf("the rows are %q", got)
	} else if rows.Err() == nil {
		return nil
	}
	byReads := reports.Load()
	if err := db.Scrub(func(int64) error { return nil }); err != nil || byReads == 0 || reports.Load() == byReads {
		return fmt.Errorf("a read fails with %q and %d reports, and a scrub with %v and %d", rows.Err(), byReads, err, reports.Load()-byReads)
	}
	return nil
}
