package namespace

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/hugepages"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// yearsTraffic is that of one busy namespace that keeps all its history, with the default timers.
func yearsTraffic() traffic {
	return traffic{
		namespaces: 1, files: 100_000, commitsPerSecond: 26_000, commitsPerEntry: 26, mostFiles: 1, labelled: true,
		retainMs: 1 << 50, recodeAfterMs: 600_000, blockBytes: 64 << 20, medianBytes: 64, tableBytes: 1792 << 20,
	}
}

// BenchmarkYears shows what a replica's commits cost as its history grows. An iteration is a million of them, and has a line of its own.
// The tables have a small machine's memory, which is full after some six million. The load stalls where a second's commits take longer.
//
//	go test ./internal/metadata/namespace -run - -bench Years -benchtime 20x -v
func BenchmarkYears(t *testing.B) {
	hugepages.Prefer(2 << 30) // As a node does.
	m, dir := yearsTraffic(), t.TempDir()
	db, err := tables.Open(tables.Options{Dir: dir, Parts: schema.Parts(), Unordered: schema.Unordered(), History: schema.History(), MemoryBytes: m.tableBytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	l := newLife(t, db, m)
	for millions := 1; t.Loop(); millions++ {
		l.costs, l.commits, l.making = map[string]*cost{}, 0, 0
		cpu, seeks := processCPU(), db.Seeks()
		var slowest time.Duration
		for l.commits < 1_000_000 {
			began, making := time.Now(), l.making
			l.run(1000)
			slowest = max(slowest, time.Since(began)-(l.making-making))
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		commits, recodes := l.costs["commit"], cmp.Or(l.costs["recode"], &cost{})
		slices.Sort(commits.took)
		each := func(total time.Duration) float64 { return float64(total.Microseconds()) / float64(l.commits) }
		t.Logf("%2d million: a commit has %4.1f us of CPU, %4.1f of applying, %3.1f of re-coding, %.2f seeks and %3d bytes; "+
			"an entry's p99 is %v, and the slowest second takes %v; heap %d MiB",
			millions, each(processCPU()-cpu-l.making), each(commits.total), each(recodes.total), float64(db.Seeks()-seeks)/float64(l.commits),
			folderBytes(dir)/int64(l.spaces[0].head), commits.took[len(commits.took)*99/100].Round(time.Microsecond),
			slowest.Round(time.Millisecond), memory.HeapInuse>>20)
	}
}

func folderBytes(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // Compactions remove files meanwhile.
		if err != nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
