package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// One path in this many is also read at the preload's snapshot and at one of the groups'.
const pinnedEvery = 10

// readBack reads this generator's paths once more, whole. The sample is in random order, so it stays a
// random one if time runs out.
func (t *trial) readBack(ctx context.Context, result *report.ReadBack) error {
	sample, of := t.ledger.Sample(t.ReadBackFiles, rand.New(rand.NewPCG(t.meeting.secret, t.trials)))
	result.Of = of
	t.Log.Info("reading back", "paths", len(sample), "of", of)
	stop := time.Now().Add(t.ReadBackTime)
	tasks := func(yield func(int) bool) {
		for i := 0; i < len(sample) && time.Now().Before(stop) && yield(i); i++ {
		}
	}
	var mu sync.Mutex
	return share(ctx, t.run, t.SetUpJobs, tasks, func(ctx context.Context, conn target.Conn, i int) error {
		var bytes int64
		answered := true
		for _, view := range t.viewsToReadBack(sample[i].Namespace, i) {
			more, ok := t.readBackOne(ctx, conn, view, sample[i])
			if bytes, answered = bytes+more, ok; !ok {
				break
			}
		}
		mu.Lock()
		defer mu.Unlock()
		result.Files++
		result.Bytes += bytes
		if !answered {
			result.Unread++
		}
		return nil
	})
}

func (t *trial) viewsToReadBack(n *ledger.Namespace, i int) []ledger.View {
	views := []ledger.View{n.Head()}
	if i%pinnedEvery == 0 && t.abilities.Versioned {
		views = append(views, n.View(workload.AtSnapshot, nil))
		if view, ok := t.snapshots.pick(n, i/pinnedEvery); ok {
			views = append(views, view)
		}
	}
	return views
}

func (t *trial) readBackOne(ctx context.Context, conn target.Conn, view ledger.View, path ledger.Path) (bytes int64, answered bool) {
	read := target.Read{Large: path.Namespace.LikelySize(view, path.Key.Slot) >= largeFileBytes}
	err := t.persist(ctx, t.largestFile, func(ctx context.Context) (err error) {
		bytes, err = t.check(ctx, conn, view, path, read)
		return err
	})
	switch {
	case err == nil, errs.Is(err, errs.NotFound), errors.Is(err, ledger.ErrWrong):
	case errs.Is(err, errs.Damaged):
		path.Namespace.Wrongf("%s was acknowledged, and is lost: %v", t.ledger.Tree.Path(path.Key), err)
	default:
		t.failed("read-back", err)
		return 0, false
	}
	return bytes, true
}
