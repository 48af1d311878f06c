package namespace

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A job may repeat in a mirror the merge or the deletion that it asked of the source. So the outcomes of branches come too
// (branch_names.go).

// listEnded pages through the transaction outcomes. A name's own comes before its former ones.
func (q query) listEnded(from string) *varvepb.EndedBranches {
	page, outcomes := &varvepb.EndedBranches{}, q.rows.ScanPrefix(schema.TableKey(schema.TransactionOutcomes))
	defer outcomes.Close()
	for outcomes.Seek(schema.TextKey(schema.TransactionOutcomes, from)); outcomes.Valid(); outcomes.Next() {
		key, outcome := string(outcomes.Key()[1:]), &pb.TransactionOutcome{}
		if key != from && (len(page.Listed) == schema.MaxPieceChanges || schema.PageIsSpent(q.rows)) {
			page.Next = key
			break
		}
		name, id, _ := strings.Cut(key, "#")
		outcomes.Read(outcome)
		if names.IsName(name) && !hasEnded(outcome) && outcome.Lease == 0 {
			outcome = q.outcomeBySourcesID(name, id, outcome.BranchId)
		}
		if !mayRest(name) || !hasEnded(outcome) {
			continue
		}
		ended := &varvepb.EndedBranch{Name: name, BranchId: outcome.BranchId, Version: outcome.Version, RestMs: schema.Less(outcome.RestsUntilMs, q.header.LoggedMs)}
		switch id {
		case "":
			ended.Role = varvepb.EndedBranch_LAST
		case "0":
			ended.Role = varvepb.EndedBranch_PREVIOUS
		}
		if outcome.RestsUntilMs == 0 {
			ended.RestMs = branchRestMs // It ended at level 0, perhaps just now.
		}
		page.Listed = append(page.Listed, ended)
	}
	return page
}

// outcomeBySourcesID returns that of a branch which a source knew by another ID, under that ID.
func (q query) outcomeBySourcesID(name, given string, own uint64) *pb.TransactionOutcome {
	outcome := &pb.TransactionOutcome{}
	q.rows.Get(schema.TextKey(schema.TransactionOutcomes, name), outcome)
	if outcome.BranchId != own {
		outcome = &pb.TransactionOutcome{}
		q.rows.Get(formerOutcomeKey(name, own), outcome)
	}
	outcome.BranchId, _ = strconv.ParseUint(given, 10, 64) // The key was made of a number.
	return outcome
}

func mayRest(name string) bool { return names.IsName(name) || name == names.AnyBranch }

func hasEnded(outcome *pb.TransactionOutcome) bool {
	return outcome.Version != 0 || outcome.Error != nil
}

// importEnded may be given a page twice.
func (s step) importEnded(listed []*varvepb.EndedBranch) *pb.Result {
	if len(listed) > schema.MaxPieceChanges || slices.ContainsFunc(listed, func(e *varvepb.EndedBranch) bool { return !mayRest(e.GetName()) }) {
		return apply.Failed(errs.New(errs.Invalid, "import at most %d branches that have ended, each with its name", schema.MaxPieceChanges))
	}
	for _, ended := range listed {
		if !schema.Marked(s.Rows, schema.TextKey(schema.Snapshots, ended.Name)) { // A source that was recovered may have given the name again.
			s.importTransactionOutcome(ended)
		}
	}
	return apply.Succeeded(s.Header.Head)
}

func (s step) importTransactionOutcome(ended *varvepb.EndedBranch) {
	name, open := ended.Name, s.leaseOf(ended.Name)
	if known := (&pb.TransactionOutcome{}); open != 0 && ended.BranchId != 0 && s.Rows.Get(formerOutcomeKey(name, ended.BranchId), known) && !hasEnded(known) && known.BranchId == open {
		if ended.Version == 0 || ended.Version > s.Header.Head {
			return // It has ended since it was brought, and the finish says whether it stays.
		}
		s.discard(s.leases.Open[open], nil)
		open = 0
	}
	outcome := &pb.TransactionOutcome{BranchId: ended.BranchId, Version: ended.Version, RestsUntilMs: max(1, s.Header.LoggedMs+min(ended.RestMs, branchRestMs))}
	if ended.Version == 0 || ended.Version > s.Header.Head {
		outcome.Version, outcome.Error = 0, errNotBrought()
	}
	if name == names.AnyBranch {
		s.Batch.Put(previousOutcomeKey(name), outcome)
		if ended.RestMs > branchRestMs { // A source that only passes it on gives what is left of the day.
			s.Batch.Put(untoldKey(), &pb.TransactionOutcome{})
		}
		return
	}
	if outcome.BranchId != 0 {
		s.Batch.Put(formerOutcomeKey(name, outcome.BranchId), outcome)
	}
	if ended.Role == varvepb.EndedBranch_FORMER {
		return
	}
	key, last, previous := schema.TextKey(schema.TransactionOutcomes, name), &pb.TransactionOutcome{}, &pb.TransactionOutcome{}
	isLater := !s.Rows.Get(key, last) || ended.RestMs > 0 && last.RestsUntilMs < outcome.RestsUntilMs
	if open == 0 && (ended.Role == varvepb.EndedBranch_LAST || isLater) {
		s.Batch.Put(key, outcome)
		return
	}
	s.Rows.Get(previousOutcomeKey(name), previous)
	if previous.RestsUntilMs <= outcome.RestsUntilMs {
		s.Batch.Put(previousOutcomeKey(name), outcome)
	}
}

func errNotBrought() *errs.Error {
	return errs.New(errs.NotFound, "it ended at the mirror's source, and nothing that it wrote was applied here")
}

// doubtOfSource is for the commit of a transaction that never was here. If its key has come from a source, it may have committed there.
func (s step) doubtOfSource(commit *pb.CommitTransaction) error {
	ref, key, used := commit.GetTransaction(), commit.GetOptions().GetIdempotencyKey(), &pb.Key{}
	if s.Header.EraOffset == 0 || s.Header.Level < level.Two || key == "" || !names.IsTransaction(ref) || numberOfRef(s.Header, ref) != 0 ||
		!s.Rows.Get(requests.KeyByDigest(key), used) {
		return nil
	}
	return errs.New(errs.Unknown, "%s did not begin here, and the idempotency key %q made version %d at the mirror's source; if that was this transaction, it is done",
		ref, key, used.Version)
}
