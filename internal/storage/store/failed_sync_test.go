package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestReceiptsFromBeforeAndAfterAFailedSyncSurviveAReboot(t *testing.T) {
	t.Parallel()
	for what, fail := range map[string]func(r *rig, disk *disktest.PageCache){
		"a put": func(r *rig, disk *disktest.PageCache) {
			disk.FailNextSync(segmentSuffix)
			_ = r.put(2, small)
		},
		"a copy": func(r *rig, disk *disktest.PageCache) {
			disk.FailNextSync(segmentSuffix)
			_ = r.tidy()
		},
		"the manifest": func(r *rig, disk *disktest.PageCache) {
			disk.FailNextSync("MANIFEST")
			_, _ = r.store.index.flush()
		},
	} {
		t.Run(what, func(t *testing.T) {
			disk := disktest.NewPageCache()
			r := newRig(t, disk)
			must(t, errors.Join(r.put(0, small), r.put(1, small)))
			fail(r, disk)
			eventually(t, "the failure is noticed", func() bool { return r.store.Err() != nil })
			r = r.restart()
			must(t, errors.Join(r.put(3, small), r.tidy(), r.store.index.flushAndForget(), r.store.Close(), disk.Reboot()))
			openRig(t, r.config).readAll([]int{0, 1, 3}, small)
		})
	}
}

// The copy may be in the page cache alone, so an original that cannot be looked at just now is not given up for it.
func TestAStartDoesNotTakeACopyForLackOfAFileDescriptor(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, errors.Join(r.put(1, small), r.store.index.flushAndForget()))
	original, _, _ := r.locate(1)
	fs.before(failing("sync", "the log", syscall.EIO))
	_ = r.tidy()
	must(t, r.store.Close())
	var atCopy bool
	fs.before(func(o op) error {
		if o.verb == "open" && strings.HasSuffix(o.path, segmentSuffix) {
			if atCopy = atCopy || o.path != original; atCopy && o.path == original {
				return syscall.EMFILE
			}
		}
		return nil
	})
	if s, err := Open(r.config); err == nil {
		must(t, errors.Join(s.index.flushAndForget(), s.Close()))
	}
	fs.before(nil)
	if path, _, _ := openRig(t, r.config).locate(1); path != original {
		t.Fatalf("the shard has moved from %s to %s, whose sync failed", original, path)
	}
}

func TestACopyThatTakesOverAtAStartIsOnTheDiskThoughItsSyncHadFailed(t *testing.T) {
	t.Parallel()
	disk := disktest.NewPageCache()
	r := newRig(t, disk)
	must(t, errors.Join(r.put(1, small), r.store.index.flushAndForget()))
	original, _, data := r.locate(1)
	disk.FailNextSync(segmentSuffix)
	_ = r.tidy()
	eventually(t, "the failure is noticed", func() bool { return r.store.Err() != nil })
	must(t, r.store.Close())
	r.flip(original, data)
	r = openRig(t, r.config)
	must(t, errors.Join(r.read(1, small), r.store.index.flushAndForget(), r.store.Close(), disk.Reboot()))
	must(t, openRig(t, r.config).read(1, small))
}
