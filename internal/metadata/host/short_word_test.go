package host

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func TestANodesWordThatItIsShortOfRoomEndsWithItsProcess(t *testing.T) {
	// A node's first start has no number.
	for _, said := range []uint64{0, 7} {
		var r room
		r.others.Store(uint32(1), shortWord{time.Now().Add(time.Hour), transport.Peer{Node: 1}, said})
		for start, short := range map[uint64]bool{said: true, 8: false} {
			if r.saysShort(1, func(transport.Peer) uint64 { return start }) != short {
				t.Errorf("the word of start %d is believed of start %d: %v", said, start, !short)
			}
		}
	}
}
