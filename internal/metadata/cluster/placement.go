package cluster

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Every use of a spare makes a new set of nodes whose loss destroys a pack, so a copyset that lacks a
// store is rather drawn again, this many times.
const maxDraws = 8

// Placement is the choice of stores for one pack. It is not safe for concurrent use.
type Placement struct {
	// Chosen has a store for each shard. They are on distinct machines, and within block.ZoneLimit.
	Chosen []*clusterpb.Node

	sets       *schemeCopysets
	anywhere   *copysets // nil if the sets are the whole cluster's already
	wide       bool
	scheme     *block.Scheme
	copyset    int
	shardBytes uint64
	usable     func(node uint32) bool
	replaced   []*clusterpb.Node
}

// Place chooses stores for a new pack: ones that are in service, are up, have room and are usable (nil means all are),
// from one cell and one copyset where it can. It succeeds whenever the cluster has such a layout. Otherwise the error
// is errs.Full if room is all that is lacking, and errs.Unavailable if not.
func (m *Map) Place(s *block.Scheme, shardBytes int, usable func(node uint32) bool) (*Placement, error) {
	if !block.ValidScheme(s) || shardBytes < 0 {
		return nil, errs.New(errs.Invalid, "cannot place shards of %d bytes as %s", shardBytes, block.FormatScheme(s))
	}
	if p := m.PlaceIn(nil, s, shardBytes, usable); p != nil {
		p.Widen()
		return p, nil
	}
	p := &Placement{sets: m.anywhere.forScheme(s).dealt(), shardBytes: uint64(shardBytes), usable: usable}
	if p.sets.machines < p.sets.width {
		return nil, errs.New(errs.Unavailable, "%s needs %d stores on distinct machines, and the cluster has %d in service; add stores, or choose a narrower protection",
			block.FormatScheme(s), p.sets.width, p.sets.machines)
	}
	if p.choose() {
		return p, nil
	}
	p.shardBytes = 0
	if p.choose() {
		return nil, errs.New(errs.Full, "%s needs %d stores with room for %d bytes, at most %d to a zone, and too many are full",
			block.FormatScheme(s), p.sets.width, shardBytes, p.sets.zoneLimit)
	}
	return nil, errs.New(errs.Unavailable, "%s needs %d stores, at most %d to a zone, and too many are down",
		block.FormatScheme(s), p.sets.width, p.sets.zoneLimit)
}

// PlaceIn is Place within one of some cells (nil means all), drawn by their free space. It returns nil if none has a layout.
func (m *Map) PlaceIn(ids []uint32, s *block.Scheme, shardBytes int, usable func(node uint32) bool) *Placement {
	cells := m.CellsIn(ids)
	if !block.ValidScheme(s) || len(cells) == 0 {
		return nil
	}
	p := &Placement{anywhere: m.anywhere, scheme: s, shardBytes: uint64(shardBytes), usable: usable}
	first := drawCell(cells)
	for i := range cells {
		p.sets = cells[(first+i)%len(cells)].copysets.forScheme(s).dealt()
		if len(p.sets.members) > 0 && p.choose() {
			return p
		}
	}
	return nil
}

// Again places another pack on the same copyset. It returns nil unless all of its stores can serve.
func (p *Placement) Again(shardBytes int, usable func(node uint32) bool) *Placement {
	next := &Placement{
		Chosen: make([]*clusterpb.Node, p.sets.width), sets: p.sets, anywhere: p.anywhere, scheme: p.scheme, copyset: p.copyset,
		shardBytes: uint64(shardBytes), usable: usable,
	}
	if !next.takeCopyset() {
		return nil
	}
	return next
}

// SurvivesZone reports whether a pack that is placed now could do without any one zone.
func (m *Map) SurvivesZone(s *block.Scheme) bool {
	return m.anywhere.forScheme(s).zoneLimit <= int(s.GetParity())
}

// Widen lets Substitute go outside the cell once that has no store left. It reports whether that is news.
func (p *Placement) Widen() bool {
	news := !p.wide && p.anywhere != nil
	p.wide = p.anywhere != nil
	return news
}

// Substitute returns another store for shard i and records it in Chosen: one of the copyset's spares if
// it can, and else any of the cell. It is never one that this placement has had before, and nil if none is left.
func (p *Placement) Substitute(i int) *clusterpb.Node {
	store := p.find(i)
	if store != nil {
		p.replaced = append(p.replaced, p.Chosen[i])
		p.Chosen[i] = store
	}
	return store
}

// Restore gives shard i to a store that this placement has had and replaced, as when a slow store beats its
// substitute. It refuses if its machine has another shard by now, or its zone has been filled.
func (p *Placement) Restore(i int, store *clusterpb.Node) bool {
	if p.Chosen[i] == store {
		return true
	}
	at := slices.Index(p.replaced, store)
	if at < 0 || !fits(store, p.Chosen, i, p.sets.zoneLimit) {
		return false
	}
	p.replaced[at], p.Chosen[i] = p.Chosen[i], store
	return true
}

func (p *Placement) choose() bool {
	p.Chosen = make([]*clusterpb.Node, p.sets.width)
	for range maxDraws {
		p.copyset = p.sets.draw()
		if p.takeCopyset() {
			return true
		}
	}
	// Any store that fits will do, since taking one never rules out a layout that was possible without it.
	for i := range p.Chosen {
		if p.Chosen[i] == nil {
			if p.Chosen[i] = p.find(i); p.Chosen[i] == nil {
				return false
			}
		}
	}
	return true
}

// takeCopyset fills Chosen from the copyset, with nil for each store that cannot serve, and reports whether
// all can. It starts anywhere in the set, because only data shards get read.
func (p *Placement) takeCopyset() (whole bool) {
	set := p.sets.set(p.copyset)
	start := rand.IntN(len(set))
	whole = true
	clear(p.Chosen)
	for i := range set {
		store := set[(start+i)%len(set)]
		if !p.canServe(store, i) {
			store, whole = nil, false
		}
		p.Chosen[i] = store
	}
	return whole
}

// canServe is for shard i.
func (p *Placement) canServe(store *clusterpb.Node, i int) bool {
	if InMaintenance(store) && !p.canSpareAnother(i) {
		return false
	}
	return !store.Down && store.FreeBytes >= p.shardBytes && (p.usable == nil || p.usable(store.Id))
}

// canSpareAnother reports whether the pack would still read if shard i, and all those in maintenance, were away. An operator has been
// told that those nodes may be stopped at any moment.
func (p *Placement) canSpareAnother(i int) bool {
	away := 1
	for j, other := range p.Chosen {
		if j != i && InMaintenance(other) {
			away++
		}
	}
	return away <= p.sets.parity
}

// find returns a new store for shard i, or nil.
func (p *Placement) find(i int) *clusterpb.Node {
	spares := p.sets.spares(p.copyset)
	for _, perZone := range slices.Compact([]int{p.sets.zoneGoal, p.sets.zoneLimit}) {
		if store := p.firstFit(i, perZone, spares, 0); store != nil {
			return store
		}
		if store := p.firstFit(i, perZone, p.sets.stores, rand.IntN(len(p.sets.stores))); store != nil {
			return store
		}
	}
	if !p.wide {
		return nil
	}
	all := p.anywhere.forScheme(p.scheme)
	start := rand.IntN(len(all.stores))
	return cmp.Or(p.firstFit(i, all.zoneGoal, all.stores, start), p.firstFit(i, all.zoneLimit, all.stores, start))
}

func (p *Placement) firstFit(i, perZone int, stores []*clusterpb.Node, start int) *clusterpb.Node {
	for n := range stores {
		store := stores[(start+n)%len(stores)]
		if store != p.Chosen[i] && fits(store, p.Chosen, i, perZone) && !slices.Contains(p.replaced, store) && p.canServe(store, i) {
			return store
		}
	}
	return nil
}
