package store

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// shardKeys, and then a name, is how format 4.10 kept a shard's place. Later builds converted those rows at each start, but
// flushed the result only with a checkpoint. So a store that has been idle since then may still have them.
const shardKeys = "s"

// gatherRuns turns those rows into runs. Each batch removes the rows that it replaces, so a crash leaves the rest for the next start.
func (x *index) gatherRuns() error {
	const batchBytes = 1 << 20
	for from := []byte(shardKeys); x.disk.failure() == nil; {
		w, end := rowWriter{batch: x.db.NewBatch()}, []byte{shardKeys[0] + 1}
		var r run
		err := x.scan(shardKeys, from, func(key, row []byte) (bool, error) {
			name, _ := block.ParseShardName(key[len(shardKeys):])
			if len(r.rows) > 0 && runOf(name) != r.first {
				if w.batch.Len() >= batchBytes {
					end = append(end[:0], key...)
					return false, nil
				}
				w.run(&r)
				r.rows = r.rows[:0]
			}
			p, err := parsePlace(row)
			r.first, r.rows = runOf(name), r.rows.with(name, p)
			return err == nil, err
		})
		if err != nil || len(r.rows) == 0 {
			return cmp.Or(err, w.batch.Close())
		}
		w.run(&r)
		w.failure, from = cmp.Or(w.failure, w.batch.DeleteRange(from, end, nil)), end
		if err := w.commit(); err != nil {
			return err
		}
	}
	return x.disk.failure()
}
