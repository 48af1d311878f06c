package leases

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file shares out the places for leases, transactions and holds among access keys (docs/design/commit.md#admission).

const (
	// Places leave room for all that one job abandons in an hour, if it abandons one in 200 of 30,000 commits a second (journal 390).
	Places = 640 << 10
	// PlacesBelowLevelThree were used up by such a job in four minutes.
	PlacesBelowLevelThree = 16384
	// Transactions cannot take the last leases, which publishes and upkeep need.
	LeasesKept = 2048
	// A key may have this many transactions for each place that is still free, so it leaves an eighth of what the others have left.
	ownForEachFree = 7
	// Whatever the others have taken, a key may have this many. They come on top of the places, by at most keptForKeys in all.
	KeptForEachKey = 4
	keptForKeys    = 16384

	// maxForeseen bounds the leases that a refusal goes through, to say when it will end.
	maxForeseen = 4096
	// leastRetryMs is also the time to retry of a refusal that has no foreseeable end.
	leastRetryMs = 1000
)

func placesAt(atLevel uint32) int {
	if atLevel < level.Three {
		return PlacesBelowLevelThree
	}
	return Places
}

// mostOpen leaves LeasesKept beside all the transactions that MayBegin lets in.
func (t *totals) mostOpen(atLevel uint32) int {
	if atLevel < level.One {
		return placesAt(atLevel)
	}
	return placesAt(atLevel) + min(KeptForEachKey*len(t.byHolder), keptForKeys)
}

// demand is all that decides whether a transaction finds a place.
type demand struct {
	holder   string
	readOnly bool
	atLevel  uint32
	// own counts the holder's transactions among the open leases.
	open, holds, own int
}

func (d demand) check() error {
	places := placesAt(d.atLevel)
	hasFew := d.atLevel >= level.One && d.holder != "" && d.own < KeptForEachKey
	if hasFew && d.open < places+keptForKeys-LeasesKept {
		return nil
	}
	// Holds, which are read-only transactions, leave half to writers.
	free, maxHolds := places-LeasesKept-d.open, places/2
	if free <= 0 || d.holder == "" && d.readOnly && d.open >= maxHolds {
		return errTooManyLeases(d.atLevel)
	}
	// With so few, no key can have reached its share.
	if d.holder == "" || d.open < ownForEachFree*(maxHolds-d.open) {
		return nil
	}
	if d.readOnly {
		free = min(free, maxHolds-d.holds)
	}
	if d.own >= ownForEachFree*free {
		return errs.New(errs.Overloaded, "the key has %d of the namespace's %d open transactions and leases, and may begin no more until some end", d.own, d.open)
	}
	return nil
}

// MayBegin checks that there is a place for a transaction, and that it is within its key's share.
func (t *totals) MayBegin(holder string, readOnly bool, atLevel uint32, loggedMs uint64) error {
	d := demand{holder: holder, readOnly: readOnly, atLevel: atLevel, open: len(t.counted), holds: int(t.holds), own: int(t.ofHolder(holder).transactions)}
	err := d.check()
	if err == nil || atLevel < level.Three {
		return err
	}
	return withExpiry(errs.From(err, errs.Overloaded), t.placeDueMs(d), loggedMs)
}

// HasPlace is MayBegin for any goroutine.
func (t *totals) HasPlace(holder string, readOnly bool, atLevel uint32, loggedMs uint64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := t.MayBegin(holder, readOnly, atLevel, loggedMs)
	if err == nil {
		return nil
	}
	refusal := errs.From(err, errs.Overloaded)
	refusal.RetryAfterMs = max(refusal.RetryAfterMs, leastRetryMs)
	return refusal
}

// placeDueMs returns the logged time by which enough transactions will have expired, if none is used or ended before. A gateway's
// lease does not count, since another takes its place. If very many must expire, it is the time of the first few thousand.
func (t *totals) placeDueMs(d demand) (dueMs uint64) {
	for c := range t.expiring() {
		dueMs = c.dueMs
		d.open--
		if c.lease.Transaction.Kind == pb.Transaction_KIND_READ_ONLY {
			d.holds--
		}
		if holderOf(c.lease) == d.holder {
			d.own--
		}
		if d.check() == nil {
			break
		}
	}
	return dueMs
}

// expiring yields the first transactions in the order in which they will expire. A branch never does.
func (t *totals) expiring() func(func(counted) bool) {
	return func(yield func(counted) bool) {
		seen := 0
		for due := range t.byDue.All() {
			seen++
			if seen > maxForeseen || due.Value == schema.Never {
				return
			}
			c := t.counted[due.ID]
			if c.lease.Transaction != nil && !yield(c) {
				return
			}
		}
	}
}

// withExpiry has a refusal say when the expiry of transactions will end it. A client whose timeout is shorter then fails at once.
func withExpiry(refusal *errs.Error, dueMs, loggedMs uint64) *errs.Error {
	waitMs := schema.Less(dueMs, loggedMs)
	refusal.RetryAfterMs = uint32(max(waitMs, leastRetryMs)) // No transaction lives for over 30 days.
	if waitMs > leastRetryMs {
		wait := (time.Duration(waitMs) * time.Millisecond).Round(time.Second)
		refusal.Message += "; unless some are committed or aborted, enough expire only in " + wait.String()
	}
	return refusal
}

func errTooManyLeases(atLevel uint32) error {
	return errs.New(errs.Overloaded, "the namespace has %d open transactions and leases", placesAt(atLevel))
}
