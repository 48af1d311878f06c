package namespace

import (
	"path"
	"slices"
	"strings"
	"testing"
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
	for _, rare := range []string{"conflict by an array", "array claimed"} {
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

// withArrays returns the transaction as its commit takes it: with the folder claimed of each array whose metadata and chunks it
// has written. It also returns the metadata that has changed above what it wrote, unless "ours" takes the whole folder.
func (m *model) withArrays(t *modelTxn, how string, changed map[string]uint64) (claiming *modelTxn, lost []string) {
	claiming = new(*t)
	claiming.claims = slices.Clone(t.claims)
	for written := range t.edits {
		for _, p := range m.restsOn(t, written, changed) {
			if _, wrote := t.edits[p]; wrote && t.since[p] == 0 && (m.history[m.newest()].files[p] != nil || changed[p] > 0) {
				claiming.claims = append(claiming.claims, folderWith(p))
			}
			if changed[p] > t.since[p] {
				lost = append(lost, p)
			}
		}
	}
	return claiming, slices.DeleteFunc(lost, func(p string) bool { return how == ours && claiming.hasClaimed(p) })
}

// noteRemovedArrays comes before a long transaction's write.
func (s *sim) noteRemovedArrays(t *modelTxn, written edits) {
	for p, e := range written {
		if !t.isSpill() && describesArray(p) && e.file == nil && s.seenBy(t)[p] != nil {
			t.claims = append(t.claims, folderWith(p))
		}
	}
}

// observeArrays learns which claims an attempt to commit has got as far as making. They outlast it.
func (s *sim) observeArrays(t *modelTxn) {
	for p := range t.edits {
		if !t.isSpill() && describesArray(p) && !t.hasClaimed(p) && marked(&s.batch.Reader, numberTextKey(tableClaims, t.lease, folderWith(p))) {
			t.claims, s.reached["array claimed"] = append(t.claims, folderWith(p)), true
		}
	}
}

func (t *modelTxn) wroteMetadata() bool { return slices.ContainsFunc(keysOf(t.edits), describesArray) }
