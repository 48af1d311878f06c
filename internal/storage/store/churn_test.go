package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// BenchmarkChurn puts 20,000 shards of 2 KiB a second for b.N seconds (give -benchtime 90x). Some are kept for
// good, and each of the others is trashed at a random age under 20 s and purged 3 s later. Then it waits.
func BenchmarkChurn(b *testing.B) {
	const perTick, ticksPerSecond, size, maxAgeTicks, keptPercent = 2000, 10, 2048, 200, 2
	r, data := benchRig(b), content(0, size)
	r.config.TidyEvery = defaultTidyEvery
	r = r.restart()
	ticks, held := b.N*ticksPerSecond, 0
	var dying [maxAgeTicks][]block.ShardName
	var took []time.Duration
	collect := func(tick int) {
		must(b, r.store.Trash(dying[tick%maxAgeTicks]))
		dying[tick%maxAgeTicks] = nil
		names, err := r.store.Rested(3*time.Second, 1<<20)
		must(b, err)
		purged, err := r.store.Purge(names)
		must(b, err)
		held -= int(purged)
	}
	log := func(when string) {
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		fmt.Printf("%s: shards %.1f MB, disk %.1f MB, index %.1f MB, copied %d MB, heap %d MB\n", when, float64(held)/1e6,
			float64(diskBytes(r.config.FS, r.config.Dir))/1e6, float64(diskBytes(r.config.FS, r.store.disk.path(indexDir)))/1e6,
			r.store.Usage().RewrittenBytes/1e6, memory.HeapInuse/1e6)
	}
	pace, began := time.NewTicker(time.Second/ticksPerSecond), time.Now()
	defer pace.Stop()
	for tick := range ticks {
		<-pace.C
		waits := inParallel(b, 64, perTick, func(_, i int) error { return <-r.start(tick*perTick+i, data) })
		took, held = append(took, waits[perTick*99/100]), held+perTick*size
		for i := range perTick {
			if at := (tick + rand.IntN(maxAgeTicks)) % maxAgeTicks; rand.IntN(100) >= keptPercent {
				dying[at] = append(dying[at], nameOf(tick*perTick+i))
			}
		}
		if collect(tick); (tick+1)%(15*ticksPerSecond) == 0 {
			log(time.Since(began).Round(time.Second).String())
		}
	}
	b.ReportMetric(float64(r.store.Usage().RewrittenBytes)/float64(ticks*perTick*size), "copied/put")
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "usual-p99-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-p99-ms")
	for tick := 0; b.N > 1 && (tick < maxAgeTicks || r.store.Overdue(0) > 0); tick++ {
		if collect(tick); tick >= maxAgeTicks {
			<-pace.C
		}
	}
	for second := 0; b.N > 1 && second <= 6; second++ {
		log(fmt.Sprintf("quiet for %d s", second))
		time.Sleep(time.Second)
	}
}
