package audit

import (
	"hash/maphash"
	"maps"
	"slices"
)

const (
	ledgerBuckets = 1 << 16
	// maxOpenBuckets are gone through exactly. With ten million files, each has some hundreds of keys.
	maxOpenBuckets = 64
)

// A book is one thing that two tables must agree on, key by key.
type book byte

const (
	bookReferences book = iota
	bookPlaces
	bookSparse
	bookDeaths
	bookKept
	bookTraces
	bookPins
	bookBases
	bookIntents
	bookTransactionOutcomes
	bookWorking
	bookCommitting
	bookReplacements
	bookMembers
	bookLayoutPacks
	bookLayoutBytes
	bookHolders
	bookContents
	bookSlices
	bookPrevious
	bookLeaseIndex
)

// sides names what is added to a book, and what is taken from it.
func (b book) sides() (plus, minus string) {
	sides := [...][2]string{
		bookReferences:          {"files, intents and holds that name it with that size", "references in its row"},
		bookPlaces:              {"rows", "places that hold it in the contents of its pack"},
		bookSparse:              {"rows with that share live", "entries in the index of sparse packs"},
		bookDeaths:              {"rows that wait for expiry", "changes that expiry will find it by"},
		bookKept:                {"rows that expiry has passed", "entries among the kept files"},
		bookTraces:              {"creations that a diff from an older pin must find", "traces"},
		bookPins:                {"snapshots, transactions and kept hours", "counted in the pin"},
		bookBases:               {"transactions based on it", "bases counted in the pin"},
		bookIntents:             {"intents", "counted in its transaction"},
		bookTransactionOutcomes: {"open transactions", "refs that lead to it"},
		bookWorking:             {"transactions with jobs", "turns at work"},
		bookCommitting:          {"transactions that wait to commit", "turns to commit"},
		bookReplacements:        {"packs with shards of that name", "entries that lead to such a pack"},
		bookMembers:             {"rows with that layout", "places in the index by layout"},
		bookLayoutPacks:         {"packs", "counted in its row"},
		bookLayoutBytes:         {"bytes of one shard of each pack", "counted in its row"},
		bookHolders:             {"layouts that name it", "counted in its row"},
		bookContents:            {"rows", "lists of its contents"},
		bookSlices:              {"bytes of blocks that lead through its slices", "counted in its row"},
		bookPrevious:            {"entries that keep it as a previous copy", "counted in its row"},
		bookLeaseIndex:          {"open leases", "entries in the index of leases"},
	}[b]
	return sides[0], sides[1]
}

// ledger finds the keys whose postings do not cancel, without keeping the keys. On a first pass it adds
// each key's random weight to one of a fixed number of sums, which errors leave at zero by a chance of
// about 2^-60. If some are not zero, a second pass keeps the keys of just those, to name the culprits.
type ledger struct {
	bucketSeed, weightSeed maphash.Seed
	sums                   []uint64
	scratch                []byte

	// These are set for the second pass.
	open   map[uint64]bool
	totals map[string]total
	unseen int
}

type total struct{ plus, minus uint64 }

func newLedger() *ledger {
	return &ledger{bucketSeed: maphash.MakeSeed(), weightSeed: maphash.MakeSeed(), sums: make([]uint64, ledgerBuckets)}
}

func (l *ledger) add(b book, key []byte, n uint64)  { l.post(b, key, total{plus: n}) }
func (l *ledger) take(b book, key []byte, n uint64) { l.post(b, key, total{minus: n}) }

func (l *ledger) post(b book, key []byte, t total) {
	l.scratch = append(append(l.scratch[:0], byte(b)), key...)
	bucket := maphash.Bytes(l.bucketSeed, l.scratch) % ledgerBuckets
	if l.open == nil {
		// The weight is odd, so that no wrong count of a single key is a multiple of 2^64.
		l.sums[bucket] += (t.plus - t.minus) * (maphash.Bytes(l.weightSeed, l.scratch) | 1)
	} else if l.open[bucket] {
		was := l.totals[string(l.scratch)]
		l.totals[string(l.scratch)] = total{was.plus + t.plus, was.minus + t.minus}
	}
}

// needsSecondPass ends the first.
func (l *ledger) needsSecondPass() bool {
	l.open, l.totals = map[uint64]bool{}, map[string]total{}
	for bucket, sum := range l.sums {
		if sum != 0 && len(l.open) < maxOpenBuckets {
			l.open[uint64(bucket)] = true
		} else if sum != 0 {
			l.unseen++
		}
	}
	return len(l.open) > 0
}

// settle ends the second pass.
func (l *ledger) settle(r report) {
	for _, entry := range slices.Sorted(maps.Keys(l.totals)) {
		if t := l.totals[entry]; t.plus != t.minus {
			plus, minus := book(entry[0]).sides()
			key := []byte(entry[1:])
			if b := book(entry[0]); b == bookDeaths || b == bookKept {
				key = key[:len(key)-deathSumBytes]
			}
			r.fault("%s: %s: %d; %s: %d", describe(key), plus, t.plus, minus, t.minus)
		}
	}
	if l.unseen > 0 {
		r.fault("at least %d more counts disagree", l.unseen)
		r.FaultCount += uint64(l.unseen - 1)
	}
}
