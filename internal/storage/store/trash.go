package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
)

// stamp is a reading of the trash's clock, in nanoseconds. That clock is monotonic, and goes on from the
// newest stamp at each start, so it never says that a shard has rested longer than it has.
type stamp uint64

// trash is the part of the trash that is in memory. The queue is in the index, in order of stamp.
type trash struct {
	// mu lets one call change the trash at a time, so a shard cannot be restored while its file is unlinked.
	mu     sync.Mutex
	opened time.Time
	base   stamp
	newest stamp
	// front is at or before the oldest stamp. It saves stepping over the tombstones of all that has left.
	front       atomic.Uint64
	purgedBytes atomic.Int64
}

func (t *trash) now() stamp { return t.base + stamp(time.Since(t.opened)) }

func (t *trash) next() stamp {
	t.newest = max(t.newest+1, t.now())
	return t.newest
}

// The queue has a row for each lot of shards that were trashed together. A shard belongs to the lot whose stamp
// its own row has, so it leaves a lot without that being rewritten.
type lot struct {
	at stamp
	// confirmed shards need no more than their rest.
	confirmed bool
	names     []block.ShardName
}

func trashKey(at stamp) []byte { return binary.BigEndian.AppendUint64([]byte(trashKeys), uint64(at)) }

func stampOf(trashKey []byte) stamp { return stamp(binary.BigEndian.Uint64(trashKey[len(trashKeys):])) }

func (l lot) encode() []byte {
	row := append(make([]byte, 0, 2+len(l.names)*block.ShardNameBytes), rowFormat, 0)
	if l.confirmed {
		row[1] = 1
	}
	for _, name := range l.names {
		row = name.Append(row)
	}
	return row
}

func parseLot(key, row []byte) (lot, error) {
	if len(row)%block.ShardNameBytes != 2 || row[0] != rowFormat {
		return lot{}, fmt.Errorf("a row has an unknown format: %x", row)
	}
	l := lot{at: stampOf(key), confirmed: row[1] == 1, names: make([]block.ShardName, 0, len(row)/block.ShardNameBytes)}
	for encoded := range slices.Chunk(row[2:], block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		l.names = append(l.names, name)
	}
	return l, nil
}

// Trash puts shards at the back of the trash's queue, to come out by Rested. They can still be read. A name that is
// unknown, or in the trash already, is passed by. A crash may undo this, and all else that is done with the trash.
func (s *Store) Trash(names []block.ShardName) error { return s.enqueue(names, lot{}, false) }

// TrashConfirmed is Trash for shards that PurgeConfirmed is to erase once they have rested.
func (s *Store) TrashConfirmed(names []block.ShardName) error {
	return s.enqueue(names, lot{confirmed: true}, false)
}

// Postpone moves shards that are in the trash to the back of its queue, where their rest begins again.
func (s *Store) Postpone(names []block.ShardName) error { return s.enqueue(names, lot{}, true) }

// enqueue makes lots of the shards that are in the trash already, or of those that are not.
func (s *Store) enqueue(names []block.ShardName, like lot, again bool) error {
	return s.changeTrash(func() error {
		return s.index.inEdits(names, trashBacklogBytes, func(e *edit, some []block.ShardName) error {
			l := lot{at: s.trash.next(), confirmed: like.confirmed, names: make([]block.ShardName, 0, len(some))}
			err := e.update(some, func(name block.ShardName, p place) place {
				if (p.trashed != 0) == again && p.trashed != l.at {
					p.trashed, l.names = l.at, append(l.names, name)
				}
				return p
			})
			if len(l.names) > 0 {
				e.lots = append(e.lots, l)
			}
			return err
		})
	})
}

// Restore takes shards out of the trash.
func (s *Store) Restore(names []block.ShardName) error {
	return s.changeTrash(func() error {
		return s.index.update(names, trashBacklogBytes, func(_ block.ShardName, p place) place {
			p.trashed = 0
			return p
		})
	})
}

func (s *Store) changeTrash(change func() error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.trash.mu.Lock()
	defer s.trash.mu.Unlock()
	return coded(cmp.Or(change(), s.index.saveEmptiedLots()))
}

// Rested returns about `limit` shards that have been in the trash at least that long, oldest first, but no confirmed ones.
func (s *Store) Rested(atLeast time.Duration, limit int) (names []block.ShardName, err error) {
	err = s.eachRested(atLeast, false, func(l lot) (more bool, err error) {
		left, err := s.stillIn(l)
		names = append(names, left...)
		return len(names) < limit, err
	})
	return names, err
}

// eachRested visits the lots of one kind, oldest first.
func (s *Store) eachRested(atLeast time.Duration, confirmed bool, visit func(lot) (more bool, err error)) error {
	return s.changeTrash(func() error {
		s.trash.settleFront(s.index)
		var slice background.Slice
		now := s.trash.now()
		var failure error // not the index's, so it must not pass for damage to that
		err := s.index.scan(trashKeys, s.trash.frontKey(), func(key, row []byte) (more bool, err error) {
			l, err := parseLot(key, row)
			if err != nil || time.Duration(now-min(l.at, now)) < atLeast {
				return false, err
			}
			if slice.GiveWay(); l.confirmed != confirmed {
				return true, nil
			}
			more, failure = visit(l)
			return more && failure == nil, nil
		})
		return cmp.Or(err, failure)
	})
}

// stillIn returns the shards that have not left a lot, and drops the lot if there are none.
func (s *Store) stillIn(l lot) (names []block.ShardName, err error) {
	f := s.index.finder()
	defer f.close()
	for _, name := range l.names {
		p, _, err := f.find(name)
		if err != nil {
			return nil, err
		}
		if p.trashed == l.at {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		err = s.dropLot(l)
	}
	return names, err
}

func (s *Store) dropLot(l lot) error {
	if err := s.index.admit(freeingBacklogBytes); err != nil {
		return err
	}
	return s.index.edit(func(e *edit) error {
		e.emptied, e.droppedNames = append(e.emptied, l.at), len(l.names)
		return nil
	})
}

// longestRest returns how long the oldest lot has been in the trash. It waits for no purge.
func (s *Store) longestRest() (rested time.Duration) {
	if s.enter() != nil {
		return 0
	}
	defer s.leave()
	now := s.trash.now()
	// A trash that cannot be read shows in Err, and in the answers of Rested.
	_ = s.index.scan(trashKeys, s.trash.frontKey(), func(key, _ []byte) (bool, error) {
		rested = time.Duration(now - min(stampOf(key), now))
		return false, nil
	})
	return rested
}

func (t *trash) frontKey() []byte { return trashKey(stamp(t.front.Load())) }

// settleFront moves the front up to the oldest stamp, or past the newest if the trash is empty.
func (t *trash) settleFront(x *index) {
	front := t.newest + 1
	err := x.scan(trashKeys, t.frontKey(), func(key, _ []byte) (bool, error) {
		front = stampOf(key)
		return false, nil
	})
	if err == nil {
		t.front.Store(uint64(front))
	}
}
