package repair

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	benchStores        = 12
	benchBlockBytes    = 2 << 10
	benchBytesPerStore = 64 << 20
)

// loss is a namespace on real disks, of which one store has been destroyed.
type loss struct {
	*rig
	ns    *space
	needs []*pb.Need
}

func newLoss(b *testing.B, scheme *block.Scheme, packs, blocks int) *loss {
	l := &loss{rig: newRigOn(b, benchStores, func() (vfs.FS, string) { return vfs.Default, b.TempDir() })}
	l.blockBytes = 32 << 10
	l.ns = l.create("tiles", scheme, 0)
	for i := range packs {
		paths := make([]string, blocks)
		for j := range paths {
			paths[j] = fmt.Sprint(i, "/", j)
		}
		l.publish(l.ns, benchBlockBytes, paths...)
		clear(l.ns.files)
	}
	l.destroy(firstStore)
	l.inspect(&pb.Inspect{MostRank: 9, Limit: 1000}, func(page *pb.Inspection) { l.needs = append(l.needs, page.Needs...) })
	return l
}

func (l *loss) inspect(query *pb.Inspect, visit func(*pb.Inspection)) {
	for more := true; more; more = len(query.From) > 0 {
		answer, _, err := l.meta.Query(l.t.Context(), l.ns.Namespace, &pb.Query{Op: &pb.Query_Inspect{Inspect: query}})
		must(l.t, err)
		visit(answer.Inspection)
		query.From = answer.Inspection.Next
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure reports what all the nodes together spend on each pack in need.
func (l *loss) measure(b *testing.B, work func()) {
	began, used := time.Now(), processorTime(b)
	work()
	needs := float64(len(l.needs))
	b.ReportMetric(float64((processorTime(b)-used).Microseconds())/needs, "cpu-µs/pack")
	b.ReportMetric(needs/time.Since(began).Seconds(), "packs/s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkLoss is to be run with -benchtime 1x. It compares replacements with rewriting whole packs (journal 26).
func BenchmarkLoss(b *testing.B) {
	for _, c := range []struct {
		scheme        *block.Scheme
		packs, blocks int
	}{{stripe(6, 3), 4000, 16}, {stripe(1, 2), 12000, 2}} {
		b.Run(block.FormatScheme(c.scheme)+"/replacement", func(b *testing.B) {
			l := newLoss(b, c.scheme, c.packs, c.blocks)
			began := time.Now()
			l.inspect(&pb.Inspect{}, func(*pb.Inspection) {})
			b.ReportMetric(float64(time.Since(began).Nanoseconds())/float64(c.packs), "scan-ns/pack")
			l.startWorkers(benchBytesPerStore)
			l.measure(b, func() {
				l.startLeader(time.Hour)
				l.awaitMended(l.ns)
			})
			pack := l.needs[0].Pack
			shard := &blockpb.Shard{Node: firstStore, Incarnation: 1, Replacement: pack.Id}
			b.ReportMetric(float64((&pb.Replacement{Pack: pack.Id, Old: pack.Shards[:1], New: []*blockpb.Shard{shard}}).SizeVT()), "entry-B/pack")
		})
		b.Run(block.FormatScheme(c.scheme)+"/swap", func(b *testing.B) {
			l := newLoss(b, c.scheme, c.packs, c.blocks)
			l.swapAll(b)
			swap := &pb.Swap{Packs: []*blockpb.Pack{l.needs[0].Pack}}
			for range c.blocks {
				swap.From = append(swap.From, l.needs[0].Pack.Id)
			}
			b.ReportMetric(float64(swap.SizeVT()), "entry-B/pack")
		})
	}
}

func (l *loss) swapAll(b *testing.B) {
	l.startMovers()
	u := l.startUpkeep(leaderNode)
	l.measure(b, func() {
		var places []*blockpb.Place
		for i, need := range l.needs {
			layout, offset := need.Pack.CloneVT(), uint32(0)
			layout.Blocks = nil
			for _, each := range need.Pack.Blocks {
				places, offset = append(places, &blockpb.Place{Block: each, Pack: layout, Offset: offset}), offset+each.Size
			}
			if len(places) > 900 || i == len(l.needs)-1 {
				must(b, u.Move(b.Context(), l.ns.Namespace, places))
				places = nil
			}
		}
	})
}
