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

func TestALargeCommitPublishesWhatItsRefNamesThenOrNothing(t *testing.T) {
	t.Parallel()
	r, second := newCopiesRig(t), random(100)
	r.put(Destination{}, "d/a", random(100))
	r.put(Destination{}, "d/a", second)
	overtaken := func() error {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
		must(t, err)
		defer p.Close()
		must(t, p.Add(copyOfFolder("d/", "~1", "e/"), nil))
		must(t, p.spillPiece())
		r.put(Destination{}, "other", random(100))
		must(t, p.Add(putOf("note"), upload.Whole{Reader: bytes.NewReader(nil)}))
		_, err = p.Commit(nil)
		return err
	}
	if err := overtaken(); !errs.Is(err, errs.Unavailable) || !errs.From(err, "").Settled || r.describe().Head != 3 {
		t.Fatalf("got %v and version %d, for a copy of what ~1 no longer has", err, r.describe().Head)
	}
	must(t, overtaken())
	r.wantFile("e/a", second)
}

// One commit takes the sources to version 2. Another, after the second question, would take them to the rotten version 3.
func TestSourcesThatAreFarBackAreReadWhereverTheySlide(t *testing.T) {
	t.Parallel()
	for _, rots := range []bool{true, false} {
		t.Run(fmt.Sprint(rots), func(t *testing.T) {
			t.Parallel()
			r, second, third := newCopiesRig(t), random(100), random(wholeBlock)
			for _, data := range [][]byte{random(100), second, third, random(100)} {
				r.put(Destination{}, "d/z", data)
			}
			if rots {
				r.rotCopies(third[wholeBlock-100:])
			}
			var copies []*varvepb.Change
			for i := range 700 {
				copies = append(copies, copyOf("d/z", fmt.Sprint("copy", i), false))
				copies[i].GetCopy().FromRef = "~3"
			}
			_, err := r.overtakeAttempt(r.beginRef("branch"), &varvepb.CommitOptions{}, func() { r.put(Destination{}, "other", random(100)) }, copies...)
			if !rots {
				must(t, err)
				must(t, r.merge("branch", ""))
				r.wantFile("copy699", second)
			} else if paths := errs.From(err, "").GetPaths(); len(paths) != 1 || paths[0].Path != "d/z" {
				t.Fatalf("got %v for a copy of a rotten file", err)
			}
		})
	}
}

func TestLargeCopiesFromMovingRefsEndBesideWritersOfOtherFolders(t *testing.T) {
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
			if _, err := r.commitChanges("", putOf("other")); err != nil {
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
