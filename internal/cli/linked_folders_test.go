package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Even root cannot list a folder whose path is too long.
func TestAFolderBehindALinkThatCannotBeListedIsNotPassedOver(t *testing.T) {
	s, dir, elsewhere := newShell(t), folderOf(t, map[string]string{"a.tif": "1"}), t.TempDir()
	root, err := os.OpenRoot(elsewhere)
	must(t, err)
	defer root.Close()
	must(t, root.MkdirAll("deep"+strings.Repeat("/"+strings.Repeat("d", 250), 20), 0o700))
	must(t, os.Symlink(elsewhere, filepath.Join(dir, "june")))
	s.want(2, "put", "-r", dir, "varve://tiles/", "--include", "*.tif")
	s.want(0, "put", "-r", dir, "varve://tiles/", "--include", "*.tif", "--exclude", "deep/")
}

func TestAFilterThatTakesALinkedFolderAndNotItsTargetIsRefused(t *testing.T) {
	s, dir := newShell(t), folderOf(t, map[string]string{"june/a": "1", "notes.json": "2"})
	s.put("latest/a", "1")
	must(t, os.Symlink("june", filepath.Join(dir, "latest")))
	for _, command := range []string{
		"sync --delete --include latest/ --include *.json", "put -r -L --include latest/a* --include *.json", "put -r --include latest", "put -r --exclude june/",
	} {
		s.want(2, append(strings.Fields(command), dir, "varve://tiles/")...)
	}
	s.holds("varve://tiles", "latest/a=1")
	s.want(0, "put", "-r", dir, "varve://tiles/both/", "--include", "latest", "--include", "june")
}

func TestADownloadToADescriptorKeepsTheLogBehindIt(t *testing.T) {
	s, dir := newShell(t), folderOf(t, map[string]string{"log": "before,"})
	s.put("a", "content,")
	log, err := os.OpenFile(filepath.Join(dir, "log"), os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer log.Close()
	descriptor, link := fmt.Sprint("/dev/fd/", log.Fd()), filepath.Join(t.TempDir(), "out")
	must(t, os.Symlink(descriptor, link))
	s.want(0, "get", "varve://tiles/a", descriptor)
	s.want(0, "get", "varve://tiles/a", link)
	_, err = log.WriteString("after")
	must(t, err)
	wantContents(t, dir, "log=before,content,content,after")
}

func TestALinkThroughALinkThatIsLeftOutIsRefused(t *testing.T) {
	s, dir := newShell(t), folderOf(t, map[string]string{"runs/7/a.tif": "1"})
	must(t, os.Symlink("runs/7", filepath.Join(dir, "latest")))
	must(t, os.Symlink("../latest/a.tif", filepath.Join(dir, "runs/best.tif")))
	s.want(2, "put", "-r", dir, "varve://tiles/", "--include", "*.tif")
	s.want(0, "put", "-r", dir, "varve://tiles/", "--include", "*.tif", "--include", "latest")
}
