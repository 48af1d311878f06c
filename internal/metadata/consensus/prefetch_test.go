package consensus

import "testing"

func TestThePartsOfRaftsStateAreFound(t *testing.T) {
	newStage(t, 1, Config{}, 1).inside(1, func(r *replica) {
		if !r.noteFootprint() {
			t.Error("the library or the log has renamed a field")
		}
	})
}
