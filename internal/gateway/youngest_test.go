package gateway

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Every try keeps a shared lease open, whose spare room takes the last of the cap. So waiting for that would never end.
func TestTheYoungestFailsAlsoWhenItFillsTheCapWithSmallFiles(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib))}, 0)
	older, err := r.transaction(0)
	must(t, err)
	younger, err := r.transaction(0)
	must(t, err)
	must(t, r.write(older, 14*mib))
	must(t, r.write(younger, 7*mib))
	r.eventually("the youngest is told to give up", func() bool {
		err := r.write(younger, 300<<10)
		if err != nil && !errs.Is(err, errs.Overloaded) {
			r.wantCode("the younger at the cap", err, errs.Full)
		}
		return errs.Is(err, errs.Full)
	})
	r.wantCode("the older at the cap", r.write(older, 7*mib), errs.Overloaded)
	_, err = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: younger})
	must(t, err)
	must(t, r.write(older, 7*mib))
}
