package tables

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A read of a file that takes diskTime has waited for the disk. One from the kernel's cache takes a tenth of that.
	diskTime = 50 * time.Microsecond
	// Rows are read ahead while over one in waitingShare of the last lookupsRemembered or so have.
	waitingShare, lookupsRemembered = 16, 128
	// maxReadersAhead keep a disk's queue full.
	maxReadersAhead, maxKeysAhead = 32, 4096
)

// readAhead looks up the cold rows that batches expect, many at once, so that a batch does not wait for the disk once for each.
// It keeps nothing: the batch then finds their blocks in Pebble's cache. So it is worth its CPU only while lookups wait for the disk.
type readAhead struct {
	// waited is a moving share of the lookups that did, in parts of waitedScale. An update lost to a race does no harm.
	waited atomic.Int32

	mu      sync.Mutex
	keys    [][]byte
	readers int
}

const waitedScale = 1 << 16

func (a *readAhead) worthwhile() bool { return a.waited.Load() > waitedScale/waitingShare }

// lookUp appends a row of Pebble's to a buffer. It stops at the first level that has the key, where an iterator would open all.
func (db *DB) lookUp(key, to []byte) (value []byte, found bool, err error) {
	slowReads := db.disk.slowReads.Load()
	value, held, err := db.pebble.Get(key)
	waited := db.ahead.waited.Load()
	if waited -= waited / lookupsRemembered; db.disk.slowReads.Load() != slowReads {
		waited += waitedScale / lookupsRemembered
	}
	if db.ahead.waited.Store(waited); errors.Is(err, pebble.ErrNotFound) {
		return to, false, nil
	} else if err != nil {
		return to, false, err
	}
	to = append(to, value...)
	return to, true, held.Close()
}

// readAhead has an expected row looked up, unless memory settles it.
func (r *Reader) readAhead(key []byte) {
	if _, settled := r.inGroup(key, hashOf(key)); settled {
		return
	}
	a := &r.db.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.keys) < maxKeysAhead {
		a.keys = append(a.keys, appendKey(nil, r.group, key))
	}
	if a.readers < maxReadersAhead {
		a.readers++
		r.db.users.Go(r.db.readQueued) // The batch is one, so the tables are still open.
	}
}

func (db *DB) readQueued() {
	var buffer []byte
	for key := db.ahead.next(false); key != nil; {
		var err error
		buffer, _, err = db.lookUp(key, buffer[:0])
		key = db.ahead.next(err != nil || db.disk.closing.Load()) // The batch will meet the error itself.
	}
}

// next returns nil when the reader is to end.
func (a *readAhead) next(giveUp bool) (key []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if giveUp || len(a.keys) == 0 {
		a.keys, a.readers = nil, a.readers-1
		return nil
	}
	key, a.keys = a.keys[0], a.keys[1:]
	return key
}
