package cli

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestADryRunPrintsManyDifferencesInOrderAndHoldsFew(t *testing.T) {
	for _, n := range []int{0, 1, 2, runDifferences + itemsAtOnce + 1} {
		s := &syncer{dryRun: true}
		all := make([]client.Difference, n)
		for _, i := range rand.Perm(n) {
			all[i] = client.Difference{Path: fmt.Sprintf("<%07d>", i), Kind: added, SizeAfter: int64(i)}
			s.count(all[i])
		}
		var got, want bytes.Buffer
		must(t, (&app{json: true, stdout: &got, stop: t.Context().Done()}).printDryRun(s))
		must(t, writeJSON(&want, syncReport{Added: n, Differences: all}))
		if got.String() != want.String() {
			t.Errorf("of %d it prints %.400s", n, &got)
		}
		if n > runDifferences && len(s.differences.runs[0].held) > itemsAtOnce {
			t.Errorf("it holds %d of its first run", len(s.differences.runs[0].held))
		}
		s.differences.close()
	}
}

func manyWanted(t *testing.T) (w *wanted, locals []string) {
	locals = []string{"A/x", "a/X"}
	for i := range manyFiles + itemsAtOnce {
		locals = append(locals, fmt.Sprintf("b/%d/%d", i/1000, i))
	}
	locals = append(locals, "B/0/7")
	w = new(wanted)
	t.Cleanup(w.listed.close)
	for i, local := range locals {
		file := client.File{Path: "top/" + local, Size: 1, Blocks: []client.Block{{SHA256: local, Size: 1}}, Metadata: map[string]string{"k": local}}
		file = file.WithStamp(client.Stamp{Written: uint64(i)})
		w.add(seenFile{Address: client.Address{Namespace: "tiles", Ref: "work", Path: file.Path}, stat: client.Stat{File: file, At: 7}, local: local})
	}
	return w, locals
}

func TestALongListingComesBackFromItsFileWhole(t *testing.T) {
	w, locals := manyWanted(t)
	must(t, w.finish())
	var got, alike []string
	for file, err := range w.all() {
		must(t, err)
		summary := fmt.Sprint(file.Address, file.stat.At, file.stat.Stamp().Written, file.stat.Blocks[0].SHA256, file.stat.Metadata["k"])
		want := fmt.Sprint(client.Address{Namespace: "tiles", Ref: "work", Path: "top/" + file.local}, 7, file.number, file.local, file.local)
		if summary != want || !w.files.has(file.local) || w.folders.has(file.local) {
			t.Fatalf("%s is %s", want, summary)
		}
		got, alike = append(got, file.local), append(alike, file.lookalikes...)
	}
	if !slices.Equal(got, locals) || !slices.Equal(alike, []string{"A/x", "b/0/7"}) || len(w.listed.held) > itemsAtOnce {
		t.Errorf("it gives %d files and the lookalikes %q, and holds %d", len(got), alike, len(w.listed.held))
	}
	if !w.folders.has("b/54") || !w.folders.has("B") || w.folders.has("B/1") || !w.folders.hasLike("B/1") || w.files.hasLike("b/0/1000") {
		t.Error("it mistakes its places")
	}
}

func TestAListingThatCannotBeKeptPassesForNoShorterOne(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	w, _ := manyWanted(t)
	if err := w.finish(); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("it gives %v", err)
	}
}

func TestALookalikeIsFoundFarBehindInADownload(t *testing.T) {
	got := map[string][]string{}
	s := newSieve(func(file seenFile) { got[file.local] = file.lookalikes })
	defer s.close()
	s.add(seenFile{local: "A/x"})
	for i := range manyFiles + itemsAtOnce {
		s.add(seenFile{local: fmt.Sprint("B/", i)})
	}
	for _, local := range []string{"a/X", "a/x", "a/y"} {
		s.add(seenFile{local: local})
	}
	must(t, s.finish())
	alike := fmt.Sprint(got["A/x"], got["a/X"], got["a/x"], got["a/y"])
	if len(got) != manyFiles+itemsAtOnce+4 || alike != "[] [A/x] [A/x a/X] []" || len(s.passed.held) > itemsAtOnce {
		t.Errorf("it passes %d files, with the lookalikes %s, and holds %d", len(got), alike, len(s.passed.held))
	}
}
