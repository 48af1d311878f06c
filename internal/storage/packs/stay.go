package packs

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// In a large cluster, a writer that drew a copyset for each batch would find every link and every store cold, and leave a little of each
// namespace on all of them. So it stays with one for a while. Each is still drawn by its free space, and takes only so much (journal 262).
const (
	longestStay  = 4 * time.Second
	maxStayBytes = 1 << 20
)

// stays has one for each set of cells and number of copies that has lately been written.
type stays struct {
	mu  sync.Mutex
	all []stay
}

type stay struct {
	m     *cluster.Map
	cells []uint32
	at    *cluster.Placement
	began time.Time
	bytes int
}

// placeSteadily leaves a copyset as soon as any of its stores is in doubt.
func (w *write) placeSteadily() error {
	m := w.maps.Map()
	if len(m.Cells()) < 2 || w.unhurried || w.streamed() || w.scheme().Data > 1 {
		return w.placeNear(w.scheme())
	}
	if w.placement = w.stays.resume(m, w); w.placement != nil {
		return nil
	}
	err := w.placeNear(w.scheme())
	if err == nil && w.tolerance == onlyPrompt {
		w.stays.begin(m, w)
	}
	return err
}

func (s *stays) resume(m *cluster.Map, w *write) *cluster.Placement {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = slices.DeleteFunc(s.all, func(old stay) bool {
		return old.m != m || old.bytes >= maxStayBytes || time.Since(old.began) >= longestStay
	})
	i := slices.IndexFunc(s.all, func(old stay) bool {
		return slices.Equal(old.cells, w.cells) && len(old.at.Chosen) == 1+int(w.scheme().Parity)
	})
	if i < 0 {
		return nil
	}
	placement := s.all[i].at.Again(w.shardBytes, w.usable)
	if s.all[i].bytes += w.shardBytes; placement == nil {
		s.all = slices.Delete(s.all, i, i+1)
	}
	return placement
}

func (s *stays) begin(m *cluster.Map, w *write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := w.placement.Again(0, nil); at != nil {
		s.all = append(s.all, stay{m: m, cells: w.cells, at: at, began: time.Now(), bytes: w.shardBytes})
	}
}
