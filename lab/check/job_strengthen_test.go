package check

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestCopiesOfAFileThatAskedForAStripeAreABreachOnlyIfTheyCanLoseLess(t *testing.T) {
	for _, c := range []struct {
		asked    string
		parity   uint32
		breaches int
	}{{erasure, 3, 1}, {erasure, 2, 0}, {"", 3, 0}} {
		s := newUntold()
		put, _ := s.scribble()
		s.Copies, s.Stripe, s.Writes[put.Write].Protection = 3, client.Stripe{Data: 2, Parity: c.parity}, c.asked
		if verdict := Check(s.record, nil); verdict.Broken[neverWeaker] != c.breaches {
			t.Errorf("%+v: %v", c, verdict.Err())
		}
	}
}
