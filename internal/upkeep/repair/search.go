package repair

import (
	"maps"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A pass that is stuck rests at least this many times as long as it took.
const fruitlessRest = 4

// subject is the packs that may be in need: all of a namespace's, or its faulty ones.
type subject struct {
	group  uint64
	faulty bool
}

// news is what a leader can see of a subject without a scan. When it changes, what was seen before may be out of date.
type news struct{ troubleIndex, faultyPacks uint64 }

// search is the planner's knowledge of one subject. A count says which ranks have needs.
// Each of those gets a pass of its own, which keeps its place while more urgent ones go ahead. When a pass is
// over, another count shows whether that was all. It has no clock and does nothing itself.
type search struct {
	subject
	news, counted news

	// recount is set if another count is wanted even without news.
	recount     bool
	nextCount   retry
	passes      map[uint32]*pass // by rank
	outstanding map[uint32]uint64
	// hopeless has the ranks that may be left undone, and of which nothing could be placed since the last news.
	hopeless map[uint32]bool
}

// pass goes once through the needs of one rank.
type pass struct {
	rank    uint32
	from    []byte
	scanned bool
	pages   int // that are being worked on
	// again is set if news came that may concern the packs behind it.
	again   bool
	tally   tally
	beganAt time.Time
	retry   retry
}

// tally says what became of some needs. Those that were left undone by right are in no number.
type tally struct {
	made, failed int
	// postponed were never begun, since their stores were busy or news came, or their rows had changed meanwhile. They may be sound.
	postponed int
	cause     error
}

func (t *tally) fail(needs int, cause error) {
	if needs > 0 {
		t.failed, t.cause = t.failed+needs, cause
	}
}

func newSearch(of subject) *search {
	return &search{subject: of, passes: map[uint32]*pass{}, outstanding: map[uint32]uint64{}, hopeless: map[uint32]bool{}}
}

// wantsCount does not wait for the passes that are left: one of a late rank may wait minutes for its turn.
func (s *search) wantsCount(now time.Time) bool {
	return s.news != s.counted || s.recount && s.nextCount.due(now)
}

// takeCount follows a count that saw the latest news, or is nil if it could not be had. It reports whether the count
// allows Mended, with its trouble index.
func (s *search) takeCount(found *pb.Inspection, now time.Time) (clean bool) {
	// Faulty packs that grow fewer may hide a new one, but are no reason to try again what has failed.
	if s.news.troubleIndex != s.counted.troubleIndex || s.news.faultyPacks > s.counted.faultyPacks {
		s.nextCount = retry{}
		clear(s.hopeless)
		for _, p := range s.passes {
			p.again, p.retry = !p.beganAt.IsZero(), retry{}
		}
	}
	s.counted, s.recount = s.news, true
	s.nextCount.putOff(now)
	if found == nil {
		return false
	}
	clear(s.outstanding)
	for rank, needs := range found.Counts {
		if needs == 0 || s.hopeless[rank] {
			continue
		}
		s.outstanding[rank] = needs
		if s.passes[rank] == nil {
			s.passes[rank] = &pass{rank: rank}
		}
	}
	// A pass with nothing left to find is called off, unless its pages have yet to report.
	maps.DeleteFunc(s.passes, func(rank uint32, p *pass) bool { return s.outstanding[rank] == 0 && p.pages == 0 })
	clean = !s.faulty && len(s.outstanding) == 0 && found.Waiting == 0
	// If Mended takes effect, this search ends. Packs that only wait need no count before there is news. But a faulty
	// pack may take another's place with no change in their number, so those are counted for as long as there are any.
	s.recount = clean || s.faulty
	return clean
}

// mostUrgent returns the pass that should have the next page, or nil.
func (s *search) mostUrgent(now time.Time) (first *pass) {
	for _, p := range s.passes {
		if !p.scanned && p.retry.due(now) && (first == nil || p.rank < first.rank) {
			first = p
		}
	}
	return first
}

// takeTally notes what became of a page's needs, and ends the pass if that was its last. It reports whether the pass
// is stuck: it has achieved nothing, and was a retry already. Once is common, as packs die and leaders change on the way.
func (s *search) takeTally(p *pass, t tally, now time.Time) (stuck bool) {
	p.tally.made, p.tally.postponed = p.tally.made+t.made, p.tally.postponed+t.postponed
	p.tally.fail(t.failed, t.cause)
	s.outstanding[p.rank] -= min(s.outstanding[p.rank], uint64(t.made))
	p.pages--
	if p.pages > 0 || !p.scanned {
		return false
	}
	stuck = p.tally.made == 0 && p.tally.failed > 0 && p.retry.gap > 0
	next := &pass{rank: p.rank, retry: p.retry}
	if p.tally.made > 0 {
		// A pack that has been seen to may have another need now, however the rest of the pass went.
		next.retry, s.nextCount, s.recount = retry{}, retry{}, true
	}
	switch {
	case p.again:
		s.passes[p.rank] = next
	case p.tally.postponed > 0:
		next.retry = retry{}
		next.retry.putOff(now)
		s.passes[p.rank] = next
	case p.tally.failed > 0:
		next.retry.putOff(now)
		if rest := fruitlessRest * now.Sub(p.beganAt); stuck && rest > next.retry.gap {
			next.retry.dueAt = now.Add(rest)
		}
		s.passes[p.rank] = next
	default:
		delete(s.passes, p.rank)
		s.hopeless[p.rank], s.recount = optional(p.rank) && p.tally.made == 0, true
	}
	return stuck
}

// optional reports whether needs of a rank count as done if they cannot be placed.
func optional(rank uint32) bool { return rank == blocks.RankShare }

func (s *search) needs() (sum uint64) {
	for _, needs := range s.outstanding {
		sum += needs
	}
	return sum
}
