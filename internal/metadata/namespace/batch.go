package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// commitBatch runs many clients' commits in order, each seeing those before it.
//
// Their packs enter first, and each commit then finds its blocks as it would any that the namespace has (rule 4). A block
// that no commit came to name loses its row when the entry ends. If its own copy of a block has not entered, a commit
// is told to send its bytes, which records no outcome.
func (s step) commitBatch(batch *pb.Batch) *pb.Result {
	if err := s.blocks.CheckPacks(batch.GetPacks()); err != nil {
		return apply.Failed(err)
	}
	s.expectRows(batch)
	room := s.Budget()
	room.Extend(piecesPerEntry - 1)
	s.blocks.EnterShared(batch)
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
		s.tree.SaveHistory()
	}
	return s.once(command)
}

// holdShared counts a batched write's part of the batch's packs as its transaction's staged bytes. Else small writes would go beyond the cap.
func (s step) holdShared(lease *pb.Lease, commit *pb.Commit) {
	shared := s.decoded.command.GetBatch().GetPacks()
	if len(shared) == 0 || lease.Transaction.Branch || s.Header.Level < level.Three {
		return
	}
	lease.BudgetBytes += s.blocks.SharedBytes(commit, shared)
	s.leases.Retotal(lease.Id)
}

func readsHistory(c *pb.Change) bool {
	return recursive(c) || sourceRef(c.GetChange()) != ""
}

func recursive(c *pb.Change) bool { return c.GetChange().GetRecursive() }
