package store

import (
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// An inventory check asks about every shard of a store, after each of its starts. A seek for each would take hours, so the
// store goes by its index and its files' lengths, and opens a sample. Once the disk belies the index, it opens them all.
const (
	// The sample costs a disk that seeks some seconds at first, and then a tenth of its time.
	sampleBurst, sampleGap = 1024, 100 * time.Millisecond
	distrustFor            = time.Hour
)

type sample struct {
	mu sync.Mutex
	// paidUntil is when the shards that were opened will all have had their gaps.
	paidUntil, distrustUntil time.Time
}

// takes reports whether the next shard is to be opened, and counts it if so.
func (s *sample) takes(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	owed := max(0, s.paidUntil.Sub(now))
	if owed >= sampleBurst*sampleGap {
		return now.Before(s.distrustUntil)
	}
	s.paidUntil = now.Add(owed + sampleGap)
	return true
}

func (s *sample) distrust(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.distrustUntil = now.Add(distrustFor)
}

// lacksBySample is lacks for an inventory check.
func (s *Store) lacksBySample(q *question, name block.ShardName) (bool, error) {
	p, found, err := q.find(name)
	if err != nil {
		return false, err
	}
	listed := found && s.disk.hasLength(name, p) && !s.disk.faults.has(name)
	if listed && !s.sample.takes(time.Now()) {
		return false, nil
	}
	lacking, err := s.lacks(q, name)
	if lacking && listed && p.trashed == 0 {
		s.sample.distrust(time.Now())
	}
	return lacking, err
}

// hasLength reports whether a shard's file is known to reach its end.
func (d *disk) hasLength(name block.ShardName, p place) bool {
	if p.kind != kindFile {
		held, _ := d.holds(name, p) // With an error it is not.
		return held
	}
	if d.checkAlive() != nil {
		return false
	}
	info, err := d.fs.Stat(d.largePath(name))
	return err == nil && info.Size() >= int64(headerBytes+sumsBytes(p.size)+p.size)
}
