// Package tree owns a namespace's files at every version that is kept: the living, the dead, and the history that joins them.
//
// A Tree reads one version, or a transaction's writes over one. A Step writes what a commit has changed, pins versions, and lets old ones go:
//
//	tree, walk, watch        one path, or all in order
//	refs, history            which version a ref names; logs and diffs
//	change, versions         what a commit writes
//	dead_files, deletions    where a file lies once it is overwritten or deleted
//	pins, expiry, cleanups   what keeps a version, and what follows when nothing does
//	thinning, thinned_reads  the last version of each hour and day
//	folders                  the snapshot of one folder
//
// It promises that a version reads the same for as long as retention or a pin keeps it, and that a dead file's blocks are released
// once, when no such version has it. Expiry costs what the expired commits changed, whatever the size of the tree.
// Whether a commit may be made is for its caller to say.
package tree

import (
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Step is the tree's part in applying one entry.
type Step struct {
	*apply.Context
	pins          *Pins
	blocks        *blocks.Step
	maxTombstones uint64
	// unsaved has the versions whose row the entry has yet to write.
	unsaved pb.History
}

// Begin comes first in an entry. maxTombstones is MaxTombstones, except in tests.
func (s *Step) Begin(entry *apply.Context, pins *Pins, ofBlocks *blocks.Step, maxTombstones uint64) {
	s.Context, s.pins, s.blocks, s.maxTombstones = entry, pins, ofBlocks, maxTombstones
}

// Reset comes after the entry.
func (s *Step) Reset() { s.Context, s.pins, s.blocks, s.unsaved.Versions = nil, nil, nil, nil }
