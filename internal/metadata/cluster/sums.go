package cluster

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// record is a pointer to a node, a namespace, a key, a home or the root's replica set.
type record interface{ MarshalVT() ([]byte, error) }

// recordSums has the hash that each record had when it entered a cache. All the maps of that cache share it.
type recordSums struct {
	mu   sync.Mutex
	sums map[record]uint64
}

func recordsOf(delta *clusterpb.Delta) []record {
	records := appendRecords(nil, delta.GetNodes()...)
	records = appendRecords(records, delta.GetNamespaces()...)
	records = appendRecords(records, delta.GetKeys()...)
	records = appendRecords(records, delta.GetHomes()...)
	return appendRecords(records, delta.GetRootReplicaSet())
}

func appendRecords[R record](records []record, more ...R) []record {
	for _, r := range more {
		records = append(records, r)
	}
	return records
}

func sumOfRecord(r record) uint64 {
	data, _ := r.MarshalVT() // It cannot fail.
	return xxh3.Hash(data)
}

// note takes the records of the delta that made m. Now and then it forgets those that have been replaced.
func (s *recordSums) note(m *Map, delta *clusterpb.Delta) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range recordsOf(delta) {
		if _, known := s.sums[r]; !known {
			s.sums[r] = sumOfRecord(r)
		}
	}
	if len(s.sums) <= 2*(1+len(m.nodes)+len(m.namespaces)+len(m.keys)+len(m.homes)) {
		return
	}
	kept := map[record]uint64{}
	for _, r := range recordsOf(m.Since(0)) {
		if sum, known := s.sums[r]; known {
			kept[r] = sum
		}
	}
	s.sums = kept
}

func (s *recordSums) spoiled(r record) bool {
	s.mu.Lock()
	sum, known := s.sums[r]
	s.mu.Unlock()
	return known && sum != sumOfRecord(r)
}

// CheckedSince is Since for changes that leave this node's memory, for another node or for the disk. It fails if one of
// their records has changed since it entered the cache, which only a fault of memory or of the code can do.
func (m *Map) CheckedSince(epoch uint64) (*clusterpb.Delta, error) {
	delta := m.Since(epoch)
	for _, r := range recordsOf(delta) {
		if m.sums != nil && m.sums.spoiled(r) {
			return nil, errs.New(errs.Unavailable, "this node's copy of the map has gone wrong in memory; restart the node")
		}
	}
	return delta, nil
}
