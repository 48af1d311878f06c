package repair

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	answerTimeout = 5 * time.Second
	// So many reports apply in a millisecond or two.
	reportsPerEntry = 64
	// These are the shares of its time that a leader spends on checks, waiting for stores included.
	crashCheckShare = 0.2
	wholeCheckShare = 0.02
	// A crashed store's check is looked at at least this often while it is not final.
	finalPoll = 2 * time.Second
	// A node's first whole check of a namespace waits up to this long, and so stays out of the way of an election.
	firstCheckWithin = time.Minute
	// The checks of thousands of namespaces share a store's listing, up to this age. A store never uses one from before a crash or a loss.
	sharedListingAge = time.Minute
)

// check is one inventory check of a namespace's stores, which may be left and taken up again between pages.
type check struct {
	all     bool
	checked map[uint32]uint64
	from    []byte
	// stores has the inventories of the first page, without their names, for the stores that have answered all so far.
	stores map[uint32]*pb.Inventory
	// missed is set once some store has not.
	missed bool
	// doubted is set once a page has been had from this replica alone that the voters should have seen.
	doubted bool
	// listedSince is how old the stores' listings of their folders may be. It is zero below level 3, where they open every shard.
	listedSince time.Time
}

// page puts to the voters what may end in Checked, after which nobody looks again. If that fails, this replica's page still finds shards to mend.
func (r *check) page(ctx context.Context, c Config, group uint64) (*pb.Answer, error) {
	query := &pb.Query{Op: &pb.Query_TakeInventory{TakeInventory: &pb.TakeInventory{From: r.from, All: r.all, Checked: r.checked}}}
	mine, err := c.ask(ctx, group, query)
	if err != nil || r.all || r.doubted || !slices.ContainsFunc(mine.Inventories.GetStores(), (*pb.Inventory).GetFinal) {
		return mine, err
	}
	if ns := c.namespace(group); ns != nil {
		if unopposed, _, err := c.Meta.Query(ctx, ns, query); err == nil {
			return unopposed, nil
		}
	}
	r.doubted = true
	return mine, nil
}

// advance takes one page, for the stores of the first, and reports whether the check is over.
func (r *check) advance(ctx context.Context, c Config, group uint64) (over bool, err error) {
	answer, err := r.page(ctx, c, group)
	if err != nil {
		return false, err
	}
	inventories := answer.Inventories.GetStores()
	if r.stores == nil {
		r.stores = map[uint32]*pb.Inventory{}
		if c.Maps.Map().StoresList() {
			r.listedSince = time.Now().Add(-min(sharedListingAge, c.InventoryEvery/8))
		}
		for _, inventory := range inventories {
			r.stores[inventory.Node] = &pb.Inventory{Node: inventory.Node, Incarnation: inventory.Incarnation, CrashIndex: inventory.CrashIndex, Final: inventory.Final}
		}
	}
	inventories = slices.DeleteFunc(inventories, func(inventory *pb.Inventory) bool {
		return r.stores[inventory.Node].GetIncarnation() != inventory.Incarnation
	})
	lacking, answered := askStores(ctx, c.Net, inventories, r.listedSince)
	for names := range slices.Chunk(lacking, reportsPerEntry*block.ShardNameBytes) {
		if _, err := c.propose(ctx, group, &pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: names}}}); err != nil {
			return false, err
		}
	}
	before := len(r.stores)
	maps.DeleteFunc(r.stores, func(node uint32, _ *pb.Inventory) bool { return !answered[node] })
	r.from, r.missed = answer.Inventories.GetNext(), r.missed || len(r.stores) < before
	return len(r.from) == 0 || len(r.stores) == 0, nil
}

// askStores returns the names that stores say they lack, and which stores said. Silence is never absence.
func askStores(ctx context.Context, net *transport.Net, inventories []*pb.Inventory, listedSince time.Time) (lacking []byte, answered map[uint32]bool) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answered = map[uint32]bool{}
	for _, inventory := range inventories {
		asking.Go(func() {
			if len(inventory.Names) > 0 && net.Suspect(inventory.Node) {
				return
			}
			names, err := askStore(ctx, net, inventory, listedSince)
			mu.Lock()
			defer mu.Unlock()
			lacking, answered[inventory.Node] = append(lacking, names...), err == nil
		})
	}
	asking.Wait()
	return lacking, answered
}

// askStore asks about a few names at a time. A slow disk could not look at a whole page in the time that a silent one is given.
func askStore(ctx context.Context, net *transport.Net, inventory *pb.Inventory, listedSince time.Time) (lacking []byte, err error) {
	if !listedSince.IsZero() {
		return store.NewClient(net).LacksSince(ctx, transport.Peer{Node: inventory.Node, Incarnation: inventory.Incarnation}, inventory.Names, listedSince, answerTimeout)
	}
	for names := range slices.Chunk(inventory.Names, store.PromptShards*block.ShardNameBytes) {
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		some, err := store.NewClient(net).Lacks(ctx, transport.Peer{Node: inventory.Node, Incarnation: inventory.Incarnation}, names)
		cancel()
		if err != nil {
			return lacking, err
		}
		lacking = append(lacking, some...)
	}
	return lacking, nil
}

// inTurns gives each of some namespaces a turn, again and again, in a share of the time.
func inTurns(ctx context.Context, some func() []host.Led, share float64, interval time.Duration, turn func(group uint64, p namespace.Progress) (worked bool)) {
	budget := allowance{perSecond: share, saveFor: scanBurst}
	for busy, idle := false, false; ctx.Err() == nil && (busy || pause(ctx, pulse.Next(pulse.Period(interval, idle)))); {
		all := some()
		busy, idle = false, len(all) == 0
		for _, led := range all {
			if began := time.Now(); turn(led.Group, led.Progress) {
				// A store that was silent has cost time, but no work.
				budget.spend(began, min(time.Since(began), pollInterval).Seconds())
				busy = true
				if !pause(ctx, budget.wait(time.Now())) {
					return
				}
			}
		}
	}
}

// inquiry is a namespace's inventory checks of the stores that have crashed (rule 8). A store is asked at once, since it
// may lack shards now, and again when no receipt from before the crash can still enter.
type inquiry struct {
	crashIndex uint64
	check      *check
	retry      retry
	// answered has the crash index at which each store last answered a whole check.
	answered map[uint32]uint64
}

func followCrashes(ctx context.Context, c Config) {
	inquiries := map[uint64]*inquiry{}
	inTurns(ctx, c.Server.Untidy, crashCheckShare, pollInterval, func(group uint64, p namespace.Progress) bool {
		q := inquiries[group]
		if p.CrashIndex == 0 {
			delete(inquiries, group)
			return false
		}
		if q == nil {
			maps.DeleteFunc(inquiries, func(group uint64, _ *inquiry) bool { return c.namespace(group) == nil })
			q = &inquiry{answered: map[uint32]uint64{}}
			inquiries[group] = q
		}
		if q.crashIndex != p.CrashIndex {
			q.crashIndex, q.retry = p.CrashIndex, retry{}
		}
		if !q.retry.due(time.Now()) {
			return false
		}
		if over, err := q.advance(ctx, c, group); over || err != nil {
			q.retry.gap = min(q.retry.gap, finalPoll/2)
			q.retry.putOff(time.Now())
		}
		return true
	})
}

func (q *inquiry) advance(ctx context.Context, c Config, group uint64) (over bool, err error) {
	if q.check == nil {
		q.check = &check{checked: q.answered}
	}
	over, err = q.check.advance(ctx, c, group)
	if !over {
		return false, err
	}
	checked := &pb.Checked{}
	for _, inventory := range q.check.stores {
		q.answered[inventory.Node] = inventory.CrashIndex
		if inventory.Final && !q.check.doubted {
			checked.Stores = append(checked.Stores, inventory)
		}
	}
	q.check = nil
	if len(checked.Stores) > 0 {
		_, err = c.propose(ctx, group, &pb.Command{Op: &pb.Command_Checked{Checked: checked}})
	}
	return true, err
}

// routine is a namespace's checks of all its stores, which find what a store has forgotten and so cannot scrub. No
// log says when the last one was. So each node makes one soon after it first leads, and keeps its place and its
// date while others lead: a change of leader can add a check, but never puts one off.
type routine struct {
	check          *check
	beganAt, dueAt time.Time
	retry          retry
}

func checkAllStores(ctx context.Context, c Config) {
	routines := map[uint64]*routine{}
	inTurns(ctx, c.Server.Led, wholeCheckShare, min(time.Second, max(c.InventoryEvery/8, pollInterval)), func(group uint64, _ namespace.Progress) bool {
		now, r := time.Now(), routines[group]
		if r == nil {
			maps.DeleteFunc(routines, func(group uint64, _ *routine) bool { return c.namespace(group) == nil })
			r = &routine{dueAt: now.Add(rand.N(1 + min(c.InventoryEvery/2, firstCheckWithin)))}
			routines[group] = r
		}
		if r.dueAt.After(now) {
			return false
		}
		r.advance(ctx, c, group)
		return true
	})
}

func (r *routine) advance(ctx context.Context, c Config, group uint64) {
	if r.check == nil {
		r.check, r.beganAt = &check{all: true}, time.Now()
	}
	over, err := r.check.advance(ctx, c, group)
	switch {
	case err != nil:
		r.retry.putOff(time.Now())
		r.dueAt = r.retry.dueAt
	case over && r.check.missed:
		r.check, r.dueAt = nil, r.beganAt.Add(c.InventoryEvery/4)
	case over:
		r.check, r.dueAt, r.retry = nil, r.beganAt.Add(c.InventoryEvery), retry{}
	}
}
