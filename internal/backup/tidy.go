package backup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/backuppb"
)

const (
	roundsPerTidying = 5
	maxItems         = 1024
)

// Run scrubs the backups, and removes those that are no longer needed, until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	var scrubbing sync.WaitGroup
	defer scrubbing.Wait()
	var busy atomic.Bool // The scrub of a large backup takes hours, which tidying does not wait for.
	for scrubbed := time.Now(); ; {
		if background.Sleep(ctx, roundsPerTidying*k.Every); ctx.Err() != nil {
			return
		}
		if k.open() != nil {
			continue // Whoever sends this store a backup is told why.
		}
		k.tidy(ctx)
		if busy.Load() {
			continue
		}
		due := k.allChains()
		if time.Since(scrubbed) >= k.ScrubEvery {
			scrubbed = time.Now()
		} else {
			due = slices.DeleteFunc(due, func(c *chain) bool { return !c.wasSkimmed() })
		}
		if len(due) > 0 {
			busy.Store(true)
			scrubbing.Go(func() {
				defer busy.Store(false)
				k.scrub(ctx, due)
			})
		}
	}
}

// scrub only finds damage. The leader asks as often what the store holds, and sends what it lacks.
func (k *Keeper) scrub(ctx context.Context, chains []*chain) {
	for _, c := range chains {
		if ctx.Err() != nil || k.isSound(ctx, c) {
			continue
		}
		began := time.Now()
		c.mu.Lock()
		before := endOf(c.whole())
		err := c.verify()
		after := c.holding(false).Index
		c.mu.Unlock()
		if after < before {
			k.Log.Warn("a namespace's backup is damaged, and its leader will send it again", "group", c.group, "error", err)
		}
		background.Sleep(ctx, restFactor*time.Since(began))
	}
}

func (k *Keeper) tidy(ctx context.Context) {
	m, root := k.Maps.Map(), route.NewClient(k.Net, k.Maps)
	var surplus []*chain
	for _, c := range k.allChains() {
		if ctx.Err() != nil || !c.tend() {
			continue
		}
		switch ns := m.NamespaceByID(c.group); {
		case ns.GetTombstone() != nil || ns == nil && root.Archived(ctx, c.group):
			if root.DeletionIsSeconded(ctx, c.group) {
				c.removeIf(func() bool { return true })
			}
		case ns != nil && !ns.ReplicaSet.GetUnconfirmed():
			if _, preferred := k.preferred(m, c.group); !preferred {
				surplus = append(surplus, c)
			}
		}
	}
	for some := range slices.Chunk(surplus, maxItems) {
		k.handOver(ctx, m, some)
	}
}

// tend gives up a base that no more has come of, and reports whether the chain has any file.
func (c *chain) tend() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.incoming != nil && time.Since(c.touched) > 4*callTimeout {
		c.abandonBase()
	}
	return len(c.parts) > 0
}

func (c *chain) removeIf(due func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if due() {
		c.remove(func(*part) bool { return true })
		c.size.Store(0)
	}
}

// handOver removes the backups of which each preferred keeper has as much. Those must be preferred by their own maps too, and this node's
// must stand still meanwhile. Else two stores could each give their copy up for the other's.
func (k *Keeper) handOver(ctx context.Context, m *cluster.Map, surplus []*chain) {
	parcels := map[transport.Peer]*backuppb.Parcel{}
	for _, c := range surplus {
		stores, _ := k.preferred(m, c.group)
		for _, store := range stores {
			peer := cluster.Peer(store)
			parcels[peer] = &backuppb.Parcel{Items: append(parcels[peer].GetItems(), &backuppb.Item{Group: c.group})}
		}
	}
	least := map[uint64]uint64{}
	for peer, parcel := range parcels {
		holdings := make([]*backuppb.Holding, len(parcel.Items))
		if !m.Node(peer.Node).Down {
			holdings = deliverEach(ctx, k.Net, peer, parcel)
		}
		for i, item := range parcel.Items {
			if before, asked := least[item.Group]; !holdings[i].GetPreferred() {
				least[item.Group] = 0
			} else if !asked || holdings[i].Index < before {
				least[item.Group] = holdings[i].Index
			}
		}
	}
	for _, c := range surplus {
		c.removeIf(func() bool {
			known := least[c.group] > 0 && (c.read && c.unread == nil || c.verify() == nil)
			return known && least[c.group] >= endOf(c.readable()) && k.Maps.Map() == m
		})
	}
}
