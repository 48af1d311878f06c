package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/client"
)

// unwrittenPages asks the kernel how much of a file a power cut would lose.
func unwrittenPages(t *testing.T, name string) uint64 {
	file, err := os.Open(name)
	must(t, err)
	defer file.Close()
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		t.Skip("the kernel does not tell which pages are unwritten:", err)
	}
	return pages.Dirty + pages.Writeback
}

// leaveUnwritten writes a file again if another's sync has come between. Only a file system in memory, or an overlay, never shows it.
func leaveUnwritten(t *testing.T, name, content string) {
	for range 1000 {
		if unwrittenPages(t, name) > 0 {
			return
		}
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		must(t, err)
		_, err = file.WriteString(content)
		must(t, errors.Join(err, file.Close()))
	}
	t.Skip("the temporary folder's file system keeps no unwritten pages")
}

func TestADownloadThatHasSucceededIsOnTheDisk(t *testing.T) {
	s := newShell(t)
	files := map[string]string{"there": "already", "d/small": "1", "d/large": blocksOf("abcdef")}
	for path, content := range files {
		s.put(path, content)
	}
	for _, command := range []string{"get -r", "sync"} {
		dir := folderOf(t, map[string]string{"there": "already"})
		leaveUnwritten(t, filepath.Join(dir, "there"), files["there"])
		s.want(0, append(strings.Fields(command), "varve://tiles/", dir)...)
		for path := range files {
			if pages := unwrittenPages(t, filepath.Join(dir, path)); pages > 0 {
				t.Errorf("after %s, %d pages of %s are unwritten", command, pages, path)
			}
		}
	}
}

func TestADownloadDoesNotRenameAPartialFileThatAnotherBeganAtTheLastMoment(t *testing.T) {
	s, dir := newShell(t), t.TempDir()
	s.put("a", "whole")
	partial := filepath.Join(dir, partialName("a"))
	f := fetcher{client: s.client, bar: &progress{}, beforeRename: func() {
		if err := errors.Join(os.Remove(partial), os.WriteFile(partial, []byte("wh"), 0o600)); err != nil {
			t.Error(err)
		}
	}}
	if _, err := (&selection{}).saveFolder(t.Context(), f, client.Address{Namespace: "tiles"}, dir); client.Code(err) != client.Invalid {
		t.Errorf("the download gives %v", err)
	}
	if _, err := os.Stat(filepath.Join(dir, "a")); !errors.Is(err, fs.ErrNotExist) {
		t.Error("the other's file has got the name")
	}
	wantContents(t, dir, partialName("a")+"=wh")
}
