package cli

import (
	"strings"
	"testing"
)

func TestAConflictInAZarrArraySaysWhatSettlesIt(t *testing.T) {
	s := newShell(t)
	s.put("a/zarr.json", "short")
	s.want(0, "branch", "create", "varve://tiles", "append")
	appending := []string{"put", "-r", folderOf(t, map[string]string{"zarr.json": "long", "1": "mine"}), "varve://tiles@append/a/"}
	s.want(0, appending...)
	s.put("a/0", "theirs")
	for _, side := range []string{"ours", "theirs"} {
		if said := s.want(3, "branch", "merge", "varve://tiles@append", "--on-conflict", side, "--json"); !strings.Contains(said, "metadata, write that again") {
			t.Errorf("with %s it says %s", side, said)
		}
	}
	s.want(0, appending...)
	s.want(0, "branch", "merge", "varve://tiles@append")
	s.holds("varve://tiles/a/", "0=theirs 1=mine zarr.json=long")
}
