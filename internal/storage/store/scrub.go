package store

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	// scrubNote has where the pass has got to, how much of its time it has used, and how long it has really taken.
	scrubNote = "scrub"
	// A pass is taken in this many steps at least, and they are no further apart than maxScrubTick.
	minScrubSteps = 32
	maxScrubTick  = time.Second
	// Shards come and go, so what is left of a pass is weighed again after this part of the time that is left.
	weighingShare  = 8
	saveScrubEvery = 10 * time.Second
	// A pass is overdue once it has taken two periods, and this much more.
	scrubSlack = time.Minute

	// Finding a shard costs a disk about as much as reading this many bytes.
	seekBytes        = 64 << 10
	shardsPerListing = 256
)

// scrubber reads the shards in order of name. Its clock runs only while the store is open.
type scrubber struct {
	*Store
	every, tick time.Duration
	slice       background.Slice

	next block.ShardName
	used time.Duration
	// began is when the pass would have begun, had the store been open all the while.
	began time.Time
	// firstSegment is the oldest that took records when the pass began, or 0 if that was before the start.
	firstSegment segmentID
	// weightLeft was last counted at weighedAt of the pass's time. credit is the weight that is due to be read.
	weightLeft, credit float64
	weighedAt          time.Duration
}

// Scrub reads every shard and checks its sums, once in each period and at an even pace, until ctx ends or the store is closed.
// It goes on where the last call stopped, also after a restart. What it finds shows in Faults.
func (s *Store) Scrub(ctx context.Context, every time.Duration) {
	if s.enter() != nil {
		return
	}
	defer s.leave()
	sc := &scrubber{Store: s, every: every, tick: max(time.Millisecond, min(maxScrubTick, every/minScrubSteps)), weighedAt: -every}
	sc.load()
	if sc.next == (block.ShardName{}) {
		sc.firstSegment = s.disk.oldestOpenSegment()
	}
	defer sc.save()
	ticker := pulse.NewTicker(sc.tick)
	defer ticker.Stop()
	for last, saved := time.Now(), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.disk.closing:
			return
		case <-ticker.C:
		}
		// Time that was lost to a pause or a slow disk is not made up for in a burst.
		now := time.Now()
		if err := sc.step(ctx, min(now.Sub(last), 2*sc.tick)); err != nil && s.disk.failure() == nil {
			s.disk.log.Warn("scrubbing could not read the index", "dir", s.disk.dir, "error", err)
		}
		last = now
		if now.Sub(saved) >= saveScrubEvery {
			sc.save()
			saved = now
		}
	}
}

// ScrubOverdue reports whether scrubbing is so far behind that the faults which it has found say little of the rest.
func (s *Store) ScrubOverdue() bool {
	due := s.scrubDue.Load()
	return due != nil && time.Now().After(*due)
}

func (sc *scrubber) beginAt(began time.Time) {
	sc.began = began
	sc.scrubDue.Store(new(began.Add(sc.every).Add(sc.every).Add(scrubSlack)))
}

func (sc *scrubber) load() {
	note, _ := sc.disk.readNote(scrubNote)
	var taken time.Duration
	if len(note) == block.ShardNameBytes+16 {
		taken = time.Duration(binary.LittleEndian.Uint64(note[block.ShardNameBytes+8:]))
		sc.next, _ = block.ParseShardName(note[:block.ShardNameBytes])
		sc.used = time.Duration(binary.LittleEndian.Uint64(note[block.ShardNameBytes:]))
		if sc.used > sc.every {
			sc.used, taken = 0, 0 // The period has been shortened, and the rest of the pass gets a whole one.
		}
	}
	sc.beginAt(time.Now().Add(-taken))
}

func (sc *scrubber) save() {
	if sc.disk.failure() == nil {
		note := binary.LittleEndian.AppendUint64(sc.next.Append(nil), uint64(sc.used))
		sc.disk.writeNote(scrubNote, binary.LittleEndian.AppendUint64(note, uint64(time.Since(sc.began))))
	}
}

func weight(p place) float64 { return float64(p.size + seekBytes) }

// step reads the share of what is left that keeps the pass on time.
func (sc *scrubber) step(ctx context.Context, elapsed time.Duration) error {
	if sc.used-sc.weighedAt >= (sc.every-sc.used)/weighingShare {
		if err := sc.weigh(); err != nil {
			return err
		}
	}
	share := sc.weightLeft * min(1, float64(elapsed)/float64(max(1, sc.every-sc.used)))
	sc.credit, sc.weightLeft, sc.used = sc.credit+share, sc.weightLeft-share, sc.used+elapsed
	over := sc.used >= sc.every
	for (over || sc.credit > 0) && !sc.stopping(ctx) {
		more, err := sc.readSome(ctx, over)
		if err != nil {
			return err
		}
		if !more {
			sc.credit = 0
			if over {
				sc.next, sc.used, sc.weighedAt = block.ShardName{}, 0, -sc.every
				sc.scrubPasses.Add(1)
				sc.advanceVerified(sc.firstSegment)
				sc.firstSegment = sc.disk.oldestOpenSegment()
				sc.beginAt(time.Now())
			}
			break
		}
	}
	return nil
}

func (sc *scrubber) stopping(ctx context.Context) bool {
	select {
	case <-sc.disk.closing:
		return true
	default:
		return ctx.Err() != nil
	}
}

func (sc *scrubber) weigh() error {
	sc.weightLeft, sc.weighedAt = 0, sc.used
	return sc.index.walk(sc.next, func(_ block.ShardName, p place) bool {
		sc.weightLeft += weight(p)
		return true
	})
}

// readSome reads shards while there is credit, or regardless if `all`, and reports whether any may be left.
func (sc *scrubber) readSome(ctx context.Context, all bool) (more bool, err error) {
	var shards []listed
	err = sc.index.walk(sc.next, func(name block.ShardName, p place) bool {
		shards, sc.credit = append(shards, listed{p.entry(name), p.trashed != 0}), sc.credit-weight(p)
		more = len(shards) == shardsPerListing || !all && sc.credit <= 0
		return !more
	})
	sc.scrubTogether(shards)
	for _, shard := range shards {
		if sc.stopping(ctx) {
			return true, err
		}
		if !shard.done {
			sc.slice.GiveWay()
			sc.scrub(shard.name)
		}
		sc.next = shard.name
		sc.next.Serial++
	}
	return more, err
}

// scrub judges a shard only if its row was the same before and after, since it may be moved or purged meanwhile.
func (s *Store) scrub(name block.ShardName) {
	for {
		p, found, err := s.index.find(name)
		if err != nil || !found || p.trashed != 0 || s.claimed(name) {
			return
		}
		if p.kind == kindBytes && s.disk.accounts.account(p.at.segment).missing {
			return // Either it was purged before the last start, or the loss of its segment is known.
		}
		err = s.verify(name, p)
		// The shards of a disk that is dead or away count as missing for that, and may be sound when it is back.
		if err == nil || transient(err) || s.disk.checkMounted() != nil {
			return
		}
		if again, _, _ := s.index.find(name); again != p {
			continue
		}
		s.noteUnsound(name, p)
		return
	}
}

func (s *Store) noteUnsound(name block.ShardName, p place) {
	s.disk.faults.note(name)
	if p.kind == kindBytes {
		// If its file is gone, so would be whatever else was written to it.
		s.appender.tails.leave(p.at.segment)
	}
}

// verify checks the header too. No read needs that, but a rebuilding of the index would.
func (s *Store) verify(name block.ShardName, p place) error {
	files := openSegments{disk: s.disk}
	defer files.close()
	sh, err := files.open(name, p)
	if err != nil {
		return err
	}
	if p.kind == kindFile {
		p.at = position{}
	}
	front := make([]byte, headerBytes+sumsBytes(p.size))
	if err := sh.read(front, 0); err != nil {
		return err
	}
	chunk, _ := s.chunks.Get().(*[chunkBytes]byte)
	defer s.chunks.Put(chunk)
	c, intact := newChecker(name, p.size, 0, front[headerBytes:]), hasHeader(front, p.at)
	if h, _ := parseHeader(front); h.size != p.size {
		intact = false
	}
	for at := 0; at < p.size && intact; at += chunkBytes {
		data := chunk[:min(chunkBytes, p.size-at)]
		if err := sh.readData(data, at); err != nil {
			return err
		}
		intact = c.check(data)
		s.scrubbedBytes.Add(int64(len(data)))
	}
	if !intact {
		return errs.New(errs.Damaged, "shard %v is corrupt", name)
	}
	return nil
}
