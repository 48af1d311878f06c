package tables

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Frozen is a group's rows at one moment, for work that lasts minutes or hours. A view would keep every record that memory had at
// its moment, and so double the tables' memory. This keeps only Pebble's files, which costs the disk the room of those that
// compactions replace meanwhile. Its methods are safe for concurrent use.
type Frozen struct {
	// rows is no group of the tables'. It has no records, and its views clone the iterator as they would during an import.
	rows *group
}

// Freeze has all changes written back first, which takes some seconds on a busy node. Close the result.
func (db *DB) Freeze(ctx context.Context, id uint64) (*Frozen, error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	iter, err := db.writer.freeze(ctx)
	if err != nil {
		db.users.Done()
		return nil, err
	}
	db.readers.Add(1)
	return &Frozen{&group{db: db, id: id, present: &pin{}, forest: newForest(false), replaced: iter, frozen: true}}, nil
}

// View is that of DB. It must be closed before the Frozen is.
func (f *Frozen) View() *Reader { return f.rows.db.viewOf(f.rows.id, f.rows) }

// Close must be called once.
func (f *Frozen) Close() {
	db := f.rows.db
	_ = f.rows.replaced.Close() // It has read nothing.
	db.readers.Add(-1)
	db.users.Done()
}

// freeze returns an iterator of Pebble's rows just after a flush that has written every change back. Only then are they each group's
// rows at a whole batch.
func (w *writer) freeze(ctx context.Context) (*pebble.Iterator, error) {
	frozen := make(chan *pebble.Iterator, 1)
	w.mu.Lock()
	w.freezes = append(w.freezes, frozen)
	w.mu.Unlock()
	w.want()
	err := errClosed()
	select {
	case iter := <-frozen:
		return iter, nil
	case <-w.db.disk.failed:
		err = w.db.disk.failure()
	case <-w.stop:
	case <-ctx.Done():
		err = ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.freezes = slices.DeleteFunc(w.freezes, func(other chan *pebble.Iterator) bool { return other == frozen })
	if len(frozen) > 0 {
		return <-frozen, nil
	}
	return nil, err
}

// waitingFreezes returns those that a flush which begins now will serve, if it writes every change back.
func (w *writer) waitingFreezes() []chan *pebble.Iterator {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.freezes)
}

// serveFreezes follows that flush. It needs the token.
func (w *writer) serveFreezes(due []chan *pebble.Iterator) error {
	for _, frozen := range due {
		iter, err := w.db.pebble.NewIter(nil)
		if err != nil {
			return err
		}
		w.mu.Lock()
		at := slices.Index(w.freezes, frozen)
		if at >= 0 {
			w.freezes = slices.Delete(w.freezes, at, at+1)
			frozen <- iter
		}
		w.mu.Unlock()
		if at < 0 {
			_ = iter.Close() // Its caller has given up.
		}
	}
	return nil
}

// Each visits the rows from lower up to, but not including, upper, in order and as they are stored. It is several times as fast as a
// cursor, which must look at memory for each.
func (f *Frozen) Each(lower, upper []byte, visit func(key, raw []byte) error) error {
	g := f.rows
	iter, err := g.iterLike(g.replaced, &pebble.IterOptions{LowerBound: appendKey(nil, g.id, lower), UpperBound: appendKey(nil, g.id, upper)})
	if err != nil {
		return err
	}
	for valid := iter.First(); valid && err == nil; valid = iter.Next() {
		if raw, readErr := iter.ValueAndErr(); readErr == nil {
			err = visit(iter.Key()[prefixBytes:], raw)
		}
	}
	if readErr := iter.Close(); readErr != nil {
		return readErr
	}
	if err == nil {
		err = g.db.disk.failure()
	}
	return err
}
