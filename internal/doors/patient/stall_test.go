package patient

import (
	"os"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestABodyThatStopsComingMayBeSentAgain(t *testing.T) {
	if err := ReadFailure(os.ErrDeadlineExceeded); !errs.Is(err, errs.Unavailable) {
		t.Errorf("it gives %v", err)
	}
}
