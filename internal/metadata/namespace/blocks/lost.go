package blocks

import (
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// losses tells which files cannot be read, in one view of the rows.
type losses struct {
	rows   *tables.Reader
	stores Stores
	known  Cache
	// fallenBack has the hashes of the blocks of which a previous copy is left.
	fallenBack map[string]bool
}

// FindLosses takes the unmarked nodes to be down. It is nil if no pack is in need, or with lookFirst if the layouts show none to be lost.
func FindLosses(rows *tables.Reader, h *pb.Header, unmarked []uint32, lookFirst bool) *losses {
	l, news := &losses{rows: rows, stores: LoadStores(rows), fallenBack: map[string]bool{}}, false
	for _, node := range unmarked {
		if store := l.stores.ByNode[node]; store.GetLayouts() > 0 {
			store.Down, news = true, true
		}
	}
	if !news && !MayHaveLosses(h) {
		return nil
	}
	l.stores.count()
	if lookFirst && !anyLost(rows, &l.stores) {
		return nil
	}
	for _, place := range PreviousCopyPlaces(rows, func([]byte) bool { return true }) {
		if !BeyondParity(place.Pack, l.stores.lost) {
			l.fallenBack[string(place.Block.Sha256)] = true
		}
	}
	return l
}

// MayHaveLosses is false while every pack has all its shards, as far as the log knows.
func MayHaveLosses(h *pb.Header) bool { return h.MendedIndex != h.TroubleIndex || h.FaultyPacks > 0 }

// Of reports whether a file cannot be read now, and whether it never can again.
func (l *losses) Of(file *pb.File) (lost, gone bool) {
	for _, b := range file.GetBlocks() {
		pack := ReadPack(l.rows, l.known.Named(l.rows, b.Sha256).Pack).Pack
		lost = lost || BeyondParity(pack, l.stores.missing)
		gone = gone || BeyondParity(pack, l.stores.lost) && !l.fallenBack[string(b.Sha256)]
	}
	return lost, gone
}

// anyLost spares an upload the way through all files, while packs are only degraded.
func anyLost(rows *tables.Reader, stores *Stores) bool {
	for l := range layouts(rows, nil) {
		if BeyondParity(&l.sample, stores.missing) {
			return true
		}
	}
	return false
}

// KnownLost reports whether a block of the file is gone for good. A node that is only down may return.
func (s *Step) KnownLost(file *pb.File) (lost bool) {
	if s.stores.anyReplaced || s.Header.FaultyPacks > 0 {
		s.packsOf(file, func(pack *blockpb.Pack) bool {
			lost = BeyondParity(pack, s.stores.lost)
			return !lost
		})
	}
	return lost
}

// MayBeSpared reports whether a file that is KnownLost shares each of its lost packs with other bytes. Faults are recorded by the shard, so
// the rows cannot say whose bytes have rotted. Only a reading can, and the log then calls the file damaged on that alone.
func (s *Step) MayBeSpared(file *pb.File) bool {
	return s.Header.Level >= level.Three && !slices.ContainsFunc(file.Blocks, func(b *blockpb.Block) bool {
		row, pack := s.Locate(b.Sha256)
		return row.Size == pack.Size && BeyondParity(pack, s.stores.lost)
	})
}

// AsksLater reports whether a lease, which may be 0, is that of an implicit transaction. The stores are not asked about its copies until its commit.
func (s *Step) AsksLater(lease uint64) bool {
	return s.leases.Open[lease].GetTransaction().GetKind() == pb.Transaction_KIND_IMPLICIT
}

// ErrStranded refuses a file that may still read, though its pack is lost. Repair moves it to a new pack if it does.
func ErrStranded(subject, path string) *errs.Error {
	return errs.New(errs.Unavailable, subject+" has first to be moved away from damaged bytes that lie beside it; nothing was applied", path)
}

// ErrLost refuses a file that is KnownLost. It is not damaged if previous copies have all that it has lost, since the leader moves
// that again. If their stores have been asked about the commit, those know more than the rows.
func (s *Step) ErrLost(file *pb.File, subject, path string, previousCopiesAsked bool) *errs.Error {
	damaged := errs.New(errs.Damaged, subject+" has lost more than its protection covers; nothing was applied", path)
	if previousCopiesAsked || s.LoggedBefore(apply.Format4) || s.Header.PreviousCopies == 0 {
		return damaged
	}
	lost := map[string]bool{}
	for _, b := range file.Blocks {
		if s.KnownLost(&pb.File{Blocks: []*blockpb.Block{b}}) {
			lost[string(b.Sha256)] = true
		}
	}
	for _, place := range PreviousCopyPlaces(s.Rows, func(hash []byte) bool { return lost[string(hash)] }) {
		if !BeyondParity(place.Pack, s.stores.lost) {
			delete(lost, string(place.Block.Sha256))
		}
	}
	if len(lost) > 0 {
		return damaged
	}
	return errs.New(errs.Unavailable, subject+" has first to be mended from an older copy; nothing was applied", path)
}

// neverStored knows such a pack by its number, since a writer counts from 1.
func neverStored(h *pb.Header, id *blockpb.PackId) bool {
	return h.Mirror != nil && id.GetNumber() == 0
}

// LostAtSource takes a block's row, which may be nil.
func LostAtSource(h *pb.Header, row *pb.Block, b *blockpb.Block) bool {
	return row != nil && neverStored(h, row.Pack) && row.Size == b.Size
}

// AddLost gives a block that has no row a pack of missing shards. Each of an entry's blocks needs a `writer` of its own.
func (s *Step) AddLost(b *blockpb.Block, writer uint64, shards []*blockpb.Shard) {
	if s.known.Get(s.Rows, b.Sha256) != nil {
		return
	}
	// This entry opens no lease, so no shard has a name with its index.
	pack := &blockpb.Pack{
		Id: &blockpb.PackId{Lease: s.Index, Writer: writer}, Scheme: &block.Scheme{Data: 1, Parity: uint32(len(shards) - 1)},
		Size: b.Size, Shards: shards, Blocks: []*blockpb.Block{b},
	}
	s.point(b, pack, 0)
	s.addPack(pack, b.Size, false)
	s.Header.FaultyPacks++
}

// MissingCopies returns as many as the settings ask, if there are stores enough, so that the pack is not also taken for a weak one.
func (s *Step) MissingCopies() (shards []*blockpb.Shard) {
	copies := 1 + int(s.policy().MostParity())
	for _, node := range slices.Sorted(maps.Keys(s.stores.ByNode)) {
		if store := s.stores.ByNode[node]; staying(store) && !store.Down && len(shards) < copies {
			shards = append(shards, &blockpb.Shard{Node: node, Incarnation: store.Incarnation, Send: uint32(len(shards)), Faulty: true})
		}
	}
	return shards
}
