package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// commitBatch runs many clients' commits in order, each seeing those before it.
//
// Their packs enter first, and each commit then finds its blocks as it would any that the namespace has (rule 4). A block
// that no commit came to name loses its row when the entry ends. If its own copy of a block has not entered, a commit
// is told to send its bytes, which records no outcome.
func (s step) commitBatch(batch *pb.Batch) *pb.Result {
	if err := s.checkPacks(batch.GetPacks()); err != nil {
		return apply.Failed(err)
	}
	s.expectRows(batch)
	room := s.Budget()
	room.Extend(piecesPerEntry - 1)
	switch shared := (&pb.Commit{Packs: batch.GetPacks(), Protection: batch.GetProtection()}); {
	case s.gateShared(shared) != nil:
	case s.Header.Level >= level.Two:
		s.enterPacks(shared) // Only a commit that succeeds asks anything of a block.
	default:
		s.enterCommit(shared)
	}
	s.unentered = s.leftOut(batch.GetPacks())
	result := s.newBatchResult(len(batch.GetCommands()))
	for i, command := range batch.GetCommands() {
		if i > 0 && room.Spent() {
			break
		}
		s.addResult(result, s.commitMember(command))
	}
	return result
}

func (s step) commitMember(command *pb.Command) *pb.Result {
	commit := command.GetCommit()
	if command.Request == nil || commit == nil {
		return apply.Failed(errs.New(errs.Invalid, "a batch holds only commits with request IDs"))
	}
	if commit.Transaction != "" || slices.ContainsFunc(commit.Changes, readsHistory) {
		s.saveHistory()
	}
	return s.once(command)
}

// leftOut returns the blocks that came in some packs, and lie in none of them.
func (s step) leftOut(packs []*blockpb.Pack) (blocks map[block.Hash]bool) {
	for _, pack := range packs {
		for _, b := range pack.Blocks {
			at := s.blocks.get(s.Rows, b.Sha256).GetPack()
			if at != nil && !slices.ContainsFunc(packs, func(each *blockpb.Pack) bool { return samePack(each.Id, at) }) {
				if blocks == nil {
					blocks = map[block.Hash]bool{}
				}
				blocks[block.Hash(b.Sha256)] = true
			}
		}
	}
	return blocks
}

func readsHistory(c *pb.Change) bool {
	return recursive(c) || sourceRef(c.GetChange()) != ""
}

func recursive(c *pb.Change) bool { return c.GetChange().GetRecursive() }
