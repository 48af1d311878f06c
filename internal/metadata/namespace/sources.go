package namespace

import (
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// An implicit transaction reads a ref when it is staged, and must do what a small commit would when it gets its version. By then ~1 or
// today's date may name a later version, and a snapshot may have been removed. So it notes what it has read, and is published only by
// an entry that finds those paths the same in the version that the ref then names. Else it is refused, and its client may send it
// again.
//
// A gateway puts a version in the place of such a ref, so they come only in entries of level 0, or for a date that named no version.

// These bound an implicit transaction's row. Beyond them it is refused for more than it need be.
const (
	maxSources     = 16
	maxPrefixes    = 16
	maxPrefixBytes = 200
)

// noteSource follows the staging of a change, even if that has failed.
func (s step) noteSource(t *pb.Transaction, change *varvepb.Change) {
	ref := sourceRef(change)
	parsed, _ := names.ParseRef(ref)
	if !t.WatchesSources || t.Failure != nil || ref == "" || parsed.Numbered {
		return
	}
	if t.Sources == nil {
		t.Sources = &pb.Sources{}
	}
	all, moves := t.Sources, names.IsMoving(ref)
	i := slices.IndexFunc(all.Listed, func(source *pb.Source) bool { return source.Ref == ref })
	if i < 0 && len(all.Listed) < maxSources {
		version, _ := tree.Resolve(s.Rows, s.Header, ref) // Its plan has just done the same, and has any error.
		i, all.Listed = len(all.Listed), append(all.Listed, &pb.Source{Ref: ref, Version: version})
	}
	switch {
	case moves && i >= 0:
		all.Listed[i].Prefixes = addPrefix(all.Listed[i].Prefixes, prefixRead(change))
	case moves:
		all.MoreMove = true
	case i < 0 && all.SnapshotEpoch == 0:
		s.Header.SnapshotEpoch = max(s.Header.SnapshotEpoch, 1)
		all.SnapshotEpoch = s.Header.SnapshotEpoch
	}
}

// prefixRead is as in a Source.
func prefixRead(change *varvepb.Change) []byte {
	prefix := []byte(sourcePath(change))
	if !change.Recursive {
		prefix = append(prefix, 0)
	}
	return prefix[:min(len(prefix), maxPrefixBytes)]
}

// addPrefix shortens the one that is most like it, if there is no room.
func addPrefix(prefixes [][]byte, prefix []byte) [][]byte {
	nearest, longest := 0, 0
	for i, other := range prefixes {
		shared := 0
		for shared < min(len(prefix), len(other)) && prefix[shared] == other[shared] {
			shared++
		}
		if shared == len(other) {
			return prefixes
		}
		if shared > longest {
			nearest, longest = i, shared
		}
	}
	if len(prefixes) < maxPrefixes {
		return append(prefixes, prefix)
	}
	prefixes[nearest] = prefix[:longest]
	return prefixes
}

// watchSources dooms an implicit transaction whose sources have changed. It comes after the last of its changes was staged, does a piece
// of the looking, and returns how many versions that leaves.
func (s step) watchSources(lease *pb.Lease) (behind uint64) {
	t, b := lease.Transaction, s.Budget()
	if t.Sources == nil {
		return 0
	}
	s.leases.Renew(lease, s.Header.LoggedMs)
	for _, source := range t.Sources.Listed {
		if ref, _ := names.ParseRef(source.Ref); ref.Snapshot != "" {
			_, err := tree.ReadSnapshot(s.Rows, ref.Snapshot)
			s.fail(lease, err)
		} else if now, err := tree.Resolve(s.Rows, s.Header, source.Ref); err != nil {
			s.fail(lease, err)
		} else if s.advanceSource(source, now, b) {
			behind += now - source.Version
		} else {
			s.fail(lease, errSourceMoved(source))
		}
	}
	if epoch := t.Sources.SnapshotEpoch; t.Sources.MoreMove && t.Base != s.Header.Head || epoch != 0 && epoch != s.Header.SnapshotEpoch {
		s.fail(lease, errs.New(errs.Unavailable,
			"the commit reads over %d refs, and some may have changed while it was carried out; nothing was applied. Name their versions", maxSources))
	}
	return behind
}

// gainOnSources is for the implicit transaction whose turn it is, and reports whether it has caught up. It must not keep that turn for
// ever.
func (s step) gainOnSources(lease *pb.Lease) (caughtUp bool) {
	behind, all := s.watchSources(lease), lease.Transaction.Sources
	if all == nil {
		return true
	}
	if all.Behind > 0 && behind >= all.Behind {
		s.fail(lease, errs.New(errs.Unavailable,
			"a ref that the commit reads moves on faster than it can be followed; nothing was applied. Name its version"))
	}
	// While it waits for the stores nobody asks for its pieces, so the next shows nothing by being further behind.
	if !awaitsVerification(s.Header.StagedCommit) {
		all.Behind = behind
	}
	return behind == 0
}

// unlessMixed returns an implicit transaction's failure, unless that may come of having read at several heads. Two changes may seem to
// write one path twice, although the file has moved from one's source to the other's.
func (s step) unlessMixed(t *pb.Transaction, err error) error {
	if t.Sources == nil || t.Base == s.Header.Head || !errs.Is(err, errs.Invalid) {
		return err
	}
	atBase, b := tree.HeaderAt(s.Header, t.Base), s.Budget()
	mayDiffer := func(source *pb.Source) bool {
		if !names.IsMoving(source.Ref) {
			return false
		}
		then, errThen := tree.Resolve(s.Rows, atBase, source.Ref)
		now, errNow := tree.Resolve(s.Rows, s.Header, source.Ref)
		since := &pb.Source{Version: then, Prefixes: source.Prefixes}
		return errThen != nil || errNow != nil || !s.advanceSource(since, now, b) || since.Version != now
	}
	if t.Sources.MoreMove || slices.ContainsFunc(t.Sources.Listed, mayDiffer) {
		return errs.New(errs.Unavailable, "a ref that the commit reads has moved on, and its changes no longer fit together; nothing was applied. Name its version")
	}
	return err
}

// doubtSource reports whether an intent whose condition another commit has just broken may be a copy from a ref. That commit moves
// the ref, perhaps to where there is nothing to copy. So the check begins again, once the sources have been looked at.
func doubtSource(l *pb.StagedCommit, t *pb.Transaction, intent *pb.Intent) bool {
	moves := func(source *pb.Source) bool { return names.IsMoving(source.Ref) }
	doubt := !intent.Uploaded && len(intent.ChangeId) == 0 && (t.Sources.GetMoreMove() || slices.ContainsFunc(t.Sources.GetListed(), moves))
	l.Recheck = l.Recheck || doubt
	return doubt
}

// advanceSource goes on towards a version, and reports whether those that it has passed are known to leave the source's paths alone.
// It passes at least one, unless that is still being folded, and so does not yet list its changes.
func (s step) advanceSource(source *pb.Source, to uint64, b apply.Budget) (same bool) {
	if to == source.Version {
		return true
	}
	if to < source.Version || source.Version < s.Header.Oldest {
		return false
	}
	s.tree.SaveHistory()
	versions := &tree.VersionReader{Rows: s.Rows}
	for first := true; source.Version < to && (first || !b.Spent()); first = false {
		next := schema.VersionAfter(s.Header, source.Version)
		if next == s.Header.StagedCommit.GetVersion() {
			break
		}
		version := versions.Read(next)
		if slices.ContainsFunc(source.Prefixes, func(prefix []byte) bool { return s.changesUnder(next, version, prefix) }) {
			return false
		}
		source.Version = next
	}
	return true
}

// changesUnder reports whether a version has changed a path that a Source's prefix stands for.
func (s step) changesUnder(number uint64, version *pb.Version, prefix []byte) bool {
	start, exact := strings.CutSuffix(string(prefix), "\x00")
	under := func(path string) bool { return path == start || !exact && strings.HasPrefix(path, start) }
	if listed := version.GetListed(); len(listed) > 0 {
		return slices.ContainsFunc(listed, func(changed *pb.Changed) bool { return under(changed.Path) })
	}
	rows := s.Rows.Scan(schema.NumberTextKey(schema.Versions, number, start), tree.HistoryKey(number))
	defer rows.Close()
	return rows.Valid() && under(tree.PathOf(rows, schema.NumberedBytes, 0))
}

func errSourceMoved(source *pb.Source) error {
	return errs.New(errs.Unavailable, "%s meant version %d, and other commits have made it a later one, whose files may differ; nothing was applied. Name v%d to have those",
		source.Ref, source.Version, source.Version)
}
