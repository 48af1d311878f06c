package cli

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func fileWith(t *testing.T, content string) string {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, []byte(content), 0o600))
	return file
}

func TestLabelsAreKeptShownAndFilteredBy(t *testing.T) {
	s := newShell(t)
	file := fileWith(t, "1")
	s.want(0, "put", file, "varve://tiles/a", "--label", "job=7", "--label", "inputs=a,b=c")
	s.put("b", "2")
	s.want(0, "branch", "create", "varve://tiles", "work")
	s.want(2, "put", file, "varve://tiles@work/c", "--label", "job=8")
	s.want(0, "put", file, "varve://tiles@work/c")
	s.want(0, "branch", "merge", "varve://tiles@work", "--label", "job=8")
	for _, bad := range []string{"job", "=1", "a b=1", "big=" + strings.Repeat("x", 5000)} {
		s.want(2, "rm", "varve://tiles/a", "--label", bad)
	}
	s.want(2, "rm", "varve://tiles/a", "--label", "a=1", "--label", "a=2")
	for label, want := range map[string][]uint64{"job": {3, 1}, "job=7": {1}, "job=": nil, "inputs=a,b=c": {1}} {
		var got []uint64
		for _, entry := range result[[]client.LogEntry](s, "log", "varve://tiles", "--label", label) {
			got = append(got, entry.Version)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the commits with %s are %v, want %v", label, got, want)
		}
	}
	if text := s.want(0, "log", "varve://tiles/a"); !strings.Contains(text, "[inputs=a,b=c job=7]") {
		t.Errorf("the log is %q", text)
	}

	s.want(0, "snapshot", "create", "varve://tiles", "paper", "--label", "doi=10.1/x")
	s.want(0, "snapshot", "create", "varve://tiles", "paper", "--label", "doi=10.1/x")
	s.want(3, "snapshot", "create", "varve://tiles", "paper", "--label", "doi=10.1/y")
	if listed := result[[]client.Snapshot](s, "snapshot", "ls", "tiles"); listed[0].Labels["doi"] != "10.1/x" {
		t.Errorf("the snapshots are %v", listed)
	}
	s.want(0, "ns", "create", "other")
	s.want(0, "cp", "varve://tiles@paper/a", "varve://other/a", "--label", "job=9")
	want := map[string]string{"job": "9", "source": "varve://tiles@paper/a", "source-version": "3"}
	if got := result[[]client.LogEntry](s, "log", "varve://other")[0].Labels; !maps.Equal(got, want) {
		t.Errorf("a copy has the labels %v", got)
	}
}

func TestAMergeTakesOnlyTheStateThatWasReviewed(t *testing.T) {
	s := newShell(t)
	s.put("a/old", "old")
	s.put("b/kept", "kept")
	s.want(0, "branch", "create", "varve://tiles", "work")
	s.want(0, "put", fileWith(t, "12345"), "varve://tiles@work/a/x/new")
	s.want(0, "put", fileWith(t, "1"), "varve://tiles@work/contested")
	s.put("contested", "theirs")
	review := func() client.Review {
		return result[client.Review](s, "branch", "merge", "varve://tiles@work", "--dry-run")
	}
	for _, write := range [][]string{{"rm", "varve://tiles@work/a/old"}, {"put", fileWith(t, "54321"), "varve://tiles@work/a/x/new"}, {"mv", "-r", "varve://tiles@work/b/", "varve://tiles@work/c/"}} {
		state := review().State
		s.want(0, write...)
		s.want(3, "branch", "merge", "varve://tiles@work", "--if-state", state, "--on-conflict", "ours")
	}
	sums := result[changeSums](s, "diff", "--stat", "varve://tiles@work")
	if sums.Added != 3 || sums.Deleted != 2 || len(sums.Folders) != 3 || sums.Folders[0] != (changeSum{"a/", 1, 0, 1, 3, 5}) {
		t.Errorf("the sums are %+v", sums)
	}
	last := review()
	if len(last.Changes) != 5 || !slices.Equal(last.Conflicts, []string{"contested"}) {
		t.Errorf("the review is %+v", last)
	}
	s.want(2, "branch", "merge", "varve://tiles@work", "--if-state", "")
	s.want(3, "branch", "merge", "varve://tiles@work", "--if-state", last.State)
	s.put("elsewhere", "1")
	for range 2 {
		s.want(0, "branch", "merge", "varve://tiles@work", "--if-state", last.State, "--on-conflict", "ours")
	}
	s.holds("varve://tiles/", "a/x/new=54321 c/kept=kept contested=1 elsewhere=1")
}

func TestOnlyAdminsChangeAProtectedNamespace(t *testing.T) {
	s := newShell(t)
	as := func(name, right string) shell {
		config := filepath.Join(t.TempDir(), "config.json")
		s.want(0, "key", "create", name, right, "tiles", "--write-config", config)
		return shell{t, s.endpoint, config, nil}
	}
	owner, ada, bea, file := as("owner", "--admin-of"), as("ada", "--write"), as("bea", "--write"), fileWith(t, "1")
	ada.want(0, "put", file, "varve://tiles/a", "--key", "before")
	ada.want(7, "ns", "set", "tiles", "--protected")
	owner.want(0, "ns", "set", "tiles", "--protected")
	ada.want(0, "put", file, "varve://tiles/a", "--key", "before")
	ada.want(7, "put", file, "varve://tiles/b")
	ada.want(7, "rm", "varve://tiles/a")
	ada.want(7, "rollback", "varve://tiles@v0")
	for _, branch := range []string{"one", "two", "three"} {
		ada.want(0, "branch", "create", "varve://tiles", branch)
	}
	ada.want(0, "put", file, "varve://tiles@one/c")
	ada.want(7, "branch", "merge", "varve://tiles@one")
	bea.want(7, "branch", "rm", "varve://tiles@two")
	ada.want(0, "branch", "rm", "varve://tiles@two")
	owner.want(0, "branch", "rm", "varve://tiles@three")
	owner.want(0, "branch", "merge", "varve://tiles@one")
	owner.want(0, "put", file, "varve://tiles/d")
	owner.want(0, "ns", "set", "tiles", "--protected=false")
	bea.want(0, "put", file, "varve://tiles/e")
	s.holds("varve://tiles/", "a=1 c=1 d=1 e=1")
}
