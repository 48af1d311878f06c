package blocks

import (
	"slices"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A commit that is too large for one entry is staged, and checked a piece at a time. This is what it asks of the packs meanwhile.

// MaxPacksToMend is how many it names to upkeep at a time.
const MaxPacksToMend = 256

// FindDegraded notes an upload's packs that have lost a shard since they passed the gate (rule 3), and a copy's that cannot
// be read (rule 4).
func (s *Step) FindDegraded(l *pb.StagedCommit, intent *pb.Intent) {
	if !s.anyMayBeMissing() {
		return
	}
	s.packsOf(intent.File, func(pack *blockpb.Pack) bool {
		wanting := intent.Uploaded && !s.stores.Whole(pack) || BeyondParity(pack, s.stores.missing)
		if wanting && !neverStored(s.Header, pack.Id) && !slices.ContainsFunc(l.Mend, func(id *blockpb.PackId) bool { return SamePack(id, pack.Id) }) {
			l.Mend = append(l.Mend, pack.Id.CloneVT())
		}
		return len(l.Mend) < MaxPacksToMend
	})
}

// NoteLate follows the writing of an intent, which may be nil, that the check will not come upon by itself.
func (s *Step) NoteLate(l *pb.StagedCommit, intent *pb.Intent) {
	if s.anyMayBeMissing() {
		s.packsOf(intent.GetFile(), func(pack *blockpb.Pack) bool {
			l.Recheck = l.Recheck || BeyondParity(pack, s.stores.missing)
			return !l.Recheck
		})
	}
}

// anyMayBeMissing spares a check the rows of its blocks while all stores are well.
func (s *Step) anyMayBeMissing() bool {
	return s.stores.down > 0 || s.stores.anyReplaced || s.Header.FaultyPacks > 0
}

// resumeStagedCommit follows work on some packs. If a commit waits for one of them that is progress, and
// whatever is still degraded, the next piece of its check finds again.
func (s *Step) resumeStagedCommit(packs ...*blockpb.PackId) {
	l := s.Header.StagedCommit
	for _, awaited := range l.GetMend() {
		if slices.ContainsFunc(packs, func(id *blockpb.PackId) bool { return SamePack(id, awaited) }) {
			l.Mend, l.StalledMs = nil, s.Header.LoggedMs
			return
		}
	}
}

// RecheckStagedCommit follows a loss, after which packs that a commit has already found whole may be so no longer.
func (s *Step) RecheckStagedCommit() {
	if l := s.Header.StagedCommit; l != nil && l.Version == 0 {
		s.Header.StagedCommit = &pb.StagedCommit{Lease: l.Lease, Stale: l.Stale}
	}
}
