package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// scratch is the memory of one entry: its command, the files that it reads, and its plans. The next entry uses it again, so a message
// that is to outlast the entry, in a lease, the header or a result, must be cloned. Its strings and bytes need not be, but see decoded.read.
type scratch struct {
	applying
	arena   arena.Arena
	decoded decoded
	touched blockRows
	// The entry has yet to write these.
	unsaved  pb.History
	answered unsavedOutcomes
	// These are for the gate.
	uploadedSizes sets.RowSet[block.Hash, uint32]
	spentBytes    sets.RowSet[uint64, uint64]
	packsSeen     sets.RowSet[packName, bool]
	key           []byte
	// small is the plan of the commit that is being made.
	small plan
	made  success
}

// applying is what holds throughout an entry.
type applying struct {
	apply.Context
	blocks *blockRows
	// unentered are the blocks that a batch brought, and whose rows still point to older copies, which no store has vouched for.
	unentered map[block.Hash]bool
	guardsMet []guardMet
	// review is set in place of the batch if a query runs a commit's check.
	review *review
}

// scratches are shared by all namespaces, so that the one which an entry gets is in the processor's cache.
var scratches = poison.Pool{New: func() any { return &scratch{arena: arena.Arena{Brief: true}} }}

func (s *scratch) giveBack() {
	s.touched.reset()
	s.arena.Reset()
	s.answered.reset()
	s.small.reset()
	s.applying, s.decoded, s.unsaved.Versions = applying{}, decoded{}, nil
	scratches.Put(s)
}
