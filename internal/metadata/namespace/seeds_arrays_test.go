package namespace

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// These histories have the metadata of Zarr arrays among their paths.
func TestSeededHistoriesKeepChunksWithTheirMetadata(t *testing.T) {
	reached := runSeeds(t, func(s *sim) {
		if s.oneIn(2) {
			s.newer = drawNewer(s)
		}
		for range 1 + s.IntN(4) {
			s.paths = append(s.paths, s.drawFolder()+oneOf(s, "zarr.json", "zarr.json", ".zarray"))
		}
	})
	for _, rare := range []string{"conflict by an array", "array guarded", "conflict by a guard"} {
		if reached[rare] == 0 && !t.Failed() && *seedCount >= seedsToReachAll {
			t.Errorf("no seed reached %q", rare)
		}
	}
}

func describesArray(p string) bool { return path.Base(p) == "zarr.json" || path.Base(p) == ".zarray" }

func folderWith(p string) string {
	folder, _ := path.Split(p)
	return folder
}

// restsOn returns the metadata files, other than itself, in the nearest folder above a written path that has any.
func (m *model) restsOn(t *modelTxn, written string, changed map[string]uint64) (nearest []string) {
	for folder := folderWith(written); ; folder = folderWith(strings.TrimSuffix(folder, "/")) {
		for _, p := range []string{folder + "zarr.json", folder + ".zarray"} {
			own, wrote := t.edits[p]
			if m.history[m.newest()].files[p] != nil || own.file != nil || changed[p] > t.since[p] || wrote && changed[p] > 0 {
				nearest = append(nearest, p)
			}
		}
		if len(nearest) > 0 || folder == "" {
			return slices.DeleteFunc(nearest, func(p string) bool { return p == written })
		}
	}
}

// guardsOf returns the metadata of each array that the transaction may have replaced. Among its claims, those that are no folder are such.
func (m *model) guardsOf(t *modelTxn, how string, changed map[string]uint64) []string {
	guards := slices.DeleteFunc(slices.Clone(t.claims), func(claim string) bool { return !describesArray(claim) || isFolder(claim) })
	for p, own := range t.edits {
		if !describesArray(p) || m.history[m.newest()].files[p] == nil && changed[p] == 0 {
			continue
		}
		restsOnIt := func(written string) bool { return slices.Contains(m.restsOn(t, written, changed), p) }
		if whole := t.hasClaimed(folderWith(p)); whole && own.file != nil && how == theirs || !whole && slices.ContainsFunc(keysOf(t.edits), restsOnIt) {
			guards = append(guards, p)
		}
	}
	return guards
}

// lostArrays returns the metadata that has changed above what the transaction wrote, unless "ours" takes the whole folder,
// and that of the arrays which it may have replaced, if another commit's change there would outlast its own.
func (m *model) lostArrays(t *modelTxn, how string, changed map[string]uint64) (lost []string) {
	for written := range t.edits {
		for _, p := range m.restsOn(t, written, changed) {
			if changed[p] > t.since[p] && (how != ours || !t.hasClaimed(folderWith(p))) {
				lost = append(lost, p)
			}
		}
	}
	guards := m.guardsOf(t, how, changed)
	for _, p := range slices.Concat(guards, m.overwrittenMetadata(t, changed)) {
		for other := range changed {
			nearest := folderWith(other) == folderWith(p) || !describesArray(other) && slices.Contains(m.restsOn(t, other, changed), p)
			_, written := t.edits[other]
			outlasts := changed[other] > t.since[other] && (how == theirs || !written && !t.hasClaimed(other))
			if outlasts && other != p && covers(folderWith(p), other) && changed[other] > t.since[p] && (nearest || slices.Contains(guards, p)) {
				lost = append(lost, p)
			}
		}
	}
	return lost
}

// overwrittenMetadata guards only the paths for which it is the nearest.
func (m *model) overwrittenMetadata(t *modelTxn, changed map[string]uint64) []string {
	return slices.DeleteFunc(keysOf(t.edits), func(p string) bool {
		return !describesArray(p) || t.edits[p].file == nil || m.history[m.newest()].files[p] == nil && changed[p] == 0
	})
}

// noteRemovedArrays comes before a long transaction's write.
func (s *sim) noteRemovedArrays(t *modelTxn, changes []*pb.Change, written edits) {
	for p, e := range written {
		withFolder := func(c *pb.Change) bool {
			from := c.Change.GetCopy()
			return c.Change.Recursive && (from == nil && covers(c.Change.Path, p) || from.GetMove() && covers(from.From, p))
		}
		if !t.isImplicit() && describesArray(p) && e.file == nil && s.seenBy(t)[p] != nil && !t.hasClaimed(folderWith(p)) && !slices.ContainsFunc(changes, withFolder) {
			t.claims = append(t.claims, p)
		}
	}
}

// observeArrays learns which guards an attempt to commit has got as far as making. They outlast it.
func (s *sim) observeArrays(t *modelTxn) {
	for p := range t.edits {
		claim := &pb.Claim{}
		if !t.isImplicit() && describesArray(p) && !slices.Contains(t.claims, p) && s.batch.Get(schema.NumberTextKey(schema.Claims, t.lease, p), claim) && !claim.Shallow {
			t.claims, s.reached["array guarded"] = append(t.claims, p), true
		}
	}
}
