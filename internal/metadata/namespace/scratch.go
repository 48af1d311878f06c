package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
)

// scratch is the memory of one entry: its command, the files that it reads, and its plans. The next entry uses it again, so a message
// that is to outlast the entry, in a lease, the header or a result, must be cloned. Its strings and bytes need not be, but see decoded.read.
type scratch struct {
	applying
	arena    arena.Arena
	decoded  decoded
	blocks   blocks.Step
	tree     tree.Step
	requests requests.Step
	// key is for the rows that are expected.
	key []byte
	// small is the plan of the commit that is being made.
	small plan
	made  success
}

// applying is what holds throughout an entry.
type applying struct {
	apply.Context
	guardsMet []guardMet
	// review is set in place of the batch if a query runs a commit's check.
	review *review
}

// scratches are shared by all namespaces, so that the one which an entry gets is in the processor's cache.
var scratches = poison.Pool{New: func() any { return &scratch{arena: arena.Arena{Brief: true}} }}

func (s *scratch) giveBack() {
	s.blocks.Reset()
	s.tree.Reset()
	s.requests.Reset()
	s.arena.Reset()
	s.small.reset()
	s.applying, s.decoded = applying{}, decoded{}
	scratches.Put(s)
}
