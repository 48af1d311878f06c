package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// news changes what the log knows of a node, which may be new to it.
func (b *rig) news(node uint32, change func(*pb.Store)) {
	store := &pb.Store{Node: node, Incarnation: 1, Zone: fmt.Sprint(node % 4)}
	if known := b.machine.stores.ByNode[node]; known != nil {
		store = known.CloneVT()
	}
	b.epoch++
	store.Epoch = b.epoch
	change(store)
	b.apply(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Since: b.epoch - 1, Epoch: b.epoch, Stores: []*pb.Store{store}}}})
}

func declareDead(s *pb.Store) { s.Down, s.DeclaredDead = true, true }

func (b *rig) inspect() *pb.Inspection {
	return b.ask(&pb.Query{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{MostRank: blocks.RankShare, Limit: blocks.MaxReplacements}}}).Inspection
}

func (b *rig) wantNeeds(want string) {
	b.t.Helper()
	found := b.inspect()
	got := fmt.Sprintf("%d wait", found.Waiting)
	for _, need := range found.Needs {
		got += fmt.Sprintf(", %v at %d", need.Shards, need.Rank)
	}
	if got != want {
		b.t.Fatalf("got %s, want %s", got, want)
	}
}

// replace moves one shard of a pack to a node, and returns why it was refused.
func (b *rig) replace(pack *blockpb.Pack, place, node uint32) string {
	b.serial++
	shard := &blockpb.Shard{
		Node: node, Incarnation: b.machine.stores.ByNode[node].Incarnation, Replacement: &blockpb.PackId{Lease: b.lease, Writer: 2, Number: b.serial},
	}
	replacement := &pb.Replacement{Pack: pack.Id, Old: pack.Shards[place : place+1], New: []*blockpb.Shard{shard}}
	return b.apply(&pb.Command{Op: &pb.Command_Repair{Repair: &pb.Repair{Replacements: []*pb.Replacement{replacement}}}}).RefusedReplacements[0]
}

func (b *rig) report(pack *blockpb.Pack, places ...int) {
	report := &pb.Report{}
	for _, place := range places {
		report.Names = block.NameOf(b.group, pack, pack.Shards[place]).Append(report.Names)
	}
	b.apply(&pb.Command{Op: &pb.Command_Report{Report: report}})
}

func TestOneShardWaitsForItsNodeAndTwoDoNot(t *testing.T) {
	b := newRig(t)
	b.apply(b.request(nine(), put("a", "x")))
	b.wantNeeds("0 wait")
	b.tell(2, 1, true)
	b.wantNeeds("1 wait")
	b.tell(5, 1, true)
	b.wantNeeds("0 wait, [1 4] at 1")
	b.tell(5, 1, false)
	b.wantNeeds("1 wait")
	b.news(2, declareDead)
	b.wantNeeds("0 wait, [1] at 2")
	b.tell(2, 1, false)
	b.wantNeeds("0 wait")
	b.tell(3, 2, false)
	b.wantNeeds("0 wait, [2] at 2")
}

func TestAPassThatNewsHasOvertakenDoesNotCountAsClean(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "x"))
	b.tell(12, 1, true)
	clean := &pb.Command{Op: &pb.Command_Mended{Mended: &pb.Mended{TroubleIndex: b.inspect().TroubleIndex}}}
	b.tell(1, 2, false)
	b.apply(clean)
	if p := b.machine.Progress(); p.MendedIndex >= p.TroubleIndex {
		t.Fatalf("a pack has lost a shard, and nothing is queued: %+v", p)
	}
}

func TestANodesNewDiskTakesNoOtherPlaceWhileThePackNamesItsOldOne(t *testing.T) {
	b := newRig(t)
	b.apply(b.request(nine(), put("a", "x")))
	b.tell(2, 1, true)
	b.tell(3, 2, false)
	if b.replace(b.packOf("a"), 1, 3) == "" {
		t.Fatalf("the pack names node 3 twice: %v", b.packOf("a").Shards)
	}
	if refusal := b.replace(b.packOf("a"), 2, 3); refusal != "" {
		t.Fatalf("the new disk did not get the old one's place: %s", refusal)
	}
}

func TestAReplacementMustSuitTheShardsThatStay(t *testing.T) {
	b := newRig(t)
	b.apply(b.request(nine(), put("a", "x")))
	pack := b.packOf("a")
	b.news(13, func(*pb.Store) {})
	b.news(10, func(s *pb.Store) { s.Draining = true })
	for _, node := range []uint32{3, 11} {
		b.news(node, func(s *pb.Store) { s.Machine = "two disks" })
	}
	for node, why := range map[uint32]string{13: "its zone is full", 10: "it is draining", 11: "its machine has a shard", 4: "it has a shard"} {
		if b.replace(pack, 1, node) == "" {
			t.Fatalf("node %d got the shard, though %s", node, why)
		}
	}
	if b.endLease(b.lease, nil); b.replace(pack, 1, 12) == "" {
		t.Fatalf("a shard has entered under a lease that has ended")
	}
	b.lease = b.openLease()
	if refused := b.replace(pack, 1, 12); refused != "" || b.replace(pack, 1, 2) == "" {
		t.Fatalf("want the first replacement made and a second for the same shard refused; the first: %q", refused)
	}
}

func TestAMoveIsRefusedIfAnotherShardHasChangedSinceItsSenderLooked(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"replaced": func(b *rig) { b.replace(b.packOf("a"), 1, 10) },
		"reported": func(b *rig) { b.report(b.packOf("a"), 1) },
	} {
		b := newRig(t)
		b.apply(b.request(nine(), put("a", "x")))
		move := func(seen *blockpb.Pack) (refusal string) {
			b.serial++
			shard := &blockpb.Shard{Node: 11, Incarnation: 1, Replacement: &blockpb.PackId{Lease: b.lease, Writer: 2, Number: b.serial}}
			replacement := &pb.Replacement{Pack: seen.Id, Old: seen.Shards[2:3], New: []*blockpb.Shard{shard}, SeenShards: blocks.ShardsDigest(seen)}
			return b.apply(&pb.Command{Op: &pb.Command_Repair{Repair: &pb.Repair{Replacements: []*pb.Replacement{replacement}}}}).RefusedReplacements[0]
		}
		before := b.packOf("a")
		change(b)
		if move(before) == "" {
			t.Errorf("a move has entered, though it counted on a shard that has been %s", name)
		}
		if refusal := move(b.packOf("a")); refusal != "" {
			t.Errorf("a move that knows of the shard that was %s is refused: %s", name, refusal)
		}
	}
}

func TestDrainingAndCrowdingAreNeedsOfWholePacks(t *testing.T) {
	b := newRig(t)
	for _, node := range []uint32{10, 11, 12, 7, 8} {
		b.news(node, declareDead)
	}
	for _, node := range []uint32{13, 17} {
		b.news(node, func(*pb.Store) {})
	}
	b.wantVersion(b.apply(b.request([]uint32{1, 2, 3, 4, 5, 6, 9, 13, 17}, put("a", "x"))), 1)
	b.wantNeeds("0 wait")
	b.tell(10, 1, false)
	b.wantNeeds(fmt.Sprintf("0 wait, [8] at %d", blocks.RankCrowded))
	b.news(2, func(s *pb.Store) { s.Draining = true })
	b.wantNeeds(fmt.Sprintf("0 wait, [1] at %d", blocks.RankDrain))
}

// rigWithEveryCopyset has a pack on every three of its twelve nodes that lie in three zones.
func rigWithEveryCopyset(t *testing.T) (b *rig, sets int) {
	b = newRig(t)
	for i := uint32(1); i <= 12; i++ {
		for j := i + 1; j <= 12; j++ {
			for k := j + 1; k <= 12; k++ {
				if i%4 != j%4 && j%4 != k%4 && i%4 != k%4 {
					sets++
					b.apply(b.request([]uint32{i, j, k}, put(fmt.Sprint(sets), fmt.Sprint(sets))))
				}
			}
		}
	}
	return b, sets
}

func TestANewNodeIsOwedAboutItsShareOnce(t *testing.T) {
	b, sets := rigWithEveryCopyset(t)
	b.news(13, func(*pb.Store) {})
	b.lease = b.openLease()
	needs := b.inspect().Needs
	if fair := sets * 3 / 13; len(needs) < fair/2 || len(needs) > fair*3/2 {
		t.Fatalf("it is owed %d shards, and its share is %d", len(needs), fair)
	}
	for _, need := range needs {
		if refused := b.replace(need.Pack, need.Shards[0], need.To); refused != "" {
			t.Fatal(refused)
		}
	}
	for set := range sets {
		row := b.packOf(fmt.Sprint(set + 1))
		if b.mostInOneZone(row) > 1 {
			t.Fatalf("the move has put two copies in a zone: %v", row)
		}
	}
	b.wantNeeds("0 wait")
}

func TestEveryPackCanBeMovedBackToAZoneThatRepairHasEmptied(t *testing.T) {
	b, sets := rigWithEveryCopyset(t)
	zone := []uint32{4, 8, 12}
	for _, node := range zone {
		b.news(node, declareDead)
	}
	b.lease = b.openLease()
	needs := b.inspect().Needs
	if len(needs) != sets*3/4 {
		t.Fatalf("%d of %d packs need repair", len(needs), sets)
	}
	for _, need := range needs {
		takes := func(node uint32) bool { return b.replace(need.Pack, need.Shards[0], node) == "" }
		if !slices.ContainsFunc([]uint32{1, 2, 3}, takes) {
			t.Fatalf("no other zone takes a copy of %v", need.Pack)
		}
	}
	b.wantNeeds("0 wait")
	for _, node := range zone {
		b.tell(node, 1, false)
	}
	b.wantNeeds("0 wait")
	movable := 0
	for _, layout := range b.settled(&pb.Inspect{Settled: pb.Inspect_SETTLED_LAYOUTS, Limit: 3}) {
		for _, need := range b.settled(&pb.Inspect{Settled: pb.Inspect_SETTLED_PACKS, From: layout.From, Limit: 2, MostBytes: 1 << 30}) {
			if !slices.Equal(blocks.LayoutKey(need.Pack), blocks.LayoutKey(layout.Pack)) || len(need.Pack.Blocks) == 0 {
				t.Fatalf("the layout %v lists %v", layout.Pack, need.Pack)
			}
			movable++
		}
	}
	if movable != sets {
		t.Errorf("%d of %d packs are listed", movable, sets)
	}
	b.tell(1, 1, true)
	for _, layout := range b.settled(&pb.Inspect{Settled: pb.Inspect_SETTLED_LAYOUTS, Limit: 100}) {
		if slices.ContainsFunc(layout.Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == 1 }) {
			t.Fatalf("a layout that is not whole is listed: %v", layout.Pack)
		}
	}
}

// settled goes through all the pages.
func (b *rig) settled(query *pb.Inspect) (all []*pb.Need) {
	for {
		page := b.ask(&pb.Query{Op: &pb.Query_Inspect{Inspect: query}}).Inspection
		all, query.From = append(all, page.Needs...), page.Next
		if len(page.Next) == 0 {
			return all
		}
	}
}

func TestShardsInMaintenanceWaitUntilThePackLosesAnotherOrItEnds(t *testing.T) {
	b, sets := rigWithEveryCopyset(t)
	away := func(s *pb.Store) { s.Down, s.Maintenance = true, true }
	b.news(1, away)
	b.news(2, away)
	if found := b.inspect(); len(found.Needs) > 0 || found.Waiting == 0 {
		t.Fatalf("of %d packs, %d are in need and %d wait", sets, len(found.Needs), found.Waiting)
	}
	b.tell(5, 1, true)
	needs := b.inspect().Needs
	for _, need := range needs {
		if len(need.Shards) != 2 || !slices.ContainsFunc(need.Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == 5 }) {
			t.Fatalf("%v is in need", need)
		}
	}
	b.tell(5, 1, false)
	before := b.inspect().TroubleIndex
	b.news(1, func(s *pb.Store) { s.Down, s.Maintenance = true, false })
	if found := b.inspect(); len(needs) == 0 || len(found.Needs) == 0 || found.TroubleIndex == before {
		t.Errorf("%d packs were in need after a further loss, and %d after the end, at the trouble index %d", len(needs), len(found.Needs), found.TroubleIndex)
	}
}

func TestANewNodeIsOwedOnlyAShareOfItsCell(t *testing.T) {
	b, sets := rigWithEveryCopyset(t)
	for node := range uint32(8) {
		b.news(node+1, func(s *pb.Store) { s.Cell = 1 })
	}
	b.news(13, func(s *pb.Store) { s.Cell = 2 })
	b.wantNeeds("0 wait")
	b.news(14, func(s *pb.Store) { s.Cell = 1 })
	needs := b.inspect().Needs
	if fair := sets * 3 * 8 / 12 / 9; len(needs) < fair/2 || len(needs) > fair*3/2 {
		t.Fatalf("it is owed %d shards, and its share is %d", len(needs), fair)
	}
	for _, need := range needs {
		if giver := need.Pack.Shards[need.Shards[0]].Node; giver > 8 {
			t.Fatalf("node %d owes it a shard", giver)
		}
	}
}

func TestNewNodesGetAboutTheirSharesThoughNothingIsLoggedAsMendedBetween(t *testing.T) {
	b, sets := rigWithEveryCopyset(t)
	const nodes = 18
	for node := uint32(13); node <= nodes; node++ {
		b.news(node, func(*pb.Store) {})
		needs := b.inspect().Needs
		if fair := sets * 3 / int(node); len(needs) < fair/2 || len(needs) > fair*3/2 {
			t.Fatalf("node %d is owed %d shards, and its share is %d", node, len(needs), fair)
		}
		for _, need := range needs {
			if refused := b.replace(need.Pack, need.Shards[0], need.To); refused != "" {
				t.Fatal(refused)
			}
		}
		b.wantNeeds("0 wait")
	}
	held := make([]int, nodes+1)
	for set := range sets {
		pack := b.packOf(fmt.Sprint(set + 1))
		if b.mostInOneZone(pack) > 1 {
			t.Fatalf("a move has put two copies in a zone: %v", pack)
		}
		for _, shard := range pack.Shards {
			held[shard.Node]++
		}
	}
	if fair := sets * 3 / nodes; slices.Min(held[13:]) < fair/2 || slices.Max(held[13:]) > fair*3/2 {
		t.Fatalf("the nodes hold %v shards, and a share is %d", held[1:], fair)
	}
}

func TestCopiesThatSurviveAZoneAreNotRecodedIntoAStripeThatDoesNot(t *testing.T) {
	b := newRig(t)
	for node := uint32(1); node <= 12; node++ {
		b.news(node, func(s *pb.Store) { s.Zone = fmt.Sprint(node % 2) })
	}
	b.commit(put("a", "x"))
	copies := b.packOf("a")
	swap := &pb.Swap{Packs: []*blockpb.Pack{b.pack(put("a", "x").Blocks, nine()...)}, From: []*blockpb.PackId{copies.Id}}
	b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}})
	if !blocks.SamePack(b.packOf("a").Id, copies.Id) || b.machine.Progress().RecodableBytes != 0 {
		t.Fatalf("with two zones the block lies in %v", b.packOf("a"))
	}
}

func TestACrashIsCheckedOnlyOnceNoOlderReceiptCanEnter(t *testing.T) {
	b := newRig(t)
	call := func() *pb.Inventory {
		inventories := b.ask(&pb.Query{Op: &pb.Query_TakeInventory{TakeInventory: &pb.TakeInventory{}}}).Inventories.Stores
		b.apply(&pb.Command{Op: &pb.Command_Checked{Checked: &pb.Checked{Stores: inventories}}})
		return inventories[0]
	}
	late := b.request(three(), put("a", "x"))
	b.news(2, func(s *pb.Store) { s.Crashes++ })
	if inventory := call(); len(inventory.Names) != 0 || b.machine.Progress().CrashIndex == 0 {
		t.Fatalf("the store counts as checked while a lease from before its crash is open: %v", inventory)
	}
	b.wantVersion(b.apply(late), 1)
	b.endLease(b.lease, nil)
	pack := b.packOf("a")
	if inventory := call(); !slices.Equal(inventory.Names, block.NameOf(b.group, pack, pack.Shards[1]).Append(nil)) || b.machine.Progress().CrashIndex != 0 {
		t.Fatalf("want the late shard called, and the check over: %v", inventory)
	}
}

func TestWhatIsLostIsListedByVersionAndHealsWhenUploadedAgain(t *testing.T) {
	b := newRig(t)
	lost := func() (files []string) {
		for page := (&varvepb.ListLostResponse{}); ; {
			page = b.ask(&pb.Query{Op: &pb.Query_ListLost{ListLost: &varvepb.ListLostRequest{From: page.Next}}}).Lost
			for _, f := range page.Files {
				files = append(files, fmt.Sprintf("%s %d-%d %v", f.Path, f.FromVersion, f.UntilVersion, f.MayReturn))
			}
			if len(page.Next) == 0 {
				return files
			}
		}
	}
	b.commit(put("a", "x"))
	b.commit(cp("a", "b", true), put("sound", "y"))
	b.report(b.packOf("b"), 0, 1)
	if files := lost(); len(files) != 0 {
		t.Fatalf("one copy is left, and these are lost: %v", files)
	}
	b.report(b.packOf("b"), 2)
	if files := lost(); !slices.Equal(files, []string{"b 2-0 false", "a 1-2 false"}) {
		t.Fatalf("lost: %v", files)
	}
	b.wantCode(b.commit(cp("b", "c", false)).Error, errs.Damaged)
	b.commit(put("elsewhere", "x"))
	if files := lost(); len(files) != 0 || b.machine.Progress().FaultyPacks != 0 {
		t.Fatalf("still lost: %v", files)
	}
}

func TestOnlyCopiesThatAutoChoseAreRecoded(t *testing.T) {
	b := newRig(t)
	b.nowMs = 100
	b.commit(put("auto", "x"))
	asked := b.request(three(), put("asked", "yy"))
	asked.GetCommit().Protection = block.Replicated
	b.apply(asked)
	survey := func(beforeMs uint64) *pb.Answer {
		return b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Recodable: &pb.Recodable{BeforeMs: beforeMs}}}})
	}
	if early := survey(100); len(early.Places) != 0 || early.Recodables.NextMs != 101 {
		t.Fatalf("before it is due: %v", early)
	}
	if due := survey(200); len(due.Places) != 1 || due.Places[0].Block.Size != 1 || b.machine.Progress().RecodableBytes != 1 {
		t.Fatalf("when it is due: %v", due)
	}
}

func (b *rig) mostInOneZone(pack *blockpb.Pack) (most int) {
	inZone := map[string]int{}
	for _, shard := range pack.Shards {
		zone := b.machine.stores.ByNode[shard.Node].Zone
		inZone[zone]++
		most = max(most, inZone[zone])
	}
	return most
}
