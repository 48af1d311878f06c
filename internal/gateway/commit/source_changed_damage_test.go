package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Its second question is about more than it names. A client that is told "damaged" does not try again.
func TestAWriteWhoseSourceChangesIsNotCalledDamagedForAFileThatItNeverNamed(t *testing.T) {
	t.Parallel()
	r, rotten := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "d/z", rotten)
	r.rotCopies(rotten[wholeBlock-100:])
	branch := r.beginRef("branch")
	err := r.changeSource(branch, restoreOf("d/", "v1"), func() { r.put(Destination{Transaction: branch}, "other", random(100)) })
	if err != nil && !errs.Is(err, errs.Unavailable) {
		t.Fatalf("got %v, although at no moment would it have named that file", err)
	}
	r.mustChange(branch, restoreOf("d/", "v1"))
}
