package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// A page is a millisecond or two of reading. Its packs are mostly of one layout and lane, and so go to one worker.
	needsPerPage = 64
	bytesPerPage = 128 << 20
	// A page may begin while fewer than this many as urgent are being worked on, so less urgent ones are never in its way.
	pagesAtOnce = 32

	// With the default budget, a leader's repair takes this share of one core at most, after a burst. A larger budget raises it.
	leaderShare         = 0.2
	usualBytesPerSecond = 64 << 20
	scanBurst           = time.Second
	// A step that takes longer has waited for a disk, and not held a core. To rest several times as long would stop all repair for hours.
	longestCharge = 4 * time.Second
	// Planning is timed. This stands for the rest of what a pack costs its leader: its job, its entry and its garbage (journal 77).
	costPerNeed = 60 * time.Microsecond
	// The packs of an outage get one part in so many of the share.
	outageShare = 10
	// Counts go before passes, since they may find something more urgent. After so many in a row the two take
	// turns, or endless news would stop all work.
	countsInARow = 64
)

// planner is a leader's side of repair. It inspects the namespaces that this node leads, one page at a time, and makes
// a batch of each page of needs.
type planner struct {
	Config
	leases                               *leases.Keeper
	repairedShards, repairedBytes, needs atomic.Uint64
	// repairing counts the batches that are under way, which the balancer's are not among.
	repairing atomic.Int32
	finished  chan func()
	working   sync.WaitGroup

	// Only run's goroutine touches these.
	searches map[subject]*search
	turns    []*search // least lately served first
	batches  map[*batch]struct{}
	taken    map[packKey]bool
	// scanning paces all the work, and outages a part of it.
	scanning, outages allowance
	streak            int
}

// packKey names a pack among all namespaces.
type packKey struct{ group, lease, writer, number uint64 }

func keyOf(group uint64, need *pb.Need) packKey {
	id := need.Pack.GetId()
	return packKey{group, id.GetLease(), id.GetWriter(), id.GetNumber()}
}

func newPlanner(c Config) *planner {
	share := min(1, leaderShare*max(1, float64(c.BytesPerSecond)/usualBytesPerSecond))
	return &planner{
		Config: c, leases: leases.NewUpkeepKeeper(c.Meta, c.LeaseLife, c.Log), finished: make(chan func()),
		searches: map[subject]*search{}, batches: map[*batch]struct{}{}, taken: map[packKey]bool{},
		scanning: allowance{perSecond: share, saveFor: scanBurst}, outages: allowance{perSecond: share / outageShare, saveFor: pollInterval},
	}
}

func (p *planner) run(ctx context.Context) {
	defer p.leases.Close()
	defer p.working.Wait()
	p.working.Go(func() { balance(ctx, p) })
	poll, scan := pulse.NewTicker(pollInterval), time.NewTimer(pollInterval)
	defer poll.Stop()
	defer scan.Stop()
	for slice := new(background.Slice); ; slice.GiveWay() {
		select {
		case <-ctx.Done():
			return
		case finish := <-p.finished:
			finish()
		case <-poll.C:
			p.poll()
			poll.SetPeriod(pulse.Period(pollInterval, len(p.searches)+len(p.batches) == 0))
		case <-scan.C:
		}
		if wait := p.scanning.wait(time.Now()); wait > 0 {
			scan.Reset(wait)
		} else if p.step(ctx) {
			scan.Reset(0)
		}
	}
}

// poll keeps a search for each subject that may have needs, and calls off the batches that news has overtaken.
func (p *planner) poll() {
	current, trouble := map[subject]news{}, map[uint64]uint64{}
	for _, led := range p.Server.Untidy() {
		trouble[led.Group] = led.TroubleIndex
		if led.TroubleIndex > led.MendedIndex {
			current[subject{led.Group, false}] = news{troubleIndex: led.TroubleIndex}
		}
		if led.FaultyPacks > 0 {
			current[subject{led.Group, true}] = news{led.TroubleIndex, led.FaultyPacks}
		}
	}
	maps.DeleteFunc(p.searches, func(of subject, _ *search) bool { return current[of] == news{} })
	p.turns = slices.DeleteFunc(p.turns, func(s *search) bool { return p.searches[s.subject] == nil })
	needs := map[uint64]uint64{}
	for of, latest := range current {
		s := p.searches[of]
		if s == nil {
			s = newSearch(of)
			p.searches[of], p.turns = s, append(p.turns, s)
		}
		s.news, needs[of.group] = latest, max(needs[of.group], s.needs())
	}
	sum := uint64(0)
	for _, n := range needs {
		sum += n
	}
	p.needs.Store(sum)
	for c := range p.batches {
		if index, led := trouble[c.group]; !led || index > c.troubleIndex {
			c.calledOff.Store(true)
		}
	}
}

// step scans the one page that is most due, and reports false if none is.
func (p *planner) step(ctx context.Context) bool {
	now := time.Now()
	s, next := p.mostUrgent(now)
	counting := slices.IndexFunc(p.turns, func(s *search) bool { return s.wantsCount(now) })
	p.streak++
	if counting < 0 {
		p.streak = 0
	}
	var rank uint32
	var later time.Duration
	switch {
	case counting >= 0 && (next == nil || p.streak <= countsInARow || p.streak%2 == 0):
		s = p.turns[counting]
		p.count(ctx, s)
	case next != nil:
		rank, later = next.rank, time.Duration(p.workPage(ctx, s, next))*costPerNeed
	default:
		return false
	}
	p.turns = append(slices.DeleteFunc(p.turns, func(other *search) bool { return other == s }), s)
	p.charge(now, rank, time.Since(now)+later)
	return true
}

func (p *planner) charge(now time.Time, rank uint32, cost time.Duration) {
	cost = min(cost, longestCharge)
	p.scanning.spend(now, cost.Seconds())
	if ofOutage(rank) {
		p.outages.spend(now, cost.Seconds())
	}
}

// mostUrgent returns the pass of the lowest rank in any namespace, if there is room for a page of it.
func (p *planner) mostUrgent(now time.Time) (of *search, first *pass) {
	for _, s := range p.turns {
		if next := s.mostUrgent(now); next != nil && (first == nil || next.rank < first.rank) {
			of, first = s, next
		}
	}
	ahead := 0
	for c := range p.batches {
		if first != nil && c.rank <= first.rank {
			ahead++
		}
	}
	if ahead >= pagesAtOnce || first != nil && ofOutage(first.rank) && p.outages.wait(now) > 0 {
		return nil, nil
	}
	return of, first
}

func ofOutage(rank uint32) bool { return rank >= blocks.RankOutage && rank < blocks.RankDrain }

func (p *planner) inspect(ctx context.Context, group uint64, query *pb.Inspect) (*pb.Inspection, error) {
	answer, err := p.ask(ctx, group, &pb.Query{Op: &pb.Query_Inspect{Inspect: query}})
	return answer.GetInspection(), err
}

func (p *planner) count(ctx context.Context, s *search) {
	page, _ := p.inspect(ctx, s.group, &pb.Inspect{Faulty: s.faulty}) // Without an answer, it is tried again.
	newTrouble := s.counted == news{} || s.counted.troubleIndex != s.news.troubleIndex
	if clean := s.takeCount(page, time.Now()); clean || newTrouble {
		p.working.Go(func() {
			if p.missesNothing(ctx, s.subject, page) && clean {
				mended := &pb.Command{Op: &pb.Command_Mended{Mended: &pb.Mended{TroubleIndex: page.TroubleIndex}}}
				_, _ = p.propose(ctx, s.group, mended) // If it is lost, the search counts again.
			}
		})
	}
}

// missesNothing has the other voters count too, since this replica's rows may lack a pack. A count that differs has the rows compared, which
// stops the replica that is wrong. No job waits for this. Mended does, since after that not even a leader with the right rows would look again.
func (p *planner) missesNothing(ctx context.Context, of subject, mine *pb.Inspection) bool {
	ns := p.namespace(of.group)
	if ns == nil || mine == nil {
		return false
	}
	answer, _, err := p.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{Faulty: of.faulty}}})
	if err != nil {
		return false
	}
	// It may be another leader's answer by now.
	for rank, needs := range answer.Inspection.Counts {
		if needs > mine.Counts[rank] {
			return false
		}
	}
	return answer.Inspection.Waiting <= mine.Waiting
}

// workPage returns how many jobs it has started.
func (p *planner) workPage(ctx context.Context, s *search, next *pass) (jobs int) {
	next.pages++
	if next.beganAt.IsZero() {
		next.beganAt = time.Now()
	}
	page, err := p.inspect(ctx, s.group, &pb.Inspect{
		From: next.from, Faulty: s.faulty, MostRank: next.rank, Limit: needsPerPage, MostBytes: bytesPerPage,
	})
	next.from, next.scanned = page.GetNext(), len(page.GetNext()) == 0
	if err != nil {
		p.finish(s, next, tally{failed: 1, cause: err})
		return 0
	}
	// What another pass has tried and put off is left to that.
	needs := slices.DeleteFunc(page.Needs, func(need *pb.Need) bool {
		return p.taken[keyOf(s.group, need)] || need.Rank != next.rank && s.passes[need.Rank] != nil
	})
	c := &batch{planner: p, group: s.group, rank: next.rank, troubleIndex: page.TroubleIndex}
	c.enlist(needs)
	if len(c.tasks) == 0 && len(c.unread) == 0 {
		p.finish(s, next, c.tally)
		return 0
	}
	p.batches[c], jobs = struct{}{}, len(c.tasks)
	for _, need := range needs {
		p.taken[keyOf(s.group, need)] = true
	}
	p.repairing.Add(1)
	p.working.Go(func() {
		c.run(ctx)
		p.repairing.Add(-1)
		select {
		case <-ctx.Done():
		case p.finished <- func() {
			delete(p.batches, c)
			for _, need := range needs {
				delete(p.taken, keyOf(s.group, need))
			}
			p.finish(s, next, c.tally)
		}:
		}
	})
	return jobs
}

func (p *planner) finish(s *search, of *pass, page tally) {
	if stuck := s.takeTally(of, page, time.Now()); stuck {
		p.Log.Warn("some packs could not be repaired, and will be tried again",
			"namespace", p.namespace(s.group).GetName(), "rank", of.rank, "packs", of.tally.failed, "error", of.tally.cause)
	}
}
