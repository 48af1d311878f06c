package raftlog

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// durable is what one group's writer has been told, or has asked for.
type durable struct {
	terms   []uint64 // of the acknowledged entries, from the first on
	flushed uint64
	// An append from replacing on may be under way, so the entries from there need not be the acknowledged ones.
	replacing uint64
}

// life is a log's time between two losses of power.
type life struct {
	t *testing.T
	l *Log

	mu     sync.Mutex
	groups [3]durable
	images []image
}

type image struct {
	fs     *disktest.FS
	groups [3]durable
}

// write appends to a group, at times over its last entries. Group 0 is flushed late, so that its entries are carried.
func (f *life) write(random *rand.Rand, group uint64) error {
	f.mu.Lock()
	d := &f.groups[group]
	kept, term := uint64(len(d.terms)), uint64(1)
	if kept > 0 {
		term = d.terms[kept-1]
	}
	if random.IntN(5) == 0 {
		kept, term = max(d.flushed, kept-min(kept, 3)), term+1
	}
	count := 1 + random.Uint64N(3)
	d.replacing = kept + 1
	f.mu.Unlock()
	err := add(f.l, group, kept+1, kept+count, term, 20+random.IntN(6000))
	f.mu.Lock()
	defer f.mu.Unlock()
	d.terms = slices.Concat(d.terms[:kept], slices.Repeat([]uint64{term}, int(count)))
	last := kept + count
	d.flushed, d.replacing = max(d.flushed, last-min(last, []uint64{12, 4, 0}[group])), last+1
	return err
}

func (f *life) marks() map[uint64]Mark {
	f.mu.Lock()
	defer f.mu.Unlock()
	marks := map[uint64]Mark{}
	for group, d := range f.groups {
		marks[uint64(group)] = Mark{Replica: 7, Flushed: d.flushed, Wanted: d.flushed - min(d.flushed, 2)}
	}
	return marks
}

// retireBesideAppends retires one run of segments, and takes an image of the disk before each of its steps.
func (f *life) retireBesideAppends(fs *disktest.FS, random *rand.Rand) {
	for f.l.Bytes() < 6*segmentBytes {
		must(f.t, f.write(random, random.Uint64N(3)))
	}
	salt := random.Uint64()
	fs.SetHook(func(disktest.Op, string) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		n := len(f.images)
		f.images = append(f.images, image{fs.PowerLoss(n%3*50, salt+uint64(n)), f.groups})
		return nil
	})
	defer fs.SetHook(nil)
	var retiring sync.WaitGroup
	defer retiring.Wait()
	retiring.Go(func() {
		_, _, err := f.l.RetireWhile(f.marks(), segmentBytes/2, func(int64) bool { return true })
		if err != nil {
			f.t.Error(err)
		}
	})
	for range 6 {
		must(f.t, f.write(random, random.Uint64N(3)))
	}
}

// begin opens an image, which must have all that was durable.
func (i image) begin(t *testing.T) *life {
	l, err := Open(config(i.fs))
	must(t, err)
	next := &life{t: t, l: l}
	for group, d := range i.groups {
		first, got := terms(t, l, uint64(group))
		sure := min(uint64(len(d.terms)), max(d.replacing, 1)-1)
		if first > d.flushed+1 || first-1+uint64(len(got)) < sure || !slices.Equal(got[:sure+1-first], d.terms[first-1:sure]) {
			t.Fatalf("group %d has the terms %v from %d, and had %+v", group, got, first, d)
		}
		all := slices.Concat(d.terms[:first-1], got)
		next.groups[group] = durable{terms: all, flushed: d.flushed, replacing: uint64(len(all)) + 1}
	}
	return next
}

// A start may find segments that had been declared unneeded, or that had been carried out of in part. The next run takes them again.
func TestALogGoesOnFromALossOfPowerAtAnyStepOfARunBesideAppends(t *testing.T) {
	random, blank := rand.New(rand.NewPCG(1, 2)), disktest.New()
	open(t, blank, 0, 1, 2)
	from := image{fs: blank.PowerLoss(0, 0)}
	for range 12 {
		f := from.begin(t)
		f.retireBesideAppends(from.fs, random)
		must(t, f.l.Close())
		from = f.images[random.IntN(len(f.images))]
		for _, each := range f.images {
			each.fs = each.fs.PowerLoss(100, 0)
			must(t, each.begin(t).l.Close())
		}
	}
}
