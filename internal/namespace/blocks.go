package namespace

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/block"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// blockRows holds the block rows that one entry touches, so that each is read and written once, and
// so that a block which loses its last reference and gains another in the same entry stays.
type blockRows map[block.Hash]*blockRow

type blockRow struct {
	// row, once it has been read, is nil for a block that the namespace does not have.
	row           *pb.Block
	read, changed bool
	// released references are taken off at the entry's end, so that their rows can be read in order.
	released uint64
}

func (known blockRows) unread(hash []byte) *blockRow {
	if known[block.Hash(hash)] == nil {
		known[block.Hash(hash)] = &blockRow{}
	}
	return known[block.Hash(hash)]
}

func (known blockRows) entry(rows *tables.Reader, hash []byte) *blockRow {
	entry := known.unread(hash)
	if !entry.read {
		entry.row, entry.read = &pb.Block{}, true
		if !rows.Get(textKey(tableBlocks, hash), entry.row) {
			entry.row = nil
		}
	}
	return entry
}

// readAll reads the rows of those blocks that have not been read yet.
func (known blockRows) readAll(rows *tables.Reader, hashes []block.Hash) {
	var unread []*blockRow
	var keys [][]byte
	for _, hash := range hashes {
		if entry := known[hash]; !entry.read {
			unread, keys = append(unread, entry), append(keys, textKey(tableBlocks, hash[:]))
		}
	}
	for i, row := range tables.GetEach[pb.Block](rows, keys) {
		unread[i].row, unread[i].read = row, true
	}
}

func (known blockRows) get(rows *tables.Reader, hash []byte) *pb.Block {
	return known.entry(rows, hash).row
}

// named returns the row of a block that something names, and so must have one.
func (known blockRows) named(rows *tables.Reader, hash []byte) *pb.Block {
	row := known.get(rows, hash)
	if row == nil {
		rows.Fail(fmt.Errorf("block %x is named and has no row", hash))
		return &pb.Block{}
	}
	return row
}

// changeBlock returns a named block's row, to be changed.
func (s step) changeBlock(hash []byte) *pb.Block {
	s.blocks.entry(s.rows, hash).changed = true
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

// saveBlocks ends an entry. A block that nothing names loses its row here, and nowhere else.
func (s step) saveBlocks() {
	hashes := slices.SortedFunc(maps.Keys(s.blocks), func(a, b block.Hash) int { return bytes.Compare(a[:], b[:]) })
	s.blocks.readAll(s.rows, hashes)
	var dead []*pb.Block
	for _, hash := range hashes {
		entry := s.blocks[hash]
		if entry.released > 0 {
			row := s.changeBlock(hash[:])
			if row.References < entry.released {
				s.rows.Fail(fmt.Errorf("block %x is released more often than it was named", hash))
			}
			row.References -= entry.released
		}
		switch {
		case !entry.changed || entry.row == nil:
		case entry.row.References > 0:
			s.batch.Put(textKey(tableBlocks, hash[:]), entry.row)
		default:
			s.batch.Delete(textKey(tableBlocks, hash[:]))
			dead = append(dead, entry.row)
		}
	}
	s.vacateAll(dead)
}

// vacateAll takes dead blocks out of their packs. Blocks that were written together tend to die together, and their
// pack is then changed once.
func (s step) vacateAll(dead []*pb.Block) {
	slices.SortFunc(dead, func(a, b *pb.Block) int { return comparePacks(a.Pack, b.Pack) })
	var keys [][]byte
	var deadBytes []uint32
	for i, row := range dead {
		if i == 0 || !samePack(row.Pack, dead[i-1].Pack) {
			keys, deadBytes = append(keys, packKey(row.Pack)), append(deadBytes, 0)
		}
		deadBytes[len(keys)-1] += row.Size
	}
	for i, row := range tables.GetEach[pb.Pack](s.rows, keys) {
		if row == nil {
			s.rows.Fail(fmt.Errorf("pack %v is named by a block and has no row", packOfKey(keys[i])))
			return
		}
		s.vacate(row, deadBytes[i])
	}
}

// readPack returns the row of a pack that some block points to, and so must have one.
func readPack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	row := &pb.Pack{}
	if !rows.Get(packKey(id), row) {
		rows.Fail(fmt.Errorf("pack %v is named by a block and has no row", id))
	}
	return row
}

func rawBytes(pack *blockpb.Pack) uint64 {
	return uint64(block.ShardBytes(pack.Scheme, int(pack.Size)) * len(pack.Shards))
}

// enter takes in a pack that has passed the gate. moves says whether a block's row is to point to it
// from now on, given the pack that it points to, if any. The pack gets a row only if some block does.
// If it is copies, it is re-coded later if auto says so of any of those blocks.
func (s step) enter(pack *blockpb.Pack, moves func(b *blockpb.Block, old *blockpb.Pack) bool, auto func(old *pb.Pack) bool) {
	s.spend(pack.Id.Lease, uint64(pack.Size))
	var offset, liveBytes uint32
	recodable := false
	for _, b := range pack.Blocks {
		entry, old := s.blocks.entry(s.rows, b.Sha256), (*pb.Pack)(nil)
		here := entry.row != nil && samePack(entry.row.Pack, pack.Id)
		if entry.row != nil && !here {
			old = readPack(s.rows, entry.row.Pack)
		}
		if !here && moves(b, old.GetPack()) {
			recodable = recodable || pack.Scheme.Data == 1 && auto(old)
			if old != nil {
				s.vacate(old, b.Size)
			} else {
				entry.row = &pb.Block{Size: b.Size}
			}
			entry.row.Pack, entry.row.Offset, entry.changed = pack.Id, offset, true
			liveBytes += b.Size
		}
		offset += b.Size
	}
	if liveBytes == 0 {
		return
	}
	layout := &blockpb.Pack{Id: pack.Id, Scheme: pack.Scheme, Size: pack.Size, Shards: pack.Shards}
	s.batch.Put(contentsKey(pack.Id), &pb.Contents{Blocks: pack.Blocks})
	row := &pb.Pack{Pack: layout, LiveBytes: liveBytes}
	if recodable {
		row.RecodableMs = s.header.LoggedMs + 1
		s.batch.Put(recodableKey(row), &pb.Mark{})
		s.header.RecodableBytes += uint64(liveBytes)
		s.header.RecodablePackBytes += uint64(pack.Size)
	}
	s.putPack(row)
	s.header.StoredBytes += uint64(liveBytes)
	s.header.PackBytes += uint64(pack.Size)
	s.header.RawBytes += rawBytes(pack)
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

func (s step) putPack(row *pb.Pack) {
	s.batch.Put(packKey(row.Pack.Id), row)
	if row.LiveBytes < row.Pack.Size {
		s.batch.Put(sparseKey(row), &pb.Mark{})
	}
}

// vacate notes that some blocks no longer lie in a pack. A pack with no block loses its row.
func (s step) vacate(row *pb.Pack, blockBytes uint32) {
	pack := row.Pack
	if pack == nil || blockBytes > row.LiveBytes {
		s.rows.Fail(fmt.Errorf("pack %v loses more than it had", pack.GetId()))
		return
	}
	if row.LiveBytes < pack.Size {
		s.batch.Delete(sparseKey(row))
	}
	s.header.StoredBytes -= uint64(blockBytes)
	if row.RecodableMs != 0 {
		s.header.RecodableBytes -= uint64(blockBytes)
	}
	if row.LiveBytes -= blockBytes; row.LiveBytes > 0 {
		s.putPack(row)
		return
	}
	s.batch.Delete(packKey(pack.Id))
	s.batch.Delete(contentsKey(pack.Id))
	s.header.PackBytes -= uint64(pack.Size)
	s.header.RawBytes -= rawBytes(pack)
	if row.RecodableMs != 0 {
		s.batch.Delete(recodableKey(row))
		s.header.RecodablePackBytes -= uint64(pack.Size)
	}
	s.unname(pack.Id, pack.Shards, nil)
}

// enterCommit takes in a commit's packs. Where the namespace has a block already, the old copy gives way
// unless it is both stronger and whole: the new one has just been receipted, while the old may have
// rotted without anyone knowing.
func (s step) enterCommit(commit *pb.Commit) {
	ask := func(b *blockpb.Block) {
		row := s.changeBlock(b.Sha256)
		row.ParityAsked = max(row.ParityAsked, block.SchemeFor(s.header.Settings, commit.Protection, int(b.Size)).GetParity())
	}
	auto := cmp.Or(commit.Protection, s.header.Settings.GetProtection()) == block.Auto
	for _, pack := range commit.Packs {
		s.enter(pack, func(_ *blockpb.Block, old *blockpb.Pack) bool {
			return old.GetScheme().GetParity() <= pack.Scheme.Parity || !s.stores.whole(old)
		}, func(*pb.Pack) bool { return auto })
		for _, b := range pack.Blocks {
			ask(b)
		}
	}
	for _, change := range commit.Changes {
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
	for _, pack := range swap.GetPacks() {
		s.enter(pack, func(b *blockpb.Block, old *blockpb.Pack) bool {
			return old != nil && samePack(old.Id, from[b]) && old.Scheme.Parity <= pack.Scheme.Parity &&
				s.blocks.get(s.rows, b.Sha256).Size == b.Size && !s.stores.exposes(old.Scheme, pack.Scheme)
		}, func(old *pb.Pack) bool { return old.RecodableMs != 0 })
	}
	s.resumeLanding(swap.From...)
	return &pb.Result{}
}

// resumeLanding follows work on some packs. If a commit waits for one of them that is progress, and
// whatever is still degraded, the next piece of its check finds again.
func (s step) resumeLanding(packs ...*blockpb.PackId) {
	l := s.header.Landing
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
		if !visit(readPack(s.rows, s.blocks.named(s.rows, b.Sha256).Pack).Pack) {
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
