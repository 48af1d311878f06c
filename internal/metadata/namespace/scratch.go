package namespace

import (
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// scratch is the memory of one entry: its command, the files that it reads, and its plans. The next entry uses it again, so a message
// that is to outlast the entry, in a lease, the header or a result, must be cloned. Strings and bytes need not be.
type scratch struct {
	arena   arena.Arena
	decoded decoded
	touched blockRows
	// uploadedSizes is for gateBlocks.
	uploadedSizes rowSet[block.Hash, uint32]
	key           []byte
	// small is the plan of the commit that is being made.
	small    plan
	editRoom arena.Slab[edit]
	// successes is room for the results of a batch, which are the caller's to keep.
	successes []success
}

type success struct {
	result  pb.Result
	outcome varvepb.Outcome
}

// scratches are shared by all namespaces, so that the one which an entry gets is in the processor's cache.
var scratches = sync.Pool{New: func() any { return &scratch{} }}

func (s *scratch) giveBack() {
	s.touched.reset()
	s.arena.Reset()
	s.editRoom.Reset()
	s.small.reset()
	s.decoded, s.successes = decoded{}, nil
	scratches.Put(s)
}

// madeVersion is succeeded, without an allocation for each commit of a batch.
func (s *scratch) madeVersion(version uint64) *pb.Result {
	if len(s.successes) == 0 {
		return succeeded(version)
	}
	next := &s.successes[0]
	next.result.Outcome, next.outcome.Version, s.successes = &next.outcome, version, s.successes[1:]
	return &next.result
}
