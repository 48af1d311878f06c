package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A mirror is a namespace that is filled from another's feed (docs/mirrors.md). It has its own leases and packs, so every rule
// about bytes holds as anywhere. This file has its life, and import.go its versions.

const (
	// importLifeMs is how long blocks and parts wait for an import that has stopped. It is a week.
	importLifeMs   = 7 * 24 * 3600_000
	maxSourceBytes = 1024
	// maxPlacesOfKey keeps a reader from using up the places of all later mirrors.
	maxPlacesOfKey = 100
)

// These say which commands a mirror takes (traits.mirrorTakes).

func neverInMirror(*pb.Command, *varvepb.Mirror) bool { return false }

func onlyBringsBlocks(c *pb.Command, _ *varvepb.Mirror) bool {
	return len(c.GetCommit().GetChanges()) == 0
}

func beginsToRead(c *pb.Command, _ *varvepb.Mirror) bool {
	return c.GetBegin().GetKind() == pb.Transaction_KIND_READ_ONLY
}

func commitsWholeImport(c *pb.Command, m *varvepb.Mirror) bool {
	return c.GetCommitTransaction().GetTransaction() == m.Transaction && m.Staged != nil && m.Staged.Next == ""
}

func abortsNoBranch(c *pb.Command, _ *varvepb.Mirror) bool {
	return !names.IsName(c.GetAbort().GetTransaction())
}

// expiresNothing refuses retention, since a version could expire before its snapshot has come. A mirror that follows is told which may.
func expiresNothing(c *pb.Command, m *varvepb.Mirror) bool {
	return m.Following != nil || c.GetConfigure().GetKeepVersions() == 0 && c.GetConfigure().GetKeepForMs() == 0
}

func errMirror(m *varvepb.Mirror) error {
	if m.Following != nil {
		return errs.New(errs.Conflict, "the namespace is a mirror, and takes no writes until `varve mirror promote`; nothing was applied")
	}
	return errs.New(errs.Conflict, "the namespace is a mirror, and takes no writes until `varve mirror create` has finished it; nothing was applied")
}

func errNoMirror() error {
	return errs.New(errs.Conflict, "the namespace is not a mirror, or no longer one; nothing was applied")
}

// errOutOfStep answers an importer that another has overtaken, or whose mirror was recovered.
func errOutOfStep(h *pb.Header) error {
	err := errs.New(errs.Conflict, "that does not follow what the mirror has, whose head is version %d; nothing was applied", h.Head)
	err.Head = h.Head
	return err
}

// ImportsAtLevelTwo reports whether a step needs that level.
func ImportsAtLevelTwo(r *varvepb.ImportRequest) bool {
	return r.GetEndedBranches() != nil || r.GetUsedKeys() != nil || r.GetFinish().GetWitness() != "" || len(r.GetPart().GetBranchSums()) > 0
}

func (s step) importStep(command *pb.Import, id *varvepb.RequestId) *pb.Result {
	switch m := s.Header.Mirror; {
	case m == nil:
		return apply.Failed(errNoMirror())
	case m.SourceId != command.GetRequest().GetSourceId():
		return apply.Failed(errs.New(errs.Conflict, "the namespace is a mirror of another source; nothing was applied"))
	case command.Unconfirmed != nil:
		return apply.Failed(command.Unconfirmed)
	case s.Header.Level < level.Three && ImportsThinned(command.Request):
		return apply.Failed(errLevelLags())
	case s.Header.Level < level.Two && ImportsAtLevelTwo(command.Request):
		return apply.Failed(errLevelLags())
	case s.Header.Level < level.Three && ImportsAtLevelThree(command.Request):
		return apply.Failed(errLevelLags())
	case isOfFollower(command.Request):
		return s.followStep(command.Request)
	}
	s.withdrawPromotion(command.Request)
	switch step := command.Request.Step.(type) {
	case *varvepb.ImportRequest_Source:
		if isText(step.Source, maxSourceBytes) {
			s.Header.Mirror.Source = step.Source
			return apply.Succeeded(s.Header.Head)
		}
	case *varvepb.ImportRequest_Versions:
		return s.importVersions(step.Versions.GetVersions(), id)
	case *varvepb.ImportRequest_Begin:
		if branch := step.Begin.GetBranch(); branch != nil {
			return s.importBranch(branch)
		}
		return s.begin(&pb.Begin{LifeMs: importLifeMs, Author: "mirror", Salt: command.Salt, Holder: command.Holder})
	case *varvepb.ImportRequest_Part:
		return s.importPart(step.Part)
	case *varvepb.ImportRequest_Snapshots:
		if step.Snapshots.GetTransaction() != "" {
			return s.importFolderSnapshot(step.Snapshots)
		}
		return s.importSnapshots(step.Snapshots.GetSnapshots())
	case *varvepb.ImportRequest_Kept:
		return s.importKept(step.Kept.GetListed())
	case *varvepb.ImportRequest_Deletions:
		return s.importDeletions(step.Deletions)
	case *varvepb.ImportRequest_Lost:
		return s.importLost(step.Lost)
	case *varvepb.ImportRequest_EndedBranches:
		return s.importEnded(step.EndedBranches.GetListed())
	case *varvepb.ImportRequest_UsedKeys:
		return s.requests.ImportKeys(step.UsedKeys.GetListed())
	case *varvepb.ImportRequest_Finish:
		return s.finishMirror(step.Finish, command.NextVersion)
	}
	return apply.Failed(errs.New(errs.Invalid, "the import has no step, or a source of over %d bytes", maxSourceBytes))
}

// backdate gives what the entry does a time of the source's, until restore is called.
func (s step) backdate(unixMs int64) (restore func()) {
	now := s.UnixMs
	s.UnixMs = unixMs
	return func() { s.UnixMs = now }
}

// importSnapshots passes over those that it has, even if the source has removed them since.
func (s step) importSnapshots(snapshots []*varvepb.Snapshot) *pb.Result {
	for i, snapshot := range snapshots {
		if i == snapshotsPerPage || i > 0 && snapshot.GetName() <= snapshots[i-1].GetName() {
			return apply.Failed(errs.New(errs.Invalid, "import at most %d snapshots at once, in the order of their names", snapshotsPerPage))
		}
		if err := s.checkImportedSnapshot(snapshot); err != nil {
			return apply.Failed(err)
		}
	}
	return s.addImported(snapshots)
}

func (s step) hasSnapshotName(name string) bool {
	return schema.Marked(s.Rows, schema.TextKey(schema.Snapshots, name))
}

func (s step) addImported(snapshots []*varvepb.Snapshot) *pb.Result {
	for _, snapshot := range snapshots {
		if !s.hasSnapshotName(snapshot.Name) {
			s.addSnapshot(snapshot.Name, &pb.Snapshot{
				Version: snapshot.Version, UnixMs: snapshot.CreatedUnixMs, CommittedUnixMs: snapshot.CommittedUnixMs, Deleted: snapshot.Removed,
				Folder: snapshot.Folder, Labels: snapshot.Labels,
			})
		}
	}
	if s.Header.Level < level.Two {
		return apply.Succeeded(s.Header.Head)
	}
	return withAwaited(apply.Succeeded(s.Header.Head), &pb.Awaited{Made: s.Header.SnapshotsIndex})
}

func (s step) checkImportedSnapshot(snapshot *varvepb.Snapshot) error {
	err := s.checkImportedName(snapshot)
	if err == nil && !snapshot.Removed {
		_, err = tree.Resolve(s.Rows, s.Header, names.VersionRef(snapshot.Version))
	}
	return err
}

func (s step) checkImportedName(snapshot *varvepb.Snapshot) error {
	name, earlier := snapshot.GetName(), &pb.Snapshot{}
	switch {
	case !names.IsName(name) && !names.IsDayName(name) || snapshot.Version < s.Header.Origin:
		return errs.New(errs.Invalid, "%.80q cannot name a snapshot of version %d", name, snapshot.GetVersion())
	case names.CheckLabels(snapshot.Labels) != nil:
		return names.CheckLabels(snapshot.Labels)
	case snapshot.Folder != "" && (names.CheckFolder(snapshot.Folder) != nil || !names.IsName(name)):
		return errs.New(errs.Invalid, "%.80q cannot name a snapshot of the folder %.200q", name, snapshot.Folder)
	case tree.NamesBranch(s.Rows, name) || s.Rows.Get(schema.TextKey(schema.Snapshots, name), earlier) && earlier.Version != snapshot.Version:
		return errs.New(errs.Conflict, "the name %q means something else in the mirror", name)
	}
	return nil
}

// finishMirror makes no version, so that the log stays the source's. It leaves a gap for the next commit to step over.
func (s step) finishMirror(finish *varvepb.ImportFinish, next uint64) *pb.Result {
	h := s.Header
	if finish.GetForced() {
		finish = s.forcedFinish()
	}
	noBranch := func(id uint64) bool { return !s.leases.Open[id].GetTransaction().GetBranch() }
	switch {
	case s.commitsInPieces():
		return apply.Failed(errBusy("the mirror"))
	case finish.GetHead() != h.Head || next <= max(h.Head, s.Index) || slices.ContainsFunc(finish.GetBranchIds(), noBranch):
		return apply.Failed(errOutOfStep(h))
	case finish.GetForced() && era.Of(next) <= era.Of(h.Head): // It has followed its source into another era since the gateway looked.
		return apply.Failed(errOutOfStep(h))
	case finish.GetPromotion() != 0 && finish.Promotion != h.Mirror.Following.GetPromotion().GetAsked():
		return apply.Failed(errs.New(errs.Conflict, "the mirror has gone on since it was compared with its source; nothing was applied"))
	case finish.GetWitness() != "" && s.leaseOf(finish.Witness) == 0:
		return apply.Failed(errs.New(errs.Conflict, "the mirror has been recovered since it was compared with its source; nothing was applied"))
	}
	if finish.GetSettings().SizeVT() > 0 {
		if result := s.configure(finish.Settings, nil); result.Error != nil {
			return result
		}
	}
	for _, id := range s.leases.IDs() {
		if t := s.leases.Open[id].GetTransaction(); t != nil && t.Kind != pb.Transaction_KIND_READ_ONLY && !slices.Contains(finish.GetBranchIds(), id) {
			var reason *errs.Error
			if t.Branch && h.Level >= level.Two {
				reason = errNotBrought() // Its name rests, as at the source.
			}
			s.discard(s.leases.Open[id], reason)
		}
	}
	gap := &varvepb.Recovery{LastVersion: h.Head, ResumedVersion: next, UnixMs: s.UnixMs, Complete: !finish.GetForced(), Mirrored: true}
	if finish.GetForced() {
		gap.LastVersionUnixMs = max(h.HeadUnixMs, h.Mirror.Following.GetLevelUnixMs())
	}
	h.Gaps = append(h.Gaps, &pb.Gap{Recovery: gap})
	h.DeletionsForgotten = deletionsForgotten(h)
	h.Mirror, h.EraOffset = nil, era.Offset(next)
	h.SnapshotsIndex = s.Index // The source may be destroyed on this answer, so it waits for the backup as a snapshot does.
	return withAwaited(apply.Succeeded(h.Head), &pb.Awaited{Made: s.Index})
}

// givePlace is the one thing that a source does for a mirror. It is nil if none is left for that access key.
func (s step) givePlace(begin *pb.Begin) *uint32 {
	own, random, holder, places := begin.GetOwnPlace(), begin.Salt, begin.Holder, &pb.Places{}
	s.Rows.Get(schema.TableKey(schema.Places), places)
	if s.Header.Level >= level.Two {
		taker := takerOf(holder)
		if taken := slices.DeleteFunc(slices.Clone(places.Takers), func(t uint64) bool { return t != taker }); len(taken) >= maxPlacesOfKey && holder != "" {
			return nil
		}
		places.Takers = append(places.Takers, taker)
	}
	var heirs []uint32
	switch h := s.Header; {
	case h.Level < level.Two || begin.Family == nil:
	case era.Of(s.Index) > 0: // A lost log may have given its next own place.
	case h.Mirror != nil || h.EraOffset != 0:
		heirs = era.Heirs(*begin.Family, own)
	default:
		heirs = era.Founders(*begin.Family, random)
	}
	place, found := era.FreePlace(append(slices.Clone(places.Given), own), heirs, random)
	if !found && s.Header.Level >= level.Two { // Before that, one key could take all those.
		place, found = era.AnyPlace(append([]uint32{own}, places.Given...), random)
	}
	if !found {
		return nil
	}
	places.Given = append(places.Given, place)
	s.Batch.Put(schema.TableKey(schema.Places), places)
	return &place
}

func takerOf(holder string) uint64 { return binary.BigEndian.Uint64(requests.DigestOf([]byte(holder))) }

// takePlaceBack does nothing unless that access key was given it.
func (s step) takePlaceBack(place uint32, holder string) {
	key, places := schema.TableKey(schema.Places), &pb.Places{}
	s.Rows.Get(key, places)
	given := slices.Index(places.Given, place)
	if taker := given - (len(places.Given) - len(places.Takers)); taker >= 0 && places.Takers[taker] == takerOf(holder) {
		places.Given, places.Takers = slices.Delete(places.Given, given, given+1), slices.Delete(places.Takers, taker, taker+1)
		s.Batch.Put(key, places)
	}
}

// resumeMirror ends a recovery without a version or a gap. What the lost log had beyond the head is the source's, and is imported again.
func (s step) resumeMirror(gap *pb.Gap) *pb.Result {
	gap.Recovery.ResumedVersion, gap.QuarantinedUntilMs = s.Header.Head+1, 0
	s.voidRound()
	s.Header.Mirror.Transaction, s.Header.Mirror.Staged = "", nil
	return apply.Succeeded(s.Header.Head)
}
