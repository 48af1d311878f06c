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

// A job may repeat in a mirror the merge or the deletion that it asked of the source. So the fates of branches come too (branch_names.go).

// listEnded pages through the fates. A name's own comes before its former ones.
func (q query) listEnded(from string) *varvepb.EndedBranches {
	page, fates := &varvepb.EndedBranches{}, q.rows.ScanPrefix(schema.TableKey(schema.Fates))
	defer fates.Close()
	for fates.Seek(schema.TextKey(schema.Fates, from)); fates.Valid(); fates.Next() {
		key, fate := string(fates.Key()[1:]), &pb.Fate{}
		if key != from && (len(page.Listed) == schema.MaxPieceChanges || schema.PageIsSpent(q.rows)) {
			page.Next = key
			break
		}
		name, id, _ := strings.Cut(key, "#")
		fates.Read(fate)
		if names.IsName(name) && !hasEnded(fate) && fate.Lease == 0 {
			fate = q.fateBySourcesID(name, id, fate.BranchId)
		}
		if !mayRest(name) || !hasEnded(fate) {
			continue
		}
		ended := &varvepb.EndedBranch{Name: name, BranchId: fate.BranchId, Version: fate.Version, RestMs: schema.Less(fate.RestsUntilMs, q.header.LoggedMs)}
		switch id {
		case "":
			ended.Role = varvepb.EndedBranch_LAST
		case "0":
			ended.Role = varvepb.EndedBranch_PREVIOUS
		}
		if fate.RestsUntilMs == 0 {
			ended.RestMs = branchRestMs // It ended at level 0, perhaps just now.
		}
		page.Listed = append(page.Listed, ended)
	}
	return page
}

// fateBySourcesID returns that of a branch which a source knew by another ID, under that ID.
func (q query) fateBySourcesID(name, given string, own uint64) *pb.Fate {
	fate := &pb.Fate{}
	q.rows.Get(schema.TextKey(schema.Fates, name), fate)
	if fate.BranchId != own {
		fate = &pb.Fate{}
		q.rows.Get(formerFateKey(name, own), fate)
	}
	fate.BranchId, _ = strconv.ParseUint(given, 10, 64) // The key was made of a number.
	return fate
}

func mayRest(name string) bool { return names.IsName(name) || name == names.AnyBranch }

func hasEnded(fate *pb.Fate) bool { return fate.Version != 0 || fate.Error != nil }

// importEnded may be given a page twice.
func (s step) importEnded(listed []*varvepb.EndedBranch) *pb.Result {
	if len(listed) > schema.MaxPieceChanges || slices.ContainsFunc(listed, func(e *varvepb.EndedBranch) bool { return !mayRest(e.GetName()) }) {
		return apply.Failed(errs.New(errs.Invalid, "import at most %d branches that have ended, each with its name", schema.MaxPieceChanges))
	}
	for _, ended := range listed {
		if !schema.Marked(s.Rows, schema.TextKey(schema.Snapshots, ended.Name)) { // A source that was recovered may have given the name again.
			s.importFate(ended)
		}
	}
	return apply.Succeeded(s.Header.Head)
}

func (s step) importFate(ended *varvepb.EndedBranch) {
	name, open := ended.Name, s.leaseOf(ended.Name)
	if known := (&pb.Fate{}); open != 0 && ended.BranchId != 0 && s.Rows.Get(formerFateKey(name, ended.BranchId), known) && !hasEnded(known) && known.BranchId == open {
		if ended.Version == 0 || ended.Version > s.Header.Head {
			return // It has ended since it was brought, and the finish says whether it stays.
		}
		s.discard(s.leases.Open[open], nil)
		open = 0
	}
	fate := &pb.Fate{BranchId: ended.BranchId, Version: ended.Version, RestsUntilMs: max(1, s.Header.LoggedMs+min(ended.RestMs, branchRestMs))}
	if ended.Version == 0 || ended.Version > s.Header.Head {
		fate.Version, fate.Error = 0, errNotBrought()
	}
	if name == names.AnyBranch {
		s.Batch.Put(previousFateKey(name), fate)
		if ended.RestMs > branchRestMs { // A source that only passes it on gives what is left of the day.
			s.Batch.Put(untoldKey(), &pb.Fate{})
		}
		return
	}
	if fate.BranchId != 0 {
		s.Batch.Put(formerFateKey(name, fate.BranchId), fate)
	}
	if ended.Role == varvepb.EndedBranch_FORMER {
		return
	}
	key, last, previous := schema.TextKey(schema.Fates, name), &pb.Fate{}, &pb.Fate{}
	isLater := !s.Rows.Get(key, last) || ended.RestMs > 0 && last.RestsUntilMs < fate.RestsUntilMs
	if open == 0 && (ended.Role == varvepb.EndedBranch_LAST || isLater) {
		s.Batch.Put(key, fate)
		return
	}
	s.Rows.Get(previousFateKey(name), previous)
	if previous.RestsUntilMs <= fate.RestsUntilMs {
		s.Batch.Put(previousFateKey(name), fate)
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
