package store

import (
	"context"
	"errors"
	"io/fs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	// maxFreshLeases bounds what waits for Fresh. A lease that does not fit is left to a walk of List.
	maxFreshLeases = 64 << 10
	// listPageShards bounds one answer on the wire.
	listPageShards = 2048
)

// Shard is a line of a listing.
type Shard struct {
	Name    block.ShardName
	Bytes   int64
	Trashed bool
}

// List returns shards in order of name, from `from` inclusive, and fewer than limit only if there are no more.
// It leaves out those whose files are known to be gone, and reads none: what is damaged must be collected too.
func (s *Store) List(from block.ShardName, limit int) ([]Shard, error) {
	return s.list(from, limit, s.has)
}

func (s *Store) list(from block.ShardName, limit int, has func(block.ShardName, place) (bool, error)) ([]Shard, error) {
	if limit <= 0 {
		return nil, nil
	}
	if s.standsInFor != nil {
		return nil, s.disk.checkAlive()
	}
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	var shards []Shard
	var hollow []block.ShardName
	var failure error
	err := s.index.walk(from, func(name block.ShardName, p place) bool {
		var present bool
		present, failure = has(name, p)
		if present {
			shards = append(shards, Shard{name, int64(p.size), p.trashed != 0})
		} else if p.kind == kindFile && len(hollow) < listPageShards {
			hollow = append(hollow, name)
		}
		return failure == nil && len(shards) < limit
	})
	err = errors.Join(err, failure)
	if err != nil {
		return nil, coded(err)
	}
	s.dropHollow(hollow)
	return shards, nil
}

// holds reports whether the file that a row points to exists.
func (d *disk) holds(name block.ShardName, p place) (bool, error) {
	if err := d.checkAlive(); err != nil {
		return false, err
	}
	if p.kind == kindBytes {
		// A segment that was cut short while the store was away has lost the records beyond its end.
		a := d.accounts.account(p.at.segment)
		return !a.missing && int64(p.at.offset)+int64(p.recordBytes()) <= a.fileBytes, nil
	}
	_, err := d.fs.Stat(d.largePath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, d.checkMounted()
	}
	return err == nil, err
}

// dropHollow removes the rows of large shards that have no file, which a crash leaves in the middle of a put
// or after a purge. Nobody else would, since nobody is told of them. What it misses, the next listing finds.
func (s *Store) dropHollow(names []block.ShardName) {
	if len(names) == 0 || !s.trash.mu.TryLock() {
		return
	}
	defer s.trash.mu.Unlock()
	_, err := s.erase(names, func(name block.ShardName, p place) bool {
		present, err := s.disk.holds(name, p)
		if err == nil && !present && p.trashed == 0 {
			s.disk.faults.note(name) // Nothing will be left for scrubbing to miss.
		}
		return err == nil && !present
	}, new(bool))
	if err != nil {
		s.disk.log.Debug("could not drop the rows of shards that are gone", "error", err)
	}
}

// Fresh counts the shards that have come since the last call by their leases, which are names whose Writer and Serial are zero.
// It is a hint: it may leave some out, and after a start it repeats some.
func (s *Store) Fresh() (shards map[block.ShardName]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shards, s.fresh = s.fresh, map[block.ShardName]int{}
	return shards
}

func (s *Store) noteFresh(name block.ShardName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countFresh(name)
}

// countFresh needs the lock.
func (s *Store) countFresh(name block.ShardName) {
	if len(s.fresh) < maxFreshLeases {
		s.fresh[block.ShardName{Namespace: name.Namespace, Lease: name.Lease}]++
	}
}

func (s *Store) serveList(_ transport.Peer, request []byte, reply transport.Reply) {
	s.queueRead(reply, func() {
		var list storepb.List
		from, err := parseRequest(request, &list)
		if err == nil && list.Limit > listPageShards+1 {
			err = errs.New(errs.Invalid, "%d shards are too many to list at once", list.Limit)
		}
		switch {
		case err != nil:
			reply(nil, err)
		case list.Listed != nil:
			s.withListing(list.Listed, reply, func(l *listing) { s.answerList(from, int(list.Limit), l, reply) })
		default:
			s.answerList(from, int(list.Limit), nil, reply)
		}
	})
}

// answerList opens each shard, but for those that a listing shows, if there is one.
func (s *Store) answerList(from block.ShardName, limit int, l *listing, reply transport.Reply) {
	q := s.verifier()
	defer q.close()
	shards, err := s.list(from, limit, func(name block.ShardName, p place) (bool, error) {
		if l != nil && s.listed(l, name, p) {
			return true, s.disk.checkAlive()
		}
		return s.sees(q, name, p)
	})
	if err != nil {
		reply(nil, err)
		return
	}
	answer := &storepb.Listing{Format: wireFormat}
	for _, sh := range shards {
		answer.Shards = append(answer.Shards, &storepb.Listing_Shard{Name: encodeName(sh.Name), Size: uint32(sh.Bytes), Trashed: sh.Trashed})
	}
	reply(answer, nil)
}

// List is Store.List on another node, which also leaves out the shards that Lacks would name.
func (c *Client) List(ctx context.Context, on transport.Peer, from block.ShardName, limit int) ([]Shard, error) {
	return c.list(ctx, on, from, limit, func() *storepb.ListingAge { return nil })
}

func (c *Client) list(ctx context.Context, on transport.Peer, from block.ShardName, limit int, age func() *storepb.ListingAge) ([]Shard, error) {
	var shards []Shard
	for len(shards) < limit {
		// One more than is kept, to learn where the next page begins.
		keep := min(limit-len(shards), listPageShards)
		page, err := c.listPage(ctx, on, &storepb.List{Format: wireFormat, Name: encodeName(from), Limit: uint32(keep + 1), Listed: age()})
		if err != nil {
			return nil, err
		}
		if len(page) <= keep {
			return append(shards, page...), nil
		}
		shards, from = append(shards, page[:keep]...), page[keep].Name
	}
	return shards, nil
}

func (c *Client) listPage(ctx context.Context, on transport.Peer, list *storepb.List) ([]Shard, error) {
	response, err := c.net.Call(ctx, on, transport.Calls, kindList, list)
	if err != nil {
		return nil, err
	}
	var listing storepb.Listing
	if err := parseAnswer(response, &listing); err != nil {
		return nil, err
	}
	shards := make([]Shard, len(listing.Shards))
	for i, sh := range listing.Shards {
		name, ok := block.ParseShardName(sh.Name)
		if !ok {
			return nil, errors.New("a store has listed a malformed name")
		}
		shards[i] = Shard{name, int64(sh.Size), sh.Trashed}
	}
	return shards, nil
}
