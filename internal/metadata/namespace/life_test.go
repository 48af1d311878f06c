package namespace

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/hugepages"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// traffic is the part of a workload that one node's replicas see.
type traffic struct {
	namespaces, files, commitsPerSecond, commitsPerEntry, mostFiles int
	retainMs, recodeAfterMs                                         uint64
	blockBytes                                                      uint32
	// fullBlocks makes each preloaded file a stripe of its own.
	fullBlocks bool
	// labelled gives each file some metadata.
	labelled bool
	// medianBytes is that of a file, or 0 for 2 KiB.
	medianBytes float64
	// tableBytes is 0 for the default.
	tableBytes int64
}

// All have the workloads' retention, and the timers of `varve dev`.
func hotTraffic() traffic {
	return traffic{
		namespaces: 1, files: 100_000, commitsPerSecond: 10_000, commitsPerEntry: 10, mostFiles: 1,
		retainMs: 20_000, recodeAfterMs: 10_000, blockBytes: 64 << 20,
	}
}

// hottestTraffic shows what one namespace can take, since one goroutine applies its entries.
func hottestTraffic() traffic {
	m := hotTraffic()
	m.commitsPerSecond, m.commitsPerEntry, m.labelled, m.tableBytes = 40_000, 100, true, 2<<30
	return m
}

func publishTraffic() traffic {
	return traffic{
		namespaces: 50, files: 5000, commitsPerSecond: 2500, commitsPerEntry: 1, mostFiles: 3,
		retainMs: 20_000, recodeAfterMs: 10_000, blockBytes: 32 << 10,
	}
}

// busyTraffic is that of one node in twelve at 60,000 commits a second.
func busyTraffic() traffic {
	m := publishTraffic()
	m.commitsPerSecond, m.commitsPerEntry, m.labelled = 15_000, 3, true
	return m
}

// coldTraffic is that of one home in tidewater.json, whose rows are too many for memory.
func coldTraffic() traffic {
	return traffic{
		namespaces: 8, files: 150_000, commitsPerSecond: 2000, commitsPerEntry: 1, mostFiles: 3,
		retainMs: 20_000, recodeAfterMs: 10_000, blockBytes: 32 << 10, fullBlocks: true,
	}
}

const (
	lifeTickMs     = 100
	advanceEveryMs = 500
	swapBytes      = 512 << 10
	oddStride      = 0x9e3779b97f
)

func TestExpiryKeepsPaceWithTwentyThousandCommitsASecondInSmallPiecesAndFewRows(t *testing.T) {
	t.Parallel()
	m := hotTraffic()
	m.files, m.commitsPerSecond, m.retainMs, m.recodeAfterMs = 1000, 20_000, 600, 300
	l := newLife(t, openTables(t), m)
	l.run(2000)
	n, work := l.spaces[0], 0
	// Only the commits of the period and of one more tick may be retained.
	if kept := n.head - n.describe().Oldest; kept > 20*(m.retainMs+lifeTickMs) || l.costs["advance"] != nil {
		t.Errorf("%d versions are retained, and entries that only collect: %v", kept, l.costs["advance"] != nil)
	}
	for kind, c := range l.costs {
		if work += c.work; c.mostWork > 1000 {
			t.Errorf("an entry of the kind %q touched %d rows", kind, c.mostWork)
		}
	}
	if each := float64(work) / float64(l.commits); each > 12 {
		t.Errorf("a commit touched %.1f rows", each)
	}
}

// BenchmarkLife takes small commits through all that a replica does for them: the commit, re-coding, expiry and
// compaction. An iteration is a second of logged time, after enough of them for all four to be under way.
// The CPU time has Pebble's flushes and compactions in it, and leaves out making the commands.
//
//	go test ./internal/metadata/namespace -run - -bench Life -benchtime 30x
func BenchmarkLife(t *testing.B) {
	t.Run("hot", func(t *testing.B) { benchmarkLife(t, hotTraffic()) })
	t.Run("hottest", func(t *testing.B) { benchmarkLife(t, hottestTraffic()) })
	t.Run("publish", func(t *testing.B) { benchmarkLife(t, publishTraffic()) })
	t.Run("busy", func(t *testing.B) { benchmarkLife(t, busyTraffic()) })
	t.Run("cold", func(t *testing.B) { benchmarkLife(t, coldTraffic()) })
}

func benchmarkLife(t *testing.B, m traffic) {
	l := warmLife(t, m)
	db := l.spaces[0].db
	cpu := processCPU()
	readsBefore, writesBefore := db.Operations()
	for t.Loop() {
		l.run(1000)
	}
	each := func(total float64, unit string) { t.ReportMetric(total/float64(l.commits), unit+"/commit") }
	each(float64((processCPU() - cpu - l.making).Microseconds()), "cpu-us")
	each(float64(l.mallocs), "allocs")
	reads, writes := db.Operations()
	each(float64(reads-readsBefore), "pebble-reads")
	each(float64(writes-writesBefore), "pebble-writes")
	work := 0
	for _, kind := range keysOf(l.costs) {
		c := l.costs[kind]
		slices.Sort(c.took)
		t.Logf("%-8s %5.1f rows and %5.1f us a commit; an entry's median is %v, and its p99 %v", kind, float64(c.work)/float64(l.commits),
			float64(c.total.Microseconds())/float64(l.commits), c.took[len(c.took)/2], c.took[len(c.took)*99/100])
		work += c.work
	}
	each(float64(work), "rows")
}

func warmLife(t *testing.B, m traffic) *life {
	hugepages.Prefer(2 << 30) // As a node does.
	db, err := tables.Open(tables.Options{Dir: t.TempDir(), Parts: schema.Parts(), Unordered: schema.Unordered(), MemoryBytes: m.tableBytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	l := newLife(t, db, m)
	l.run(m.retainMs + 2000)
	l.costs, l.commits, l.making, l.mallocs = map[string]*cost{}, 0, 0, 0
	return l
}

// BenchmarkLocate is a replica's share of reading a small file, with the view that the query needs.
func BenchmarkLocate(t *testing.B) {
	l := warmLife(t, publishTraffic())
	for name, ref := range map[string]string{"head": "", "snapshot": "preloaded"} {
		t.Run(name, func(t *testing.B) {
			for t.Loop() {
				if answer := l.spaces[l.zipf(len(l.spaces), 0.6)].locate(ref, lifePath(l.zipf(l.files, 0.9))); answer.Error != nil {
					t.Fatal(answer.Error)
				}
			}
		})
	}
}

// BenchmarkListOverwritten lists a folder at a version that no snapshot has, after most of its files have been overwritten several times.
func BenchmarkListOverwritten(t *testing.B) {
	m := hottestTraffic()
	m.files, m.commitsPerSecond, m.retainMs = 20_000, 20_000, 8000
	n, files := warmLife(t, m).spaces[0], 0
	for i := 0; t.Loop(); i++ {
		list := &pb.List{Prefix: fmt.Sprintf("d%02d/d%02d/", i%10, i/10%10), Recursive: true}
		files += len(n.ask(&pb.Query{Ref: "~100000", Op: &pb.Query_List{List: list}}).Listing.Files)
	}
	t.ReportMetric(float64(t.Elapsed().Nanoseconds())/float64(files), "ns/file")
}

func lifePath(file int) string {
	return fmt.Sprintf("d%02d/d%02d/d%02d/file-%08d", file%10, file/10%10, file/100%10, file)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// cost is that of one kind of entry.
type cost struct {
	work, mostWork int
	total          time.Duration
	took           []time.Duration
}

// life plays jobs, gateways and upkeep.
type life struct {
	traffic
	*rand.Rand
	spaces  []*lifeSpace
	nowMs   uint64
	commits int
	// newFiles counts the paths that have been added, so that none is drawn twice.
	newFiles int
	costs    map[string]*cost
	making   time.Duration
	mallocs  uint64
}

// lifeSpace is a namespace, as its jobs know it, and the entries that are on their way to it.
type lifeSpace struct {
	*rig
	head     uint64
	versions []uint64 // of the preloaded paths
	queue    []queued
}

type queued struct {
	kind  string
	entry []byte
}

func newLife(t failer, db *tables.DB, m traffic) *life {
	l := &life{traffic: m, Rand: rand.New(rand.NewPCG(1, 2)), costs: map[string]*cost{}}
	settings := &varvepb.Settings{BlockSize: &m.blockBytes, KeepVersions: new(uint64(100)), KeepForMs: &m.retainMs}
	for i := range m.namespaces {
		n := &lifeSpace{rig: rigWith(t, db, uint64(1+i), settings), versions: make([]uint64, m.files)}
		n.reserve(&pb.Reserve{Lease: n.lease, NeedBytes: 14 << 30})
		for first := 0; first < m.files; first += 1000 {
			commit := &pb.Commit{}
			var blocks []*blockpb.Block
			n.head++
			for file := first; file < first+1000; file++ {
				change := l.putting(file)
				if m.fullBlocks {
					change.Blocks[0].Size = m.blockBytes
				}
				commit.Changes, blocks, n.versions[file] = append(commit.Changes, change), append(blocks, change.Blocks...), n.head
			}
			if m.fullBlocks {
				commit.Packs = l.packs(n, blocks, nine())
			} else {
				commit.Packs = l.packs(n, blocks, three())
			}
			n.wantVersion(n.apply(&pb.Command{Request: n.newID(), Op: &pb.Command_Commit{Commit: commit}}), n.head)
		}
		n.snapshot("preloaded", "")
		l.spaces = append(l.spaces, n)
	}
	return l
}

func (l *life) random(n int) []byte {
	bytes := make([]byte, 0, n)
	for len(bytes) < n {
		bytes = binary.BigEndian.AppendUint64(bytes, l.Uint64())
	}
	return bytes
}

func (l *life) putting(file int) *pb.Change {
	change := put(lifePath(file))
	if l.labelled {
		change.Metadata = []string{"label", fmt.Sprint(l.Uint64())}
	}
	change.Blocks = []*blockpb.Block{{Sha256: l.random(32), Size: uint32(min(16384, 1+cmp.Or(l.medianBytes, 2048)*math.Exp(0.7*l.NormFloat64())))}}
	return change
}

// zipf draws one of n with about the chance of 1 / rank^exponent.
func (l *life) zipf(n int, exponent float64) int {
	return int(float64(n) * math.Pow(l.Float64(), 1/(1-exponent)))
}

func (l *life) packs(n *lifeSpace, blocks []*blockpb.Block, nodes []uint32) (packs []*blockpb.Pack) {
	for len(blocks) > 0 {
		count, size := 1, blocks[0].Size
		for ; count < len(blocks) && size+blocks[count].Size <= min(l.blockBytes, 4<<20); count++ {
			size += blocks[count].Size
		}
		packs, blocks = append(packs, n.pack(blocks[:count], nodes...)), blocks[count:]
	}
	return packs
}

func (l *life) run(ms uint64) {
	for until := l.nowMs + ms; l.nowMs < until; {
		l.nowMs += lifeTickMs
		started := time.Now()
		for _, n := range l.spaces {
			n.nowMs = l.nowMs
			l.rewrite(n)
		}
		for range l.commitsPerSecond * lifeTickMs / 1000 / l.commitsPerEntry {
			l.publish(l.spaces[l.zipf(len(l.spaces), 0.6)])
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		l.making += time.Since(started)
		for _, n := range l.spaces {
			l.drain(n)
		}
		runtime.ReadMemStats(&after)
		l.mallocs += after.Mallocs - before.Mallocs
	}
}

// publish queues an entry of commits. One in twenty loses a race for its path.
func (l *life) publish(n *lifeSpace) {
	var commands []*pb.Command
	var blocks []*blockpb.Block
	for range l.commitsPerEntry {
		commit, files, loses := &pb.Commit{Options: &varvepb.CommitOptions{Author: "load"}}, map[int]bool{}, l.IntN(20) == 0
		for range 1 + l.IntN(l.mostFiles) {
			file, version := l.zipf(l.files, 0.6), uint64(0)
			if l.IntN(5) == 0 || files[file] {
				l.newFiles++
				file = l.files + l.newFiles*oddStride%(1<<40)
			} else if version = n.versions[file]; !loses {
				n.versions[file] = n.head + 1
			}
			if files[file] = true; loses {
				version++
			}
			change := ifVersion(version, l.putting(file))
			commit.Changes, blocks = append(commit.Changes, change), append(blocks, change.Blocks...)
		}
		if !loses {
			n.head, l.commits = n.head+1, l.commits+1
		}
		id := &varvepb.RequestId{BirthMs: l.nowMs - l.Uint64N(20), Nonce: l.random(requests.NonceBytes)}
		commands = append(commands, &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}})
	}
	if packs := l.packs(n, blocks, three()); len(commands) > 1 {
		n.enqueue("commit", &pb.Command{Op: &pb.Command_Batch{Batch: &pb.Batch{Packs: packs, Commands: commands}}})
	} else {
		commands[0].GetCommit().Packs = packs
		n.enqueue("commit", commands[0])
	}
}

// rewrite queues the swaps that upkeep would make now.
func (l *life) rewrite(n *lifeSpace) {
	p := n.machine.Progress()
	if l.nowMs%2000 < 500 && p.PackBytes-p.StoredBytes-(p.RecodablePackBytes-p.RecodableBytes) >= p.PackBytes/4 {
		l.move(n, "compact", &pb.Survey{DeadSixteenths: 8, MostBytes: swapBytes, SpareRecodable: true})
	}
	if p.ReleasingCopies {
		releaseCopies := &pb.ReleaseCopies{}
		for _, found := range n.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{PreviousCopies: []byte{}, Brief: true, MostBytes: 32 << 20}}}).PreviousCopies.Found {
			releaseCopies.Keys = append(releaseCopies.Keys, found.Key)
		}
		n.enqueue("release", &pb.Command{Op: &pb.Command_ReleaseCopies{ReleaseCopies: releaseCopies}})
	}
	// A namespace that trickles gathers its copies for a while.
	if l.namespaces == 1 || (l.nowMs/lifeTickMs+n.group)%20 == 0 {
		l.move(n, "recode", &pb.Survey{Recodable: &pb.Recodable{BeforeMs: l.nowMs - min(l.nowMs, l.recodeAfterMs)}, MostBytes: swapBytes})
	}
}

func (l *life) move(n *lifeSpace, kind string, survey *pb.Survey) {
	for {
		swap := &pb.Swap{}
		var moved []*blockpb.Block
		places := n.ask(&pb.Query{Op: &pb.Query_Survey{Survey: survey}}).Places
		for _, place := range places {
			moved, swap.From = append(moved, place.Block), append(swap.From, place.Pack.Id)
		}
		if swap.Packs = l.packs(n, moved, nine()); len(moved) > 0 {
			n.enqueue(kind, &pb.Command{Op: &pb.Command_Swap{Swap: swap}})
		}
		if len(places) == 0 || survey.Recodable == nil {
			return
		}
		last := places[len(places)-1]
		rows := n.db.View(n.group)
		survey.Recodable.FromMs, survey.Recodable.FromPack, survey.Recodable.FromOffset = blocks.ReadPack(rows, last.Pack.Id).RecodableMs, last.Pack.Id, last.Offset+1
		rows.Close()
	}
}

func (n *lifeSpace) enqueue(kind string, command *pb.Command) {
	n.queue = append(n.queue, queued{kind, n.stamp(command)})
}

// drain applies a namespace's entries. As a leader does, it keeps one Advance in the log while collection is behind.
func (l *life) drain(n *lifeSpace) {
	advance := queued{"advance", n.stamp(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})}
	more := l.nowMs%advanceEveryMs == 0 && n.machine.Progress().AdvanceMs <= l.nowMs
	for i := 0; i < len(n.queue) || more; i++ {
		if more {
			more = l.apply(n, advance).More
		}
		if i < len(n.queue) {
			l.apply(n, n.queue[i])
		}
	}
	if n.queue = n.queue[:0]; n.machine.Progress().Head != n.head {
		n.t.Fatalf("the head is %d, want %d", n.machine.Progress().Head, n.head)
	}
}

func (l *life) apply(n *lifeSpace, q queued) *pb.Result {
	started := time.Now()
	result := n.applyEntry(q.entry)
	took := time.Since(started)
	if q.kind != "commit" && result.Error != nil {
		n.t.Fatalf("%s: %v", q.kind, result.Error)
	}
	n.machine.TakeGarbage()
	if l.costs[q.kind] == nil {
		l.costs[q.kind] = &cost{}
	}
	c := l.costs[q.kind]
	c.work, c.mostWork, c.total, c.took = c.work+n.work, max(c.mostWork, n.work), c.total+took, append(c.took, took)
	return result
}
