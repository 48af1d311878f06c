package audit_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// watchedDisk tells of each file that is opened.
type watchedDisk struct {
	vfs.FS
	opened *atomic.Pointer[func()]
}

func (d watchedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if tell := d.opened.Load(); tell != nil {
		(*tell)()
	}
	return d.FS.Open(name, options...)
}

// fill gives the namespace enough rows to be frozen.
func (r *rig) fill() (files uint64) {
	for version := range 32 {
		p, err := r.gateway.Commits.Begin(r.t.Context(), commit.Destination{Namespace: tiles}, 1)
		must(r.t, err)
		for i := range 500 {
			put := &varvepb.Put{Metadata: map[string]string{"label": strings.Repeat("x", 1000)}}
			change := &varvepb.Change{Path: fmt.Sprint(version, "/", i, strings.Repeat("y", 200)), Op: &varvepb.Change_Put{Put: put}}
			must(r.t, p.Add(change, upload.Whole{Reader: strings.NewReader("")}))
			files++
		}
		_, err = p.Commit(&varvepb.CommitOptions{})
		p.Close()
		must(r.t, err)
	}
	return files
}

func TestAnAuditThatWasStoppedGoesOnAtItsVersionOnlyIfThatIsAskedFor(t *testing.T) {
	var opened atomic.Pointer[func()]
	r := newRigOn(t, watchedDisk{vfs.Default, &opened})
	must(t, r.put("a", "a shard that the audit has to open"))
	files := r.fill() + 1
	stopOne := func(thenPut string) {
		ctx, cancel := context.WithCancel(t.Context())
		gone := make(chan struct{})
		opened.Store(new(func() { cancel(); <-gone }))
		defer close(gone)
		if _, err := r.gateway.Audit(ctx, &varvepb.AuditRequest{Namespace: tiles}); err == nil {
			t.Fatal("the audit has ended before it was stopped")
		}
		opened.Store(nil)
		must(t, r.put(thenPut, "")) // The audit cannot end meanwhile.
	}
	ask := func(resume bool, wantFiles uint64, wantNote string) {
		t.Helper()
		got, err := r.gateway.Audit(t.Context(), &varvepb.AuditRequest{Namespace: tiles, Resume: resume})
		must(t, err)
		hasNote := slices.ContainsFunc(got.Notes, func(note string) bool { return strings.Contains(note, wantNote) })
		if !got.Clean || got.Files != wantFiles || wantNote != "" && !hasNote {
			t.Fatalf("want %d files and the note %q, got %v", wantFiles, wantNote, got)
		}
	}
	stopOne("later")
	ask(true, files, "went on")
	ask(true, files+1, "began anew")
	stopOne("later still")
	ask(false, files+2, "")
	stopOne("last") // The node must close with this one standing still.
}
