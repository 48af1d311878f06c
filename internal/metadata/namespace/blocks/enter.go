package blocks

import (
	"cmp"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// changeBlock returns a named block's row, to be changed.
func (s *Step) changeBlock(hash []byte) *pb.Block {
	entry := s.known.entry(s.Rows, hash)
	entry.changed = true
	if entry.row != nil {
		return entry.row
	}
	return s.known.Named(s.Rows, hash)
}

// ReferenceBlock counts one more file or hold that names a block.
func (s *Step) ReferenceBlock(hash []byte) { s.changeBlock(hash).References++ }

// Reference does so for each block of a file, which may be nil.
func (s *Step) Reference(file *pb.File) {
	for _, b := range file.GetBlocks() {
		s.ReferenceBlock(b.Sha256)
	}
}

// Release undoes Reference.
func (s *Step) Release(file *pb.File) {
	for _, b := range file.GetBlocks() {
		s.ReleaseBlock(b.Sha256)
	}
}

// ReleaseBlock undoes ReferenceBlock, at the end of the entry.
func (s *Step) ReleaseBlock(hash []byte) { s.known.unread(hash).released++ }

// enter takes in a pack that has passed the gate. take is called for each of its blocks, and says whether it has made the
// block lie there. The pack gets a row only if some block does. If it is copies, it is re-coded later if any of those is recodable.
func (s *Step) enter(pack *blockpb.Pack, take func(i int, offset uint32) (moved, recodable bool)) {
	s.leases.Spend(pack.Id.Lease, uint64(pack.Size), s.Header.LoggedMs)
	s.garbage.Early = appendShards(s.garbage.Early, pack.Id, pack.PassedOver)
	var offset, liveBytes uint32
	queued := false
	for i, b := range pack.Blocks {
		if moved, recodable := take(i, offset); moved {
			liveBytes, queued = liveBytes+b.Size, queued || recodable && pack.Scheme.Data == 1
		}
		offset += b.Size
	}
	if liveBytes == 0 {
		s.garbage.AddEarly(pack)
	} else {
		s.addPack(pack, liveBytes, queued)
	}
}

// point makes a block's row, which it may not have yet, name a place in a new pack.
func (s *Step) point(b *blockpb.Block, pack *blockpb.Pack, offset uint32) {
	entry := s.known.entry(s.Rows, b.Sha256)
	if entry.row != nil {
		entry.row.Asked = uint32(s.askedOf(entry.row))
		s.known.noteMove(b, s.known.vacate(entry), entry.row.Offset, NameOf(pack.Id))
	} else {
		entry.row, entry.room.Size = &entry.room, b.Size
	}
	entry.row.Pack, entry.row.Offset, entry.changed = pack.Id, offset, true
	if len(b.SliceHashes) > 0 {
		entry.row.SliceHashes = b.SliceHashes
	}
}

func comparePacks(a, b *blockpb.PackId) int {
	return cmp.Or(cmp.Compare(a.GetLease(), b.GetLease()), cmp.Compare(a.GetWriter(), b.GetWriter()), cmp.Compare(a.GetNumber(), b.GetNumber()))
}

// SamePack compares two IDs.
func SamePack(a, b *blockpb.PackId) bool { return comparePacks(a, b) == 0 }

// EnterCommit takes in a commit's packs, and notes what it asks of their blocks and of those that it has skipped.
func (s *Step) EnterCommit(commit *pb.Commit) {
	s.enterPacks(commit)
	ask := func(b *blockpb.Block) {
		row := s.changeBlock(b.Sha256)
		s.policy().Ask(row, s.askedOf(row), commit.Protection, b.Size)
	}
	for _, pack := range commit.Packs {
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

// enterPacks takes in those of a commit or a batch. Where the namespace has a block already, the old copy gives way:
// the stores have just verified the new one, while the old may have rotted without anyone knowing.
// Only for a batch's pack does the gate leave an old copy that is stronger and whole, and that stays.
func (s *Step) enterPacks(commit *pb.Commit) {
	auto := s.policy().IsAuto(commit.Protection)
	for _, pack := range commit.Packs {
		s.enter(pack, func(i int, offset uint32) (moved, recodable bool) {
			moved = s.takesOver(pack, pack.Blocks[i])
			if moved {
				recodable = auto || s.staysQueued(pack.Blocks[i], pack)
				s.point(pack.Blocks[i], pack, offset)
			}
			return moved, recodable
		})
	}
}

func (s *Step) takesOver(pack *blockpb.Pack, b *blockpb.Block) bool {
	row := s.known.Get(s.Rows, b.Sha256)
	if row == nil || SamePack(row.Pack, pack.Id) {
		return row == nil
	}
	old := s.known.pack(s.Rows, row.Pack).Pack
	return old == nil || s.stores.Covers(pack.Scheme, old.Scheme) || !s.stores.Whole(old)
}

// Locate returns the row of a named block, and the pack that it lies in.
func (s *Step) Locate(hash []byte) (*pb.Block, *blockpb.Pack) {
	row := s.known.Named(s.Rows, hash)
	return row, s.known.PackOf(s.Rows, row)
}

// packsOf calls visit with the pack of each of a file's blocks, for as long as that returns true.
func (s *Step) packsOf(file *pb.File, visit func(*blockpb.Pack) bool) {
	for _, b := range file.GetBlocks() {
		if _, pack := s.Locate(b.Sha256); !visit(pack) {
			return
		}
	}
}
