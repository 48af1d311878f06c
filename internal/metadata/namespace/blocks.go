package namespace

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// changeBlock returns a named block's row, to be changed.
func (s step) changeBlock(hash []byte) *pb.Block {
	entry := s.blocks.entry(s.rows, hash)
	if entry.changed = true; entry.row != nil {
		return entry.row
	}
	return s.blocks.named(s.rows, hash)
}

func (s step) reference(file *pb.File) {
	for _, b := range file.GetBlocks() {
		s.changeBlock(b.Sha256).References++
	}
}

func (s step) release(file *pb.File) {
	for _, b := range file.GetBlocks() {
		s.releaseBlock(b.Sha256)
	}
}

func (s step) releaseBlock(hash []byte) { s.blocks.unread(hash).released++ }

// usualShards is the width of the default stripe.
const usualShards = 9

// readPack returns the row of a pack that some block points to, and so must have one.
func readPack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	// One allocation serves for nine.
	room := &struct {
		row    pb.Pack
		pack   blockpb.Pack
		id     blockpb.PackId
		scheme block.Scheme
		shards [usualShards]*blockpb.Shard
	}{}
	room.row.Pack, room.pack.Id, room.pack.Scheme, room.pack.Shards = &room.pack, &room.id, &room.scheme, room.shards[:0]
	if !rows.Get(packKey(id), &room.row) {
		rows.Fail(fmt.Errorf("pack %v is named by a block and has no row", id))
		return &pb.Pack{}
	}
	return &room.row
}

func readContents(rows *tables.Reader, row *pb.Pack) *pb.Contents {
	contents := &pb.Contents{}
	rows.Get(contentsKey(row), contents)
	return contents
}

func rawBytes(pack *blockpb.Pack) uint64 {
	return uint64(block.ShardBytes(pack.Scheme, int(pack.Size)) * len(pack.Shards))
}

// enter takes in a pack that has passed the gate. moves says whether a block's row is to point to it
// from now on, given the pack that it points to, if any. The pack gets a row only if some block does.
// If it is copies, it is re-coded later if auto says so of any of those blocks.
func (s step) enter(pack *blockpb.Pack, moves func(b *blockpb.Block, old *blockpb.Pack) bool, auto func(old *pb.Pack) bool) {
	s.spend(pack.Id.Lease, uint64(pack.Size))
	if len(pack.PassedOver) > 0 {
		s.garbage.Early = append(s.garbage.Early, &blockpb.Pack{Id: pack.Id, Shards: pack.PassedOver})
	}
	var offset, liveBytes uint32
	recodable := false
	for _, b := range pack.Blocks {
		entry, old := s.blocks.entry(s.rows, b.Sha256), (*pb.Pack)(nil)
		here := entry.row != nil && samePack(entry.row.Pack, pack.Id)
		if entry.row != nil && !here {
			old = s.blocks.pack(s.rows, entry.row.Pack)
		}
		if !here && moves(b, old.GetPack()) {
			recodable = recodable || pack.Scheme.Data == 1 && auto(old)
			if old != nil {
				s.blocks.move(b, entry.row)
			} else {
				entry.row, entry.room.Size = &entry.room, b.Size
			}
			entry.row.Pack, entry.row.Offset, entry.changed = pack.Id, offset, true
			if len(b.SliceHashes) > 0 {
				entry.row.SliceHashes = b.SliceHashes
			}
			liveBytes += b.Size
		}
		offset += b.Size
	}
	if liveBytes == 0 {
		s.garbage.Early = append(s.garbage.Early, pack)
		return
	}
	row := &pb.Pack{Pack: &blockpb.Pack{Id: pack.Id, Scheme: pack.Scheme, Size: pack.Size, Shards: pack.Shards}, LiveBytes: liveBytes}
	if recodable {
		row.RecodableMs = s.header.LoggedMs + 1
		s.header.RecodableBytes += uint64(liveBytes)
		s.header.RecodablePackBytes += uint64(pack.Size)
	}
	s.blocks.unreadPack(pack.Id).row = row
	s.batch.Put(packKey(pack.Id), row)
	s.batch.Put(contentsKey(row), &pb.Contents{Blocks: pack.Blocks})
	s.addToLayout(pack)
	if liveBytes < pack.Size {
		s.batch.Put(sparseKey(row), &pb.Mark{})
	}
	s.header.StoredBytes += uint64(liveBytes)
	s.header.PackBytes += uint64(pack.Size)
	s.header.RawBytes += rawBytes(pack)
	if pack.Scheme.Parity == 0 {
		s.header.UnprotectedPacks++
	}
}

// spend counts bytes that have passed the gate against their lease.
func (s step) spend(id, bytes uint64) {
	lease := s.leases.open[id]
	lease.PublishedBytes += bytes
	s.leases.renew(lease, s.header.LoggedMs)
}

func comparePacks(a, b *blockpb.PackId) int {
	return cmp.Or(cmp.Compare(a.GetLease(), b.GetLease()), cmp.Compare(a.GetWriter(), b.GetWriter()), cmp.Compare(a.GetNumber(), b.GetNumber()))
}

func samePack(a, b *blockpb.PackId) bool { return comparePacks(a, b) == 0 }

// shrink takes the bytes of some blocks out of their pack. A pack with no block loses its row.
func (s step) shrink(row *pb.Pack, blockBytes uint32) {
	pack := row.Pack
	if pack == nil || blockBytes > row.LiveBytes {
		s.rows.Fail(fmt.Errorf("pack %v loses more than it had", pack.GetId()))
		return
	}
	s.header.StoredBytes -= uint64(blockBytes)
	if row.RecodableMs != 0 {
		s.header.RecodableBytes -= uint64(blockBytes)
	}
	before := sparseKey(row)
	row.LiveBytes -= blockBytes
	if after := sparseKey(row); !bytes.Equal(before, after) {
		if before != nil {
			s.batch.Delete(before)
		}
		if after != nil {
			s.batch.Put(after, &pb.Mark{})
		}
	}
	if row.LiveBytes > 0 {
		s.batch.Put(packKey(pack.Id), row)
		return
	}
	s.batch.Delete(packKey(pack.Id))
	s.batch.Delete(contentsKey(row))
	s.removeFromLayout(pack)
	s.header.PackBytes -= uint64(pack.Size)
	s.header.RawBytes -= rawBytes(pack)
	if pack.Scheme.GetParity() == 0 {
		s.header.UnprotectedPacks--
	}
	if row.RecodableMs != 0 {
		s.header.RecodablePackBytes -= uint64(pack.Size)
	}
	s.unname(pack.Id, pack.Shards, nil)
}

// enterCommit takes in a commit's packs. Where the namespace has a block already, the old copy gives way:
// the stores have just vouched for the new one, while the old may have rotted without anyone knowing.
// Only for a batch's pack does the gate leave an old copy that is stronger and whole, and that stays.
func (s step) enterCommit(commit *pb.Commit) {
	ask := func(b *blockpb.Block) {
		row := s.changeBlock(b.Sha256)
		row.ParityAsked = max(row.ParityAsked, block.SchemeFor(s.header.Settings, commit.Protection, int(b.Size)).GetParity())
	}
	auto := cmp.Or(commit.Protection, s.header.Settings.GetProtection()) == block.Auto
	for _, pack := range commit.Packs {
		s.enter(pack, func(_ *blockpb.Block, old *blockpb.Pack) bool {
			return old == nil || s.stores.covers(pack.Scheme, old.Scheme) || !s.stores.whole(old)
		}, func(*pb.Pack) bool { return auto })
		for _, b := range pack.Blocks {
			ask(b)
		}
	}
	for _, change := range commit.Changes {
		if change.Reuse != pb.Reuse_REUSE_HINT {
			continue // Like a copy, it asks for no more than its source did.
		}
		for _, b := range change.Blocks {
			ask(b)
		}
	}
}

// swap is how upkeep moves blocks: by compare-and-swap, through the same gate (rule 6).
func (s step) swap(swap *pb.Swap) *pb.Result {
	if err := s.checkPacks(swap.GetPacks()); err != nil {
		return failed(err)
	}
	from, i := map[*blockpb.Block]*blockpb.PackId{}, 0
	for _, pack := range swap.GetPacks() {
		for _, b := range pack.Blocks {
			if i == len(swap.From) {
				return failed(errs.New(errs.Invalid, "a swap must say where each block was read"))
			}
			from[b], i = swap.From[i], i+1
		}
	}
	if refused := s.gate(swap.GetPacks(), func(pack *blockpb.Pack) (*block.Scheme, error) { return pack.Scheme, nil }); refused != nil {
		return refused
	}
	s.blocks.expect(s.rows, swap.GetPacks())
	result := &pb.Result{}
	for _, pack := range swap.GetPacks() {
		s.enter(pack, func(b *blockpb.Block, old *blockpb.Pack) bool {
			moves := old != nil && samePack(old.Id, from[b]) && old.Scheme.Parity <= pack.Scheme.Parity && s.blocks.get(s.rows, b.Sha256).Size == b.Size
			if moves && s.stores.exposes(old.Scheme, pack.Scheme) {
				moves, result.HeldBack = false, true
			}
			return moves
		}, func(old *pb.Pack) bool { return old.RecodableMs != 0 })
		s.noteWeak(pack)
	}
	s.resumeStagedCommit(swap.From...)
	return result
}

// resumeStagedCommit follows work on some packs. If a commit waits for one of them that is progress, and
// whatever is still degraded, the next piece of its check finds again.
func (s step) resumeStagedCommit(packs ...*blockpb.PackId) {
	l := s.header.StagedCommit
	for _, awaited := range l.GetMend() {
		if slices.ContainsFunc(packs, func(id *blockpb.PackId) bool { return samePack(id, awaited) }) {
			l.Mend, l.StalledMs = nil, s.header.LoggedMs
			return
		}
	}
}

// packsOf calls visit with the pack of each of a file's blocks, for as long as that returns true.
func (s step) packsOf(file *pb.File, visit func(*blockpb.Pack) bool) {
	for _, b := range file.GetBlocks() {
		if !visit(s.blocks.pack(s.rows, s.blocks.named(s.rows, b.Sha256).Pack).Pack) {
			return
		}
	}
}

// knownLost reports whether a block of the file is gone for good. A node that is only down may return.
func (s step) knownLost(file *pb.File) (lost bool) {
	if s.stores.anyReplaced || s.header.FaultyPacks > 0 {
		s.packsOf(file, func(pack *blockpb.Pack) bool {
			lost = beyondParity(pack, s.stores.lost)
			return !lost
		})
	}
	return lost
}
