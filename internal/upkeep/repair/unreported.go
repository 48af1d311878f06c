package repair

import (
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A store reports within a second or so. If it has not by this time, the moves have failed, or others have undone them.
const reportTimeout = 3 * time.Second

// unreported is how much a leader has moved to or from each store since that last reported what it holds. The balancer steers by those
// reports, so on small disks it must wait for them, or it would overshoot and move shards to and fro. Large disks never make it wait.
type unreported struct {
	mu      sync.Mutex
	byStore map[uint32]movedSince
}

type movedSince struct {
	heldBytes, bytes uint64
	lastMoved        time.Time
}

func (u *unreported) of(store *clusterpb.Node) movedSince {
	moved := u.byStore[store.Id]
	if held := store.GetRoom().GetHeldBytes(); held != moved.heldBytes || time.Since(moved.lastMoved) > reportTimeout {
		return movedSince{heldBytes: held}
	}
	return moved
}

// add counts some moves of so many bytes each, unless one of their stores owes a report.
func (u *unreported) add(moves []cluster.Move, bytes uint64) (added bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var stores []*clusterpb.Node
	for _, move := range moves {
		stores = append(stores, move.From, move.To)
	}
	for _, store := range stores {
		if u.of(store).bytes > cluster.ReportStepBytes(store) {
			return false
		}
	}
	for _, store := range stores {
		moved := u.of(store)
		u.byStore[store.Id] = movedSince{moved.heldBytes, moved.bytes + bytes, time.Now()}
	}
	return true
}
