package tables

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// A core reads about 1.5 million keys a second into a filter, and a busy group that waits for its first one commits at a tenth of its
// rate (journal 404). So a large group's keys are read in ranges, by half of the cores.
const (
	// A range takes one part in fillRangeShare of the tables' memory on the disk.
	fillRangeShare = 32
	maxFillRanges  = 1024
	maxFillers     = 8
)

// addKeys fills the filter with all that an iterator over its group has.
func (r renewal) addKeys(iter *pebble.Iterator) error {
	db, id := r.group.db, r.group.id
	if err := r.passOverHistory(iter); err != nil {
		return err
	}
	cuts, err := db.Cuts(id, nil, db.memory.maxBytes/fillRangeShare, maxFillRanges)
	if err != nil || len(cuts) == 0 {
		return cmp.Or(err, r.addRange(iter))
	}
	var fillers errgroup.Group
	fillers.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxFillers))
	bounds := slices.Concat([][]byte{nil}, cuts, [][]byte{allKeys().upper})
	for i := range len(cuts) + 1 {
		within := &pebble.IterOptions{LowerBound: appendKey(nil, id, bounds[i]), UpperBound: appendKey(nil, id, bounds[i+1])}
		part, err := iter.CloneWithContext(context.Background(), pebble.CloneOptions{IterOptions: within})
		if err != nil {
			return cmp.Or(fillers.Wait(), err)
		}
		fillers.Go(func() error { return cmp.Or(r.addRange(part), part.Close()) })
	}
	return fillers.Wait()
}

// passOverHistory leaves each table of history unread, up to its last row.
func (r renewal) passOverHistory(iter *pebble.Iterator) error {
	for _, table := range slices.Sorted(slices.Values(r.group.db.layout.history)) {
		within := tableSpan(int(table))
		found := iter.SeekLT(appendKey(nil, r.group.id, within.upper))
		if err := iter.Error(); err != nil {
			return err
		}
		if found && within.has(iter.Key()[prefixBytes:]) {
			r.next.unread = append(r.next.unread, span{within.lower, bytes.Clone(iter.Key()[prefixBytes:])})
		}
	}
	return nil
}

func (r renewal) addRange(iter *pebble.Iterator) error {
	disk, added := r.group.db.disk, additions{to: [...]*filter{r.next, nil}}
	defer added.flush()
	for rows, valid := 1, iter.First(); valid; rows++ {
		key := iter.Key()[prefixBytes:]
		if unread := r.next.unread.around(key); unread != nil {
			valid = iter.SeekGE(appendKey(nil, r.group.id, unread.upper))
		} else {
			added.add(hashOf(key))
			valid = iter.Next()
		}
		if rows%rowsPerSlice == 0 {
			disk.giveWay()
			if disk.closing.Load() {
				return errClosed()
			}
		}
	}
	return iter.Error()
}
