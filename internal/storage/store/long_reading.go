package store

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// A large move has every byte read before it commits (rule 3), which can take hours. A store remembers which shards it has read for
// such a commit, so that a new leader, which asks about all of them again, goes on where the last one stopped. And it rests between
// the questions, so that the commits of others find the disk free (journal 414).

const (
	// A reading that nobody has asked about for so long is forgotten, and begins again.
	readingLife = 10 * time.Minute
	// So many shards are remembered, for all readings together. Any more are read again.
	maxRemembered = 2 << 20
	// A store that takes writes rests so many times as long as a question took, up to longestRest.
	restsPerReading, longestRest = 3, 2 * time.Second
)

// readingID names a commit's question in its namespace's log. No index is used twice, so all that was read under it was read since it was asked.
type readingID struct{ namespace, lease, askedIndex uint64 }

type longReading struct {
	// sound has the hashes of the shards' names.
	sound map[uint64]struct{}
	idle  *time.Timer
}

type longReadings struct {
	mu     sync.Mutex
	seed   maphash.Seed
	byID   map[readingID]*longReading
	shards int
}

func idOf(reading *storepb.LongReading, name block.ShardName) readingID {
	return readingID{name.Namespace, reading.Lease, reading.AskedIndex}
}

func (all *longReadings) has(id readingID, name block.ShardName) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.byID[id]
	if r == nil {
		return false
	}
	r.idle.Reset(readingLife)
	_, found := r.sound[maphash.Comparable(all.seed, name)]
	return found
}

func (all *longReadings) add(id readingID, name block.ShardName) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.shards >= maxRemembered {
		return
	}
	if all.byID == nil {
		all.byID, all.seed = map[readingID]*longReading{}, maphash.MakeSeed()
	}
	r := all.byID[id]
	if r == nil {
		r = &longReading{sound: map[uint64]struct{}{}, idle: time.AfterFunc(readingLife, func() { all.forget(id) })}
		all.byID[id] = r
	}
	all.shards -= len(r.sound)
	r.sound[maphash.Comparable(all.seed, name)] = struct{}{}
	all.shards += len(r.sound)
}

func (all *longReadings) forget(id readingID) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r := all.byID[id]; r != nil {
		all.shards -= len(r.sound)
		delete(all.byID, id)
	}
}

// unsoundIn is unsound for a long reading. A shard that it has read whole counts as sound while the index has it, and no fault is known.
func (s *Store) unsoundIn(reading *storepb.LongReading, q *verifier, name block.ShardName, span *storepb.Span) (bool, error) {
	p, found, err := q.find(name)
	if err != nil {
		return false, err
	}
	id := idOf(reading, name)
	if found && s.readings.has(id, name) && !s.disk.faults.has(name) {
		return false, s.disk.checkAlive()
	}
	unsound, err := s.unsound(q, name, span)
	if found && !unsound && err == nil && span.GetOffset() == 0 && int(span.GetLength()) >= p.size {
		s.readings.add(id, name)
	}
	return unsound, err
}

// restAfter returns how long the answer to a question waits. The asker has one question out at a time.
func (s *Store) restAfter(reading *storepb.LongReading, took time.Duration) time.Duration {
	if !reading.GetPaced() || s.disk.quiet.Load() {
		return 0
	}
	return min(restsPerReading*took, longestRest)
}

// UnsoundIn is Unsound for a long reading, or for none.
func (c *Client) UnsoundIn(ctx context.Context, on transport.Peer, reading *storepb.LongReading, names []byte, spans []*storepb.Span) ([]byte, error) {
	asked := askSound(names, spans)
	asked.Reading = reading
	return c.askLacks(ctx, on, asked)
}
