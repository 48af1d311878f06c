package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// scrubPass reads every shard once.
func (r *rig) scrubPass() {
	sc := &scrubber{Store: r.store, every: time.Second}
	must(r.t, sc.step(r.t.Context(), time.Second))
}

func (r *rig) wantFaults(serials ...int) {
	r.t.Helper()
	got := r.store.Faults()
	if len(got) != len(serials) || slices.ContainsFunc(serials, func(serial int) bool { return !slices.Contains(got, nameOf(serial)) }) {
		r.t.Fatalf("the store's faults are %v, want shards %v", got, serials)
	}
}

func TestScrubbingFindsEveryKindOfDamageUntilTheShardIsErased(t *testing.T) {
	for what, harm := range map[string]func(r *rig, path string, record, data int){
		"a flipped byte":   func(r *rig, path string, _, data int) { r.flip(path, data+small-1) },
		"a flipped sum":    func(r *rig, path string, _, data int) { r.flip(path, data-1) },
		"a flipped header": func(r *rig, path string, record, _ int) { r.flip(path, record+20) },
		"a cut file":       func(r *rig, path string, _, data int) { r.edit(path, func(b []byte) []byte { return b[:data+10] }) },
	} {
		t.Run(what, func(t *testing.T) {
			bothSizes(t, func(t *testing.T, size int) {
				r := newRig(t, vfs.NewMem())
				must(t, errors.Join(r.put(1, size), r.put(2, size)))
				r.scrubPass()
				if r.wantFaults(); r.store.Usage().ScrubbedBytes != int64(2*size) {
					t.Fatalf("a pass read %d bytes", r.store.Usage().ScrubbedBytes)
				}
				path, record, data := r.locate(2)
				harm(r, path, record, data)
				for range 2 {
					r.scrubPass()
					r.wantFaults(2)
					r.store.FaultsReported(r.store.Faults())
				}
				bad := []block.ShardName{nameOf(2)}
				must(t, r.store.Trash(bad))
				_, err := r.store.Purge(bad)
				must(t, err)
				r.scrubPass()
				r.wantFaults()
			})
		})
	}
}

func TestAFileThatIsGoneIsAFaultWhoeverMissesItAndGetsNoMoreShards(t *testing.T) {
	t.Parallel()
	r := newRig(t, vfs.NewMem())
	must(t, errors.Join(r.put(1, small), r.put(2, large)))
	for serial := 1; serial <= 2; serial++ {
		path, _, _ := r.locate(serial)
		must(t, r.config.FS.Remove(path))
	}
	r.scrubPass()
	r.wantFaults(1, 2)
	r.store.FaultsReported(r.store.Faults())
	_, err := r.store.List(block.ShardName{}, 10)
	must(t, err)
	r.wantFaults(2)
	must(t, r.put(3, small))
	must(t, r.read(3, small))
}

func TestRewritingASegmentNamesItsCorruptShardsAndGetsPastThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, vfs.NewMem())
	for serial := 1; serial <= 4; serial++ {
		must(t, r.put(serial, small))
	}
	path, _, second := r.locate(2)
	_, _, last := r.locate(4)
	r.flip(path, second)
	r.edit(path, func(b []byte) []byte { return b[:last+10] })
	p, _, err := r.store.lookUp(nameOf(1))
	must(t, err)
	must(t, r.store.tidier.rewrite(t.Context(), p.at.segment))
	r.wantFaults(2, 4)
	must(t, r.store.tidier.removeDead(false))
	if _, err := r.config.FS.Stat(path); err == nil {
		t.Error("the segment is still there")
	}
	must(t, errors.Join(r.read(1, small), r.read(3, small)))
}

func TestScrubbingKeepsAnEvenPaceAcrossRestarts(t *testing.T) {
	const shards, every = 200, 100 * time.Second
	r := newRig(t, vfs.NewMem())
	for serial := range shards {
		must(t, r.put(serial, 1000))
	}
	must(t, r.store.Close())
	read := int64(0)
	for quarter := int64(1); quarter <= 6; quarter++ {
		synctest.Test(t, func(t *testing.T) {
			s, err := Open(r.config)
			must(t, err)
			ctx, stop := context.WithTimeout(t.Context(), every/4+time.Millisecond)
			defer stop()
			var scrubbing sync.WaitGroup
			scrubbing.Go(func() { s.Scrub(ctx, every) })
			scrubbing.Wait()
			read += s.Usage().ScrubbedBytes / 1000
			must(t, s.Close())
		})
		if want := quarter * shards / 4; read < want || read > want+3 {
			t.Fatalf("after %d quarters of a period, %d of %d shards have been read", quarter, read, shards)
		}
	}
}

func TestAStoreSaysWhenItMayHaveForgottenShardsUntilThatIsReported(t *testing.T) {
	for what, harm := range map[string]func(r *rig, segment string, last int){
		"a cut between records": func(r *rig, segment string, last int) { r.edit(segment, func(b []byte) []byte { return b[:last] }) },
		"a flipped header":      func(r *rig, segment string, last int) { r.flip(segment, last+20) },
		"a flipped last record": func(r *rig, segment string, last int) { r.flip(segment, last+1000) },
		"a missing segment":     func(r *rig, segment string, _ int) { must(r.t, r.config.FS.Remove(segment)) },
		"no clean close":        func(r *rig, _ string, _ int) { must(r.t, r.config.FS.Remove(r.store.disk.path(wholeNote))) },
		"a rebuilt index":       func(r *rig, _ string, _ int) { must(r.t, writeDamagedMark(r.store.disk)) },
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, vfs.NewMem())
			must(t, errors.Join(r.put(1, small), r.put(2, small)))
			if before := r.store.Losses(); before != 0 {
				t.Fatal("a new store says that it has lost something")
			}
			if r = r.restart(); r.store.Losses() != 0 {
				t.Fatal("a clean restart counts as a loss")
			}
			segment, last, _ := r.locate(2)
			must(t, r.store.Close())
			harm(r, segment, last)
			for range 2 {
				if r = r.restart(); r.store.Losses() == 0 {
					t.Fatal("the store does not own up")
				}
			}
			if r.store.LossesReported(r.store.Losses()); r.store.Losses() != 0 {
				t.Fatal("the loss stands although it was reported")
			}
		})
	}
}

func TestAnIndexThatIsCutShortInUseAsksToBeReopened(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r, _ := flushed(t, fs)
	r = r.restartCold()
	fs.before(failing("read", indexDir, io.EOF))
	if len(r.unavailable()) == 0 {
		t.Fatal("no lookup went to the disk")
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := r.store.AwaitDamage(ctx); !errors.Is(err, ErrReopen) {
		t.Fatalf("got %v", err)
	}
	fs.before(nil)
	r = r.restart()
	if r.wantWholeIndex(); r.store.Losses() == 0 {
		t.Error("a rebuilt index does not count as a loss")
	}
}
