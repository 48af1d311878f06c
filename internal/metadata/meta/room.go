package meta

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// Three quarters of the reserve, up to maxKeptBytes, are kept from commits that add files.
	maxKeptBytes = 768 << 20
	measureEvery = 50 * time.Millisecond
)

// room keeps the end of the disk for the entries that make room. Once the log or the tables have none at all,
// every entry is refused, and so nothing could be deleted.
type room struct {
	usage     func() (vfs.DiskUsage, error)
	keptBytes uint64
	closed    <-chan struct{}

	short, measuring atomic.Bool
}

// admit refuses a command that adds files while room is short. It never waits for the disk, which may hang.
func (r *room) admit(body []byte) error {
	if r.keptBytes > 0 && !r.measuring.Load() && !r.measuring.Swap(true) {
		go r.measure()
	}
	if !r.short.Load() {
		return nil
	}
	if command := new(pb.Command); command.UnmarshalVT(body) == nil && addsFiles(command) {
		return errs.New(errs.Full, "the disk of the namespace's leader is full, but for the room that deleting needs")
	}
	return nil
}

// measure goes on for as long as room is short, so that no commit is refused for an old measure.
func (r *room) measure() {
	defer r.measuring.Store(false)
	for again := true; again; again = r.short.Load() {
		usage, err := r.usage()
		r.short.Store(err == nil && usage.AvailBytes < r.keptBytes)
		select {
		case <-time.After(measureEvery):
		case <-r.closed:
			return
		}
	}
}

func addsFiles(command *pb.Command) bool {
	return slices.ContainsFunc(command.GetBatch().GetCommands(), addsFiles) ||
		slices.ContainsFunc(command.GetCommit().GetChanges(), func(c *pb.Change) bool { return c.GetChange().GetDelete() == nil })
}
