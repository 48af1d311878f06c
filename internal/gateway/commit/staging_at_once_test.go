package commit

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// They all begin under the shared lease, while the gateway still believes that there is room.
// Each has only seconds to be stored, so this runs by itself, and waits for no disk that other tests keep busy.
func TestManySmallWritesToATransactionLeaveSmallPublishesTheirRoom(t *testing.T) {
	r := newRigOn(t, vfs.NewMem(), &varvepb.Settings{MaxStagedBytes: new(uint64(16 * mib))}, 0)
	_, err := r.transaction(13 * mib)
	must(t, err)
	transaction, err := r.transaction(0)
	must(t, err)
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			if err := r.withKey("lab").write(transaction, 256<<10); err != nil && !errs.Is(err, errs.Overloaded) && !errs.Is(err, errs.Full) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	// The leases of those that were refused end in the background.
	r.eventually("a small publish finds room", func() bool { return r.write("", 256<<10) == nil })
}
