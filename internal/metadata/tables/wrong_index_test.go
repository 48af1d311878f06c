package tables

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Replicas compare a digest of the reachable rows, so those must not be the right ones where lookups or scans give wrong ones.
func TestASweepNoticesThatTheIndexOrTheOrderHasLostARow(t *testing.T) {
	key := name(0)
	for part, spoil := range map[string]func(*table){
		"index": func(in *table) {
			e := in.find(key, tagOf(hashOf(key)))
			e.shard.slots[e.at] ^= 1 << 63
		},
		"order": func(in *table) { in.order.root.run[len(in.order.root.run)-1] ^= 1 },
	} {
		t.Run(part, func(t *testing.T) {
			db := open(t, Options{FS: disktest.New()})
			must(t, db.Erase(1))
			write(t, db, func(b *Batch) { b.PutValue(key, []byte("value")) })
			r := db.View(1)
			defer r.Close()
			r.ScanPrefix(key[:1]).Close()
			swept := func() (rows int) {
				for range r.Reachable([]byte{key[0]}, []byte{endOfKeys}) {
					rows++
				}
				return rows
			}
			if swept() != 1 {
				t.Fatal("the sound row is not swept")
			}
			r.rows.mu.Lock()
			spoil(r.forest.tables[key[0]])
			r.rows.mu.Unlock()
			if swept() != 0 {
				t.Error("a flipped bit hides a row from readers, and not from the digest")
			}
		})
	}
}
