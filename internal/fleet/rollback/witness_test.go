package rollback

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
)

// On simulated time the notary's first syncs, which count too, are over before the test's.
func TestTheCounterRisesWithSyncedWritesAndNotWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 4), 4)
		r.write()
		count := r.lives[subject].Count()
		r.throughout("an idle node's counter stands", func() bool { return r.lives[subject].Count() == count })
	})
}

func TestADiskThatLostOnlyUnsyncedWritesIsNeverBehind(t *testing.T) {
	r := newRig(t, 4)
	for range 10 {
		l := r.start(subject, r.crash(subject))
		// The crash follows the first word of the mark at once, so a mark that was told before its sync would show.
		r.await("a watcher has the mark", func() bool { return l.Witnessed() > 0 })
	}
}

func TestAnOldImageIsFoundOutAfterAllItsWatchersLostPowerAndStaysSo(t *testing.T) {
	r := newRig(t, 4)
	image := r.lives[subject].image()
	r.write()
	r.crash(subject)
	for _, watcher := range r.watchers() {
		r.start(watcher, r.crash(watcher))
	}
	old := r.start(subject, image)
	r.expectRolledBack(old)
	config := old.Config
	config.FS = old.image()
	if _, err := Open(config); !errors.As(err, &membership.RolledBack{}) {
		t.Fatalf("the next start gives %v", err)
	}
}

func TestTheOneWatcherThatKnowsIsHeardHoweverLateItAnswers(t *testing.T) {
	r := newRig(t, 4)
	watchers, images := r.watchers(), map[uint32]*vfs.MemFS{}
	for id, l := range r.lives {
		images[id] = l.image()
	}
	r.write()
	r.crash(subject)
	knowing := r.crash(watchers[0])
	for _, watcher := range watchers[1:] {
		r.crash(watcher)
		r.start(watcher, images[watcher])
	}
	old := r.start(subject, images[subject])
	r.await("the others have its new mark", func() bool { return old.Witnessed() > 0 })
	r.start(watchers[0], knowing)
	r.expectRolledBack(old)
}

func TestALostLedgerDoesNotMakeASoundDiskOld(t *testing.T) {
	r := newRig(t, 4)
	r.write()
	image := r.crash(subject)
	file, err := image.Create("/"+ledgerFile, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, file.Close())
	r.open(subject, image, false)
	r.write()
}
