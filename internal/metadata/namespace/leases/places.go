package leases

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

// This file shares out the places for leases, transactions and holds among access keys (docs/design/commit.md#admission).

const (
	MaxOpenLeases = 16384
	// Transactions cannot take the last leases, which publishes and upkeep need.
	LeasesKept = 2048
	// Holds, which are read-only transactions, leave the rest to writers.
	maxHolds = MaxOpenLeases / 2
	// A key may have this many transactions for each place that is still free, so it leaves an eighth of what the others have left.
	ownForEachFree = 7
	// Whatever the others have taken, a key may have this many. They come on top of the bounds above, which they at most double.
	KeptForEachKey = 4
)

// mostOpen leaves LeasesKept beside all the transactions that MayBegin lets in.
func (t *totals) mostOpen(atLevel uint32) int {
	if atLevel < level.One {
		return MaxOpenLeases
	}
	return MaxOpenLeases + min(KeptForEachKey*len(t.byHolder), MaxOpenLeases)
}

// MayBegin checks that there is a place for a transaction, and that it is within its key's share.
func (t *totals) MayBegin(holder string, readOnly bool, atLevel uint32) error {
	open := len(t.counted)
	if atLevel >= level.One && holder != "" && t.ofHolder(holder).transactions < KeptForEachKey && open < 2*MaxOpenLeases-LeasesKept {
		return nil
	}
	free := MaxOpenLeases - LeasesKept - open
	if free <= 0 || holder == "" && readOnly && open >= maxHolds {
		return errTooManyLeases()
	}
	// With so few, no key can have reached its share.
	if holder == "" || open < ownForEachFree*(maxHolds-open) {
		return nil
	}
	if readOnly {
		free = min(free, maxHolds-int(t.holds))
	}
	if own := t.ofHolder(holder).transactions; int(own) >= ownForEachFree*free {
		return errs.New(errs.Overloaded, "the key has %d of the namespace's %d open transactions and leases, and may begin no more until some end", own, open)
	}
	return nil
}

// HasPlace is MayBegin for any goroutine, which cannot read the header's level. Places go by the same rule at every level that a leader can ask for.
func (t *totals) HasPlace(holder string, readOnly bool) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.MayBegin(holder, readOnly, level.One)
}

func errTooManyLeases() error {
	return errs.New(errs.Overloaded, "the namespace has %d open transactions and leases", MaxOpenLeases)
}
