package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// PurgeConfirmed erases about `limit` confirmed shards that have been in the trash at least that long. It returns
// their size, and whether there may be more.
func (s *Store) PurgeConfirmed(atLeast time.Duration, limit int) (bytes int64, more bool, err error) {
	var stuck error
	err = s.eachRested(atLeast, true, func(l lot) (bool, error) {
		kept := false
		erased, err := s.erase(l.names, func(_ block.ShardName, p place) bool { return p.trashed == l.at }, &kept)
		if bytes += erased; errors.Is(err, errUnremoved) {
			stuck = err // Its lot is tried again the next time.
			return true, nil
		}
		if limit -= len(l.names); err == nil && !kept {
			err = s.dropLot(l)
		}
		return limit > 0, err
	})
	s.trash.purgedBytes.Add(bytes)
	return bytes, limit <= 0, cmp.Or(err, stuck)
}

var errUnremoved = errors.New("a shard's file cannot be removed")

// Purge erases those of the shards that are in the trash, and returns their size. The space of a large one
// returns at once unless another is about to take it, and that of a small one when its segment is removed. It needs no room on the disk.
func (s *Store) Purge(names []block.ShardName) (bytes int64, err error) {
	err = s.changeTrash(func() (err error) {
		lots := map[stamp]bool{}
		bytes, err = s.erase(names, func(_ block.ShardName, p place) bool {
			lots[p.trashed] = true
			return p.trashed != 0
		}, new(bool))
		for _, at := range slices.Sorted(maps.Keys(lots)) {
			err = cmp.Or(err, s.dropIfEmpty(at))
		}
		return err
	})
	s.trash.purgedBytes.Add(bytes)
	return bytes, err
}

func (s *Store) dropIfEmpty(at stamp) error {
	var l lot
	err := s.index.scan(trashKeys, trashKey(at), func(key, row []byte) (more bool, err error) {
		l, err = parseLot(key, row)
		return false, err
	})
	if err != nil || l.at != at || at == 0 {
		return err
	}
	_, err = s.stillIn(l)
	return err
}

// erase removes the shards that are doomed, and sets `kept` if one has to wait. The caller holds trash.mu.
//
// Files go for good before their rows: a crash in between leaves a row without a file, which a listing drops,
// where the other order would leave a file that nothing lists.
func (s *Store) erase(names []block.ShardName, doomed func(block.ShardName, place) bool, kept *bool) (bytes int64, err error) {
	var large []block.ShardName
	drop := func(_ block.ShardName, p place) place {
		bytes += int64(p.size)
		s.disk.churnBytes.Add(int64(p.recordBytes()))
		return place{}
	}
	err = s.index.update(names, freeingBacklogBytes, func(name block.ShardName, p place) place {
		switch {
		case p.kind == kindFile:
			large = append(large, name)
		case doomed(name, p):
			return drop(name, p)
		}
		return p
	})
	if err != nil || len(large) == 0 {
		return bytes, err
	}
	gone, err := s.unlink(large, doomed, kept)
	updateErr := s.index.update(gone, freeingBacklogBytes, drop)
	return bytes, cmp.Or(updateErr, err)
}

// unlink returns the doomed large shards of which nothing is left but a row and a record.
func (s *Store) unlink(names []block.ShardName, doomed func(block.ShardName, place) bool, kept *bool) (gone []block.ShardName, failure error) {
	var spent []spentFile
	for _, name := range names {
		// A put that has its row may yet link its file. One that begins later finds the row, and is refused.
		if s.claimed(name) {
			*kept = true
			continue
		}
		p, found, err := s.index.find(name)
		if err != nil {
			return nil, err
		}
		if !found || !doomed(name, p) {
			continue
		}
		file, err := s.retire(name, p.size, len(spent))
		if spent = append(spent, file...); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = fmt.Errorf("%w: %w", errUnremoved, err)
			continue
		}
		gone = append(gone, name)
	}
	if len(gone) > 0 {
		if err := s.disk.syncDir(s.disk.path(largeDir)); err != nil {
			return nil, err
		}
	}
	s.disk.keepSpent(spent)
	return gone, failure
}
