package namespace

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A branch is more than its files. Its merge also goes by what it has moved, written on a condition or claimed (conflicts.go).
// So its feed has its intents and claims, and not its difference from its base.

// addBranch has one change for a path that has an intent, a claim or both.
func (p *feedPage) addBranch(part *varvepb.FeedVersion, own tree.Layer) {
	scan := func(table byte) *tables.Cursor {
		return p.rows.Scan(schema.NumberTextKey(table, own.Lease, part.From), schema.NumberKey(table, own.Lease+1))
	}
	intents, claims := scan(schema.Intents), scan(schema.Claims)
	defer intents.Close()
	defer claims.Close()
	for intents.Valid() || claims.Valid() {
		path, intent := tree.PathOf(intents, schema.NumberedBytes, 0), &pb.Intent{}
		claimed := claims.Valid() && (path == "" || tree.PathOf(claims, schema.NumberedBytes, 0) <= path)
		if claimed {
			claim := &pb.Claim{}
			claims.Read(claim)
			path, claimed = tree.PathOf(claims, schema.NumberedBytes, 0), !claim.Shallow // A merge's check makes a shallow one again.
			claims.Next()
		}
		written := intents.Valid() && tree.PathOf(intents, schema.NumberedBytes, 0) == path
		if written {
			intents.Read(intent)
			intents.Next()
		}
		switch {
		case p.endsBefore(part, path):
			return
		case written && own.Has(intent) && (p.writtenAfter == nil || *p.writtenAfter == 0 || intent.Written > *p.writtenAfter):
			if p.writtenAfter != nil {
				p.LastWritten = max(p.LastWritten, intent.Written)
			}
			p.add(part, path, own.File(intent), false).Merge = &varvepb.MergeRules{
				Conditional: intent.Conditional, Moved: intent.Moved, AnsweredAt: intent.Base, Claimed: claimed,
			}
		case claimed:
			change := p.add(part, path, nil, false)
			change.Deleted, change.Merge = false, &varvepb.MergeRules{Claimed: true, Unwritten: true}
		}
	}
}

// importBranch begins a branch anew. The one that it replaces may be all that keeps its base.
func (s step) importBranch(branch *varvepb.Transaction) *pb.Result {
	base, err := tree.Resolve(s.Rows, s.Header, names.VersionRef(branch.Base))
	if err == nil {
		err = CheckOptions(&varvepb.CommitOptions{Author: branch.Author})
	}
	if err != nil {
		return apply.Failed(err)
	}
	keepsID := s.Header.Level >= level.Two && branch.GetBranchId() != 0
	if keepsID && branch.GetBranchId() == s.Index || s.Header.Level >= level.Two && schema.Marked(s.Rows, formerOutcomeKey(branch.Ref, s.Index)) {
		return apply.Failed(errIDTaken())
	}
	if old := s.leases.Open[s.leaseOf(branch.Ref)]; old.GetTransaction().GetBranch() {
		s.tree.Pin(base, true)
		defer s.tree.Unpin(base, true)
		s.discard(old, nil)
	}
	defer s.backdate(branch.BeganUnixMs)()
	result := s.beginBranch(&pb.Begin{Branch: branch.Ref, Ref: names.VersionRef(base), Author: branch.Author})
	if keepsID && result.Error == nil {
		s.Batch.Put(formerOutcomeKey(branch.Ref, branch.GetBranchId()), &pb.TransactionOutcome{BranchId: s.Index})
	}
	if result.Error == nil && schema.Marked(s.Rows, untoldKey()) {
		s.Batch.Put(broughtKey(s.Index), &pb.TransactionOutcome{BranchId: s.Index})
	}
	return result
}

// maxSumsBytes has room for all the paths of a conflict.
const maxSumsBytes = maxPathsInError << 11

// branchSums has those fields of a transaction's row that make its contents for a key, and its last conflict.
func (q query) branchSums(id uint64) []byte {
	lease := &pb.Lease{}
	q.rows.Get(schema.NumberKey(schema.Leases, id), lease)
	sums := &pb.Transaction{Branch: true}
	copySums(sums, cmp.Or(lease.Transaction, sums))
	encoded, _ := sums.MarshalVT() // It cannot fail.
	return encoded
}

func copySums(to, from *pb.Transaction) {
	to.Fingerprint, to.DoorHeaders, to.Removals = from.Fingerprint, from.DoorHeaders, from.Removals
	to.Absences, to.CountsAbsences = from.Absences, from.CountsAbsences
	to.Contested, to.ContestedAt = from.Contested, from.ContestedAt
}

// importSums follows a branch's last part. A key compares moves, restores and the deletions of folders as they were asked for, which no intent shows.
func (s step) importSums(t *pb.Transaction, encoded []byte, asOf uint64) *pb.Result {
	sums := &pb.Transaction{}
	if sums.UnmarshalVT(encoded) != nil || max(len(sums.Fingerprint), len(sums.DoorHeaders), len(sums.Removals), len(sums.Absences)) > sha256.Size ||
		len(encoded) > maxSumsBytes {
		return apply.Failed(errs.New(errs.Invalid, "a branch's sums must be as the feed has them"))
	}
	if sums.ContestedAt > s.Header.Head || sums.ContestedAt < s.Header.Oldest && s.Header.Mirror.LacksDeletions {
		sums.Contested, sums.ContestedAt = nil, 0 // The mirror's merge will list them anew.
	}
	copySums(t, sums)
	t.BroughtAsOf, t.PartlyBrought = asOf, false
	return apply.Succeeded(s.Header.Head)
}

// countDeletion is for a source that tells no sums. A key must not take a branch that deletes for one that does not.
func countDeletion(t *pb.Transaction, sign int, path string, intent *pb.Intent) {
	if intent != nil && intent.File == nil {
		t.Removals = requests.AddDigest(t.Removals, sign, requests.DigestOf(requests.DescribeChange(&pb.Change{Change: &varvepb.Change{Path: path}})))
	}
}

// splitClaims returns a branch's part with only the paths that it writes, and those that it claims.
func splitClaims(part *varvepb.FeedVersion) (written *varvepb.FeedVersion, claims []string, err error) {
	for _, change := range part.Changes {
		if path := change.GetFile().GetPath(); change.GetMerge().GetClaimed() {
			claims, err = append(claims, path), cmp.Or(err, checkClaimed(path))
		}
	}
	if len(claims) > schema.MaxPieceChanges {
		err = errs.New(errs.Invalid, "one entry holds at most %d changes", schema.MaxPieceChanges)
	}
	changes := slices.DeleteFunc(slices.Clone(part.Changes), func(c *varvepb.FeedChange) bool { return c.GetMerge().GetUnwritten() })
	return &varvepb.FeedVersion{From: part.From, Next: part.Next, Changes: changes}, claims, err
}

func checkClaimed(path string) error {
	if names.IsZarrMetadata(path) {
		return names.CheckPath(path)
	}
	return names.CheckFolder(path)
}

// importBranchPart may be given a part twice. From level 2 on, a path's later change replaces the earlier.
func (s step) importBranchPart(lease *pb.Lease, whole *varvepb.FeedVersion) *pb.Result {
	part, claims, err := splitClaims(whole)
	if err != nil {
		return apply.Failed(err)
	}
	changes, refused := s.enterImported(lease, part)
	if refused != nil {
		return refused
	}
	lease.Transaction.PartlyBrought = lease.Transaction.BroughtAsOf != 0
	for i, change := range changes {
		intent, rules := importedIntent(change, part.Changes[i].File), part.Changes[i].Merge
		intent.Conditional, intent.Moved = rules.GetConditional(), rules.GetMoved()
		// A skip may list a deletion too early, which would then seem answered.
		if answered := rules.GetAnsweredAt(); answered >= s.Header.Oldest || !s.Header.Mirror.LacksDeletions {
			intent.Base = min(answered, s.Header.Head)
		}
		s.intendImported(lease, change.Change.Path, intent)
	}
	for _, path := range claims {
		s.Batch.Put(schema.NumberTextKey(schema.Claims, lease.Id, path), &pb.Mark{})
		lease.Transaction.Restores = true // It may have been, and then "ours" puts back files that the stores must be asked about.
	}
	return apply.Succeeded(s.Header.Head)
}
