package cli

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestAPathAtWhichThereIsNothingIsNotFound(t *testing.T) {
	s := newShell(t)
	s.put("run10/a", "1")
	s.put("gone/a", "1")
	s.want(0, "rm", "varve://tiles/gone/a")
	s.want(0, "branch", "create", "varve://tiles", "work")
	for _, command := range []string{"ls", "du", "verify", "log", "diff"} {
		for _, path := range []string{"absent", "absent/", "run1", "run1/", "run10/a/", "run10/b"} {
			s.want(4, command, "varve://tiles/"+path)
		}
	}
	for _, args := range [][]string{
		{"ls", "-r", "varve://tiles/gone"}, {"ls", "varve://tiles@work/absent"}, {"diff", "varve://tiles@work/absent"},
		{"ls", "-r", "varve://tiles/run1"}, {"diff", "varve://tiles@v0/run1"},
	} {
		s.want(4, args...)
	}
	for _, args := range [][]string{
		{"ls", "varve://tiles@v0"}, {"log", "varve://tiles@v0"}, {"diff", "varve://tiles@work"},
		{"log", "varve://tiles/gone"}, {"diff", "varve://tiles/gone"}, {"diff", "varve://tiles/run10"}, {"diff", "varve://tiles/run10/"}, {"diff", "varve://tiles/run10/a"},
	} {
		s.want(0, args...)
	}
}

func TestTheLibraryTakesAFolderWithoutItsSlashAsTheCommandsDo(t *testing.T) {
	s := newShell(t)
	for _, path := range []string{"run1/a", "run10/a", "run1/b"} {
		s.put(path, "1")
	}
	var versions []uint64
	for entry, err := range s.client.Log(t.Context(), client.Address{Namespace: "tiles", Path: "run1"}, client.LogOptions{}) {
		must(t, err)
		versions = append(versions, entry.Version)
	}
	var paths []string
	for d, err := range s.client.Diff(t.Context(), "tiles", client.DiffOptions{FromRef: "v0", Path: "run1", Limit: 1}) {
		must(t, err)
		paths = append(paths, d.Path)
	}
	if !slices.Equal(versions, []uint64{3, 1}) || !slices.Equal(paths, []string{"run1/a", "run1/b"}) {
		t.Errorf("the log has %v, and the diff %q", versions, paths)
	}
}
