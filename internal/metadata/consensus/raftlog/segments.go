package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	segmentSuffix = ".log"
	spareSuffix   = ".spare"
	// maxSpares is enough to reuse every file that one round of reclaiming frees.
	maxSpares = 10
	zeroBytes = background.WriteBackBytes
	// longestLeisure is for how long the zeros of a spare give way to other writes.
	longestLeisure = time.Second
)

type segment struct {
	number uint64
	salt   [saltBytes]byte
	file   vfs.File
	bytes  int64
	end    int64 // of its frames, once the next has begun
}

// spares are files of a segment's size, ready to become the next one. A sync on such a file has no
// metadata to write, and a full disk is noticed a whole segment before it matters.
type spares struct {
	mu            sync.Mutex
	paths         []string
	ready, wanted chan struct{}
	fullSince     atomic.Pointer[time.Time] // nil while the disk has room
	refused       atomic.Bool               // the last attempt to make one failed, for whatever reason
	urgent        atomic.Bool               // somebody waits for the one that is being made
}

func (s *spares) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.paths)
}

func (s *spares) add(path string) {
	s.mu.Lock()
	s.paths = append(s.paths, path)
	s.mu.Unlock()
	s.fullSince.Store(nil)
	s.refused.Store(false)
	s.urgent.Store(false)
	signal(s.ready)
}

// take asks for another only if it finds one. With none, spareLoop is at work already, and must keep its pause on a full disk.
func (s *spares) take() (path string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.paths) == 0 {
		return "", false
	}
	path, s.paths = s.paths[0], s.paths[1:]
	signal(s.wanted)
	return path, true
}

func (l *Log) segmentPath(number uint64) string {
	return l.config.FS.PathJoin(l.config.Dir, fmt.Sprintf("%016x%s", number, segmentSuffix))
}

func (l *Log) newSparePath() string {
	return l.config.FS.PathJoin(l.config.Dir, rand.Text()+spareSuffix)
}

// spareLoop keeps at least one spare.
func (l *Log) spareLoop() {
	for {
		var retry <-chan time.Time
		if l.spares.count() > 0 {
			l.spares.fullSince.Store(nil)
			l.spares.refused.Store(false)
		} else if again, err := l.makeSpare(); again {
			if errs.OutOfFiles(err) {
				l.config.Log.Debug("the Raft log waits for a file descriptor", "error", err)
			} else if l.spares.fullSince.CompareAndSwap(nil, new(time.Now())) {
				l.config.Log.Warn("the Raft log cannot make its next segment", "error", err)
			}
			l.spares.refused.Store(true)
			signal(l.spares.ready)
			retry = time.After(roomPause)
		} else if err != nil {
			l.fail(err)
			signal(l.spares.ready)
			return
		}
		select {
		case <-l.spares.wanted:
		case <-retry:
		case <-l.closing:
			return
		}
	}
}

// makeSpare says whether a failure is worth another try, as any is but that of a sync.
func (l *Log) makeSpare() (again bool, err error) {
	fs, path := l.config.FS, l.newSparePath()
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return true, err
	}
	began := time.Now()
	for at, size := int64(0), l.config.SegmentBytes; at < size && err == nil; at += zeroBytes {
		end := min(at+zeroBytes, size)
		if err := writeZeros(f, at, end); err != nil {
			return true, errors.Join(err, f.Close(), fs.Remove(path))
		}
		if end < size && !l.spares.urgent.Load() && time.Since(began) < longestLeisure {
			err = background.WriteBack(f, end)
		}
	}
	// Some file systems find that they are full only now. The file holds nothing, and is not used.
	err = errors.Join(err, f.Sync(), f.Close())
	if err != nil {
		return errs.NoRoom(err), errors.Join(err, fs.Remove(path))
	}
	l.spares.add(path)
	return false, nil
}

func writeZeros(f vfs.File, from, to int64) error {
	zeros := recycle.Get(int(min(zeroBytes, to-from)))
	defer recycle.Put(zeros)
	clear(zeros)
	for ; from < to; from += zeroBytes {
		if _, err := f.WriteAt(zeros[:min(zeroBytes, to-from)], from); err != nil {
			return err
		}
	}
	return nil
}

// rotate ends the current segment and begins the next.
func (l *Log) rotate() error {
	if l.tail.synced < l.tail.end {
		if err := l.sync(); err != nil {
			return err
		}
	}
	old, end := l.current(), l.tail.end
	old.end = end
	if err := l.beginSegment(old.number+1, end); err != nil {
		return err
	}
	// The seal exposes the loss of the newest file. It is not worth a sync, nor a wait on a full disk.
	seal := make([]byte, frameHeaderBytes)
	frameHeader{salt: old.salt, kind: frameSeal, synced: end, floor: l.tail.floor}.put(seal)
	if _, err := old.file.WriteAt(seal, end); err != nil && !errs.NoRoom(err) {
		return err
	}
	return nil
}

// beginSegment syncs a spare's first frame before it names the file, so no crash leaves a segment without one.
func (l *Log) beginSegment(number uint64, previousBytes int64) error {
	path, err := l.awaitSpare()
	if err != nil {
		return err
	}
	s := &segment{number: number, bytes: l.config.SegmentBytes}
	_, _ = rand.Read(s.salt[:]) // It never fails.
	header, err := (&consensuspb.SegmentHeader{Number: number, SizeBytes: s.bytes, PreviousBytes: previousBytes}).MarshalVT()
	if err != nil {
		return err
	}
	frame := append(make([]byte, frameHeaderBytes), header...)
	frameHeader{salt: s.salt, kind: frameOpen, floor: l.tail.floor}.put(frame)
	err = l.withRoom(func() (err error) {
		s.file, err = l.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return err
	}
	if err := l.publish(s, path, frame); err != nil {
		return errors.Join(err, s.file.Close())
	}
	l.mu.Lock()
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	l.bytes.Add(s.bytes)
	l.tail.end, l.tail.synced, l.tail.blank = int64(len(frame)), int64(len(frame)), true
	l.synced.Store(&Position{Segment: number, Bytes: l.tail.end})
	return nil
}

func (l *Log) publish(s *segment, path string, frame []byte) error {
	if err := l.withRoom(func() error { _, err := s.file.WriteAt(frame, 0); return err }); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	l.syncs.Add(1)
	if err := l.withRoom(func() error { return l.config.FS.Rename(path, l.segmentPath(s.number)) }); err != nil {
		return err
	}
	defer l.syncs.Add(1)
	return l.dir.Sync()
}

func (l *Log) awaitSpare() (string, error) {
	for {
		if path, ok := l.spares.take(); ok {
			return path, nil
		}
		l.spares.urgent.Store(true)
		select {
		case <-l.spares.ready:
		case <-l.closing:
			return "", ErrClosed
		}
		if err := l.failure(); err != nil {
			return "", err
		}
		if l.hasty.Load() && l.spares.refused.Load() {
			return "", ErrClosed
		}
	}
}

// awaitWordOfSpare waits until there is a spare, or it is known that there can be none just now.
func (l *Log) awaitWordOfSpare() {
	for l.spares.count() == 0 && !l.spares.refused.Load() && l.failure() == nil {
		l.spares.urgent.Store(true)
		select {
		case <-l.spares.ready:
		case <-l.closing:
			return
		}
	}
}

// recycle takes the oldest file out of the log, and keeps it if it is of use. Appends go on meanwhile.
func (l *Log) recycle(s *segment, sound bool) error {
	fs, spare := l.config.FS, l.newSparePath()
	if err := s.file.Close(); err != nil {
		return err
	}
	keep := sound && s.bytes == l.config.SegmentBytes && l.spares.count() < maxSpares &&
		fs.Rename(l.segmentPath(s.number), spare) == nil
	if !keep {
		if err := fs.Remove(l.segmentPath(s.number)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	// Were the old name to come back after a crash, it must not find new contents, nor a gap after it.
	if err := l.recycleDir.Sync(); err != nil {
		return err
	}
	l.bytes.Add(-s.bytes)
	if keep {
		l.spares.add(spare)
	}
	return nil
}
