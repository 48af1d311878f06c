package consensus

import (
	"strings"
	"testing"
)

func TestADigestTellsRowsApartWhateverTheirOrderAndWhereverTheyLie(t *testing.T) {
	c := newCluster(t, 1, Config{})
	// Each line has histories that end in the same rows. A key alone is a deletion.
	states := [][]string{
		{"", "ka=1 ka"},
		{"ka="},
		{"ka=1", "ka=2 kb=2 ka=1 kb"},
		{"k=a1"},
		{"kb=1"},
		{"la=1"},
		{"\xfea=1"},
		{"ka=1 kb=1"},
		{"ka=2 kb=2"},
		{"ka=1 kb=2", "kb=2 ka=1"},
		{"ka=2 kb=1"},
	}
	stateOf := map[uint64]int{}
	for state, histories := range states {
		for _, history := range histories {
			group := uint64(100 + len(stateOf))
			stateOf[group] = state
			c.found(group, 1)
			c.leader(group) // Its first batch writes a row too.
			c.writeRows(1, group, seedKey+" "+history)
		}
	}
	seen := map[rowSums]int{}
	for range 2 {
		for group, state := range stateOf {
			rows := c.host(1).db.View(group)
			sum, err := c.host(1).sumRows(t.Context(), rows, []byte{1}, []byte{0xff}, false)
			rows.Close()
			if other, has := seen[sum]; err != nil || has && other != state {
				t.Fatalf("%q and %q have one digest (%v)", states[state], states[other], err)
			}
			seen[sum] = state
		}
		must(t, c.host(1).db.Flush(t.Context()))
		c.stop(1)
		c.start(1)
	}
	if len(seen) != len(states) {
		t.Fatalf("%d states have %d digests", len(states), len(seen))
	}
}

// writeRows goes round the log, with a batch for each change.
func (c *cluster) writeRows(n int, group uint64, changes string) {
	r := c.host(n).replica(group)
	r.applying.Lock()
	defer r.applying.Unlock()
	for change := range strings.FieldsSeq(changes) {
		batch := c.host(n).db.Batch(group)
		if key, value, puts := strings.Cut(change, "="); puts {
			batch.PutValue([]byte(key), []byte(value))
		} else {
			batch.Delete([]byte(key))
		}
		err := batch.Commit()
		batch.Close()
		must(c.t, err)
	}
}
