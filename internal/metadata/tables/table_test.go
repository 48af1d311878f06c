package tables

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// checkTable wants each living record within reach, and every count right.
func checkTable(t *testing.T, tb *table) {
	t.Helper()
	var counted pages
	records, rows := 0, map[byte]int{}
	for _, number := range tb.pages.inUse {
		p, live := &tb.pages.numbered[number], 0
		for offset, r := range eachRecord(p.records) {
			if r.dead() {
				continue
			}
			found := tb.find(r.key(), tagOf(hashOf(r.key())))
			if found.record == nil || found.place() != placeOf(number, offset) || r.stamp().changed() > min(p.newest, tb.newest) {
				t.Fatalf("%.40q is out of reach", r.key())
			}
			if live, records = live+r.roomBytes(), records+1; r.isRow() {
				rows[r.state()]++
			}
		}
		if live != int(p.liveBytes) || p.start < counted.end {
			t.Fatalf("a page at %d, after %d, has %d living bytes and counts %d", p.start, counted.end, live, p.liveBytes)
		}
		counted.end, counted.liveBytes, counted.deadBytes = p.end(), counted.liveBytes+live, counted.deadBytes+p.deadBytes()
		counted.sizeBytes += pageEntryBytes + cap(p.records)
	}
	if records -= tb.index.only.used; tb.index.shards != nil {
		for _, s := range tb.index.shards {
			records -= s.used
		}
	}
	if p := &tb.pages; records != 0 || p.wasteful() || counted.liveBytes != p.liveBytes || counted.deadBytes != p.deadBytes || counted.sizeBytes != p.sizeBytes {
		t.Fatalf("the index lacks %d records, or the pages have %+v and count %d, %d and %d", records, counted, p.liveBytes, p.deadBytes, p.sizeBytes)
	}
	if o := &tb.order; rows[stateNew] != o.unlisted || rows[stateListed] != o.keys-o.removed.len() {
		t.Fatalf("the rows' states are %v, and the order has %d, of which %d are removed, and lacks %d", rows, o.keys, o.removed.len(), o.unlisted)
	}
	checkKeySet(t, &tb.order.keySet)
}

func checkKeySet(t *testing.T, s *keySet) {
	t.Helper()
	var sizeBytes func(n *keyNode) int
	sizeBytes = func(n *keyNode) int {
		if n.branch == nil {
			return cap(n.run)
		}
		size := n.branch.sizeBytes()
		for i := range n.branch.children {
			size += sizeBytes(&n.branch.children[i])
		}
		return size
	}
	if size, keys := sizeBytes(&s.root), len(listed(s, allKeys(), math.MaxInt)); size != s.sizeBytes || keys != s.keys {
		t.Fatalf("a set of %d keys and %d bytes counts %d and %d", keys, size, s.keys, s.sizeBytes)
	}
}

func listed(s *keySet, within span, most int) (keys []string) {
	var list keyList
	s.root.list(&list, within, most)
	for i := range list.len() {
		keys = append(keys, string(list.at(i)))
	}
	return keys
}

// keyShapes give the key for a step of a test and a number that it has drawn.
func keyShapes() map[string]func(step, drawn int) string {
	return map[string]func(step, drawn int) string{
		"short":           func(_, drawn int) string { return fmt.Sprint("k", drawn/3) + strings.Repeat("\x00", drawn%3) },
		"in deep folders": func(_, drawn int) string { return fmt.Sprintf("k%050d/%020d", drawn%7, drawn) },
		"long": func(_, drawn int) string {
			return fmt.Sprintf("k%0*d", longSizes-30+drawn%40+drawn%3/2*1800, drawn%2000)
		},
		"in a rising wave": func(step, drawn int) string { return fmt.Sprintf("k%09d", step/4+drawn%8) },
	}
}

func TestAKeySetAgreesWithASortedList(t *testing.T) {
	for shape, keyOf := range keyShapes() {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			s, want, random := &keySet{}, []string{}, rand.New(rand.NewPCG(1, 2))
			for step := range 120_000 {
				key := keyOf(step, random.IntN(8000))
				i, has := slices.BinarySearch(want, key)
				got, before := listed(s, span{[]byte(key), []byte{endOfKeys}}, 3), s.root.before([]byte(key))
				if !slices.Equal(got, want[i:min(i+3, len(want))]) || string(before) != strings.Join(want[max(i-1, 0):i], "") {
					t.Fatalf("%.60q lies between %.60q and %.60q", key, before, got)
				}
				if has {
					want = slices.Delete(want, i, i+1)
				}
				if random.IntN(100) < []int{90, 0}[step/30_000%2] {
					want = slices.Insert(want, i, key)
					s.add([]byte(key))
				} else {
					s.remove([]byte(key))
				}
			}
			checkKeySet(t, s)
			for _, key := range want {
				s.remove([]byte(key))
			}
			if checkKeySet(t, s); !s.root.empty() {
				t.Fatal("a set without keys has nodes")
			}
		})
	}
}

// contents returns what a scan, a sweep and lookups all find in the table "k".
func contents(t *testing.T, r *Reader) model {
	t.Helper()
	scanned, swept, sweeps, last := model{}, model{}, 0, ""
	c := r.ScanPrefix([]byte("k"))
	defer c.Close()
	for ; c.Valid(); c.Next() {
		key, value := string(c.Key()), string(c.Value())
		if got, _ := r.Value(c.Key()); string(got) != value || key <= last {
			t.Fatalf("%.40q follows %.40q, or a lookup finds another row", key, last)
		}
		scanned[key], last = value, key
	}
	for key, raw := range r.Unsorted('k') {
		swept[string(key)], sweeps = string(raw[1:]), sweeps+1
	}
	if must(t, r.Err()); !maps.Equal(scanned, swept) || sweeps != len(scanned) {
		t.Fatalf("a scan finds %d rows, and a sweep %d", len(scanned), sweeps)
	}
	return scanned
}

// changeRow makes the same random change to a batch and its model.
func changeRow(b *Batch, m model, random *rand.Rand, key, other string, putPercent int) {
	switch n := random.IntN(10_000); {
	case n < 100*putPercent:
		size := random.IntN(1<<random.IntN(8)) + n%50/49*random.IntN(4<<10) + n%2000/1999*random.IntN(2*maxPageBytes)
		m[key] = strings.Repeat(fmt.Sprint(n%10), size)
		b.PutValue([]byte(key), []byte(m[key]))
	case n == 9999:
		b.DeleteRange([]byte(key), []byte(other))
		maps.DeleteFunc(m, func(each, _ string) bool { return key <= each && each < other })
	default:
		delete(m, key)
		b.Delete([]byte(key))
	}
}

func TestATableAgreesWithAMapAndKeepsItsReadersMoments(t *testing.T) {
	for shape, keyOf := range keyShapes() {
		for _, unordered := range []string{"", "k"} {
			t.Run(shape+", unordered: "+unordered, func(t *testing.T) {
				t.Parallel()
				db, m, random := open(t, Options{FS: disktest.New(), Unordered: []byte(unordered)}), model{}, rand.New(rand.NewPCG(1, 2))
				must(t, db.Erase(1))
				views := map[*Reader]model{}
				for step := 0; step < 120_000; {
					write(t, db, func(b *Batch) {
						for end := step + 50; step < end; step++ {
							changeRow(b, m, random, keyOf(step, random.IntN(8000)), keyOf(step, random.IntN(8000)), []int{90, 2}[step/30_000%2])
						}
					})
					if step%2500 != 0 {
						continue
					}
					views[db.View(1)] = maps.Clone(m)
					for r, then := range views {
						if random.IntN(3) > 0 || step == 120_000 {
							if !maps.Equal(contents(t, r), then) {
								t.Fatalf("at step %d a view has other rows than it had", step)
							}
							checkTable(t, r.forest.tables['k'])
							r.Close()
							delete(views, r)
						}
					}
				}
			})
		}
	}
}

func TestASweepYieldsEachRowOnceWhileCommitsMoveThem(t *testing.T) {
	const rows = 3 * splitSlots / 2
	db, random := open(t, Options{FS: disktest.New()}), rand.New(rand.NewPCG(1, 2))
	must(t, db.Erase(1))
	write(t, db, func(b *Batch) {
		for i := range rows {
			b.PutValue(name(i), []byte("old"))
		}
	})
	r, seen := db.View(1), map[string]bool{}
	defer r.Close()
	for key, raw := range r.Unsorted(name(0)[0]) {
		if seen[string(key)] || string(raw[1:]) != "old" {
			t.Fatalf("%q comes twice, or as %q", key, raw)
		}
		seen[string(key)] = true
		write(t, db, func(b *Batch) {
			b.PutValue(name(random.IntN(2*rows)), []byte("new"))
			b.Delete(name(random.IntN(rows)))
		})
	}
	if checkTable(t, r.forest.tables[name(0)[0]]); len(seen) != rows {
		t.Fatalf("it yields %d rows of %d", len(seen), rows)
	}
}

func TestAScanOfMemoryDoesNotStepOverDeletions(t *testing.T) {
	const rows = 5000
	db := reopened(t, rows, 10, 0)
	eventually(t, "the table is loaded", func() bool { return pebbleReads(t, db, rows, rows+100, false) == 0 })
	write(t, db, func(b *Batch) {
		for i := range rows - 1 {
			b.Delete(name(i))
		}
	})
	r := db.View(1)
	defer r.Close()
	c := r.Scan(name(0), name(rows))
	defer c.Close()
	if !slices.Equal(c.Key(), name(rows-1)) || c.kept.most != firstRows {
		t.Fatalf("the cursor is at %q, and has looked at over %d keys", c.Key(), firstRows)
	}
}

func TestRowsAreSortedOnlyForAScanOrWhenManyWait(t *testing.T) {
	for unordered, wantSorted := range map[string]bool{"": true, string(name(0)[:1]): false} {
		db := open(t, Options{FS: disktest.New(), Unordered: []byte(unordered)})
		must(t, db.Erase(1))
		for i := range 2 * maxUnlisted {
			write(t, db, func(b *Batch) { b.Put(name(i+100), row("")); b.Delete(name(i)) })
		}
		o := &db.groupOf(1).forest.tables[name(0)[0]].order
		if o.keys > 0 {
			t.Fatal("rows that died young were sorted")
		}
		for i := range 2 * maxUnlisted {
			write(t, db, func(b *Batch) { b.Put(name(i), row("")) })
		}
		if (o.keys > 0) != wantSorted || (o.unlisted <= maxUnlisted) != wantSorted {
			t.Fatalf("with %q unordered, %d rows are sorted and %d are not", unordered, o.keys, o.unlisted)
		}
	}
}

func TestDueRecordsComeInTheOrderOfTheirKeys(t *testing.T) {
	for shape, keyOf := range keyShapes() {
		var due dueRecords
		keys := map[string]bool{"": true}
		for i := range 8000 {
			keys[keyOf(i, i)] = true
		}
		for key := range keys {
			due.add(appendRecord(nil, 0, []byte(key), nil))
		}
		var got []string
		for r := range due.drain {
			got = append(got, string(r.key()))
		}
		if !slices.Equal(got, slices.Sorted(maps.Keys(keys))) {
			t.Errorf("%s keys are out of order", shape)
		}
	}
}

func TestTheStructuresTakeWhatTheyAreCountedAs(t *testing.T) {
	for _, each := range [][2]uintptr{
		{unsafe.Sizeof(table{}), tableBytes}, {unsafe.Sizeof(page{}), pageEntryBytes}, {unsafe.Sizeof(keyNode{}), keyNodeBytes}, {unsafe.Sizeof(branch{}), branchBytes},
	} {
		if each[0] > each[1] {
			t.Errorf("one of %d bytes counts as %d", each[0], each[1])
		}
	}
}
