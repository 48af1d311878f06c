package store

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
)

// A disk that has lied about a sync shows it at the next loss of power, as a shard that has its name and its length, and is zeros. No listing
// finds that. So the store keeps a verified point: a segment, before which every shard has been read, or has come through a clean
// stop. After a crash the shards from there on are in doubt, until Verify has opened each of them once.

const (
	// verifiedNote has that segment. After a clean stop with nothing in doubt, the outline of the segments follows.
	verifiedNote = "verified"
	// Verify rests so many times as long as it works, and so leaves most of the seeks to clients.
	restsPerVerifying = 2
)

// verified says which shards are beyond that doubt.
type verified struct {
	mu sync.Mutex
	// kept is set once Verify runs, and the note may be written.
	kept bool
	// point is the first segment that a crash would put in doubt, and start is the first that this life may write to.
	point, start segmentID
	// While doubting, Verify has got to next.
	doubting bool
	next     block.ShardName
}

func (v *verified) covers(name block.ShardName, p place) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.doubting || p.at.segment < v.point || name.Compare(v.next) < 0
}

// loadVerified comes before the appender's start, which may change the outline. A store without a note doubts all that it has.
func (s *Store) loadVerified(isNew bool, newest segmentID) {
	v := &s.verified
	note, _ := s.disk.readNote(verifiedNote)
	clean := false
	if len(note) >= 8 {
		v.point = segmentID(binary.LittleEndian.Uint64(note))
		clean = slices.Equal(note[8:], s.disk.outline()) && s.disk.faults.lossesEver() == 0
	}
	v.doubting, v.start = !isNew && !clean, newest+1
}

// oldestOpenSegment is the first that a new record could come to lie in.
func (d *disk) oldestOpenSegment() (oldest segmentID) {
	for _, a := range d.accounts.all() {
		oldest = a.id
		if a.open {
			break
		}
	}
	return oldest
}

// advanceVerified says that all shards before a segment have been read.
func (s *Store) advanceVerified(to segmentID) {
	v := &s.verified
	v.mu.Lock()
	v.point = max(v.point, to)
	point, kept := v.point, v.kept
	v.mu.Unlock()
	if kept && s.disk.failure() == nil {
		s.disk.writeNote(verifiedNote, binary.LittleEndian.AppendUint64(nil, uint64(point)))
	}
}

// closeVerified is for a stop after which the store can vouch for itself.
func (s *Store) closeVerified() {
	if v := &s.verified; v.kept && !v.doubting {
		s.disk.writeNote(verifiedNote, append(binary.LittleEndian.AppendUint64(nil, uint64(v.point)), s.disk.outline()...))
	}
}

// Verify opens the shards that are in doubt, and then returns. What it finds shows in Faults. It writes a file that level 2 lacks.
func (s *Store) Verify(ctx context.Context) {
	if s.standsInFor != nil || s.enter() != nil {
		return
	}
	defer s.leave()
	v := &s.verified
	v.mu.Lock()
	v.kept = true
	doubting := v.doubting
	v.mu.Unlock()
	for doubting {
		began := time.Now()
		more, err := s.verifySome()
		rest := restsPerVerifying * time.Since(began)
		if err != nil {
			rest += probeEvery
		}
		doubting = more || err != nil
		background.Sleep(ctx, min(rest, 4*probeEvery))
		if ctx.Err() != nil || s.disk.isClosing() {
			return
		}
	}
	v.mu.Lock()
	v.doubting = false
	v.mu.Unlock()
	s.advanceVerified(v.start)
}

// verifySome reports whether any may be left.
func (s *Store) verifySome() (more bool, err error) {
	v := &s.verified
	var shards []entry
	next, passed := v.next, 0 // Nobody else changes it.
	err = s.index.walk(next, func(name block.ShardName, p place) bool {
		if p.trashed == 0 && !v.covers(name, p) {
			shards = append(shards, p.entry(name))
		}
		next, passed = name, passed+1
		next.Serial++
		more = len(shards) == PromptShards || passed == MaxAsked
		return !more
	})
	q := s.verifier()
	defer q.close()
	for i := 0; i < len(shards) && err == nil; i++ {
		_, err = s.sees(q, shards[i].name, shards[i].place())
		if err != nil && !transient(err) && s.disk.checkMounted() == nil {
			s.scrub(shards[i].name) // One that cannot be read must not hold the others up.
			err = nil
		}
	}
	if err == nil {
		v.mu.Lock()
		v.next = next
		v.mu.Unlock()
	}
	return more, err
}
