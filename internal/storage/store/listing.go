package store

import (
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// To open a shard costs a hard disk a seek, so to open all of them takes hours. A routine question is therefore answered from the index
// and from a listing of the folders. That finds a shard that the index has forgotten, a file that has gone and a segment that has been cut
// short. Whatever the listing lacks is opened, since it may only be newer. Bytes that have gone bad in place are for scrubbing
// to find, or after a crash for Verify (journal 413).

const (
	// A listing takes memory, so it is dropped once it is this old.
	listingLife = 10 * time.Minute
	// So many questions may wait for a listing.
	maxListedQuestions = 256
)

// listing is what the store's folders held.
type listing struct {
	done chan struct{}
	// The rest is set once done is closed.
	endedAt time.Time
	err     error
	// large has the hashes of the files' names, in order. A file that has gone passes for another with a chance of one in 10^13.
	large        []uint64
	seed         maphash.Seed
	segmentBytes map[segmentID]int64
}

// listings has the newest, which may be unfinished.
type listings struct {
	mu      sync.Mutex
	newest  *listing
	losses  uint64
	waiting int
}

func (l *listing) endedBefore(t time.Time) bool {
	select {
	case <-l.done:
		return l.err != nil || l.endedAt.Before(t)
	default:
		return false
	}
}

// shows reports whether the place of a record was there.
func (l *listing) shows(name block.ShardName, p place) bool {
	if p.kind == kindBytes {
		return int64(p.at.offset)+int64(p.recordBytes()) <= l.segmentBytes[p.at.segment]
	}
	_, found := slices.BinarySearch(l.large, maphash.String(l.seed, name.String()))
	return found
}

func (l *listing) take(d *disk) error {
	names, err := d.fs.List(d.path(largeDir))
	if err != nil {
		return err
	}
	l.seed, l.large, l.segmentBytes = maphash.MakeSeed(), make([]uint64, len(names)), map[segmentID]int64{}
	for i, name := range names {
		l.large[i] = maphash.String(l.seed, name)
	}
	slices.Sort(l.large)
	for _, a := range d.accounts.all() {
		info, err := d.fs.Stat(d.segmentPath(a.id))
		switch {
		case err == nil:
			l.segmentBytes[a.id] = info.Size()
		case !errors.Is(err, fs.ErrNotExist) && !unreadable(err):
			return err
		}
	}
	return nil
}

// listingSince returns one that has not ended before a moment, and has not begun before the store's last loss. It begins one if need be.
// The caller has entered the store, and holds the lock.
func (s *Store) listingSince(since time.Time) *listing {
	all, losses := &s.listings, s.disk.faults.lossesEver()
	if all.newest != nil && all.losses == losses && !all.newest.endedBefore(since) {
		return all.newest
	}
	l := &listing{done: make(chan struct{})}
	all.newest, all.losses = l, losses
	s.busy.Go(func() {
		l.err = l.take(s.disk)
		l.endedAt = time.Now()
		close(l.done)
		time.AfterFunc(listingLife, func() { all.dropOlder(time.Now().Add(-listingLife / 2)) })
	})
	return l
}

func (all *listings) dropOlder(than time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.newest != nil && all.newest.endedBefore(than) {
		all.newest = nil
	}
}

// withListing calls answer among the store's reads, with a listing that is no older than the asker allows. No reader waits for that.
func (s *Store) withListing(age *storepb.ListingAge, reply transport.Reply, answer func(*listing)) {
	if err := s.enter(); err != nil {
		reply(nil, err)
		return
	}
	defer s.leave()
	all := &s.listings
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting >= maxListedQuestions {
		reply(nil, errs.New(errs.Overloaded, "too many questions wait for the store to list its folders"))
		return
	}
	all.waiting++
	l := s.listingSince(time.Now().Add(-time.Duration(min(age.GetMs(), uint64(listingLife.Milliseconds()))) * time.Millisecond))
	s.busy.Go(func() {
		<-l.done
		all.mu.Lock()
		all.waiting--
		all.mu.Unlock()
		if l.err != nil {
			reply(nil, coded(s.disk.suspect(l.err)))
			return
		}
		s.queueRead(reply, func() { answer(l) })
	})
}

// listed reports whether a shard may count as held without being opened.
func (s *Store) listed(l *listing, name block.ShardName, p place) bool {
	return l.shows(name, p) && !s.disk.faults.has(name) && (p.kind == kindFile || !s.disk.accounts.account(p.at.segment).unread)
}

// answerByListing opens no more than PromptShards, and says how many of the names are left over.
func (s *Store) answerByListing(l *listing, names []byte) (*storepb.Lacking, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if err := s.disk.checkAlive(); err != nil {
		return nil, err
	}
	q := s.verifier()
	defer q.close()
	answer := &storepb.Lacking{Format: wireFormat}
	for opened := 0; len(names) > 0 && opened < PromptShards; names = names[block.ShardNameBytes:] {
		name, _ := block.ParseShardName(names[:block.ShardNameBytes])
		p, found, err := q.find(name)
		if err != nil {
			return nil, coded(err)
		}
		if found && s.listed(l, name, p) && s.verified.covers(name, p) {
			continue
		}
		opened++
		lacking, err := s.lacks(q, name)
		if err != nil {
			return nil, coded(err)
		}
		if lacking {
			answer.Names = name.Append(answer.Names)
		}
	}
	answer.LeftOver = uint32(len(names) / block.ShardNameBytes)
	return answer, nil
}

func ageSince(moment time.Time) *storepb.ListingAge {
	return &storepb.ListingAge{Ms: uint64(max(0, time.Since(moment).Milliseconds()))}
}

// LacksSince is Lacks for any number of names, from level 3 on. It finds the shards that had gone by some moment, and opens few. Each call to
// the store has the timeout. With an error, it returns those that it has found so far.
func (c *Client) LacksSince(ctx context.Context, on transport.Peer, names []byte, moment time.Time, timeout time.Duration) (lacking []byte, err error) {
	for len(names) > 0 {
		some := names[:min(len(names), MaxAsked*block.ShardNameBytes)]
		asking, cancel := context.WithTimeout(ctx, timeout)
		answer, err := c.callLacks(asking, on, &storepb.Lacks{Format: wireFormat, Names: some, Listed: ageSince(moment)})
		cancel()
		if err != nil {
			return lacking, err
		}
		answered := len(some) - int(answer.LeftOver)*block.ShardNameBytes
		if answered <= 0 {
			return lacking, errors.New("a store has answered for none of the names")
		}
		lacking, names = append(lacking, answer.Names...), names[answered:]
	}
	return lacking, nil
}

// ListSince is List from level 3 on. It leaves out the shards that had gone by some moment, and opens only those that it does not see in its folders.
func (c *Client) ListSince(ctx context.Context, on transport.Peer, from block.ShardName, limit int, moment time.Time) ([]Shard, error) {
	return c.list(ctx, on, from, limit, func() *storepb.ListingAge { return ageSince(moment) })
}
