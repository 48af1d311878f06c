package tables

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// youth is for how long a change stays out of Pebble's sorted files, if the redo log has room. A row that is overwritten
// or deleted by then never costs a compaction anything. Those that are older are written back together, after twice as long.
const youth = 30 * time.Second

// writer is the one goroutine that flushes. A flush ends the generation and adds its changes to the redo log. Now and then it
// also writes back the rows that have not changed since the oldest generations, and drops those from the log.
// Pebble takes all of that in one durable step, so a crash leaves every group at some whole batch.
type writer struct {
	db    *DB
	parts []string
	// A flush is due when unsavedBytes reach generationBytes, and is behind when they reach twice that.
	generationBytes, maxRedoBytes int64
	unsavedBytes                  atomic.Int64
	// stepBytes is about the most that is written back at once. No flush can begin meanwhile, so with more, commits would wait.
	stepBytes int64
	// generation is that of the next flush. A group goes on to it when the last one takes its changes.
	generation atomic.Uint32

	wake  chan struct{}
	token chan struct{} // held by whoever changes what Pebble has
	stop  chan struct{} // closed when the tables are

	mu     sync.Mutex
	next   chan struct{} // closed once what is committed now is durable
	wanted bool          // somebody waits for that
	// freezes wait for a flush that writes every change back.
	freezes []chan *pebble.Iterator
	// wantsAll has the next flush write back every change.
	wantsAll atomic.Bool
	// hasty has commits fail where they would wait for a flush.
	hasty atomic.Bool

	// evicting belongs to run. It has the tables that an eviction under way has yet to go through.
	evicting []resident

	// The token guards these. Pebble's rows have the changes up to written, and the redo log has the later flushes.
	written   generation
	flushes   []flushed
	lastFlush time.Time
}

// flushed is a part of the redo log.
type flushed struct {
	upTo  generation
	bytes int64
	at    time.Time
}

func newWriter(db *DB, memoryBytes int64, parts []string) *writer {
	generationBytes := min(memoryBytes/generationShare, maxGenerationBytes)
	return &writer{
		db: db, parts: parts, generationBytes: generationBytes, stepBytes: max(maxUnsavedGenerations/2*generationBytes, leastStepBytes),
		maxRedoBytes: min(memoryBytes/redoShare, int64(runtime.GOMAXPROCS(0))*redoBytesPerCore, maxRedoBytes),
		wake:         make(chan struct{}, 1), token: make(chan struct{}, 1), stop: make(chan struct{}), next: make(chan struct{}), lastFlush: time.Now(),
	}
}

func (w *writer) now() generation { return generation(w.generation.Load()) }

func (w *writer) endGeneration() (ended generation) { return generation(w.generation.Add(1) - 1) }

// logged notes more bytes of the redo log.
func (w *writer) logged(upTo generation, bytes int) {
	if n := len(w.flushes); n == 0 || w.flushes[n-1].upTo != upTo {
		w.flushes = append(w.flushes, flushed{upTo: upTo, at: time.Now()})
	}
	w.flushes[len(w.flushes)-1].bytes += int64(bytes)
}

func (w *writer) full() bool { return w.unsavedBytes.Load() >= w.generationBytes }

func (w *writer) grow(bytes int) {
	if bytes == 0 {
		return
	}
	unsavedBytes, behind := w.unsavedBytes.Add(int64(bytes)), &w.db.disk.flushesBehind
	// With memory over its limit, awaitRoom may soon hold commits back for this very flush.
	if is := unsavedBytes >= 2*w.generationBytes || unsavedBytes >= w.generationBytes && w.db.memory.wellExceeded(); behind.Load() != is {
		behind.Store(is)
	}
	if unsavedBytes >= w.generationBytes && len(w.wake) == 0 {
		w.signal()
	}
}

func (w *writer) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// want asks for a flush, and returns what is closed after it.
func (w *writer) want() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wanted = true
	w.db.disk.awaitedSince.CompareAndSwap(nil, new(time.Now()))
	w.signal()
	return w.next
}

// flush returns once all that was committed before is durable.
func (w *writer) flush(ctx context.Context) error {
	select {
	case <-w.want():
	case <-w.db.disk.failed:
	case <-w.stop:
		return errClosed()
	case <-ctx.Done():
		return ctx.Err()
	}
	return w.db.disk.failure()
}

// awaitRoom holds commits back while flushing is far behind, as on a full disk. Eviction may have to wait for two flushes,
// so once memory is far over its limit, commits may be only one generation ahead.
func (w *writer) awaitRoom() error {
	for w.unsavedBytes.Load() >= maxUnsavedGenerations*w.generationBytes || w.full() && w.db.memory.farExceeded() {
		if w.hasty.Load() {
			return errClosed()
		}
		select {
		case <-time.After(time.Millisecond):
		case <-w.db.disk.failed:
			return w.db.disk.failure()
		case <-w.stop:
			return errClosed()
		}
	}
	return nil
}

// alone runs a step while nothing else changes the rows that Pebble has.
func (w *writer) alone(step func() error) error {
	select {
	case w.token <- struct{}{}:
	case <-w.db.disk.failed:
		return w.db.disk.failure()
	case <-w.stop:
		return errClosed()
	}
	defer func() { <-w.token }()
	if err := w.db.disk.failure(); err != nil {
		return err
	}
	err := step() // It may seem to succeed on tables that have failed.
	return cmp.Or(w.db.disk.failure(), err)
}

func (w *writer) run() {
	// A node that has fallen quiet empties its redo log, to start sooner and to give the space back.
	quiet := time.NewTimer(2 * youth)
	defer quiet.Stop()
	for {
		select {
		case <-w.wake:
		case <-quiet.C:
			w.want()
		case <-w.stop:
			return
		}
		if w.db.memory.exceeded() || w.evicting != nil {
			w.evict()
		}
		w.mu.Lock()
		done, due := w.next, w.wanted || w.full()
		if due {
			w.next, w.wanted = make(chan struct{}), false
		}
		w.mu.Unlock()
		if !due {
			continue
		}
		if w.unsavedBytes.Load() > 0 {
			quiet.Reset(3 * youth)
		}
		if !w.keepSaving() {
			return
		}
		w.answer(done)
		if len(w.waitingFreezes()) > 0 {
			w.want() // On a full disk, that flush may have written nothing back.
		}
	}
}

// answer tells those who have waited for a flush.
func (w *writer) answer(done chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if close(done); !w.wanted {
		w.db.disk.awaitedSince.Store(nil)
	}
}

// keepSaving reports false if the tables fail or close before it succeeds. Between two tries, a group whose damaged file
// is in the way can be erased.
func (w *writer) keepSaving() bool {
	freezes := w.waitingFreezes()
	all := w.wantsAll.Swap(false) || len(freezes) > 0
	for d, tries := w.db.disk, 0; ; time.Sleep(retryPause) {
		w.awaitCompactions()
		err := w.alone(func() error {
			// On a full disk, adding to the redo log needs the least room and emptying it gives the most, so they take turns.
			tries++
			if d.full() && tries%2 == 0 {
				return w.save(w.written)
			}
			if err := w.save(w.dueForWriteBack(all || d.full())); err != nil {
				return err
			}
			return w.serveFreezes(freezes)
		})
		if err == nil {
			d.layBallast()
			return true
		}
		if d.closing.Load() || d.failure() != nil {
			return false
		}
		d.backgroundError(err)
	}
}

// wantAll asks for a flush that writes every change back, and so empties the redo log.
func (w *writer) wantAll() {
	w.wantsAll.Store(true)
	w.want()
}

// dueForWriteBack returns the last generation whose changes Pebble's rows should have after this flush.
func (w *writer) dueForWriteBack(all bool) generation {
	redoBytes, oldBytes := w.unsavedBytes.Load(), int64(0)
	for _, f := range w.flushes {
		if redoBytes += f.bytes; time.Since(f.at) >= youth {
			oldBytes += f.bytes
		}
	}
	// The log would save nothing on changes that are few, or old already.
	if all || redoBytes < w.generationBytes/leastRedoShare || time.Since(w.lastFlush) >= 2*youth {
		return w.now()
	}
	upTo := w.written
	if len(w.flushes) == 0 || redoBytes <= w.maxRedoBytes && oldBytes < w.stepBytes && time.Since(w.flushes[0].at) < 2*youth {
		return upTo
	}
	for _, f := range w.flushes {
		if redoBytes > w.maxRedoBytes-min(w.stepBytes, w.maxRedoBytes/3) || time.Since(f.at) >= youth {
			upTo, redoBytes = f.upTo, redoBytes-f.bytes
		}
	}
	return upTo
}

// awaitCompactions keeps level 0 shallow. Pebble's own limit holds back only the writes that go through its memtable.
func (w *writer) awaitCompactions() {
	for d := w.db.disk; !d.closing.Load() && d.failure() == nil; time.Sleep(retryPause) {
		metrics := w.db.pebble.Metrics()
		w.db.measure(metrics)
		depth := metrics.Levels[0].Sublevels
		if d.compactionsBehind.Store(depth >= maxSublevels/4); depth < maxSublevels {
			return
		}
	}
}
