package tables

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Replicas compare a digest of what a sweep yields, so it must not yield the right rows where lookups give wrong ones.
func TestASweepNoticesThatTheIndexHasLostARow(t *testing.T) {
	db, key := open(t, Options{FS: disktest.New()}), name(0)
	must(t, db.Erase(1))
	write(t, db, func(b *Batch) { b.PutValue(key, []byte("value")) })
	r := db.View(1)
	defer r.Close()
	found := func() bool { _, has := r.Value(key); return has }
	if !found() {
		t.Fatal("the row was not written")
	}
	r.rows.mu.Lock()
	e := r.forest.tables[key[0]].find(key, tagOf(hashOf(key)))
	e.shard.slots[e.at] ^= 1 << 63
	r.rows.mu.Unlock()
	swept := false
	for each := range r.Unsorted(key[0]) {
		swept = swept || bytes.Equal(each, key)
	}
	knownbug.Expect(t, "digest-skips-index", swept && !found() && r.err == nil, "a flipped bit of the index hides a row from lookups, and not from the digest")
}
