package blocks

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// gate decides whether packs may enter the state (rules 2 to 4). It writes nothing. Its result is nil if
// they may, and else names each pack that must be written again. owed says what a pack should be, and if it is not.
func (s *Step) gate(packs []*blockpb.Pack, owed func(*blockpb.Pack) (*block.Scheme, error)) *pb.Result {
	if len(packs) == 0 {
		return nil
	}
	var refused *pb.Result
	defer s.spentBytes.Reset(keptPacks)
	for i, pack := range packs {
		spent := s.spentBytes.Ensure(pack.Id.Lease)
		*spent += uint64(pack.Size)
		scheme, err := owed(pack)
		if err == nil {
			err = s.checkLease(pack.Id, *spent)
		}
		if err == nil {
			err = s.checkReceipts(pack)
		}
		if err == nil {
			continue
		}
		if refused == nil {
			refused = apply.Failed(errs.New(errs.Unavailable, "the bytes were not safely stored: %v; nothing was applied", err))
		}
		refused.Refusals = append(refused.Refusals, &pb.Refusal{Pack: uint32(i), Scheme: scheme.CloneVT()})
	}
	return refused
}

// GateCommit is the gate for a commit's packs, and for the blocks that it did not upload. Those must
// have rows that are as strong as asked, and whole or else held for its transaction (rule 4).
func (s *Step) GateCommit(commit *pb.Commit, holder uint64) *pb.Result {
	if commit.Unconfirmed != nil {
		return apply.Failed(commit.Unconfirmed)
	}
	if refused := s.gateBlocks(commit, holder); refused != nil {
		return refused
	}
	return s.gate(commit.Packs, func(pack *blockpb.Pack) (*block.Scheme, error) {
		return s.checkStrength(pack, commit.Protection, false)
	})
}

// EnterShared takes in a batch's packs, if they pass the gate.
func (s *Step) EnterShared(batch *pb.Batch) {
	switch shared := (&pb.Commit{Packs: batch.GetPacks(), Protection: batch.GetProtection()}); {
	case s.gateShared(shared) != nil:
	case s.Header.Level >= level.Two:
		s.enterPacks(shared) // Only a commit that succeeds asks anything of a block.
	default:
		s.EnterCommit(shared)
	}
	s.unentered = s.leftOut(batch.GetPacks())
}

// gateShared is the gate for a batch's packs.
func (s *Step) gateShared(shared *pb.Commit) *pb.Result {
	if refused := s.gateBlocks(shared, 0); refused != nil {
		return refused
	}
	return s.gate(shared.Packs, func(pack *blockpb.Pack) (*block.Scheme, error) {
		return s.checkStrength(pack, shared.Protection, true)
	})
}

func (s *Step) gateBlocks(commit *pb.Commit, holder uint64) *pb.Result {
	uploaded := &s.uploadedSizes
	defer uploaded.Reset(keptBlocks)
	for _, pack := range commit.Packs {
		for _, b := range pack.Blocks {
			// A row keeps one size. To move it by another would spoil its packs' counts, and later stop every replica.
			size := uploaded.Ensure(block.Hash(b.Sha256))
			if cmp.Or(*size, s.known.Get(s.Rows, b.Sha256).GetSize(), b.Size) != b.Size {
				return apply.Failed(errs.New(errs.Invalid, "block %x has two sizes", b.Sha256))
			}
			*size = b.Size
		}
	}
	for _, change := range commit.Changes {
		if change.Reuse != pb.Reuse_REUSE_HINT {
			if refused := s.gateReuse(change, holder); refused != nil {
				return refused
			}
			continue
		}
		for _, b := range change.Blocks {
			if size := uploaded.Find(block.Hash(b.Sha256)); size != nil && *size == b.Size {
				continue
			}
			row := s.known.Get(s.Rows, b.Sha256)
			held := holder != 0 && row.GetSize() == b.Size && schema.Marked(s.Rows, schema.NumberTextKey(schema.Holds, holder, b.Sha256)) &&
				s.policy().Serves(s.known.pack(s.Rows, row.Pack).facts(), commit.Protection, b.Size)
			if s.unentered[block.Hash(b.Sha256)] || !held && !s.known.reusable(s.Rows, s.Header, s.stores, b, commit.Protection) && !LostAtSource(s.Header, row, b) {
				err := errs.New(errs.Unavailable, "%q has a block that was not uploaded, and that the namespace cannot vouch for; nothing was applied", change.Change.Path)
				err.SendBytes = true
				return apply.Failed(err)
			}
		}
	}
	return nil
}

// reusable reports whether a block has a row that can stand in for an upload.
func (known *Cache) reusable(rows *tables.Reader, h *pb.Header, stores *Stores, b *blockpb.Block, choice string) bool {
	row := known.Get(rows, b.Sha256)
	if row.GetSize() != b.GetSize() || row == nil {
		return false
	}
	pack := known.pack(rows, row.Pack)
	return stores.Policy(h).Serves(pack.facts(), choice, b.Size) && stores.Whole(pack.Pack)
}

// checkLease goes by the lease in the shards' own names, since that is the one that rule 5 erases by.
func (s *Step) checkLease(id *blockpb.PackId, spentBytes uint64) error {
	lease := s.leases.Open[id.Lease]
	switch {
	case lease == nil || lease.Transaction != nil:
		return errors.New("their lease has ended")
	case spentBytes > leases.StagedBytes(lease):
		return errors.New("they exceed their lease's budget")
	case schema.Marked(s.Rows, s.known.packKey(NameOf(id))):
		return errors.New("a pack's name has been used before")
	}
	return nil
}

// CheckPacks makes sure that packs are well formed, and are distinct.
func (s *Step) CheckPacks(packs []*blockpb.Pack) error {
	if len(packs) == 0 {
		return nil
	}
	defer s.packsSeen.Reset(keptPacks)
	for _, pack := range packs {
		seen := s.packsSeen.Ensure(NameOf(pack.GetId()))
		if *seen || !wellFormed(pack) || pack.Size > s.Header.Settings.GetBlockSize() {
			return errs.New(errs.Invalid, "malformed pack")
		}
		*seen = true
	}
	return nil
}

func wellFormed(pack *blockpb.Pack) bool {
	if pack.GetId() == nil || !block.ValidScheme(pack.Scheme) || slices.ContainsFunc(pack.Blocks, Malformed) {
		return false
	}
	size := uint64(0)
	for _, b := range pack.Blocks {
		size += uint64(b.Size)
	}
	fresh := !slices.ContainsFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.GetReplacement() != nil || shard.GetFaulty() })
	return fresh && wellNamed(pack.Id, pack.Shards) && size > 0 && size == uint64(pack.Size)
}

// wellNamed reports whether each shard has a name of its own, which leads back to the ID. A shard whose name led to
// another would be judged to have no row, and erased (rule 5).
func wellNamed(id *blockpb.PackId, shards []*blockpb.Shard) bool {
	var sent [block.MaxSends]bool
	for _, shard := range shards {
		if shard.GetSend() >= block.MaxSends || sent[shard.GetSend()] {
			return false
		}
		sent[shard.GetSend()] = true
	}
	return id.GetNumber() <= math.MaxUint64/block.MaxSends
}

// Malformed reports whether a block lacks its hash or its size.
func Malformed(b *blockpb.Block) bool { return len(b.GetSha256()) != sha256.Size || b.GetSize() == 0 }

// ExpectPacks names the rows that packs will need on their way in.
func (s *Step) ExpectPacks(packs []*blockpb.Pack) {
	for _, pack := range packs {
		layout, _ := s.known.layoutOf(pack)
		s.Rows.Expect(layout)
		s.Rows.Expect(s.known.packKey(NameOf(pack.Id)))
	}
}

// gateReuse is the gate for a put whose blocks another file has.
func (s *Step) gateReuse(change *pb.Change, holder uint64) *pb.Result {
	gone := func(b *blockpb.Block) bool { return s.known.Get(s.Rows, b.Sha256).GetSize() != b.Size }
	degraded := func(b *blockpb.Block) bool {
		return !s.stores.Whole(ReadPack(s.Rows, s.known.Get(s.Rows, b.Sha256).Pack).Pack)
	}
	file := &pb.File{Blocks: change.Blocks}
	switch path := change.Change.Path; {
	case slices.ContainsFunc(change.Blocks, gone):
		err := errs.New(errs.Unavailable, "the source of %q is gone; nothing was applied", path)
		err.SendBytes = true
		return apply.Failed(err)
	case s.KnownLost(file) && !s.MayBeSpared(file):
		return apply.Failed(s.ErrLost(file, "the source of %q", path, false))
	case s.KnownLost(file) && !s.AsksLater(holder):
		return apply.Failed(ErrStranded("the source of %q", path))
	case change.Reuse == pb.Reuse_REUSE_STAGED && holder == 0 && slices.ContainsFunc(change.Blocks, degraded):
		// Only a transaction can wait for its packs to be mended, and this answer has the gateway make one.
		return &pb.Result{TooLarge: true, Error: errs.New(errs.Unavailable, "%q has to be mended first; nothing was applied", path)}
	}
	return nil
}

// leftOut returns the blocks that came in some packs, and lie in none of them.
func (s *Step) leftOut(packs []*blockpb.Pack) (blocks map[block.Hash]bool) {
	for _, pack := range packs {
		for _, b := range pack.Blocks {
			at := s.known.Get(s.Rows, b.Sha256).GetPack()
			if at != nil && !slices.ContainsFunc(packs, func(each *blockpb.Pack) bool { return SamePack(each.Id, at) }) {
				if blocks == nil {
					blocks = map[block.Hash]bool{}
				}
				blocks[block.Hash(b.Sha256)] = true
			}
		}
	}
	return blocks
}
