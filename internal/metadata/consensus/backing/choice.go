package backing

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// A large set needs about half of its members, and each that is asked costs a call and two syncs. But to ask just enough would be to wait
// for the slowest of them. So a request goes to one more than it needs, counting the voters that keep up, and to those that have lately
// been quickest (delays.go). The rest are asked if it is late. Only time depends on this.

const (
	// exploreTicks lie between two notes that go to the whole set, which find out who is quickest by now.
	exploreTicks = 20
	// ailingTicks is how long a notary whose call has failed is asked last.
	ailingTicks = 20
	// maxSetsRemembered is far more than the homes that one node leads in.
	maxSetsRemembered = 1024
)

// circle is what an Outbox knows of one set. All the groups of a home share it.
type circle struct {
	set     quorum.Notaries
	encoded []byte // as a note carries it
	// exploreAt is the tick from which a note goes to all of it again.
	exploreAt uint64

	// few were chosen last, for that occasion.
	few       []transport.Peer
	chosenFor occasion
}

// occasion is all that a choice depends on. voters and keepingUp have a bit for each member of the set.
type occasion struct {
	review            uint64
	voters, keepingUp uint16
}

type setKey [quorum.MaxNotaries]uint64

func (o *Outbox) circleOf(set []uint64) *circle {
	var key setKey
	copy(key[:], set)
	c := o.circles[key]
	if c == nil {
		if len(o.circles) >= maxSetsRemembered {
			clear(o.circles)
		}
		c = &circle{set: quorum.NotariesFromWire(set), encoded: notary.EncodeSets([][]uint64{set})}
		o.circles[key] = c
	}
	return c
}

// sendToFew takes what a voter must have promised to be expected to promise this too.
func (b *Backing) sendToFew(request *Request, previous Extent) {
	o, c := b.outbox, request.circle
	if c == nil || !c.set.Strict() || c.set.Bears().Nodes == 0 {
		request.Send()
		return
	}
	if request.kind == notary.KindNotes && o.ticks >= c.exploreAt {
		c.exploreAt = o.ticks + exploreTicks
		request.Send()
		return
	}
	now := occasion{review: o.reviews}
	for i, member := range c.set {
		id := b.voterOn(member.Peer())
		if id == 0 {
			continue
		}
		now.voters |= 1 << i
		if id == b.replica.ID() || b.Promised(id).covers(previous) && !b.replica.IsSuspect(id.Peer()) {
			now.keepingUp |= 1 << i
		}
	}
	if c.chosenFor != now || len(c.few) == 0 {
		c.choose(now, o.delays.of, func(peer transport.Peer) bool { return o.isAiling(peer) || b.replica.IsSuspect(peer) })
	}
	if len(c.few) == 0 {
		request.Send()
	}
	for _, peer := range c.few {
		request.sendTo(peer)
	}
}

// choose leaves none if even all would have nobody to spare.
func (c *circle) choose(now occasion, delayOf func(transport.Peer) time.Duration, isAiling func(transport.Peer) bool) {
	var holders, sound, ailing []transport.Peer
	for i, member := range c.set {
		switch peer := member.Peer(); {
		case now.keepingUp&(1<<i) != 0:
			holders = append(holders, peer)
		case now.voters&(1<<i) != 0:
		case isAiling(peer):
			ailing = append(ailing, peer)
		default:
			sound = append(sound, peer)
		}
	}
	slices.SortStableFunc(sound, func(a, b transport.Peer) int { return cmp.Compare(delayOf(a), delayOf(b)) })
	spareWith := func(another transport.Peer) int {
		return c.set.Spare(func(peer transport.Peer) bool { return peer == another || slices.Contains(holders, peer) })
	}
	voters := len(holders)
	c.few, c.chosenFor = nil, now
	for _, candidates := range [][]transport.Peer{sound, ailing} {
		for len(candidates) > 0 {
			// One more in the zone that has most may add nothing.
			spare := spareWith(transport.Peer{})
			next := max(0, slices.IndexFunc(candidates, func(peer transport.Peer) bool { return spareWith(peer) > spare }))
			holders = append(holders, candidates[next])
			candidates = slices.Delete(candidates, next, next+1)
			if spareWith(transport.Peer{}) > 0 {
				c.few = holders[voters:]
				return
			}
		}
	}
}

// isAiling reports whether a notary has lately failed, or has owed an answer for a whole tick.
func (o *Outbox) isAiling(peer transport.Peer) bool {
	d := o.desks[way{notary: quorum.NewReplicaID(peer, 0), kind: notary.KindNotes}]
	isSilent := d != nil && d.calls > 0 && o.ticks >= d.awaitedSince+SlowNoteTicks
	return isSilent || o.ticks < o.ailingUntil[peer]
}

// widen sends what is late to the rest of its set. The notaries on the voters' nodes follow at a tick, since they share the voters' troubles.
func (b *Backing) widen() {
	isNoVoter := func(peer transport.Peer) bool { return !b.isVoter(peer) }
	b.note.widen(isNoVoter)
	for _, n := range b.later {
		n.widen(isNoVoter)
	}
	for _, check := range b.readChecks {
		check.widen(isNoVoter)
	}
}
