package namespace

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The program that keeps a mirror following has no disk. All that it needs in order to go on, and all that a promotion needs once the
// source is gone, lies in the mirror's header (journal 441).

// maxFollowingBytes bounds each of the program's reports, since the header is written with every batch. A promotion lists branches too.
const maxFollowingBytes, maxPromotionBytes = 8 << 10, 32 << 10

// ImportsAtLevelThree reports whether a step needs that level.
func ImportsAtLevelThree(r *varvepb.ImportRequest) bool {
	return isOfFollower(r) || bringsLabels(r) || r.GetPart().GetAsOf() != 0 || r.GetFinish().GetSettings().GetProtected() ||
		r.GetFinish().GetForced() || r.GetFinish().GetPromotion() != 0
}

func bringsLabels(r *varvepb.ImportRequest) bool {
	labelled := func(v *varvepb.FeedVersion) bool { return len(v.GetEntry().GetLabels()) > 0 }
	return slices.ContainsFunc(r.GetVersions().GetVersions(), labelled) || r.GetPart().GetBranchId() == 0 && labelled(r.GetPart().GetPart()) ||
		slices.ContainsFunc(r.GetSnapshots().GetSnapshots(), func(s *varvepb.Snapshot) bool { return len(s.GetLabels()) > 0 })
}

func isOfFollower(r *varvepb.ImportRequest) bool {
	switch r.GetStep().(type) {
	case *varvepb.ImportRequest_Contact, *varvepb.ImportRequest_Round, *varvepb.ImportRequest_DropBranches,
		*varvepb.ImportRequest_AskPromotion, *varvepb.ImportRequest_Promotion:
		return true
	}
	return false
}

// followStep takes the steps of which isOfFollower is true.
func (s step) followStep(r *varvepb.ImportRequest) *pb.Result {
	m := s.Header.Mirror
	switch {
	case r.SizeVT() > maxPromotionBytes || max(r.GetContact().SizeVT(), r.GetRound().SizeVT()) > maxFollowingBytes:
		return apply.Failed(errs.New(errs.Invalid, "a report on a mirror is too long"))
	case m.Following == nil && r.GetContact() == nil:
		return apply.Failed(errs.New(errs.Conflict, "no program has followed the mirror's source; nothing was applied"))
	case m.Following == nil:
		m.Following = &varvepb.Following{BeganUnixMs: s.UnixMs}
	}
	// The entry's memory is used again, so the header keeps only copies.
	f := m.Following
	switch step := r.Step.(type) {
	case *varvepb.ImportRequest_Contact:
		f.Contact, f.ContactUnixMs = step.Contact.CloneVT(), s.UnixMs
	case *varvepb.ImportRequest_Round:
		return s.endRound(step.Round)
	case *varvepb.ImportRequest_DropBranches:
		return s.dropBranches(step.DropBranches.GetIds())
	case *varvepb.ImportRequest_AskPromotion:
		f.PromotionAsked, f.Promotion = step.AskPromotion, nil
	case *varvepb.ImportRequest_Promotion:
		if f.PromotionAsked == step.Promotion.GetAsked() { // Otherwise whoever asked has given up.
			f.PromotionAsked, f.Promotion = 0, step.Promotion.CloneVT()
		}
	}
	return apply.Succeeded(s.Header.Head)
}

// endRound refuses one that another has overtaken, or that began before the mirror was recovered.
func (s step) endRound(round *varvepb.ImportRound) *pb.Result {
	f := s.Header.Mirror.Following
	if round.GetAfterId() != f.Round.GetId() {
		return apply.Failed(errOutOfStep(s.Header))
	}
	f.Round = round.CloneVT()
	f.LevelUnixMs = max(1, s.UnixMs-int64(min(round.GetTookMs(), uint64(max(s.UnixMs, 0)))))
	return apply.Succeeded(s.Header.Head)
}

// voidRound follows a recovery, which may have lost what the round under way has brought.
func (s step) voidRound() {
	if f := s.Header.Mirror.Following; f != nil {
		f.Round, f.Promotion = cmp.Or(f.Round, &varvepb.ImportRound{}), nil
		f.Round.Id = s.Index
	}
}

func (s step) dropBranches(ids []uint64) *pb.Result {
	if len(ids) > schema.MaxPieceChanges {
		return apply.Failed(errs.New(errs.Invalid, "drop at most %d branches at once", schema.MaxPieceChanges))
	}
	for _, id := range ids {
		if lease := s.leases.Open[id]; lease.GetTransaction().GetBranch() {
			s.discard(lease, errNotBrought())
		}
	}
	return apply.Succeeded(s.Header.Head)
}

// withdrawPromotion comes before a step that may change what a prepared finish has compared.
func (s step) withdrawPromotion(r *varvepb.ImportRequest) {
	changesFiles := r.GetVersions() != nil || r.GetPart() != nil || r.GetBegin() != nil || r.GetDropBranches() != nil
	if f := s.Header.Mirror.Following; f != nil && changesFiles {
		f.Promotion = nil
	}
}

// forcedFinish keeps all that the mirror has: its head, and each branch that has once been whole.
func (s step) forcedFinish() *varvepb.ImportFinish {
	limits := s.Header.Mirror.Following.GetRound().GetLimits()
	finish := &varvepb.ImportFinish{
		Forced: true, Head: s.Header.Head, Settings: cmp.Or(limits, &varvepb.Settings{MaxStagedBytes: new(uint64(leases.DefaultStagedBytes))}),
	}
	finish.BranchIds = slices.DeleteFunc(slices.Clone(s.leases.IDs()), func(id uint64) bool { return s.leases.Open[id].GetTransaction().GetBroughtAsOf() == 0 })
	return finish
}

// holdLater lets a source's read-only transaction keep every version from its base on, which a mirror has yet to read.
func (s step) holdLater(t *pb.Transaction, begin *pb.Begin) {
	if begin.HoldsLater && t.Kind == pb.Transaction_KIND_READ_ONLY && s.Header.Level >= level.Three {
		t.HoldsLater = true
		s.recountHolds()
	}
}

func (s step) recountHolds() {
	h := s.Header
	h.HeldFrom = 0
	for _, id := range s.leases.IDs() {
		if t := s.leases.Open[id].GetTransaction(); t.GetHoldsLater() {
			h.HeldFrom = min(cmp.Or(h.HeldFrom, schema.Never), t.Base+1)
		}
	}
}
