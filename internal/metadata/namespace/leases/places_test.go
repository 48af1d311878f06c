package leases

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

// takeAll begins transactions for one more key until it is refused, and returns how many it got.
func (d *demand) takeAll(t *testing.T, holder string, readOnly bool) int {
	d.holder, d.readOnly = holder, readOnly
	for d.own = 0; d.check() == nil; d.own++ {
		d.open++
		if readOnly {
			d.holds++
		}
		if d.open > Places+keptForKeys-LeasesKept {
			t.Fatal("transactions have taken the places that are kept for publishes")
		}
	}
	return d.own
}

// The tests that fill a namespace's places with real entries do so at level 2, which has a fortieth as many.
func TestKeysShareThePlacesOfLevelThreeAsTheyDoThoseBelow(t *testing.T) {
	const times = Places / PlacesBelowLevelThree
	for _, c := range []struct {
		holder   string
		readOnly bool
		least    int
	}{{"greedy", true, 7000 * times}, {"greedy", false, 12_000 * times}, {"", true, 8000 * times}} {
		d := demand{atLevel: level.Three}
		if taken := d.takeAll(t, c.holder, c.readOnly); taken < c.least {
			t.Errorf("%+v gets only %d", c, taken)
		}
		for _, readOnly := range []bool{true, false} {
			if other := d; other.takeAll(t, "other", readOnly) < 1000 && (c.holder != "" || !readOnly) {
				t.Errorf("%+v leaves another key %d", c, other.own)
			}
		}
	}
	for _, readOnly := range []bool{true, false} {
		d, keys := demand{atLevel: level.Three}, 0
		for d.takeAll(t, fmt.Sprint(keys), readOnly) >= KeptForEachKey {
			keys++
		}
		if keys < keptForKeys/KeptForEachKey {
			t.Errorf("only %d keys get the places that are kept for each", keys)
		}
	}
}
