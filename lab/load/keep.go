package load

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// adoptJobs bounds the whole listings that one generator holds in memory.
const adoptJobs = 8

// dataset names the namespaces that a run works on. With Config.Keep it is kept in the store, for later runs.
type dataset struct {
	Run    string `json:"run"`
	Secret uint64 `json:"secret"`
	// Shape is a hash of all that decides the preload, and Parts the number of generators that began it.
	Shape []byte `json:"shape"`
	Parts int    `json:"parts"`
	// Preloaded is set once that is complete, and before anything else is written.
	Preloaded bool `json:"preloaded"`
}

func (r *run) keptPath() string { return "kept/" + r.Keep }

// findDataset returns the one that is kept under the run's name, or else a new one.
func (r *run) findDataset(ctx context.Context) (dataset, error) {
	w := r.workload
	tree := w.Tree()
	fresh := dataset{
		Run: r.meeting.run, Secret: r.meeting.secret, Parts: r.Parts,
		Shape: hashOf(w.Seed, w.Namespaces, w.BlockSize, w.Retain, w.Preload, tree.Slots(), tree.Path(workload.Key{})),
	}
	if r.Keep == "" {
		return fresh, nil
	}
	if err := r.meeting.create(ctx); err != nil {
		return fresh, err
	}
	// A part that finds what a quicker one has just written finds the same as it would have made.
	l, err := read[dataset](ctx, r.meeting, r.keptPath())
	switch kept := l.Body; {
	case errs.Is(err, errs.NotFound):
		return fresh, r.keep(ctx, fresh)
	case err != nil:
		return fresh, err
	case !bytes.Equal(kept.Shape, fresh.Shape):
		return fresh, fmt.Errorf("%q was preloaded with another seed, retention, or other namespaces, paths or sizes", r.Keep)
	case !kept.Preloaded && kept.Parts != r.Parts:
		return fresh, fmt.Errorf("the preload of %q is not complete, and takes the %d parts that began it", r.Keep, kept.Parts)
	}
	return l.Body, nil
}

func (r *run) keep(ctx context.Context, d dataset) error {
	if r.Keep == "" || r.Part != 0 {
		return nil
	}
	return write(ctx, r.meeting, r.keptPath(), letter[dataset]{Body: d})
}

// adopt learns what earlier runs have left. Each namespace is listed once, by one generator, which tells the
// others of their paths.
func (r *run) adopt(ctx context.Context) error {
	start := time.Now()
	r.Log.Info("listing what earlier runs have left", "run", r.dataset.Run)
	estates := make([][]ledger.Estate, r.Parts)
	for part := range estates {
		estates[part] = make([]ledger.Estate, r.workload.Namespaces)
	}
	err := share(ctx, r, adoptJobs, r.ownNamespaces(), func(ctx context.Context, conn target.Conn, i int) error {
		n := r.ledger.Namespaces[i]
		return r.insist(ctx, func(ctx context.Context) error {
			preloaded, err := preloadVersion(ctx, conn, n.Name)
			if err != nil {
				return err
			}
			listing, err := conn.List(ctx, n.Name, target.Ref{}, "", math.MaxInt32)
			if err != nil {
				return err
			}
			for part, e := range n.Divide(listing, preloaded) {
				estates[part][i] = e
			}
			return nil
		})
	})
	if err == nil {
		estates, err = deal(ctx, r.meeting, estates)
	}
	for i := 0; err == nil && i < r.workload.Namespaces; i++ {
		err = r.ledger.Namespaces[i].Adopt(estates[i%r.Parts][i])
	}
	if err != nil {
		return fmt.Errorf("cannot take over %q: %w", r.Keep, err)
	}
	r.Log.Info("listed", "took", time.Since(start).Round(time.Millisecond))
	return nil
}
