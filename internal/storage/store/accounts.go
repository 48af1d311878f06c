package store

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// account says how much of a segment is of use.
type account struct {
	// unremoved says that it is dead, and its file could not be removed. It waits until retryAt, and so holds up no other work.
	unremoved bool

	id        segmentID
	fileBytes int64
	liveBytes int64 // of the records that the index points to, trashed or not
	open      bool  // it is the tail
	// missing means that rows point to it and it has no file. A crash leaves that, when the index forgets
	// purges that have already let the file go.
	missing bool
	// unread means that the start could not open it, or not read all of it. Shards may count as lacking, but it is left as it is, since the error may pass.
	unread  bool
	retryAt time.Time // after a failure, so that one bad segment holds up no other
}

// wasteBytes counts dead records, and zeros that no record has been written over.
func (a account) wasteBytes() int64 { return max(0, a.fileBytes-a.liveBytes) }

// dead reports whether no row points to it. None can come to, since it is closed.
func (a account) dead() bool { return !a.open && !a.unread && a.liveBytes == 0 }

// accounts has an account for each segment.
type accounts struct {
	mu        sync.Mutex
	bySegment map[segmentID]account
}

func (l *accounts) change(id segmentID, change func(*account)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.bySegment[id]
	a.id = id
	change(&a)
	l.bySegment[id] = a
}

func (l *accounts) addLive(bytes map[segmentID]int64) {
	for id, n := range bytes {
		l.change(id, func(a *account) { a.liveBytes += n })
	}
}

func (l *accounts) account(id segmentID) account {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bySegment[id]
}

func (l *accounts) liveBytes(id segmentID) int64 { return l.account(id).liveBytes }

func (l *accounts) forget(id segmentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.bySegment, id)
}

func (l *accounts) wasteBytes() (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.bySegment {
		bytes += a.wasteBytes()
	}
	return bytes
}

// all returns the accounts, oldest first.
func (l *accounts) all() []account {
	l.mu.Lock()
	accounts := make([]account, 0, len(l.bySegment))
	for _, a := range l.bySegment {
		accounts = append(accounts, a)
	}
	l.mu.Unlock()
	slices.SortFunc(accounts, func(a, b account) int { return cmp.Compare(a.id, b.id) })
	return accounts
}
