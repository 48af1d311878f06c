package host

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func TestAllWhoWereToldThatANodeIsShortHearThatItHasRoomAgain(t *testing.T) {
	var r room
	leaves, stays := transport.Peer{Node: 2, Incarnation: 1}, transport.Peer{Node: 3, Incarnation: 1}
	r.whomToTell(true, []transport.Peer{leaves, stays})
	r.whomToTell(true, []transport.Peer{stays})
	for _, want := range [][]transport.Peer{{leaves, stays}, {stays}} {
		if told := r.whomToTell(false, []transport.Peer{stays}); !slices.Equal(told, want) {
			t.Errorf("it tells %v, and not %v", told, want)
		}
	}
}
