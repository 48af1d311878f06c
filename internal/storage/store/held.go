package store

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
)

// longestRecountRest is how long a store waits at most before it tries again to add up its shards.
const longestRecountRest = time.Minute

// claim says how far into a disk's last room a shard may go.
type claim uint8

const (
	// asClient leaves the room that is kept for repair.
	asClient claim = iota
	// asRepair leaves only the reserve.
	asRepair
	// asMakingRoom leaves the half of the reserve that the logs and tables need to record that room was made.
	asMakingRoom
)

func claimOf(makesRoom, repairs bool) claim {
	switch {
	case makesRoom:
		return asMakingRoom
	case repairs:
		return asRepair
	}
	return asClient
}

// shardBytes is the size of some shards, outside the trash and in it.
type shardBytes struct{ held, trashed int64 }

func (b *shardBytes) add(p place, sign int64) {
	if p.trashed == 0 {
		b.held += sign * int64(p.size)
	} else {
		b.trashed += sign * int64(p.size)
	}
}

// holdings is the size of all a store's shards. The file system cannot tell, since others may share it.
type holdings struct {
	held, trashed atomic.Int64
	// leaving has the held shards that have been moved away, and belongs to the index's edits. leavingBytes is their size.
	leaving      map[block.ShardName]bool
	leavingBytes atomic.Int64
	// counted is set once the shards from before the start are in the sums.
	counted atomic.Bool
	// keep, if set, returns the room to be kept for repair by a store that holds so much.
	keep atomic.Pointer[func(heldBytes int64) int64]
}

func (h *holdings) add(change shardBytes) {
	h.held.Add(change.held)
	h.trashed.Add(change.trashed)
}

func (h *holdings) staying() int64 { return max(0, h.held.Load()-h.leavingBytes.Load()) }

func (h *holdings) keptBytes() int64 {
	if keep := h.keep.Load(); keep != nil {
		return (*keep)(h.staying())
	}
	return 0
}

// learnHoldings counts until that succeeds. A store that does not know what it holds keeps too little room for repair, and balancing takes it for empty.
func (x *index) learnHoldings() {
	for rest := roomPoll; ; rest = min(2*rest, longestRecountRest) {
		err := x.countHoldings()
		if err == nil {
			return
		}
		x.disk.log.Warn("could not add up the store's shards", "dir", x.disk.dir, "error", err)
		if x.disk.failure() != nil {
			return // It has no room until its next start.
		}
		select {
		case <-x.disk.closing:
			return
		case <-time.After(rest):
		}
	}
}

// countHoldings adds up the index as it is at one moment, while edits go on and count themselves. No start waits for it.
func (x *index) countHoldings() error {
	h := &x.disk.holdings
	x.editing.Lock()
	err := x.saveLocked(nil)
	rows, openErr := x.rowsOf(runKeys)
	sum := shardBytes{-h.held.Load(), -h.trashed.Load()}
	x.editing.Unlock()
	if openErr != nil {
		return openErr
	}
	var slice background.Slice
	for more := rows.First(); more && err == nil && !x.disk.isClosing(); more = rows.Next() {
		slice.GiveWay()
		value, readErr := rows.ValueAndErr()
		run, parseErr := parseRun(value)
		err = cmp.Or(readErr, parseErr)
		for _, p := range run.all(block.ShardName{}) {
			sum.add(p, 1)
		}
	}
	err = cmp.Or(rows.Close(), err)
	if err == nil && !x.disk.isClosing() {
		h.add(sum)
		h.counted.Store(true)
	}
	return x.checked(err)
}

func (d *disk) isClosing() bool {
	select {
	case <-d.closing:
		return true
	default:
		return false
	}
}

// KeepForRepair has the store refuse clients' shards while it has no more room than keep returns. That is called often, and must be quick.
func (s *Store) KeepForRepair(keep func(heldBytes int64) int64) { s.disk.holdings.keep.Store(&keep) }

// HeldBytes returns the size of the shards outside the trash, but for those that are leaving. It is too low for a moment after the start.
func (s *Store) HeldBytes() uint64 { return uint64(s.disk.holdings.staying()) }

// Room is how a store's disk is used. All of it leaves the reserve out.
type Room struct {
	// FreeBytes is for any shard, and KeptBytes only for rebuilt ones. A disk that is out of use has neither.
	FreeBytes, KeptBytes uint64
	// HeldBytes are the shards outside the trash. CapacityBytes is what they could grow to, or 0 if that is not known.
	HeldBytes, CapacityBytes uint64
}

// Room measures the disk.
func (s *Store) Room() Room {
	h := &s.disk.holdings
	free, err := s.disk.freeBytes()
	if err != nil || s.disk.writable() != nil {
		return Room{}
	}
	kept := min(max(0, free), h.keptBytes())
	room := Room{FreeBytes: uint64(max(0, free-kept)), KeptBytes: uint64(kept), HeldBytes: s.HeldBytes()}
	if h.counted.Load() {
		room.CapacityBytes = room.HeldBytes + uint64(max(0, free+h.trashed.Load()+h.leavingBytes.Load()+s.disk.accounts.wasteBytes()))
	}
	return room
}

// FreeBytes returns the room for clients' shards.
func (s *Store) FreeBytes() uint64 { return s.Room().FreeBytes }
