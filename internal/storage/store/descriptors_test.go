package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAnIndexWithoutAFileDescriptorWaitsForOne(t *testing.T) {
	t.Parallel()
	disk := &disktest.FewFiles{FS: newFaultFS()}
	r := newRig(t, disk)
	must(t, r.put(0, small))
	disk.Out.Store(true)
	flushed, err := r.store.index.flush()
	must(t, err)
	eventually(t, "the flush is refused a file", func() bool { return disk.Refused.Load() > 1 || r.store.Err() != nil })
	if r.store.Pressed() {
		t.Error("the trash would be emptied early, as if room were short")
	}
	disk.Out.Store(false)
	must(t, r.store.Err())
	<-flushed
	must(t, r.put(1, small))
	r.restart().readAll([]int{0, 1}, small)
}

func TestACopyWhoseRowCannotBeLookedUpForLackOfAFileDescriptorWaitsForOne(t *testing.T) {
	t.Parallel()
	disk := &disktest.FewFiles{FS: newFaultFS()}
	r := newRig(t, disk)
	must(t, r.put(0, small))
	r.store.appender.tails.ends[Enduring].inTurn(func(end *tail) { must(t, errors.Join(end.advance(), end.awaitName())) }) // The copy then needs no file for its segment.
	p, _, err := r.store.lookUp(nameOf(0))
	must(t, errors.Join(err, r.store.index.flushAndForget())) // Its row is now in a table that has not been opened.
	disk.Out.Store(true)
	done := r.startCopy(0, p)
	eventually(t, "the lookup is refused a file", func() bool { return disk.Refused.Load() > 2 || len(done) > 0 })
	disk.Out.Store(false)
	must(t, errors.Join(<-done, r.store.Err(), r.put(1, small), r.read(0, small)))
}

func TestAStartWithoutAFileDescriptorKeepsItsIndex(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r, _ := flushed(t, fs)
	must(t, r.store.Close())
	fs.before(failing("open", "MANIFEST", syscall.EMFILE))
	if _, err := Open(r.config); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("the start gave %v", err)
	}
}
