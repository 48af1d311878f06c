package commit

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestALargeCommitPublishesWhatItsRefNamedWhenItArrived(t *testing.T) {
	t.Parallel()
	r, first := newCopiesRig(t), random(100)
	r.put(Destination{}, "d/a", first)
	r.put(Destination{}, "d/a", random(100))
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(copyOfFolder("d/", "~1", "e/"), nil))
	must(t, p.stageImplicitly())
	r.put(Destination{}, "other", random(100))
	must(t, p.Add(putOf("note"), upload.Whole{Reader: bytes.NewReader(nil)}))
	_, err = p.Commit(nil)
	must(t, err)
	r.wantFile("e/a", first)
}

func TestADateThatNamedNoVersionOnArrivalTakesNoLaterOne(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	if err := r.change("", copyOfFolder("d/", "2999-01-01", "e/")); !errs.Is(err, errs.NotFound) {
		t.Fatalf("got %v", err)
	}
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(copyOfFolder("d/", "2999-01-01", "e/"), nil))
	r.put(Destination{}, "d/a", random(100))
	if _, err := p.Commit(nil); !errs.Is(err, errs.Unavailable) || r.describe().Head != 1 {
		t.Fatalf("got %v and version %d", err, r.describe().Head)
	}
}

func TestLargeCopiesFromMovingRefsEndBesideWritersOfTheirFolder(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	for part := range 4 {
		var puts []*varvepb.Change
		for i := range 1000 {
			puts = append(puts, putOf(fmt.Sprint("d/", part, "-", i)))
		}
		r.mustChange("", puts...)
	}
	r.mustChange("", putOf("other"))
	var writing, copying sync.WaitGroup
	var done atomic.Bool
	writing.Go(func() {
		for !done.Load() {
			if _, err := r.commitChanges("", putOf("d/other")); err != nil {
				t.Error(err)
			}
		}
	})
	// Two are the same, and have no key.
	for _, ref := range []string{"~1", "~1", "2999-01-01"} {
		copying.Go(func() {
			if _, err := r.commitChanges("", copyOfFolder("d/", ref, "e/")); err != nil {
				t.Error(err)
			}
		})
	}
	copying.Wait()
	done.Store(true)
	writing.Wait()
	r.wantFile("e/3-999", nil)
}
