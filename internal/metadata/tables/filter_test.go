package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// filteredKeys are many more than memory holds, so most rows are in Pebble alone, behind the filter.
const filteredKeys = 20_000

// everyRow checks a reader by a lookup of every key that there could be, by a snapshot's scan and by a digest's sweep.
func (m model) everyRow(t *testing.T, r *Reader) {
	for i := range filteredKeys {
		want, has := m[string(name(i))]
		if got := (&consensuspb.Entry{}); r.Get(name(i), got) != has || string(got.Data) != want {
			t.Errorf("in group %d %q is %q, want %q (%v)", r.Group(), name(i), got.Data, want, r.Err())
			return
		}
	}
	scanned, c := model{}, r.Scan(nil, []byte{endOfKeys})
	defer c.Close()
	for ; c.Valid(); c.Next() {
		var e consensuspb.Entry
		c.Read(&e)
		scanned[string(c.Key())] = string(e.Data)
	}
	if !maps.Equal(scanned, m) || r.Err() != nil {
		t.Errorf("a scan of group %d has %d rows, want %d (%v)", r.Group(), len(scanned), len(m), r.Err())
	}
	for key, raw := range r.Unsorted(0) {
		var e consensuspb.Entry
		if want, has := scanned[string(key)]; !has || e.UnmarshalVT(raw[1:]) != nil || string(e.Data) != want {
			t.Errorf("a sweep of group %d has %q twice, or as %q", r.Group(), key, e.Data)
			return
		}
		delete(scanned, string(key))
	}
	if len(scanned) > 0 {
		t.Errorf("a sweep of group %d lacks %d rows (%v)", r.Group(), len(scanned), r.Err())
	}
}

// scatter commits changes all over the keys. Like a state machine, it reads each row before it changes it.
func (h *history) scatter(t *testing.T, db *DB, group uint64, random *rand.Rand) {
	b, m := db.Batch(group), maps.Clone(h.states[h.newest()])
	defer b.Close()
	for range 1 << random.IntN(10) {
		i := random.IntN(filteredKeys)
		want, has := m[string(name(i))]
		if got := (&consensuspb.Entry{}); b.Get(name(i), got) != has || string(got.Data) != want {
			t.Errorf("in a batch of group %d %q is %q, want %q (%v)", group, name(i), got.Data, want, b.Err())
		}
		switch n := random.IntN(1000); {
		case n < 700:
			m[string(name(i))] = strconv.Itoa(random.Int())
			b.Put(name(i), row(m[string(name(i))]))
		case n < 998:
			delete(m, string(name(i)))
			b.Delete(name(i))
		default:
			end := i + random.IntN(1000)
			for j := i; j < end; j++ {
				delete(m, string(name(j)))
			}
			b.DeleteRange(name(i), name(end))
		}
	}
	h.add(m)
	b.Put([]byte(stateKey), row(m[stateKey]))
	must(t, b.Commit())
}

// copyFrom imports another group's rows from a view, as a snapshot does.
func (h *history) copyFrom(t *testing.T, db *DB, group uint64, other *history, from uint64) {
	r, im := db.View(from), db.Import(group)
	defer r.Close()
	defer im.Close()
	m := maps.Clone(other.state(stateOf(r)))
	h.add(m)
	must(t, im.Put([]byte(stateKey), row(m[stateKey])))
	c := r.Scan([]byte{1}, []byte{endOfKeys})
	defer c.Close()
	for ; c.Valid(); c.Next() {
		must(t, im.PutRaw(c.Key(), c.Raw()))
	}
	must(t, im.Commit(t.Context()))
	h.flushed = h.newest()
}

// A filter that lacks a key of Pebble's would hide its row from lookups, and lose its deletion.
func TestFiltersHideNoRowWhileTheyAreRenewedBesideWriteBacksAndImports(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, random := disktest.New(), rand.New(rand.NewPCG(seed, 2))
			groups := []*history{{states: []model{{}}}, {states: []model{{}}}, {states: []model{{}}}}
			filtered := 0
			for range 3 {
				db := open(t, Options{FS: fs, MemoryBytes: 64 << 10 << seed})
				for group, h := range groups {
					h.recover(t, db, uint64(group))
				}
				var done atomic.Bool
				var others sync.WaitGroup
				others.Go(func() {
					for group := 0; !done.Load() && !t.Failed(); group = (group + 1) % len(groups) {
						r := db.View(uint64(group))
						groups[group].state(stateOf(r)).everyRow(t, r)
						r.Close()
					}
				})
				for i, group := 0, 0; i < 100 && !t.Failed(); i++ {
					// The others are often idle for so long that they give their filters up.
					if random.IntN(10) == 0 {
						group = random.IntN(len(groups))
					}
					h, id := groups[group], uint64(group)
					switch n := random.IntN(100); {
					case n < 3:
						h.copyFrom(t, db, id, groups[(group+1)%len(groups)], (id+1)%uint64(len(groups)))
					case n < 4:
						must(t, db.Erase(id))
						h.add(model{})
						put(t, db, id, stateKey+"="+strconv.Itoa(h.newest()))
						h.erased = h.newest()
					default:
						h.scatter(t, db, id, random)
					}
					// As if so many lookups had been in vain that a new filter is due at once.
					r := db.View(id)
					if r.filter != nil {
						filtered++
					}
					r.misses = uint64(random.IntN(2)) << 20
					r.reads = r.misses
					r.Close()
				}
				fs = fs.PowerLoss(random.IntN(2)*50, random.Uint64())
				done.Store(true)
				others.Wait()
				_ = db.Close()
			}
			if t.Logf("%d of 300 steps ended with a filter", filtered); filtered == 0 {
				t.Error("that proves nothing")
			}
		})
	}
}

// The test above leaves it to chance what happens while a filter is filled, and that seldom takes as long as an import.
func TestAFilterThatWasFilledBeforeAChangeHidesNoRowAfterIt(t *testing.T) {
	t.Parallel()
	db, random := open(t, Options{FS: disktest.New(), MemoryBytes: 64 << 10}), rand.New(rand.NewPCG(1, 2))
	db.warming.Store(true) // Only this test renews filters.
	h, other := &history{states: []model{{}}}, &history{states: []model{{}}}
	scatter := func(h *history, group uint64) {
		for range 20 {
			h.scatter(t, db, group, random)
		}
		must(t, db.Flush(t.Context()))
	}
	scatter(h, 0)
	scatter(other, 1)
	for _, change := range []func(){
		func() { scatter(h, 0) },
		func() { h.copyFrom(t, db, 0, other, 1) },
		func() { h.copyFrom(t, db, 0, other, 1); scatter(h, 0) },
	} {
		scatter(other, 1)
		g, next := db.groupOf(0), &filter{words: make([]atomic.Uint64, filteredKeys)}
		must(t, db.fill([]renewal{{g, next}}, func(renewal, bool) {}))
		change()
		g.endFilling(next, true)
		r := db.View(0)
		h.states[h.newest()].everyRow(t, r)
		r.Close()
	}
}

func TestAFilterPassesOverHistoryAndStillKnowsWhatComesAfterIt(t *testing.T) {
	t.Parallel()
	db := open(t, Options{FS: disktest.New(), MemoryBytes: 64 << 10, History: []byte("vx")})
	db.warming.Store(true) // Only this test renews filters.
	var keys []string
	write := func(more ...string) {
		for _, key := range more {
			put(t, db, 1, key+"=row")
		}
		frozen, err := db.Freeze(t.Context(), 1)
		must(t, err)
		frozen.Close()
		keys = append(keys, more...)
	}
	write("u1", "v1", "v3", "v5", "w1", "x1")
	g, next := db.groupOf(1), &filter{words: make([]atomic.Uint64, filteredKeys)}
	must(t, db.fill([]renewal{{g, next}}, func(_ renewal, filled bool) { g.endFilling(next, filled) }))
	write("v2", "v6", "x2")
	mayHave := func(key string) bool { return next.mayHave([]byte(key), hashOf([]byte(key))) }
	for _, key := range keys {
		if !mayHave(key) {
			t.Errorf("it hides %s", key)
		}
	}
	for _, key := range []string{"u2", "v7", "w0", "x3"} {
		if mayHave(key) {
			t.Errorf("it may have %s", key)
		}
	}
	if !mayHave("v4") {
		t.Error("it has read the history")
	}
}
