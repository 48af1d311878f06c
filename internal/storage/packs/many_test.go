package packs

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

func wantedOf(samples ...sample) (wanted []Wanted) {
	for _, p := range samples {
		for i, b := range p.Blocks {
			wanted = append(wanted, Wanted{Namespace: namespace, Place: p.place(i), Into: make([]byte, b.Size)})
		}
	}
	return wanted
}

func TestReadManyGoesAroundEveryKindOfLossAndSaysWhichBlocksAreBeyondIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	var samples []sample
	for _, s := range []*block.Scheme{copies(), stripe()} {
		sizes := []int{1, 3000, 200_000, 200_000, 70, large}
		rotten := r.write(s, sizes...)
		r.rot(rotten, 0)
		samples = append(samples, r.write(s, sizes...), rotten, r.write(s, sizes...).without(0b11), r.falsified(r.write(s, sizes...), only(1)))
	}
	wanted := wantedOf(append(samples, r.write(copies(), 500).without(0b111))...)
	r.ReadMany(t.Context(), wanted)
	for i, p := range samples {
		var got []byte
		for _, w := range wanted[:len(p.Blocks)] {
			must(t, w.Err)
			got = append(got, w.Into...)
		}
		if wanted = wanted[len(p.Blocks):]; !bytes.Equal(got, p.data) {
			t.Errorf("pack %d reads wrong", i)
		}
	}
	wantCode(t, wanted[0].Err, errs.Damaged)
}

func TestReadManyOpensFewerFilesThanThereArePacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 11), 9)
		var samples []sample
		for range 100 {
			samples = append(samples, r.write(copies(), 100, 200), r.write(stripe(), 1000, 2000, 3000))
		}
		var opens atomic.Int64
		r.hook.Store(new(func(_ uint32, op errorfs.Op) {
			if op.Kind == errorfs.OpOpen {
				opens.Add(1)
			}
		}))
		// A store that is slow to answer is gone around, one block at a time.
		eventually(t, "one pass needs only the batches", func() bool {
			opens.Store(0)
			wanted := wantedOf(samples...)
			r.ReadMany(t.Context(), wanted)
			return opens.Load() < 50 && !slices.ContainsFunc(wanted, func(w Wanted) bool { return w.Err != nil })
		})
	})
}

// blamed has what reads would have reported.
func (r *rig) blamed() func() []block.ShardName {
	var mu sync.Mutex
	var all []block.ShardName
	r.faults.report = func(_ context.Context, _ uint64, names []block.ShardName) (Reported, error) {
		mu.Lock()
		defer mu.Unlock()
		all = append(all, names...)
		return Reported{Shards: len(names)}, nil
	}
	return func() []block.ShardName {
		eventually(r.t, "nothing waits to be reported", func() bool {
			r.faults.mu.Lock()
			defer r.faults.mu.Unlock()
			return len(r.faults.waiting) == 0
		})
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

func TestReadsBlameBadShardsAndNeverAStoreThatIsSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	blamed := r.blamed()
	rotten, sound, marked := r.write(stripe(), large), r.write(stripe(), small), r.write(stripe(), small).without(only(4))
	r.rot(rotten, 1)
	marked.Shards[4].Faulty = true
	var want []block.ShardName
	for i, p := range []sample{rotten, r.write(stripe(), small).without(only(2)), r.falsified(r.write(stripe(), small), only(3))} {
		want = append(want, block.NameOf(namespace, p.Pack, p.Shards[i+1]))
		// A hedge that wins leaves a bad shard unseen.
		eventually(t, "the shard is blamed", func() bool {
			must(t, r.read(p))
			return len(blamed()) > i
		})
	}
	must(t, r.read(marked))
	r.kill(sound.Shards[0].Node)
	must(t, r.read(sound))
	if got := blamed(); !slices.Equal(got, want) {
		t.Errorf("reads blamed %v, want %v", got, want)
	}
}

func TestFaultsAreBatchedBoundedAndReportedOnceThoughTheLogIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches []int
		f := &New(nil, nil, nil).faults
		f.report = func(_ context.Context, _ uint64, names []block.ShardName) (Reported, error) {
			time.Sleep(time.Second)
			if batches = append(batches, len(names)); len(batches) == 1 {
				return Reported{}, errs.New(errs.Unavailable, "no leader")
			}
			return Reported{Shards: len(names)}, nil
		}
		f.note(block.ShardName{})
		synctest.Wait()
		for serial := range uint64(4 * maxWaitingFaults) {
			f.note(block.ShardName{Serial: serial / 2})
		}
		time.Sleep(faultMemory / 2)
		f.note(block.ShardName{Serial: 1})
		time.Sleep(faultMemory)
		synctest.Wait()
		if want := []int{1, 1, maxWaitingFaults}; !slices.Equal(batches, want) {
			t.Errorf("the batches had %v names, want %v", batches, want)
		}
	})
}

func TestAFaultyCopyIsAskedLastButIsAsked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	p := r.write(copies(), small)
	p.Shards[0].Faulty, p.Shards[2].Faulty = true, true
	for range 20 {
		if best, _ := r.newReader(namespace, p.Pack).best(0); best != 1 {
			t.Fatalf("copy %d is asked first", best)
		}
	}
	must(t, r.read(p.without(only(1))))
}

func BenchmarkReadSmallPacks(b *testing.B) {
	r := newRig(b, 12)
	var samples []sample
	for range 50 {
		samples = append(samples, r.write(copies(), 2600, 2600))
	}
	wanted := wantedOf(samples...)
	b.Run("batched", func(b *testing.B) {
		for b.Loop() {
			r.ReadMany(b.Context(), wanted)
		}
	})
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			var work errgroup.Group
			work.SetLimit(readsAtOnce)
			for _, w := range wanted {
				work.Go(func() error { return r.Read(b.Context(), namespace, w.Place, 0, w.Into) })
			}
			must(b, work.Wait())
		}
	})
}

func TestReadManyTakesNoLostBlockOfZerosForRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	for _, s := range []*block.Scheme{copies(), stripe()} {
		p := r.newSample(s, 6000)
		clear(p.data)
		if s.Data > 1 {
			p.data[5999] = 1 // Only the shards that are lost have nothing but zeros.
		}
		p.Blocks[0] = block.Describe(p.data)
		must(t, r.tryWrite(p))
		sound, lost := wantedOf(p), wantedOf(p.without(only(int(s.Parity)+1)-1))
		r.ReadMany(t.Context(), sound)
		must(t, sound[0].Err)
		r.ReadMany(t.Context(), lost)
		wantCode(t, lost[0].Err, errs.Damaged)
	}
}

func TestReadManyBlamesTheCopyThatGaveItWrongBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 5), 3)
		blamed := r.blamed()
		for met := 0; met < 12; {
			p := r.write(copies(), 200_000, 1000, 200_000)
			r.rot(p, 0)
			var read atomic.Bool
			r.hook.Store(new(func(node uint32, op errorfs.Op) {
				if node == p.Shards[0].Node && op.Kind == errorfs.OpFileReadAt {
					read.Store(true)
				}
			}))
			wanted := wantedOf(p)[1:2]
			r.ReadMany(t.Context(), wanted)
			must(t, wanted[0].Err)
			synctest.Wait()
			if told := slices.Contains(blamed(), block.NameOf(namespace, p.Pack, p.Shards[0])); told != read.Load() {
				t.Fatalf("the rotten copy was read: %t, and reported: %t", read.Load(), told)
			} else if told {
				met++
			}
		}
	})
}
