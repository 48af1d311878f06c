package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// model is what a group's rows should be. Each state has its number in the row at stateKey.
type model map[string]string

const (
	stateKey  = "\x00state"
	modelKeys = 600
)

// modelKey spreads the keys over a few tables, of which some can be whole and others not.
func modelKey(i int) []byte { return append([]byte{byte('a' + i/250*2)}, name(i)...) }

// Keys that end in a zero byte are their neighbours' very next, which tries the ends of spans.
func randomKey(random *rand.Rand) []byte {
	return append(modelKey(random.IntN(modelKeys)), make([]byte, random.IntN(2))...)
}

func randomSpan(random *rand.Rand) (lower, upper []byte) {
	if random.IntN(4) == 0 {
		return modelKey(0), modelKey(modelKeys)
	}
	first := random.IntN(modelKeys)
	return append(modelKey(first), make([]byte, random.IntN(2))...), modelKey(first + 1 + random.IntN(1<<random.IntN(9)))
}

func (m model) keys(lower, upper []byte) (keys []string) {
	for key := range m {
		if string(lower) <= key && key < string(upper) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// change makes the same random change to a batch and its model.
func (m model) change(b *Batch, random *rand.Rand) {
	lower, upper := randomSpan(random)
	switch key, n := randomKey(random), random.IntN(100); {
	case n < 60:
		m[string(key)] = fmt.Sprintf("%0*d", 1<<random.IntN(7)+random.IntN(2000)/1999*chunkBytes, random.Uint32())
		b.Put(key, row(m[string(key)]))
	case n < 90:
		delete(m, string(key))
		b.Delete(key)
	case n < 94:
		for i, last := random.IntN(modelKeys), random.IntN(modelKeys); i < last; i++ {
			m[string(modelKey(i))] = strconv.Itoa(last)
			b.Put(modelKey(i), row(strconv.Itoa(last)))
		}
	default:
		for _, key := range m.keys(lower, upper) {
			if delete(m, key); n < 98 {
				b.Delete([]byte(key))
			}
		}
		if n >= 98 {
			b.DeleteRange(lower, upper)
		}
	}
}

// check compares random lookups and cursor moves, and their work. meanwhile may change the rows under a cursor.
func (m model) check(t *testing.T, r *Reader, random *rand.Rand, meanwhile func()) {
	for range 10 {
		key, got, work := randomKey(random), &consensuspb.Entry{}, r.Work()
		want, has := m[string(key)]
		r.Expect(key)
		r.Expect(modelKey(len(m)))
		if found := r.Get(key, got); found != has || string(got.Data) != want || len(want) < 100 && r.Work() != work+1 {
			t.Errorf("%q is %.20q for %d work, want %.20q (%v)", key, got.Data, r.Work()-work, want, r.Err())
		}
	}
	lower, upper := randomSpan(random)
	then, keys, at := maps.Clone(m), m.keys(lower, upper), 0
	scan := r.Scan
	if random.IntN(4) == 0 {
		scan, at = r.Last, max(len(keys)-1, 0)
	}
	c := scan(lower, upper)
	defer c.Close()
	for range 1 << random.IntN(8) {
		got := &consensuspb.Entry{}
		if c.Valid() {
			c.Read(got)
		}
		if c.Valid() != (at < len(keys)) || c.Valid() && (string(c.Key()) != keys[at] || string(got.Data) != then[keys[at]]) {
			t.Errorf("from %q to %q a cursor is at %q, and should be at the first of %.99s (%v)", lower, upper, c.Key(), fmt.Sprintf("%q", keys[at:]), r.Err())
			return
		}
		if meanwhile != nil && random.IntN(8) == 0 {
			meanwhile()
		}
		if key := randomKey(random); !c.Valid() || random.IntN(16) == 0 {
			c.Seek(key)
			at, _ = slices.BinarySearch(keys, string(key))
		} else {
			c.Next()
			at++
		}
	}
}

func stateOf(r *Reader) int {
	var e consensuspb.Entry
	r.Get([]byte(stateKey), &e)
	n, _ := strconv.Atoi(string(e.Data))
	return n
}

// history is every state that a group has had.
type history struct {
	mu      sync.Mutex
	states  []model
	flushed int // the oldest that a crash may return to
	erased  int // the last that followed an erasure, which by itself leaves the empty state 0
}

func (h *history) state(n int) model {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.states[n]
}

func (h *history) add(m model) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m[stateKey] = strconv.Itoa(len(h.states))
	h.states = append(h.states, m)
}

func (h *history) newest() int { return len(h.states) - 1 }

func (h *history) commit(t *testing.T, db *DB, group uint64, random *rand.Rand) {
	b, m := db.Batch(group), maps.Clone(h.states[h.newest()])
	defer b.Close()
	for range 1 << random.IntN(5) {
		m.change(b, random)
	}
	if m.check(t, &b.Reader, random, func() { m.change(b, random) }); random.IntN(10) > 0 {
		h.add(m)
		b.Put([]byte(stateKey), row(m[stateKey]))
		must(t, b.Commit())
	}
}

// restore imports an earlier state.
func (h *history) restore(t *testing.T, db *DB, group uint64, random *rand.Rand) {
	m, im := maps.Clone(h.states[random.IntN(len(h.states))]), db.Import(group)
	defer im.Close()
	h.add(m)
	for _, key := range m.keys(nil, []byte{endOfKeys}) {
		must(t, im.Put([]byte(key), row(m[key])))
	}
	must(t, im.Commit(t.Context()))
	h.flushed = h.newest()
}

// watch keeps checking views, some of them for a long time, while others write.
func watch(t *testing.T, db *DB, groups []*history, random *rand.Rand, done <-chan struct{}) {
	views := make([]*Reader, 8)
	for !t.Failed() {
		i, group := random.IntN(len(views)), random.IntN(len(groups))
		if views[i] == nil {
			views[i] = db.View(uint64(group))
		}
		r := views[i]
		if groups[r.Group()].state(stateOf(r)).check(t, r, random, nil); random.IntN(1<<i) == 0 {
			r.Close()
			views[i] = nil
		}
		select {
		case <-done:
			for _, r := range views {
				if r != nil {
					r.Close()
				}
			}
			return
		default:
		}
	}
}

func (h *history) step(t *testing.T, db *DB, group uint64, random *rand.Rand) {
	switch n := random.IntN(100); {
	case n < 3:
		must(t, db.Flush(t.Context()))
		h.flushed = h.newest()
	case n < 4:
		h.restore(t, db, group, random)
	case n < 5:
		must(t, db.Erase(group))
		h.add(model{})
		put(t, db, group, stateKey+"="+strconv.Itoa(h.newest()))
		h.erased = h.newest()
	default:
		h.commit(t, db, group, random)
	}
	r := db.View(group)
	defer r.Close()
	if n := stateOf(r); n != h.newest() {
		t.Errorf("a new view has state %d of %d", n, h.newest())
	}
	h.states[h.newest()].check(t, r, random, nil)
	r.rows.mu.Lock()
	defer r.rows.mu.Unlock()
	for _, each := range r.forest.planted {
		checkTable(t, each)
	}
}

// recover checks that a crash has left one whole state, which is no older than the last flush.
func (h *history) recover(t *testing.T, db *DB, group uint64) {
	r := db.View(group)
	defer r.Close()
	n, got := stateOf(r), model{}
	c := r.Scan(nil, []byte{endOfKeys})
	defer c.Close()
	for ; c.Valid(); c.Next() {
		var e consensuspb.Entry
		c.Read(&e)
		got[string(c.Key())] = string(e.Data)
	}
	if n < h.flushed && (n > 0 || h.erased <= h.flushed) || !maps.Equal(got, h.states[n]) || r.Err() != nil {
		t.Fatalf("group %d came back at state %d with %d rows for %d, and %d was flushed (%v)", group, n, len(got), len(h.states[n]), h.flushed, r.Err())
	}
	h.states, h.flushed, h.erased = h.states[:n+1], n, 0
}

func TestTablesAgreeWithAMapThroughWriteBacksAndCrashes(t *testing.T) {
	agreeWithAMap(t, func(disktest.Op, string) error { return nil })
}

// A write-back that fails has marked its groups already, and the next may cover less than it did.
func TestTablesAgreeWithAMapThoughFlushesRunOutOfRoomHalfWay(t *testing.T) {
	var writes atomic.Int64
	agreeWithAMap(t, func(op disktest.Op, path string) error {
		if op == disktest.Write && strings.Contains(path, writeBackFolder) && writes.Add(1)%23 == 0 {
			return disktest.Full(op, path)
		}
		return nil
	})
	t.Cleanup(func() {
		if writes.Load() < 1000 {
			t.Errorf("only %d writes could have failed", writes.Load())
		}
	})
}

func agreeWithAMap(t *testing.T, hook disktest.Hook) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, random := disktest.New(), rand.New(rand.NewPCG(seed, 0))
			groups := []*history{{states: []model{{}}}, {states: []model{{}}}}
			for range 4 {
				fs.SetHook(hook)
				db := open(t, Options{FS: fs, MemoryBytes: 32 << 10 << (2 * (seed % 4)), Unordered: []byte("c"), Parts: []string{string(modelKey(100)), string(modelKey(101)), string(modelKey(400))}})
				for group, h := range groups {
					h.recover(t, db, uint64(group))
				}
				done, watcher := make(chan struct{}), sync.WaitGroup{}
				watching := rand.New(rand.NewPCG(random.Uint64(), 1))
				watcher.Go(func() { watch(t, db, groups, watching, done) })
				for i := 0; i < 200 && !t.Failed(); i++ {
					group := random.IntN(len(groups))
					groups[group].step(t, db, uint64(group), random)
				}
				fs = fs.PowerLoss(random.IntN(2)*50, random.Uint64())
				close(done)
				watcher.Wait()
				_ = db.Close()
			}
		})
	}
}
