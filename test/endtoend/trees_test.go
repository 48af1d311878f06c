package endtoend

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestRealTreesRoundTrip(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	for name, test := range map[string]func(*testing.T, shell){
		"kept": modesTimesAndLinksAreKept, "escape": noLinkLeadsOutside, "globs": globsChooseFiles,
		"down": syncWorksDownwards, "unusable": allUnusableFilesAreNamed,
	} {
		t.Run(name, func(t *testing.T) {
			s := shell{t, cluster, name}
			s.run("ns", "create", name).OK(t)
			test(t, s)
		})
	}
}

// plant makes files that hold their own names. "name*" is executable, and "name -> target" a link.
func plant(t *testing.T, dir string, entries ...string) string {
	for i, entry := range entries {
		name, target, isLink := strings.Cut(entry, " -> ")
		name, executable := strings.CutSuffix(name, "*")
		path := filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		if isLink {
			must(t, os.Symlink(target, path))
			continue
		}
		must(t, os.WriteFile(path, []byte(name), map[bool]fs.FileMode{false: 0o600, true: 0o700}[executable]))
		must(t, os.Chtimes(path, time.Time{}, time.Unix(1e9+int64(i), 5000)))
	}
	return dir
}

// survey is the inverse of plant, and also returns the files' times.
func survey(t *testing.T, dir string) (entries, times []string) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if target, linkErr := os.Readlink(filepath.Join(dir, name)); linkErr == nil {
			entries = append(entries, name+" -> "+target)
		} else if err == nil {
			entries, times = append(entries, name+map[bool]string{true: "*"}[info.Mode()&0o100 != 0]), append(times, fmt.Sprint(info.ModTime().UnixNano()))
		}
		return err
	}))
	return entries, times
}

func wantPlanted(t *testing.T, dir string, want ...string) {
	t.Helper()
	if got, _ := survey(t, dir); !slices.Equal(got, want) {
		t.Errorf("the folder holds %q, not %q", got, want)
	}
}

func modesTimesAndLinksAreKept(t *testing.T, s shell) {
	entries := []string{"bin/run*", "data/a", "etc -> /etc", "gone -> nowhere", "latest -> data", "same -> data/a"}
	dir, copied := plant(t, t.TempDir(), entries...), t.TempDir()
	wantCommit(t, s.run("put", "-r", dir, "~/p/", "--key", "k", "--keep-links"), 1, false)
	s.run("cp", "-r", "~/p/", "~/q/").OK(t)
	s.run("get", "-r", "~/q/", copied).OK(t)
	wantPlanted(t, copied, entries...)
	wantSameTrees(t, dir, copied)
	_, before := survey(t, dir)
	if _, after := survey(t, copied); !slices.Equal(before, after) {
		t.Errorf("the times were %v, and are %v", before, after)
	}
	wantJSON(t, s.run("get", "-r", "~/q/", copied), object{"skipped": len(entries)})

	t.Log("A time alone is no change, and a mode is one.")
	must(t, os.Chtimes(filepath.Join(dir, "data/a"), time.Time{}, time.Now()))
	wantCommit(t, s.run("put", "-r", dir, "~/p/", "--key", "k", "--keep-links"), 1, true)
	wantJSON(t, s.run("sync", dir, "~/p/", "--keep-links"), object{"changed": false})
	wantCommit(t, s.run("put", "-r", dir, "~/p/", "--keep-links"), 3, false)
	s.wantDiff("", "~")
	must(t, os.Chmod(filepath.Join(dir, "bin/run"), 0o600))
	s.run("sync", dir, "~/p/", "--keep-links").OK(t)
	s.wantDiff("modified p/bin/run", "~")
	wantJSON(t, s.run("sync", "~/p/", copied), object{"modified": 1, "unchanged": 5})
	wantPlanted(t, copied, append([]string{"bin/run"}, entries[1:]...)...)

	s.run("put", "-r", "-L", "--include", "same", dir, "~/followed/").OK(t)
	s.wantText("data/a", "~/followed/same")
}

func noLinkLeadsOutside(t *testing.T, s shell) {
	top := plant(t, t.TempDir(), "outside/victim")
	outside, inside := filepath.Join(top, "outside"), filepath.Join(top, "inside")
	links := []string{"absolute -> " + outside, "file -> ../outside/victim", "relative -> ../outside"}
	s.run("put", "-r", plant(t, t.TempDir(), links...), "~/", "--keep-links").OK(t)
	for range 2 {
		s.run("get", "-r", "~/", inside).OK(t)
		s.run("get", "~/absolute", filepath.Join(inside, "absolute")).OK(t)
		s.run("get", "~/file", filepath.Join(inside, "file")).OK(t)
	}
	wantPlanted(t, inside, links...)

	t.Log("The same version now has files beyond its links, and the next has a file in a link's place.")
	s.put("attack", "~/absolute/victim").OK(t)
	s.put("attack", "~/relative/new").OK(t)
	s.run("get", "-r", "~/", filepath.Join(top, "fresh")).OK(t)
	s.run("put", plant(t, t.TempDir(), "file*")+"/file", "~/file").OK(t)
	for _, command := range [][]string{{"get", "-r"}, {"sync"}} {
		if message := s.run(append(command, "~/", inside)...).Fails(t, client.Invalid); !strings.HasPrefix(message, "2 of") {
			t.Error(message)
		}
	}
	s.run("sync", "--delete", "~/", inside).OK(t)
	wantPlanted(t, outside, "victim")
	if text, err := os.ReadFile(filepath.Join(outside, "victim")); string(text) != "outside/victim" {
		t.Errorf("the file outside holds %q, %v", text, err)
	}
}

func globsChooseFiles(t *testing.T, s shell) {
	dir := plant(t, t.TempDir(), ".git/config", "a.tif", "a.txt", "june/b.tif", "june/deep/c.png", "june/tmp", "tmp/d.tif")
	s.run("put", "-r", dir, "~/all/").OK(t)
	for i, test := range []struct{ flags, want string }{
		{"--include *.tif", "a.tif june/b.tif tmp/d.tif"},
		{"--include *.tif --exclude tmp", "a.tif june/b.tif"},
		{"--exclude .git --exclude tmp/ --exclude *.tif", "a.txt june/deep/c.png june/tmp"},
		{"--include /*.tif --include june/**/*.{png,jpg}", "a.tif june/deep/c.png"},
		{"--include june/deep", "june/deep/c.png"},
	} {
		flags, put, synced := strings.Fields(test.flags), fmt.Sprint("~/put", i), fmt.Sprint("~/sync", i)
		s.run(append([]string{"put", "-r", dir, put}, flags...)...).OK(t)
		s.run(append([]string{"sync", dir, synced}, flags...)...).OK(t)
		for _, args := range [][]string{{"get", "-r", put}, {"get", "-r", synced}, append([]string{"get", "-r", "~/all"}, flags...), append([]string{"sync", "~/all"}, flags...)} {
			copied := t.TempDir()
			s.run(append(args, copied)...).OK(t)
			wantPlanted(t, copied, strings.Fields(test.want)...)
		}
	}
	s.run("sync", "--delete", "--include", "*.tif", t.TempDir(), "~/all").Fails(t, client.Invalid)
	wantJSON(t, s.run("du", "~/all"), object{"files": 7})
	wantJSON(t, s.run("sync", "--delete", "--include", "*.tif", plant(t, t.TempDir(), "new.tif"), "~/all"), object{"deleted": 3, "added": 1})
	wantJSON(t, s.run("du", "~/all"), object{"files": 5})
	s.run("get", "-r", "--include", "[", "~/all", t.TempDir()).Fails(t, client.Invalid)
	s.run("get", "--include", "a", "~/all/a.txt", t.TempDir()).Fails(t, client.Invalid)
}

func syncWorksDownwards(t *testing.T, s shell) {
	entries := []string{"changed", "new", "now-file", "now-folder/a", "same"}
	source := plant(t, t.TempDir(), entries...)
	s.run("sync", source, "~/p").OK(t)
	before := []string{"changed", "extra/deep/a", "mine.log", "now-file/a", "now-folder", "same"}
	dir := plant(t, t.TempDir(), before...)
	must(t, os.WriteFile(filepath.Join(dir, "changed"), []byte("CHANGED"), 0o600))

	counts := object{"version": 1, "added": 3, "modified": 1, "deleted": 3, "unchanged": 1}
	wantJSON(t, s.run("sync", "--delete", "--dry-run", "--exclude", "*.log", "~/p", dir), counts)
	wantJSON(t, s.run("sync", "--dry-run", "~/p", filepath.Join(dir, "absent")), object{"added": 5})
	s.run("sync", "--delete", "~/mistyped", dir).Fails(t, client.NotFound)
	s.run("sync", "~/p", "~/q").Fails(t, client.Invalid)
	wantPlanted(t, dir, before...)

	wantJSON(t, s.run("sync", "--delete", "--exclude", "*.log", "~@v1/p", dir), counts)
	wantJSON(t, s.run("sync", "~/p", dir), object{"changed": false, "unchanged": 5})
	must(t, os.Remove(filepath.Join(dir, "mine.log")))
	wantSameTrees(t, source, dir)
}

func allUnusableFilesAreNamed(t *testing.T, s shell) {
	dir := plant(t, t.TempDir(), "good", "sub/bad\xff", "worse\xff/a")
	must(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	for _, command := range [][]string{{"put", "-r"}, {"sync"}} {
		message := s.run(append(command, dir, "~/")...).Fails(t, client.Invalid)
		for _, name := range []string{"3 files", "sub/bad", "worse", "pipe"} {
			if !strings.Contains(message, name) {
				t.Errorf("%q lacks %q", message, name)
			}
		}
	}
	wantCommit(t, s.run("put", "-r", dir, "~/", "--include", "good"), 1, false)
}
