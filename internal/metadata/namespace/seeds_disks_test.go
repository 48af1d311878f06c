package namespace

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	simNodes      = 6
	maxStaleViews = 3
	// maxRounds ends work that makes no progress.
	maxRounds = 3000
)

func firstSimSettings() *varvepb.Settings {
	settings, _ := FirstSettings(&varvepb.Settings{
		Copies: &block.Scheme{Data: 1, Parity: 1}, Stripe: &block.Scheme{Data: 2, Parity: 2}, BlockSize: new(uint32(minBlockBytes)),
	}, simNodes)
	return settings
}

func simScheme(protection string, b *blockpb.Block) *block.Scheme {
	if protection == block.Erasure || protection == "" && b.Size == minBlockBytes {
		return &block.Scheme{Data: 2, Parity: 2}
	}
	return &block.Scheme{Data: 1, Parity: 1}
}

// disks are the shards of all stores. Only an erase order removes one: a wiped disk's count as lost, but stay.
type disks struct {
	shards map[block.ShardName]*blockpb.Pack
	// written keeps the names in order, erased or not.
	written    []block.ShardName
	orders     []block.ShardName
	staleViews []*tables.Reader
}

func newDisks() disks { return disks{shards: map[block.ShardName]*blockpb.Pack{}} }

func (m *model) isWhole(pack *blockpb.Pack) bool {
	return !slices.ContainsFunc(pack.GetShards(), func(shard *blockpb.Shard) bool {
		return shard.Faulty || m.nodes[shard.Node].Down || m.nodes[shard.Node].Incarnation != shard.Incarnation
	})
}

// packHolding returns where the rows say that a block lies, or nil. Placement is no part of the model.
func (s *sim) packHolding(b *blockpb.Block) *blockpb.Pack {
	way, pack := s.wayTo(b)
	s.reachIf(len(way) > 1, "sliced")
	s.reachIf(len(way) > 2, "sliced twice")
	return pack
}

// wayTo returns the pack that a block's row names, those that slices lead on to, and the last of them.
func (s *sim) wayTo(b *blockpb.Block) (way []blocks.PackName, last *blockpb.Pack) {
	row, pack := &pb.Block{}, &pb.Pack{}
	if s.batch.Get(schema.TextKey(schema.Blocks, b.Sha256), row) {
		s.batch.Get(schema.PackKey(row.Pack), pack)
		way = append(way, blocks.NameOf(row.Pack))
	}
	for offset := row.Offset; ; {
		stripe, onward, sliced := blocks.FollowSlices(pack.Slices, offset)
		if !sliced {
			return way, pack.Pack
		}
		way, pack, offset = append(way, stripe), blocks.ReadPack(&s.batch.Reader, stripe.Into(&blockpb.PackId{})), onward
	}
}

func (s *sim) writePacks(blocks []*blockpb.Block, schemeOf func(*blockpb.Block) *block.Scheme) (packs []*blockpb.Pack) {
	for len(blocks) > 0 {
		n, size := 1, blocks[0].Size
		for ; n < len(blocks) && size+blocks[n].Size <= minBlockBytes && alike(schemeOf(blocks[n]), schemeOf(blocks[0])); n++ {
			size += blocks[n].Size
		}
		packs, blocks = append(packs, s.writePack(blocks[:n], schemeOf(blocks[0]))), blocks[n:]
	}
	return packs
}

func (s *sim) newPackID() *blockpb.PackId {
	if len(s.gatewayLeases) == 0 || s.oneIn(30) {
		s.deliver(&pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 1000, NeedBytes: 1 << 23}}})
	}
	s.serial++
	return &blockpb.PackId{Lease: oneOf(s, keysOf(s.gatewayLeases)...), Writer: 1, Number: s.serial}
}

// writePack mostly goes to nodes that are up. Now and then a shard is sent twice, and leaves a stray.
func (s *sim) writePack(blocks []*blockpb.Block, scheme *block.Scheme) *blockpb.Pack {
	pack := &blockpb.Pack{Id: s.newPackID(), Scheme: scheme, Blocks: blocks}
	for _, b := range blocks {
		pack.Size += b.Size
	}
	send := uint32(0)
	for _, i := range s.Perm(simNodes) {
		node := s.nodes[i+1]
		if len(pack.Shards) == block.Width(scheme) || node.Down && !s.oneIn(20) {
			continue
		}
		for range oneOf(s, 1, 1, 1, 1, 1, 2) {
			name := block.NameShard(s.group, pack.Id, send)
			s.disks.shards[name], s.disks.written, send = pack, append(s.disks.written, name), send+1
		}
		pack.Shards = append(pack.Shards, &blockpb.Shard{Node: node.Node, Incarnation: node.Incarnation, Send: send - 1})
	}
	return pack
}

// checkOnDisks wants every shard of a place there, and the block at that offset in what was written.
func (s *sim) checkOnDisks(place *blockpb.Place) {
	var written *blockpb.Pack
	for _, shard := range place.Pack.Shards {
		if written = s.disks.shards[block.NameOf(s.group, place.Pack, shard)]; written == nil {
			breakf("a shard of %v is needed, and has been erased", place.Pack)
		}
	}
	offset := uint32(0)
	for _, b := range written.GetBlocks() {
		if offset == place.Offset && bytes.Equal(b.Sha256, place.Block.Sha256) && b.Size == place.Block.Size && bytes.Equal(b.SliceHashes, place.Block.SliceHashes) {
			return
		}
		offset += b.Size
	}
	breakf("%v is not what was written there: %v", place, written)
}

func (s *sim) news(node, incarnation uint32, down bool) *pb.Command {
	s.serial++
	store := &pb.Store{Node: node, Incarnation: incarnation, Down: down, Zone: fmt.Sprint(node), Epoch: s.serial}
	return &pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Epoch: s.serial, Stores: []*pb.Store{store}}}}
}

// changeSomeNode has at most two nodes down, and wipes at most one disk, so that every pack can be written and none is lost.
func (s *sim) changeSomeNode() {
	node, down, wiped := s.nodes[1+s.IntN(simNodes)], 0, false
	for _, other := range s.nodes[1:] {
		if wiped = wiped || other.Incarnation > 1; other.Down {
			if down++; down == 2 || s.oneIn(2) {
				node = other
			}
		}
	}
	command := s.news(node.Node, node.Incarnation, !node.Down)
	if !wiped && !s.reported && s.oneIn(5) {
		command, s.reached["disk wiped"] = s.news(node.Node, 2, false), true
	}
	if s.deliver(command); s.oneIn(8) {
		s.inFlight = append(s.inFlight, command)
	}
}

// rewriting does what upkeep does with a Survey, though at times with another scheme. It is nil if there is nothing to do.
func (s *sim) rewriting(survey *pb.Survey, careless bool) *pb.Command {
	r, swap := s.read(), &pb.Swap{Merges: survey.SmallStripes != nil}
	defer r.rows.Close()
	var blocks []*blockpb.Block
	schemes := map[*blockpb.Block]*block.Scheme{}
	for _, place := range r.ask(&pb.Query{Op: &pb.Query_Survey{Survey: survey}}, "").Places {
		s.checkOnDisks(place)
		blocks, swap.From, schemes[place.Block] = append(blocks, place.Block), append(swap.From, place.Pack.Id), place.Pack.Scheme
		if survey.Recodable != nil {
			schemes[place.Block] = simScheme(block.Erasure, place.Block)
		}
		if careless {
			schemes[place.Block] = simScheme(oneOf(s, block.Erasure, block.Replicated), place.Block)
		}
	}
	if len(blocks) == 0 {
		return nil
	}
	swap.Packs = s.writePacks(blocks, func(b *blockpb.Block) *block.Scheme { return schemes[b] })
	return &pb.Command{Op: &pb.Command_Swap{Swap: swap}}
}

func (s *sim) rewriteSome() {
	survey := &pb.Survey{DeadSixteenths: oneOf[uint32](s, 0, 0, 8), MostBytes: oneOf[uint64](s, 1, 1<<20)}
	if s.index()%3 == 0 {
		survey.SmallStripes = &pb.SmallStripes{BeforeLease: s.index()}
	}
	if swap := s.rewriting(survey, s.oneIn(5)); swap != nil {
		if s.oneIn(3) {
			s.inFlight = append(s.inFlight, swap)
		} else {
			s.send(swap)
		}
	}
}

// releasingCopies is nil if there are no previous copies. Until they end, their shards must be on the disks.
func (s *sim) releasingCopies(mostBytes uint64) *pb.Command {
	r, releaseCopies := s.read(), &pb.ReleaseCopies{}
	defer r.rows.Close()
	for _, found := range r.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{PreviousCopies: []byte{}, MostBytes: mostBytes, Brief: s.index()%4 == 0}}}, "").PreviousCopies.Found {
		for _, place := range found.Places {
			// At level 0 a pack that has been repaired has a row for each ID in its shards' names, and the others may have ended.
			own := place.CloneVT()
			own.Pack.Shards = slices.DeleteFunc(own.Pack.Shards, func(shard *blockpb.Shard) bool {
				return len(found.Key) == blocks.PreviousCopyKeyBytes && !bytes.HasPrefix(found.Key, schema.IDKey(schema.PreviousCopies, cmp.Or(shard.Replacement, own.Pack.Id)))
			})
			s.checkOnDisks(own)
			s.reachIf(slices.ContainsFunc(place.Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Replacement != nil }), "fallback was repaired")
		}
		releaseCopies.Keys = append(releaseCopies.Keys, found.Key)
	}
	if len(releaseCopies.Keys) == 0 {
		return nil
	}
	return &pb.Command{Op: &pb.Command_ReleaseCopies{ReleaseCopies: releaseCopies}}
}

func (s *sim) releaseSomeCopies() {
	if releaseCopies := s.releasingCopies(oneOf[uint64](s, 1, 1<<20)); releaseCopies != nil {
		before := s.machine.header.PreviousCopies
		s.send(releaseCopies)
		s.reachIf(s.machine.header.PreviousCopies < before, "fallback ended")
	}
}

func (s *sim) orderGarbage(shards []blocks.Shard) {
	for _, shard := range shards {
		shard.Name.Namespace = s.group
		s.order(shard.Name)
		s.reached["erase by garbage"] = true
	}
}

// order is carried out at once half of the time, and in any case again later.
func (s *sim) order(name block.ShardName) {
	if s.disks.orders = append(s.disks.orders, name); s.oneIn(2) {
		delete(s.disks.shards, name)
	}
}

func (s *sim) eraseSome() {
	for _, name := range s.disks.orders {
		if s.oneIn(2) {
			delete(s.disks.shards, name)
		}
	}
}

// askVerdicts asks one replica about every shard on the disks, and reports whether any is to be erased.
func (s *sim) askVerdicts(rows *tables.Reader) (erase bool) {
	s.disks.written = slices.DeleteFunc(s.disks.written, func(name block.ShardName) bool { return s.disks.shards[name] == nil })
	for asked := range slices.Chunk(s.disks.written, blocks.MaxJudged) {
		judge := &pb.Judge{}
		for _, name := range asked {
			judge.Names = name.Append(judge.Names)
		}
		for i, verdict := range (reader{s, rows}).ask(&pb.Query{Op: &pb.Query_Judge{Judge: judge}}, "").Verdicts {
			if verdict == pb.Verdict_VERDICT_ERASE {
				s.order(asked[i])
				erase = true
			}
		}
	}
	return erase
}

func (s *sim) askSomeVerdicts() {
	views := s.disks.staleViews
	if len(views) == 0 || len(views) < maxStaleViews && s.oneIn(2) {
		s.disks.staleViews = append(views, s.read().rows)
		s.askVerdicts(s.disks.staleViews[len(views)])
		return
	}
	s.reachIf(s.askVerdicts(oneOf(s, views...)), "erase by stale verdict")
}

// eachRow visits a table's rows. The batch has them all, once it has been flushed.
func (s *sim) eachRow(table byte, visit func(row *tables.Cursor)) (count int) {
	rows := s.batch.ScanPrefix(schema.TableKey(table))
	defer rows.Close()
	for ; rows.Valid(); rows.Next() {
		if count++; visit != nil {
			visit(rows)
		}
	}
	return count
}

// checkRows recounts the header's bytes.
func (s *sim) checkRows() {
	var historical, stored, live, packed, raw, recodable uint64
	for _, file := range inlineFiles(&s.batch.Reader) {
		historical += file.Size
		s.reachIf(true, "dead file inline")
	}
	s.eachRow(schema.DeadFiles, func(row *tables.Cursor) {
		file := &pb.File{}
		row.Read(file)
		historical += file.Size
	})
	s.eachRow(schema.Blocks, func(row *tables.Cursor) {
		b := &pb.Block{}
		row.Read(b)
		stored += uint64(b.Size)
	})
	s.eachRow(schema.Packs, func(row *tables.Cursor) {
		p := &pb.Pack{}
		if row.Read(p); p.Pack == nil {
			return
		}
		live, packed = live+uint64(p.LiveBytes), packed+uint64(p.Pack.Size)
		recodable += uint64(p.LiveBytes) * min(1, p.RecodableMs)
		raw += uint64(len(p.Pack.Shards) * block.ShardBytes(p.Pack.Scheme, int(p.Pack.Size)))
	})
	h := s.machine.header
	if h.RecodableBytes != recodable {
		breakf("%d bytes are to be re-coded, and the rows add up to %d", h.RecodableBytes, recodable)
	}
	if got, want := [...]uint64{h.HistoricalBytes, h.StoredBytes, h.StoredBytes, h.PackBytes, h.RawBytes}, [...]uint64{historical, stored, live, packed, raw}; got != want {
		breakf("historical, stored, live, pack and raw bytes are %v, and the rows add up to %v", got, want)
	}
	if s.index()%4 == 0 {
		// The audit also counts a repair that is still to come as a fault.
		faults := audit.Recount(context.Background(), &s.batch.Reader)
		if faults = slices.DeleteFunc(faults, func(f string) bool { return strings.HasSuffix(f, "has not been rebuilt yet") }); len(faults) > 0 {
			breakf("the audit finds: %q", faults)
		}
	}
	s.eachRow(schema.Kept, func(row *tables.Cursor) {
		kept := &pb.Changed{}
		row.Read(kept)
		tombstone := kept.Birth == tree.TombstoneBirth
		s.reachIf(tombstone, "tombstone")
		s.reachIf(!tombstone, "kept for a pin")
	})
}

// settleDown does what a leader does until Progress says that nothing is due. By then all that nothing needs must be gone.
func (s *sim) settleDown() {
	s.advanceOnce()
	for round := 0; ; round++ {
		p := s.machine.Progress()
		if !p.Urgent && !p.Mending && p.DueMs > s.nowMs && !s.waitsForLeader() {
			break
		}
		if round == maxRounds {
			breakf("the work never ends: %v", s.machine.header)
		}
		if p.Mending && s.oneIn(4) {
			s.nowMs += mendTimeoutMs + 1
		} else if p.Mending {
			s.rewriteSome()
		}
		s.advanceOnce()
	}
	s.endBatch()
	if want := s.mustKeepFrom(); s.oldest < want {
		breakf("nothing is due, and version %d is kept where %d would do", s.oldest, want)
	}
	s.checkNoneOutstays()
	s.checkOnlyNeededBlocks()
}

func (s *sim) checkOnlyNeededBlocks() {
	needed, dead, historical := map[string]bool{}, map[*plainFile]bool{}, uint64(0)
	for _, t := range s.open {
		if t.busy || t.waiting != nil {
			breakf("nothing is due, and %s still waits", t.ref)
		}
		if len(t.faults) > 0 {
			return // An implicit transaction that has failed keeps some part of its writes.
		}
		for hash := range t.held {
			needed[hash] = true
		}
	}
	for _, in := range slices.Concat(s.sights(), s.implicitSights(), s.jobsFolders()) {
		for path, file := range in.files {
			for _, b := range file.blocks {
				needed[string(b.Sha256)] = true
			}
			if file.version != uncommitted && s.history[s.newest()].files[path] != file && !dead[file] {
				dead[file], historical = true, historical+file.size()
			}
		}
	}
	if rows, h := s.eachRow(schema.Blocks, nil), s.machine.header; rows != len(needed) || h.HistoricalBytes != historical {
		breakf("nothing is due, and there are %d blocks and %d historical bytes, want %d and %d", rows, h.HistoricalBytes, len(needed), historical)
	}
}

// releaseAll lets go of everything but the head, and has upkeep and the stores finish their work.
func (s *sim) releaseAll() {
	if s.oneIn(2) {
		s.settleDown()
	}
	for _, ref := range keysOf(s.open) {
		s.deliver(s.abortingOwn(ref))
	}
	for _, name := range keysOf(s.snapshots) {
		s.deliver(s.removingSnapshot(name))
	}
	s.deliver(s.retaining(1, 0, 1))
	s.nowMs += requests.OutcomeLifeMs + requests.FloorStepMs + 1
	s.settleDown()
	s.outliveTransactionOutcomes()
	for round := 0; s.machine.header.PackBytes > s.machine.header.StoredBytes; round++ {
		swap := s.rewriting(&pb.Survey{MostBytes: 1 << 20}, false)
		if swap == nil || round == maxRounds {
			breakf("dead bytes remain that no survey leads to: %v", s.machine.header)
		}
		s.deliver(swap)
	}
	s.mendAll()
	for s.machine.header.PreviousCopies > 0 {
		s.deliver(s.releasingCopies(1 << 20))
	}
	for _, lease := range keysOf(s.gatewayLeases) {
		s.deliver(&pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: lease}}})
	}
	s.endBatch()
	for _, rows := range append(s.disks.staleViews, &s.batch.Reader) {
		s.askVerdicts(rows)
	}
	for _, name := range s.disks.orders {
		delete(s.disks.shards, name)
	}
}

// checkNothingRemains counts the rows of every table. Beside the head, what stays for good is the names of
// snapshots and branches, the outcomes of transactions that were open for over a day, and the outcomes of slow commits.
func (s *sim) checkNothingRemains() {
	s.checkAll()
	head, references, shards := s.history[s.newest()], map[string]uint64{}, map[string]int{}
	replacements, recodable, layouts := map[string]bool{}, map[string]bool{}, map[string]bool{}
	packRows := map[blocks.PackName]bool{}
	for _, file := range head.files {
		for _, b := range file.blocks {
			pack := s.packHolding(b)
			references[string(b.Sha256)]++
			way, _ := s.wayTo(b)
			for _, name := range way {
				packRows[name] = true
			}
			shards[string(schema.PackKey(pack.Id))], layouts[string(blocks.LayoutKey(pack))] = len(pack.Shards), true
			for _, shard := range pack.Shards {
				if shard.Replacement != nil {
					replacements[string(schema.PackKey(shard.Replacement))] = true
				}
			}
			if blocks.ReadPack(&s.batch.Reader, pack.Id).RecodableMs != 0 && pack.Scheme.Data == 1 {
				recodable[string(schema.PackKey(pack.Id))] = true
			}
		}
	}
	want := map[byte]int{
		schema.Header: 1, schema.Stores: simNodes, schema.Files: len(head.files), schema.Versions: int(min(1, s.newest())) + len(head.changed) - len(tree.ReadVersion(&s.batch.Reader, s.newest()).GetListed()),
		schema.Blocks: len(references), schema.Packs: len(packRows), schema.Contents: len(shards) - len(recodable), schema.Snapshots: len(s.removedSnapshots),
		schema.SlowOutcomes: s.eachRow(schema.SlowOutcomes, nil), schema.Replacements: len(replacements), schema.Recodable: len(recodable),
		schema.Layouts: len(layouts), schema.Members: len(shards),
	}
	want[schema.TransactionOutcomes] = s.eachRow(schema.TransactionOutcomes, func(row *tables.Cursor) {
		outcome := &pb.TransactionOutcome{}
		if row.Read(outcome); outcome.Version == 0 && outcome.Error == nil {
			breakf("%s remains open", row.Key()[1:])
		}
		ref, _, _ := strings.Cut(string(row.Key()[1:]), "#")
		if t := s.lives[ref]; t.endedMs-t.beganMs < dayMs && !t.branch {
			breakf("the fate of %s remains", t.ref)
		}
	})
	rows := s.batch.Scan([]byte{1}, []byte{0xff})
	defer rows.Close()
	for ; rows.Valid(); rows.Next() {
		key, b := rows.Key(), &pb.Block{}
		if want[key[0]]--; want[key[0]] < 0 {
			breakf("too many rows remain in table %c, such as %q", key[0], key)
		}
		if hash, isBlock := bytes.CutPrefix(key, schema.TableKey(schema.Blocks)); isBlock {
			if rows.Read(b); b.References != references[string(hash)] {
				breakf("block %x has %d references, want %d", hash[0], b.References, references[string(hash)])
			}
		}
	}
	stray := len(s.disks.shards)
	for _, count := range shards {
		stray -= count
	}
	if stray != 0 {
		breakf("%d shards remain that the head does not need", stray)
	}
}
