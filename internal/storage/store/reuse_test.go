package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// killFirstSegments leaves the store with dead segments of 1 and 2 MiB, and a tail of 4.
func (r *rig) killFirstSegments() (live []int) {
	for serial := range 100 {
		must(r.t, r.put(serial, small))
	}
	r.erase(serialsTo(90, nil)...)
	return serialsTo(100, func(serial int) bool { return serial >= 90 })
}

func (r *rig) recycled() int {
	_, err := r.store.tidier.step(context.Background(), false)
	must(r.t, err)
	return r.store.appender.tails.recycledCount()
}

func TestADeadSegmentIsUsedAgainAndItsOldRecordsPassForNone(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	live := r.killFirstSegments()
	if r.recycled() != 1 {
		t.Fatal("the segment of 2 MiB is not kept")
	}
	for serial := 100; r.recycled() > 0; serial++ {
		must(t, r.put(serial, small-serial)) // so that new records end within old ones
		live = append(live, serial)
	}
	crashed := newRig(t, fs.afterPowerLoss(0, nil))
	if r = r.restart(); r.store.Losses() != 0 {
		t.Error("the old records were taken for damage")
	}
	for _, r := range []*rig{r, crashed} {
		for _, serial := range live {
			must(t, r.read(serial, []int{small, small - serial}[min(1, serial/100)]))
		}
		wantCode(t, r.read(40, small), errs.NotFound)
	}
}

func TestASegmentThatIsStillBeingReadIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, r.put(1000, small))
	for serial := 1001; serial < 1040; serial++ {
		must(t, r.put(serial, small))
	}
	sh, err := r.store.openShard(nameOf(1039))
	must(t, err)
	defer sh.close()
	r.erase(serialsTo(1040, func(serial int) bool { return serial >= 1000 })...)
	r.killFirstSegments()
	got := make([]byte, small)
	if r.recycled() != 0 || sh.readData(got, 0) != nil || !slices.Equal(got, content(1039, small)) {
		t.Fatal("the segment was taken from under its reader")
	}
}

func TestNoNameIsTakenForNewTwiceHoweverManyWritersThereAre(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, r.put(7, 10))
	must(t, r.store.index.save())
	n, seen, certain := newNovelty(r.store.index), map[block.ShardName]bool{nameOf(7): true}, 0
	names, rng := []block.ShardName{nameOf(7)}, rand.New(rand.NewPCG(1, 2))
	for i := range uint64(8 * maxWriters) {
		name := block.ShardName{Namespace: nameOf(7).Namespace + i%3, Lease: 2 + i/8 + rng.Uint64N(4), Writer: rng.Uint64N(2), Serial: rng.Uint64N(4)}
		names = append(names, name)
		for _, name := range []block.ShardName{name, names[rng.IntN(len(names))]} {
			if n.certain(name) {
				if certain++; seen[name] {
					t.Fatalf("%v is new again", name)
				}
			}
			seen[name] = true
		}
	}
	if certain < len(seen)/2 {
		t.Fatalf("only %d of %d names were spared the lookup", certain, len(seen))
	}
}

func TestALargeShardIsWrittenOverAPurgedOneThatNobodyReads(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	r.putAll([]int{0, 1}, large)
	sh, err := r.store.openShard(nameOf(0))
	must(t, err)
	defer sh.close()
	r.erase(0, 1)
	fs.before(failing("create", tempDir, syscall.EMFILE))
	must(t, r.put(2, large))
	if r.put(3, large) == nil {
		t.Fatal("it has found a second file to write over")
	}
	got := make([]byte, large)
	if must(t, sh.readData(got, 0)); !slices.Equal(got, content(0, large)) {
		t.Fatal("the file was taken from under its reader")
	}
	for _, r := range []*rig{r, newRig(t, fs.afterPowerLoss(0, nil))} {
		must(t, r.read(2, large))
		wantCode(t, r.read(1, large), errs.NotFound)
	}
	r.erase(2)
	eventually(t, "the spent file goes", func() bool { return r.tidy() == nil && len(r.list(tempDir)) == 1 })
}
