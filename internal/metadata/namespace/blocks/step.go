// Package blocks owns where a namespace's bytes lie: the rows of its blocks and packs, and what its log has been told of the stores.
//
// A block is a piece of a file, known by its hash. Blocks are written together as a pack, whose shards lie on different stores.
// The files follow a block's life:
//
//	gate, receipts, owed   whether a pack may enter: its lease, its stores, and its strength
//	enter, packs, cache    the rows that it gets, and the counts of references that keep them
//	swap, slices, survey   how upkeep moves blocks to other packs; merge finds the stripes that are small
//	previous*              the copy that stays until the new one has been read
//	layouts, inspect       which packs are in need; repair replaces their shards, and raise finds the weak
//	garbage                which shards nothing names, and the verdict that lets a store erase one
//
// It promises that no pack enters but through the gate (rules 2 to 4), that a block keeps its row for as long as anything references it,
// and that a shard is judged fit to erase only when no row names it and none ever can (rule 5). It knows nothing of paths, versions or transactions:
// its caller says when a file gains or loses its references.
package blocks

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
)

// Step is the blocks' part in applying one entry. It keeps its memory for the next.
type Step struct {
	*apply.Context
	stores  *Stores
	leases  *leases.Table
	garbage *Garbage

	known Cache
	// unentered are the blocks that a batch brought, and whose rows still point to older copies, which no store has verified.
	unentered map[block.Hash]bool
	// These are for the gate.
	uploadedSizes sets.RowSet[block.Hash, uint32]
	spentBytes    sets.RowSet[uint64, uint64]
	packsSeen     sets.RowSet[PackName, bool]
}

// Begin comes first in an entry, since the entry's budget counts the blocks that it touches.
func (s *Step) Begin(entry *apply.Context, stores *Stores, open *leases.Table, garbage *Garbage) {
	s.Context, s.stores, s.leases, s.garbage = entry, stores, open, garbage
	entry.TouchedBlocks = &s.known.Touched
}

// FixLevel comes once the entry has raised the header's level, and before any block's row is read.
func (s *Step) FixLevel() { s.known.levelZero = s.Header.Level == level.Zero }

// Reset ends the life of all that the entry has read.
func (s *Step) Reset() {
	s.known.Reset()
	s.Context, s.stores, s.leases, s.garbage, s.unentered = nil, nil, nil, nil, nil
}
