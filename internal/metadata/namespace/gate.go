package namespace

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// gate decides whether packs may enter the state (rules 2 to 4). It writes nothing. Its result is nil if
// they may, and else names each pack that must be written again. owed says what a pack should be, and if it is not.
func (s step) gate(packs []*blockpb.Pack, owed func(*blockpb.Pack) (*block.Scheme, error)) *pb.Result {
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

// gateCommit is the gate for a commit's packs, and for the blocks that it did not upload. Those must
// have rows that are as strong as asked, and whole or else held for its transaction (rule 4).
func (s step) gateCommit(commit *pb.Commit, holder uint64) *pb.Result {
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

// gateShared is the gate for a batch's packs.
func (s step) gateShared(shared *pb.Commit) *pb.Result {
	if refused := s.gateBlocks(shared, 0); refused != nil {
		return refused
	}
	return s.gate(shared.Packs, func(pack *blockpb.Pack) (*block.Scheme, error) {
		return s.checkStrength(pack, shared.Protection, true)
	})
}

func (s step) gateBlocks(commit *pb.Commit, holder uint64) *pb.Result {
	uploaded := &s.uploadedSizes
	defer uploaded.Reset(keptBlocks)
	for _, pack := range commit.Packs {
		for _, b := range pack.Blocks {
			// A row keeps one size. To move it by another would spoil its packs' counts, and later stop every replica.
			size := uploaded.Ensure(block.Hash(b.Sha256))
			if cmp.Or(*size, s.blocks.get(s.Rows, b.Sha256).GetSize(), b.Size) != b.Size {
				return apply.Failed(errs.New(errs.Invalid, "block %x has two sizes", b.Sha256))
			}
			*size = b.Size
		}
	}
	for _, change := range commit.Changes {
		if change.Reuse != pb.Reuse_REUSE_HINT {
			if refused := s.gateReuse(change, holder != 0); refused != nil {
				return refused
			}
			continue
		}
		for _, b := range change.Blocks {
			if size := uploaded.Find(block.Hash(b.Sha256)); size != nil && *size == b.Size {
				continue
			}
			row := s.blocks.get(s.Rows, b.Sha256)
			held := holder != 0 && row.GetSize() == b.Size && schema.Marked(s.Rows, schema.NumberTextKey(schema.Holds, holder, b.Sha256)) &&
				s.policy().Serves(s.blocks.pack(s.Rows, row.Pack).facts(), commit.Protection, b.Size)
			if s.unentered[block.Hash(b.Sha256)] || !held && !s.blocks.reusable(s.Rows, s.Header, &s.stores, b, commit.Protection) && !lostAtSource(s.Header, row, b) {
				err := errs.New(errs.Unavailable, "%q has a block that was not uploaded, and that the namespace cannot vouch for; nothing was applied", change.Change.Path)
				err.SendBytes = true
				return apply.Failed(err)
			}
		}
	}
	return nil
}

// reusable reports whether a block has a row that can stand in for an upload.
func (known *blockRows) reusable(rows *tables.Reader, h *pb.Header, stores *stores, b *blockpb.Block, choice string) bool {
	row := known.get(rows, b.Sha256)
	if row.GetSize() != b.GetSize() || row == nil {
		return false
	}
	pack := known.pack(rows, row.Pack)
	return stores.policy(h).Serves(pack.facts(), choice, b.Size) && stores.whole(pack.Pack)
}

// checkLease goes by the lease in the shards' own names, since that is the one that rule 5 erases by.
func (s step) checkLease(id *blockpb.PackId, spentBytes uint64) error {
	lease := s.leases.Open[id.Lease]
	switch {
	case lease == nil || lease.Transaction != nil:
		return errors.New("their lease has ended")
	case spentBytes > leases.StagedBytes(lease):
		return errors.New("they exceed their lease's budget")
	case schema.Marked(s.Rows, s.blocks.packKey(nameOf(id))):
		return errors.New("a pack's name has been used before")
	}
	return nil
}

// checkPacks makes sure that packs are well formed, and are distinct.
func (s step) checkPacks(packs []*blockpb.Pack) error {
	if len(packs) == 0 {
		return nil
	}
	defer s.packsSeen.Reset(keptPacks)
	for _, pack := range packs {
		seen := s.packsSeen.Ensure(nameOf(pack.GetId()))
		if *seen || !wellFormed(pack) || pack.Size > s.Header.Settings.GetBlockSize() {
			return errs.New(errs.Invalid, "malformed pack")
		}
		*seen = true
	}
	return nil
}

func wellFormed(pack *blockpb.Pack) bool {
	if pack.GetId() == nil || !block.ValidScheme(pack.Scheme) || slices.ContainsFunc(pack.Blocks, malformed) {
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

func malformed(b *blockpb.Block) bool { return len(b.GetSha256()) != sha256.Size || b.GetSize() == 0 }
