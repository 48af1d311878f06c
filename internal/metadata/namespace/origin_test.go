package namespace

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
)

func TestRefsReachBackToTheOriginAndNoFurther(t *testing.T) {
	b := &rig{t: t, db: openTables(t), group: 7, index: 1, level: level.Newest}
	settings, err := FirstSettings(nil, 12)
	b.must(err)
	batch := b.db.Batch(b.group)
	defer batch.Close()
	SeedAt(batch, settings, 40, 0)
	b.must(batch.Commit())
	b.restart()
	for i, day := range []int{10, 20} {
		entry := b.entry(b.request(nil, put("a")))
		entry.UnixMs = time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC).UnixMilli()
		b.wantVersion(b.applyEntry(fuzztest.Encode(entry)), 41+uint64(i))
	}
	rows := b.db.View(b.group)
	defer rows.Close()
	for ref, want := range map[string]uint64{
		"": 42, "~2": 40, "v41~1": 40, "v40": 40, "v0": 40, "2027-01-15": 41, "2027-01-25": 42,
		"~3": 0, "v40~1": 0, "v39": 0, "v39~1": 0, "v1": 0, "2027-01-05": 0,
	} {
		if got, err := tree.Resolve(rows, b.machine.header, ref); got != want || errs.Is(err, errs.NotFound) != (want == 0) {
			t.Errorf("%q is version %d (%v), want %d", ref, got, err, want)
		}
	}
}
