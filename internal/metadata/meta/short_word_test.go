package meta

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func TestANodesWordThatItIsShortOfRoomEndsWithItsProcess(t *testing.T) {
	var r room
	r.others.Store(uint32(1), shortWord{time.Now().Add(time.Hour), transport.Peer{Node: 1}, 7})
	for start, short := range map[uint64]bool{7: true, 8: false} {
		if r.saysShort(1, func(transport.Peer) uint64 { return start }) != short {
			t.Errorf("the word of start 7 is believed of start %d: %v", start, !short)
		}
	}
}
