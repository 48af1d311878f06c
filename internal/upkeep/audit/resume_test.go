package audit_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// watchedDisk tells of each read of a store's segment.
func watchedDisk(reads *atomic.Pointer[func()]) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if tell := reads.Load(); tell != nil && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
			(*tell)()
		}
		return nil
	}))
}

// fill gives the namespace enough rows to be frozen.
func (r *rig) fill() (files uint64) {
	const versions, each = 32, 500
	for version := 0; version < versions; {
		p, err := r.gateway.Commits.Begin(r.t.Context(), commit.Destination{Namespace: tiles}, 1)
		must(r.t, err)
		for i := range each {
			put := &varvepb.Put{Metadata: map[string]string{"label": strings.Repeat("x", 1000)}}
			change := &varvepb.Change{Path: fmt.Sprint(version, "/", i, strings.Repeat("y", 200)), Op: &varvepb.Change_Put{Put: put}}
			must(r.t, p.Add(change, upload.Whole{Reader: strings.NewReader("")}))
		}
		_, err = p.Commit(&varvepb.CommitOptions{})
		p.Close()
		if errs.Is(err, errs.Overloaded) { // The rig's log is short.
			time.Sleep(10 * time.Millisecond)
			continue
		}
		must(r.t, err)
		version++
	}
	return versions * each
}

func TestAnAuditThatWasStoppedGoesOnAtItsVersionOnlyIfThatIsAskedFor(t *testing.T) {
	var reads atomic.Pointer[func()]
	r := newRigOn(t, watchedDisk(&reads))
	must(t, r.put("a", "a shard that the audit has to read"))
	files := r.fill() + 1
	stopOne := func(thenPut string) {
		ctx, cancel := context.WithCancel(t.Context())
		gone := make(chan struct{})
		reads.Store(new(func() { cancel(); <-gone }))
		defer close(gone)
		if _, err := r.gateway.Audit(ctx, &varvepb.AuditRequest{Namespace: tiles}); err == nil {
			t.Fatal("the audit has ended before it was stopped")
		}
		reads.Store(nil)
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
