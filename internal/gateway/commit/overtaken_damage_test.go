package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Its second question is about more than it names. A client that is told "damaged" does not try again.
func TestAnOvertakenWriteIsNotCalledDamagedForAFileThatItNeverNamed(t *testing.T) {
	t.Parallel()
	copied := copyOf("d/z", "d/copy", false)
	copied.GetCopy().FromRef = "~2"
	for name, c := range map[string]struct {
		branch string
		change *varvepb.Change
	}{"copy": {"", copied}, "rollback on a branch": {"branch", restoreOf("d/", "v3")}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, rotten := newCopiesRig(t), random(wholeBlock)
			r.put(Destination{}, "d/z", random(100))
			r.put(Destination{}, "d/z", random(100))
			r.put(Destination{}, "d/z", rotten)
			r.rotCopies(rotten[wholeBlock-100:])
			if c.branch != "" {
				r.beginRef(c.branch)
			}
			err := r.overtake(c.branch, c.change.CloneVT(), func() { r.put(Destination{Transaction: c.branch}, "other", random(100)) })
			if err != nil && !errs.Is(err, errs.Unavailable) {
				t.Fatalf("got %v, although at no moment would it have named that file", err)
			}
			r.mustChange(c.branch, c.change.CloneVT())
		})
	}
}
