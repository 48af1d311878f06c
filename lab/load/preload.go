package load

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

const progressEvery = 5 * time.Second

// preload creates and fills the namespaces, and pins each. The generators share out every step.
func (r *run) preload(ctx context.Context) error {
	start := time.Now()
	r.Log.Info("creating namespaces", "run", r.dataset.Run, "namespaces", r.workload.Namespaces)
	settings := target.Settings{BlockSize: r.workload.BlockSize, Retain: r.workload.Retain}
	err := share(ctx, r, r.SetUpJobs, r.ownNamespaces(), func(ctx context.Context, conn target.Conn, i int) error {
		return r.insist(ctx, func(ctx context.Context) error { return conn.Create(ctx, r.ledger.Namespaces[i].Name, settings) })
	})
	if err != nil {
		return fmt.Errorf("cannot create the namespaces: %w", err)
	}
	if err := r.meeting.wait(ctx); err != nil {
		return err
	}
	files, err := r.fill(ctx)
	if err != nil {
		return fmt.Errorf("cannot preload: %w", err)
	}
	if err := r.meeting.wait(ctx); err != nil {
		return err
	}
	r.Log.Info("preloaded", "files", files, "took", time.Since(start).Round(time.Millisecond))
	if err := r.pin(ctx); err != nil {
		return err
	}
	r.dataset.Preloaded = true
	return r.keep(ctx, r.dataset)
}

// ownNamespaces yields the namespaces that this generator creates and pins.
func (r *run) ownNamespaces() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := r.Part; i < r.workload.Namespaces && yield(i); i += r.Parts {
		}
	}
}

// batch is the files of one commit of the preload.
type batch struct {
	namespace *ledger.Namespace
	slots     []uint32
}

func (r *run) fill(ctx context.Context) (int64, error) {
	var files, bytes atomic.Int64
	showing, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for before := int64(0); sleep(showing, progressEvery); {
			now := bytes.Load()
			figures := []any{"files", files.Load(), "of", r.workload.Namespaces * r.workload.Preload.FilesPerNamespace / r.Parts,
				"mib_per_s", (now - before) >> 20 / int64(progressEvery.Seconds()), "retries", r.retries.Load()}
			if failure := r.lastFailure.Swap(nil); failure != nil {
				figures = append(figures, "last_failure", *failure)
			}
			r.Log.Info("preloading", figures...)
			before = now
		}
	}()
	err := share(ctx, r, r.SetUpJobs, r.batches, func(ctx context.Context, conn target.Conn, b batch) error {
		commit := &target.Commit{Namespace: b.namespace.Name, Key: fmt.Sprint("preload-", b.slots[0])}
		for _, slot := range b.slots {
			c, _ := b.namespace.Preload(slot)
			commit.Changes = append(commit.Changes, b.namespace.Put(workload.Key{Slot: slot}, c, 0))
		}
		return r.insist(ctx, func(ctx context.Context) error {
			version, err := r.commitOnce(ctx, conn, commit)
			if err == nil {
				b.namespace.Loaded(b.slots[0], version)
				files.Add(int64(len(b.slots)))
				bytes.Add(commit.Bytes())
			}
			return err
		})
	})
	return files.Load(), err
}

// commitOnce returns the version of one of the preload's commits. It does not send what an earlier run has committed.
func (r *run) commitOnce(ctx context.Context, conn target.Conn, commit *target.Commit) (uint64, error) {
	if r.dataset.Run != r.meeting.run {
		file, err := conn.Read(ctx, target.Read{Namespace: commit.Namespace, Path: commit.Changes[0].Path})
		if err == nil {
			_ = file.Body.Close() // only its version is wanted
			return file.Version, nil
		}
		if !errs.Is(err, errs.NotFound) {
			return 0, err
		}
	}
	outcome, err := conn.Commit(ctx, commit)
	return outcome.Version, err
}

// batches yields this generator's files in the order of their paths. It takes the namespaces in turn,
// so that all of their groups work at once.
func (r *run) batches(yield func(batch) bool) {
	next := make([]uint32, len(r.ledger.Namespaces))
	for more := r.workload.Preload.FilesPerNamespace > 0; more; {
		more = false
		for turn := range next {
			i := (turn + r.Part*len(next)/r.Parts) % len(next)
			b := batch{namespace: r.ledger.Namespaces[i]}
			b.slots, next[i] = r.cut(b.namespace, next[i])
			if len(b.slots) > 0 {
				if more = true; !yield(b) {
					return
				}
			}
		}
	}
}

// cut returns as many files from a slot on as fit in one commit, and the slot to go on from.
func (r *run) cut(n *ledger.Namespace, slot uint32) (slots []uint32, next uint32) {
	var bytes int64
	for ; slot < r.ledger.Tree.Slots() && len(slots) < r.abilities.BatchFiles; slot++ {
		if !r.ledger.Owns(slot) {
			continue
		}
		c, ok := n.Preload(slot)
		if !ok {
			continue
		}
		if bytes += c.Size; bytes > r.abilities.BatchBytes && len(slots) > 0 {
			break
		}
		slots = append(slots, slot)
	}
	return slots, slot
}

// pin takes the snapshots that follow the preload, and tells every generator their versions.
func (r *run) pin(ctx context.Context) error {
	versions := make([]uint64, r.workload.Namespaces)
	tasks := r.ownNamespaces()
	if !r.abilities.Versioned {
		tasks = slices.Values([]int{})
	}
	err := share(ctx, r, r.SetUpJobs, tasks, func(ctx context.Context, conn target.Conn, i int) error {
		name := r.ledger.Namespaces[i].Name
		return r.persist(ctx, 0, func(ctx context.Context) (err error) {
			if versions[i], err = conn.Snapshot(ctx, name, ledger.PreloadSnapshot); !errs.Is(err, errs.Conflict) {
				return err
			}
			// An attempt that was left in doubt has made it.
			versions[i], err = preloadVersion(ctx, conn, name)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("cannot take the snapshots that follow the preload: %w", err)
	}
	all, err := exchange(ctx, r.meeting, versions)
	if err != nil {
		return err
	}
	for i, n := range r.ledger.Namespaces {
		n.Start(all[i%r.Parts][i])
	}
	return nil
}

func preloadVersion(ctx context.Context, conn target.Conn, namespace string) (uint64, error) {
	listing, err := conn.List(ctx, namespace, target.Ref{Pinned: true, Snapshot: ledger.PreloadSnapshot}, "", 1)
	if err != nil {
		return 0, err
	}
	return listing.At, nil
}
