package cli

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestASyncDownwardsThatFailsDeletesNothing(t *testing.T) {
	s := newShell(t)
	for _, path := range []string{"final/scan", "was-file/scan", "was-folder", "CASE"} {
		s.put(path, "bytes")
	}
	dir := folderOf(t, map[string]string{"draft/scan": "1", "was-file": "2", "was-folder/deep/scan": "3", "case": "4"})
	s.refusing(func(route string) bool { return route == "ReadFiles" }).want(5, "sync", "--delete", "varve://tiles/", dir, "--retry-for", "1ms")
	wantContents(t, dir, "case=4 draft/scan=1 was-file=2 was-folder/deep/scan=3")
	must(t, os.WriteFile(filepath.Join(dir, partialPrefix+rand.Text()+asideSuffix), nil, 0o600))
	if report := result[syncReport](s, "sync", "--delete", "varve://tiles/", dir); report.Deleted != 4 || report.Added != 4 {
		t.Errorf("the report is %+v", report)
	}
	wantContents(t, dir, "CASE=bytes final/scan=bytes was-file/scan=bytes was-folder=bytes")
}

func TestAFilterDoesNotHideAFolderThatHasBecomeALink(t *testing.T) {
	s := newShell(t)
	dir, larger := folderOf(t, map[string]string{"may/a.tif": "5", "june/a.tif": "6"}), filepath.Join(t.TempDir(), "june")
	sync := []string{"sync", "--delete", dir, "varve://tiles/", "--include"}
	s.want(0, append(sync, "*.tif")...)
	must(t, os.Rename(filepath.Join(dir, "june"), larger))
	must(t, os.Symlink(larger, filepath.Join(dir, "june")))
	s.want(2, "put", "-r", dir, "varve://tiles/", "--include", "*.tif", "-L")
	for range 2 {
		for _, flags := range []string{"*.tif", "*.tif -L", "june/ --include may/ -L", "{may/a,june/a}.tif"} {
			s.want(2, append(sync, strings.Fields(flags)...)...)
		}
		s.want(0, append(sync, "may/*.tif", "-L")...)
		s.want(0, append(sync, "*.tif", "--exclude", "june/", "-L")...)
		must(t, os.RemoveAll(larger)) // Its disk is not mounted.
	}
	s.holds("varve://tiles/", "june/a.tif=6 may/a.tif=5")
}

func TestASyncUpwardsDeletesNoFileThatItHasOnlyPassedOver(t *testing.T) {
	s := newShell(t)
	s.put(partialName("a"), "kept")
	s.put(partialName("b"), "gone")
	s.want(0, "sync", "--delete", folderOf(t, map[string]string{partialName("a"): "kept", "c": "new"}), "varve://tiles/")
	s.holds("varve://tiles/", partialName("a")+"=kept c=new")
}

func TestWhatASyncHasSetAsideIsNotPublished(t *testing.T) {
	s, aside := newShell(t), partialPrefix+rand.Text()+asideSuffix
	s.want(0, "put", "-r", folderOf(t, map[string]string{".varve-mine.replaced": "0", "a": "1", aside: "2", "d/" + aside + "/b": "3"}), "varve://tiles/")
	s.holds("varve://tiles/", ".varve-mine.replaced=0 a=1")
}

func TestAFullDiskLosesOnlyFilesThatAreNoCopyOfAWantedOne(t *testing.T) {
	s := newShell(t)
	s.put("final", "scan")
	stat, err := s.client.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "final"})
	must(t, err)
	root, err := os.OpenRoot(folderOf(t, map[string]string{"draft": "scan", "old/as-long": "else", "old/longer": "scans"}))
	must(t, err)
	defer root.Close()
	extra := &unwanted{root: root}
	for _, name := range []string{"draft", "old/as-long", "old/longer"} {
		extra.files.add(name)
	}
	var final wanted
	final.add(seenFile{stat: stat})
	extra.deleteUnlike(&final)
	wantContents(t, root.Name(), "draft=scan")
	must(t, extra.delete(t.Context()))
}

func TestAFilterDoesNotHideAFolderBehindTwoLinks(t *testing.T) {
	s, dir, mount := newShell(t), folderOf(t, map[string]string{"a.tif": "1"}), t.TempDir()
	must(t, os.Symlink(mount, filepath.Join(dir, "data")))
	must(t, os.Symlink(".", filepath.Join(mount, "circle")))
	s.want(0, "put", "-r", dir, "varve://tiles/", "--include", "*.tif")
	must(t, os.Symlink(folderOf(t, map[string]string{"b.tif": "2"}), filepath.Join(mount, "june")))
	s.want(2, "put", "-r", dir, "varve://tiles/", "--include", "*.tif")
}
