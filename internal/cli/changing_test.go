package cli

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// The ways in which another program gives a file other bytes of the same size.
var rewrites = map[string]func(name string, content []byte) error{
	"renamed": func(name string, content []byte) error {
		next := filepath.Dir(name) + ".next"
		if err := os.WriteFile(next, content, 0o600); err != nil {
			return err
		}
		return os.Rename(next, name)
	},
	"in-place": func(name string, content []byte) error { return os.WriteFile(name, content, 0o600) },
	// As a write through a mapping does, to a page that is dirty already.
	"timeless": func(name string, content []byte) error {
		info, err := os.Stat(name)
		if err == nil {
			err = os.WriteFile(name, content, 0o600)
		}
		if err != nil {
			return err
		}
		return os.Chtimes(name, info.ModTime(), info.ModTime())
	},
}

func randomContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

func TestAFileThatChangesDuringItsUploadIsNotPublished(t *testing.T) {
	s := newShell(t)
	const block = 64 << 10
	for _, test := range []struct {
		name, at string
		command  []string
		// The namespace has the first `known` of the file's blocks, and the first `changed` are rewritten.
		blocks, known, changed int
	}{
		{"put", "FindBlocks", []string{"put", "-r"}, 2, 1, 2},
		{"sync", "FindBlocks", []string{"sync"}, 2, 1, 2},
		{"only a skipped block", "FindBlocks", []string{"put", "-r"}, 2, 1, 1},
		{"nothing is skipped", "publish", []string{"put", "-r"}, 20, 0, 20},
		{"send-all", "publish", []string{"put", "-r", "--send-all"}, 600, 0, 600},
		{"resumed", "BeginTransaction", []string{"put", "-r"}, 600, 1, 600},
	} {
		for way, rewrite := range rewrites {
			t.Run(test.name+"/"+way, func(t *testing.T) {
				s.t = t
				folder, dir := strings.ReplaceAll(t.Name(), " ", "-")+"/", t.TempDir()
				name, old := filepath.Join(dir, "checkpoint"), randomContent(test.blocks*block)
				stored := append(bytes.Clone(old[:test.known*block]), make([]byte, (test.blocks-test.known)*block)...)
				version := s.put(folder+"checkpoint", string(stored))
				must(t, os.WriteFile(name, old, 0o600))
				change := sync.OnceFunc(func() {
					if err := rewrite(name, append(randomContent(test.changed*block), old[test.changed*block:]...)); err != nil {
						t.Error(err)
					}
				})
				meddled := s.meddled(func(route string) {
					if route == test.at {
						change()
					}
				})
				output := meddled.want(2, append(test.command, dir, "varve://tiles/"+folder, "--json")...)
				if message := errorIn(t, output).Message; !strings.Contains(message, "changed while it was being read") {
					t.Errorf("the error is %q", message)
				}
				if head := result[struct{ Head uint64 }](s, "ns", "show", "tiles").Head; head != version {
					t.Errorf("version %d was made", head)
				}
			})
		}
	}
}
