package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALinkThatLeadsOutOfTheFolderIsRefusedUnlessAFlagSaysWhatIsMeant(t *testing.T) {
	s := newShell(t)
	withLink := func(target string) (dir string) {
		top := folderOf(t, map[string]string{"blobs/1": "weights", "model/sub/deep/a": "a"})
		must(t, os.Symlink("..", top+"/model/sub/up"))
		must(t, os.Symlink("sub/deep", top+"/model/down"))
		must(t, os.Symlink(strings.ReplaceAll(target, "TOP", top), top+"/model/sub/link"))
		return filepath.Join(top, "model")
	}
	for target, status := range map[string]int{
		"../../blobs/1": 2, "../../blobs": 2, "../../absent": 2, "absent/../../../blobs/1": 2, "up/../blobs/1": 2,
		"TOP/blobs/1": 2, "TOP/absent": 2, "TOP/model/sub/deep/a": 2, "../../model/sub/deep/a": 2,
		"deep/a": 0, "../sub": 0, "absent": 0, "link": 0, "../down/../../sub/deep/a": 0,
	} {
		for _, command := range []string{"put", "sync"} {
			output := s.want(status, command, "-r", withLink(target), "varve://tiles/tried", "--json")
			for _, word := range []string{"sub/link", "--follow-links", "--keep-links"} {
				if status != 0 && !strings.Contains(errorIn(t, output).Message, word) {
					t.Errorf("%s of a link to %s does not name %s: %s", command, target, word, output)
				}
			}
		}
	}
	s.want(2, "put", "-r", withLink("deep/a"), "varve://tiles/tried", "--exclude", "a")
	s.want(2, "put", "-r", withLink("deep"), "varve://tiles/tried", "--exclude", "deep", "--exclude", "down")
	s.want(0, "put", "-r", withLink("../../blobs/1"), "varve://tiles/tried", "--exclude", "link")

	for flag, want := range map[string]string{"--follow-links": "weights", "--keep-links": "../../blobs/1"} {
		s.want(0, "sync", withLink("../../blobs/1"), "varve://tiles/meant", "--include", "link", flag)
		if got := s.want(0, "cat", "varve://tiles/meant/sub/link"); got != want {
			t.Errorf("%s published %q", flag, got)
		}
	}
	s.want(2, "put", "-r", withLink("deep/a"), "varve://tiles/tried", "--follow-links", "--keep-links")
}
