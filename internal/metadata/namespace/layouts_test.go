package namespace

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	spreadCopysets = 10
	spreadStores   = 9 * spreadCopysets
	// bystander is a store that the namespace knows, and has nothing on.
	bystander = spreadStores + 1
	// knownRows is the work of reading what the log knows of nodes, and a row for each layout, with some to spare.
	knownRows = 2 * (spreadStores + spreadCopysets)
)

// spreadRig has as many stripes on each of some copysets that share no store. Node 1 is in the first.
func spreadRig(t testing.TB, packsEach int) *rig {
	b := newRig(t)
	for node := uint32(13); node <= bystander; node++ {
		b.tell(node, 1, false)
	}
	b.lease = b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: 1 << 30}).Lease.Id
	for i := range packsEach {
		commit := &pb.Commit{Protection: block.Erasure}
		for set := range uint32(spreadCopysets) {
			nodes, change := nine(), put(fmt.Sprint(i, "/", set), fmt.Sprint(i, "/", set))
			for place := range nodes {
				nodes[place] = 9*set + uint32(place+i)%9 + 1
			}
			commit.Changes, commit.Packs = append(commit.Changes, change), append(commit.Packs, b.pack(change.Blocks, nodes...))
		}
		b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: commit}}), uint64(i+1))
	}
	return b
}

// counting adds the rows that a query reads to a sum.
func (b *rig) counting(sum *int, query *pb.Query) *pb.Answer {
	rows := b.db.View(b.group)
	defer rows.Close()
	answer := Answer(rows, query, b.nowMs)
	b.must(rows.Err())
	*sum += rows.Work()
	return answer
}

func (b *rig) concerns(news ...*pb.Store) bool {
	rows := b.db.View(b.group)
	defer rows.Close()
	return blocks.Concerns(rows, news)
}

func TestANodeThatHoldsNothingOfANamespaceIsNoTroubleToIt(t *testing.T) {
	b := spreadRig(t, 1)
	for lease := range b.machine.leases.Open {
		b.endLease(lease, nil)
	}
	for _, change := range []func(*pb.Store){
		func(s *pb.Store) { s.Down = true }, func(s *pb.Store) { s.Down, s.Crashes = false, 1 }, declareDead,
	} {
		news := b.machine.stores.ByNode[bystander].CloneVT()
		if change(news); b.concerns(news) {
			t.Errorf("%v would wake it", news)
		}
		if b.news(bystander, change); b.machine.Progress().NeedsUpkeep() {
			t.Errorf("%v has given it work", news)
		}
	}
	for why, news := range map[string]*pb.Store{
		"holds a shard":      {Node: 1, Incarnation: 1, Down: true},
		"is new":             {Node: bystander + 1, Incarnation: 1},
		"is back in service": {Node: bystander, Incarnation: 1},
		"is being drained":   {Node: bystander, Incarnation: 1, Down: true, Draining: true},
	} {
		if !b.concerns(news) {
			t.Errorf("it would not hear of a node that %s", why)
		}
	}
}

func TestAPackThatEntersOnOldNewsMakesItsNodesAConcern(t *testing.T) {
	b, down := newRig(t), &pb.Store{Node: 1, Incarnation: 1, Down: true}
	if b.concerns(down) {
		t.Fatal("an empty namespace would be woken")
	}
	if b.commit(put("a", "x")); !b.concerns(down) {
		t.Fatal("the pack's loss would never be told")
	}
}

func TestALossIsCountedWithoutReadingPacksAndOnlyThoseInNeedAreRead(t *testing.T) {
	const held = 300
	b := spreadRig(t, held)
	b.news(1, declareDead)
	var counts, status, lists int
	if found := b.counting(&counts, &pb.Query{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{}}}).Inspection; found.Counts[2] != held {
		t.Errorf("the needs are %v", found)
	}
	census := &pb.Census{Stores: []*pb.Store{b.machine.stores.ByNode[1]}, Holder: 10}
	if c := b.counting(&status, &pb.Query{Op: &pb.Query_Census{Census: census}}).Counted; c.Degraded != held || c.Held != held {
		t.Errorf("the census is %v", c)
	}
	seen, pages, lanes := map[blocks.PackName]bool{}, 0, []int{}
	for q := (&pb.Inspect{MostRank: 2, Limit: 128}); pages == 0 || len(q.From) > 0; pages++ {
		page := b.counting(&lists, &pb.Query{Op: &pb.Query_Inspect{Inspect: q}}).Inspection
		for _, need := range page.Needs {
			seen[blocks.NameOf(need.Pack.Id)], lanes = true, append(lanes, block.Lane(need.Pack.Id))
		}
		q.From = page.Next
	}
	t.Logf("rows read, of %d packs with %d in need: %d to count, %d for status, %d to list", held*spreadCopysets, held, counts, status, lists)
	if len(seen) != held || len(lanes) != held || !slices.IsSorted(lanes) {
		t.Errorf("%d packs were listed, in the lanes %v", len(seen), lanes)
	}
	if counts > knownRows || status > knownRows || lists > pages*knownRows+3*held {
		t.Error("that is too many")
	}
}

func TestAnInventoryCheckReadsOnlyTheStoresPacksAndMissesNoneThatRepairMoves(t *testing.T) {
	const held = 3*blocks.PacksPerInventoryPage - 9
	b := spreadRig(t, held)
	packs := make([]*blockpb.Pack, held)
	for i := range packs {
		packs[i] = b.packOf(fmt.Sprint(i, "/0"))
		b.report(packs[i], slices.IndexFunc(packs[i].Shards, func(shard *blockpb.Shard) bool { return shard.Node == uint32(2+i%8) }))
	}
	b.news(1, func(s *pb.Store) { s.Crashes++ })
	names, rows, pages := map[string]int{}, 0, 0
	for q := (&pb.TakeInventory{}); pages == 0 || len(q.From) > 0; pages++ {
		page := b.counting(&rows, &pb.Query{Op: &pb.Query_TakeInventory{TakeInventory: q}}).Inventories
		for name := range slices.Chunk(page.Stores[0].Names, block.ShardNameBytes) {
			names[string(name)]++
		}
		// This takes packs to layouts that come both earlier and later.
		for i := pages; i < held; i += 2 {
			b.report(packs[i], slices.IndexFunc(packs[i].Shards, func(shard *blockpb.Shard) bool { return shard.Node == 9 }))
			if i%4 == 0 {
				b.replace(packs[i], uint32(slices.IndexFunc(packs[i].Shards, func(shard *blockpb.Shard) bool { return shard.Node == 2 })), 10)
			}
		}
		q.From = page.Next
	}
	for _, pack := range packs {
		shard := pack.Shards[slices.IndexFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == 1 })]
		if times := names[string(block.NameOf(b.group, pack, shard).Append(nil))]; times != 1 {
			t.Fatalf("a shard was listed %d times", times)
		}
	}
	if t.Logf("%d rows were read for %d of %d packs", rows, held, held*spreadCopysets); len(names) != held || rows > 4*held+pages*knownRows {
		t.Errorf("that is too many, or %d names are not the store's", len(names)-held)
	}
}

func TestPacksThatLackOnlyShardsOfAZoneThatHasGoneDownRankAfterOtherLosses(t *testing.T) {
	b := spreadRig(t, 1)
	wantCounts := func(want map[uint32]uint64) {
		t.Helper()
		if got := b.inspect().Counts; !maps.Equal(got, want) {
			t.Fatalf("the needs by rank are %v, want %v", got, want)
		}
	}
	mark := func(change func(*pb.Store)) {
		for node := uint32(1); node <= spreadStores; node += 4 {
			b.news(node, change)
		}
	}
	mark(func(s *pb.Store) { s.Down = true })
	wantCounts(map[uint32]uint64{blocks.RankOutage: 3, blocks.RankOutage + 1: 7})
	b.tell(10, 2, false)
	wantCounts(map[uint32]uint64{0: 1, blocks.RankOutage: 3, blocks.RankOutage + 1: 6})
	mark(declareDead)
	wantCounts(map[uint32]uint64{0: 4, 1: 6})
	mark(func(s *pb.Store) { s.Down, s.DeclaredDead = false, false })
	wantCounts(map[uint32]uint64{2: 1})
}

// BenchmarkFailure is to be run with -benchtime 1x. One of 90 stores is lost, under 150,000 packs (journal 76).
func BenchmarkFailure(t *testing.B) {
	const held = 15_000
	b := spreadRig(t, held)
	b.must(b.db.Flush(t.Context()))
	b.news(1, declareDead)
	measure := func(unit string, count int, work func()) {
		before := processCPU()
		work()
		t.ReportMetric(float64((processCPU()-before).Microseconds())/float64(count), unit)
	}
	measure("count-us", 100, func() {
		for range 100 {
			b.ask(&pb.Query{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{}}})
		}
	})
	var needs []*pb.Need
	measure("list-us/need", held, func() {
		for q := (&pb.Inspect{MostRank: 2, Limit: 64}); len(needs) < held; {
			page := b.ask(&pb.Query{Op: &pb.Query_Inspect{Inspect: q}}).Inspection
			needs, q.From = append(needs, page.Needs...), page.Next
		}
	})
	measure("apply-us/need", held, func() {
		for some := range slices.Chunk(needs, 32) {
			repair := &pb.Repair{}
			for _, need := range some {
				shard := &blockpb.Shard{Node: 13, Incarnation: 1, Replacement: b.pack(nil).Id}
				repair.Replacements = append(repair.Replacements, &pb.Replacement{Pack: need.Pack.Id, Old: need.Pack.Shards[need.Shards[0]:][:1], New: []*blockpb.Shard{shard}})
			}
			if refusal := b.apply(&pb.Command{Op: &pb.Command_Repair{Repair: repair}}).RefusedReplacements[0]; refusal != "" {
				t.Fatal(refusal)
			}
		}
	})
	measure("scan-us", 1, func() {
		for q := (&pb.TakeInventory{All: true, From: []byte{blocks.ByTable}}); len(q.From) > 0; {
			q.From = b.ask(&pb.Query{Op: &pb.Query_TakeInventory{TakeInventory: q}}).Inventories.Next
		}
	})
}
