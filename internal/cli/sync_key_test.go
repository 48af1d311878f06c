package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestASyncThatIsRepeatedWithItsKeyGivesTheSameVersion(t *testing.T) {
	s := newShell(t, "--keep-versions", "1", "--keep-for", "0")
	many := map[string]string{}
	for i := range 1100 {
		many[fmt.Sprint("more/", i)] = ""
	}
	for name, test := range map[string]struct {
		files     map[string]string
		overwrite string
	}{
		"nothing-since":    {},
		"a-write-beside":   {overwrite: "-beside"},
		"one-of-its-paths": {overwrite: "/a"},
		"a-deleted-path":   {overwrite: "/gone"},
		"a-large-commit":   {files: many, overwrite: "/a"},
	} {
		t.Run(name, func(t *testing.T) {
			s.t = t
			dir := folderOf(t, test.files)
			must(t, os.WriteFile(dir+"/a", []byte("1"), 0o600))
			must(t, os.WriteFile(dir+"/b", []byte(blocksOf("ab")), 0o600))
			head := s.put(name+"/gone", "old")
			command := []string{"sync", "--delete", dir, "varve://tiles/" + name, "--key", name, "--if-head", fmt.Sprint(head)}
			first := result[syncReport](s, command...)
			if head = first.Version; test.overwrite != "" {
				head = s.put(name+test.overwrite, "theirs")
			}
			for _, command := range [][]string{command, command[:len(command)-2]} {
				if again := result[syncReport](s, command...); again.Version != first.Version || !again.Replayed || again.Changed || again.Added+again.Modified+again.Deleted > 0 {
					t.Errorf("it made version %d, and its repeat gave %+v", first.Version, again)
				}
			}
			must(t, os.WriteFile(dir+"/a", []byte("theirs"), 0o600))
			s.want(2, command...)
			if now := result[struct{ Head uint64 }](s, "ns", "show", "tiles").Head; now != head {
				t.Errorf("the head went from %d to %d", head, now)
			}
		})
	}
}

func TestASyncInWhichNothingDiffersStillHeedsItsKey(t *testing.T) {
	s := newShell(t)
	dir := folderOf(t, map[string]string{"a": "1"})
	s.want(0, "put", "-r", dir, "varve://tiles/data", "--key", "taken")
	s.want(2, "sync", dir, "varve://tiles/data", "--key", "taken")
	if r := result[syncReport](s, "sync", dir, "varve://tiles/data", "--key", "new"); r.Version != 1 || r.Replayed || r.Changed {
		t.Errorf("a new key gave %+v", r)
	}
	s.want(3, "sync", dir, "varve://tiles/data", "--key", "new", "--if-head", "0")
	s.holds("varve://tiles", "data/a=1")
}

func TestARevertOrRollbackThatIsRepeatedWithItsKeyGivesTheSameVersion(t *testing.T) {
	s := newShell(t)
	s.put("a", "1")
	for _, command := range [][]string{{"revert", "varve://tiles@~0"}, {"rollback", "varve://tiles@v1/july"}} {
		t.Run(command[0], func(t *testing.T) {
			s.t = t
			version := s.put("july/"+command[0], "1") + 1
			for _, replayed := range []bool{false, true} {
				if got := result[client.Outcome](s, append(command, "--key", command[0])...); got.Version != version || got.Replayed != replayed {
					t.Errorf("it gave %+v, want version %d", got, version)
				}
			}
			s.want(2, command[0], "varve://tiles@v1", "--key", command[0])
		})
	}
	s.t = t
	s.want(4, "rollback", "varve://tiles@v1/july", "--key", "unused")
}
