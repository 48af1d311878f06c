package endtoend

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/load"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/target/varve"
	"github.com/tidewater-imaging/varve/lab/workload"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAKeptPreloadGoesOnWhereItBrokeOffAndServesLaterRunsThatAreStillChecked(t *testing.T) {
	t.Parallel()
	store := &watchedPreload{Target: varve.Target{Config: harness.Start(t, harness.Options{}).Config()}}
	w := everything(t, workload.Retain{Versions: 50, Seconds: 2})
	config := load.Config{Workload: w, Target: store, Keep: "kept", Duration: time.Second, SetUpJobs: 1}
	if _, err := load.Run(t.Context(), config); !errs.Is(err, errs.Denied) {
		t.Fatalf("the first preload gave %v", err)
	}
	config.SetUpJobs = 8
	for _, parts := range []int{1, 3, 2} {
		r := loadInParts(t, config, parts)
		if !r.Sound() || r.ReadBack.Files < 3*150 || store.loaded.Load() != int64(w.Namespaces) {
			t.Fatalf("with %d parts, after %d commits of the preload:\n%s", parts, store.loaded.Load(), r.Text())
		}
		for name, g := range r.Groups {
			if g.Errors > 0 {
				t.Errorf("with %d parts, the group %s has errors: %q", parts, name, r.FailedWith)
			}
		}
	}

	// This run writes nothing, so only the earlier ones' writes can be missed.
	store.forgets, config.Workload, config.Duration = true, only(w), time.Millisecond
	if r := loadInParts(t, config, 1); r.Wrong == 0 {
		t.Error(r.Text())
	}
	config.Data = 2
	if _, err := load.Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "was preloaded with") {
		t.Errorf("a run with other data gave %v", err)
	}
}

// watchedPreload refuses the first commit of the preload as overloaded, and ends that preload at the second.
type watchedPreload struct {
	target.Target
	sent, loaded atomic.Int64
	denied       atomic.Bool
	// forgets has a read of the head give the preload's file.
	forgets bool
}

type watchedPreloadConn struct {
	target.Conn
	store *watchedPreload
}

func (w *watchedPreload) Connect(ctx context.Context, maxIdle int) (target.Conn, error) {
	conn, err := w.Target.Connect(ctx, maxIdle)
	return watchedPreloadConn{conn, w}, err
}

func (c watchedPreloadConn) Commit(ctx context.Context, commit *target.Commit) (target.Outcome, error) {
	if !strings.HasPrefix(commit.Key, "preload") {
		return c.Conn.Commit(ctx, commit)
	}
	if c.store.sent.Add(1) == 1 {
		return target.Outcome{}, errs.New(errs.Overloaded, "later")
	}
	if c.store.loaded.Load() == 1 && c.store.denied.CompareAndSwap(false, true) {
		return target.Outcome{}, errs.New(errs.Denied, "never")
	}
	outcome, err := c.Conn.Commit(ctx, commit)
	if err == nil {
		c.store.loaded.Add(1)
	}
	return outcome, err
}

func (c watchedPreloadConn) Read(ctx context.Context, read target.Read) (*target.File, error) {
	head, err := c.Conn.Read(ctx, read)
	if err != nil || !c.store.forgets {
		return head, err
	}
	read.At = target.Ref{Pinned: true, Snapshot: "preload"}
	old, err := c.Conn.Read(ctx, read)
	if err != nil {
		return head, nil
	}
	old.At = head.At
	return old, head.Body.Close()
}
