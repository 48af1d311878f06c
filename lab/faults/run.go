package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// Config shapes a run.
type Config struct {
	// Seed fixes the load and the draws. Whom they hit also depends on who leads at the time.
	Seed uint64
	// For is how long new rounds of faults begin. The last round, a healing and the read-back come on top, and
	// a few more rounds if little has succeeded: see reasonToGoOn.
	For time.Duration
	// Only keeps to the faults, or families of faults, with these names. Empty means all.
	Only []string
	Load check.Load
	// MustRepair makes a run inconclusive unless shards were repaired, and so adds a lost disk to one that has not seen that.
	MustRepair bool
	// Floors say what a conclusive run needs. Nil means check.FloorsOf. It is also asked before the end,
	// of a record that has only the load and its length so far.
	Floors func(*check.Record) check.Floors
	// Log gets the schedule as it is played. Nil discards it.
	Log *slog.Logger
}

func (c Config) floorsOf(record *check.Record) check.Floors {
	if c.Floors != nil {
		return c.Floors(record)
	}
	return check.FloorsOf(record)
}

// Run puts a site's cluster under load and faults, heals it, and judges what the clients saw.
func Run(ctx context.Context, site Site, config Config) *Result {
	n := &nemesis{
		Traits: site.Traits(), site: site, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		quota: map[string]int{}, groups: map[string][]string{}, links: map[[2]string]rig.Link{}, rewiring: make(chan struct{}, 1),
		result: &Result{Seed: config.Seed, Faults: map[string]int{}, Waits: map[string]int{}},
	}
	n.ctx, n.fail = context.WithCancelCause(ctx)
	defer n.fail(nil)
	plan, err := newPlan(n.Traits, config)
	if err == nil {
		err = n.begin(ctx, config)
	}
	if err != nil {
		n.result.Failure = err
		return n.result
	}
	watching, stopWatching := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for pause(watching, n.DownAfter/4) {
			n.heedEndings()
		}
	})
	n.play(plan, config)
	n.commits.Wait()
	n.result.Played = n.watch.Now()
	n.finish(ctx, config)
	stopWatching()
	watcher.Wait()
	n.heedEndings()
	n.result.Failure = context.Cause(n.ctx)
	return n.result
}

func (n *nemesis) begin(ctx context.Context, config Config) (err error) {
	watch := check.Config{Seed: config.Seed, Transport: n.site.Transport(), Credentials: n.site.Credentials(), Load: config.Load, Log: n.log}
	for _, node := range n.site.Nodes() {
		n.members = append(n.members, &member{Node: node, running: true})
		n.quota[node.Zone]++
		watch.Gateways = append(watch.Gateways, check.Gateway{Name: node.Name, URL: node.URL})
	}
	n.watch, err = check.Start(ctx, watch)
	if err != nil {
		return fmt.Errorf("start the load: %w", err)
	}
	n.must(n.measureSpare())
	return nil
}

// play heals after a loss, unless another round is to fall on the repair first, and else now and then.
func (n *nemesis) play(p *plan, config Config) {
	n.awaitWhole()
	n.locateAll()
	whole := true
	for until := time.Now().Add(config.For); time.Now().Before(until) && n.ctx.Err() == nil; {
		n.round(p, whole)
		owed := n.where(func(m *member) bool { return m.since.lostShards || m.leaving || m.staying })
		whole = p.oneIn(3) != (len(owed) > 0)
		if whole {
			n.heal()
		} else {
			n.sleep(p.between(0, 20*n.Tick))
		}
	}
	if !whole && n.ctx.Err() == nil {
		n.heal()
	}
	// A disk that was lost early may have held nothing.
	if config.MustRepair && (n.result.Wipes == 0 || !n.watch.HasRepaired()) && n.ctx.Err() == nil {
		loss := *p
		loss.deck, loss.solos, loss.counts = []entry{{name: "empty-disk", play: returnEmpty}}, nil, []int{1}
		n.round(&loss, true)
		n.heal()
	}
	n.extend(p, config)
}

// round plays a few scenes that overlap, most of them on one group.
func (n *nemesis) round(p *plan, whole bool) {
	groups := n.allGroups()
	focus, count := pick(p.dice, groups...), pick(p.dice, p.counts...)
	deck := p.deck
	if whole && len(p.solos) > 0 && p.oneIn(3) {
		focus, count, deck = pick(p.dice, n.watch.Namespaces()...), 1, p.solos
	}
	var scenes sync.WaitGroup
	for i := range count {
		e := pick(p.dice, deck...)
		s := &scene{nemesis: n, dice: p.fork(), name: e.name, group: focus, alone: whole && count == 1, hasty: p.oneIn(p.hasteOneIn)}
		if i > 0 && p.oneIn(3) {
			s.group = pick(p.dice, groups...)
		}
		scenes.Go(func() {
			if i > 0 {
				s.sleep(pick(s.dice, s.blink, s.election)())
			}
			s.perform(e)
		})
	}
	scenes.Wait()
}

func (s *scene) perform(e entry) {
	s.voters = s.locate(s.group)
	if len(s.voters) == 0 || s.ctx.Err() != nil {
		return
	}
	s.say(s.name, "aim at %s, on %v", s.group, s.voters)
	begun := s.watch.Now()
	e.play(s)
	s.close()
	if s.played {
		s.watch.Note(check.Fault{Kind: s.name, Nodes: s.touched, Begun: begun, Ended: s.watch.Now()})
		s.locked(func() { s.result.Faults[s.name]++ })
	}
}

// finish reads the record back after a failure too, since that may show what the failure cost.
func (n *nemesis) finish(ctx context.Context, config Config) {
	if n.ctx.Err() != nil {
		var cancel context.CancelFunc
		// A cluster that does not heal uses up the bound, and must still be read.
		ctx, cancel = context.WithTimeout(ctx, check.HealBound+n.Timeout/3)
		defer cancel()
	}
	record := n.watch.Finish(ctx)
	floors := config.floorsOf(record)
	if !config.MustRepair {
		delete(floors, check.ShardsRepaired)
	}
	verdict := check.Check(record, floors)
	n.result.Verdict, n.result.Calls = &verdict, n.watch.Progress().Calls
}

// plan is a seed's leanings. Faults that are drawn evenly seldom meet in the way that a rare bug needs, so each
// seed has a few families that it favours, and others that it leaves out.
type plan struct {
	dice
	// deck has each entry as often as it is to be drawn.
	deck []entry
	// solos are played alone now and then, whatever the leanings, so that every run has probes.
	solos []entry
	// counts are the sizes of a round to draw from, and hasteOneIn how rare a hasty scene is.
	counts     []int
	hasteOneIn int
}

func newPlan(traits Traits, config Config) (*plan, error) {
	p := &plan{dice: dice{rand.New(rand.NewPCG(config.Seed, 0x6e656d65736973))}}
	p.counts = pick(p.dice, []int{1, 1, 1, 2}, []int{1, 1, 2, 3}, []int{1, 2, 2, 3, 4})
	p.hasteOneIn = pick(p.dice, 1, 2, 4, 8)
	entries := catalogue(traits)
	for _, name := range config.Only {
		if !slices.ContainsFunc(entries, func(e entry) bool { return e.name == name || e.family == name }) {
			return nil, fmt.Errorf("this site has no fault or family named %q", name)
		}
	}
	families := slices.CompactFunc(slices.Clone(entries), func(a, b entry) bool { return a.family == b.family })
	leaning := map[string]int{pick(p.dice, entries...).family: 8, pick(p.dice, families...).family: 12}
	for _, e := range entries {
		if _, drawn := leaning[e.family]; !drawn {
			leaning[e.family] = pick(p.dice, 0, 1, 1, 2)
		}
		share := e.weight * leaning[e.family]
		if len(config.Only) > 0 {
			share = 0
			if slices.Contains(config.Only, e.name) || slices.Contains(config.Only, e.family) {
				share = e.weight
			}
		}
		p.deck = append(p.deck, slices.Repeat([]entry{e}, share)...)
		if e.probes() && (share > 0 || len(config.Only) == 0) {
			p.solos = append(p.solos, e)
		}
	}
	if len(p.deck) == 0 {
		return nil, errors.New("there is no fault to draw")
	}
	return p, nil
}
