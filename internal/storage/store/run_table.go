package store

import (
	"math/bits"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// runTable finds runs by their first names. Nearly every lookup waits for memory three times: for the slot, the run and its rows.
// Go's map would wait five times, and could not be told to fetch for many names at once.
type runTable struct {
	// slots are a power of two, and at most half of them are taken. A run lies at its hash, or after it with no gap between.
	slots []runSlot
	count int
}

type runSlot struct {
	hash uint64
	run  *run
}

// fetchedAtOnce is about as many lines as a processor can wait for.
const fetchedAtOnce = 16

func newRunTable() runTable { return runTable{slots: make([]runSlot, 64)} }

func hashOf(first block.ShardName) (hash uint64) {
	for _, number := range [...]uint64{first.Namespace, first.Lease, first.Writer, first.Serial} {
		high, low := bits.Mul64(hash^number, 0x9e3779b97f4a7c15)
		hash = high ^ low
	}
	return hash
}

func (t *runTable) slot(at uint64) *runSlot { return &t.slots[at&uint64(len(t.slots)-1)] }

// seek returns where a run lies, or would.
func (t *runTable) seek(first block.ShardName) (at uint64) {
	hash := hashOf(first)
	for at = hash; ; at++ {
		if s := t.slot(at); s.run == nil || s.hash == hash && s.run.first == first {
			return at
		}
	}
}

func (t *runTable) find(first block.ShardName) *run { return t.slot(t.seek(first)).run }

// add takes a run that the table lacks.
func (t *runTable) add(r *run) {
	if t.count++; 2*t.count > len(t.slots) {
		old := t.slots
		t.slots = make([]runSlot, 2*len(old))
		for _, s := range old {
			t.put(s)
		}
	}
	t.put(runSlot{hashOf(r.first), r})
}

func (t *runTable) put(s runSlot) {
	for at := s.hash; s.run != nil; at++ {
		if free := t.slot(at); free.run == nil {
			*free = s
			return
		}
	}
}

// remove closes the gap that a run leaves, with those after it that belong there or earlier.
func (t *runTable) remove(r *run) {
	gap, mask := t.seek(r.first), uint64(len(t.slots)-1)
	for at := gap + 1; t.slot(at).run != nil; at++ {
		if s := *t.slot(at); (at-s.hash)&mask >= at-gap {
			*t.slot(gap), gap = s, at
		}
	}
	*t.slot(gap) = runSlot{}
	t.count--
}

// expect asks the processor for the runs of a few shards. Only speed depends on it.
func (t *runTable) expect(names []block.ShardName) {
	hashes, runs := make([]uint64, 0, fetchedAtOnce), make([]*run, 0, fetchedAtOnce)
	for i, name := range names {
		if i == 0 || runOf(name) != runOf(names[i-1]) {
			hashes = append(hashes, hashOf(runOf(name)))
			prefetch.Object(t.slot(hashes[len(hashes)-1]))
		}
	}
	for _, hash := range hashes {
		at := hash
		for t.slot(at).run != nil && t.slot(at).hash != hash {
			at++
		}
		if r := t.slot(at).run; r != nil {
			runs = append(runs, r)
			prefetch.Object(r)
		}
	}
	for _, r := range runs {
		prefetch.Bytes(r.rows[:min(len(r.rows)+runRowBytes, cap(r.rows))])
	}
}
