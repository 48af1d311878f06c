package packs

import (
	"sync"
	"sync/atomic"
	"time"
)

// On a crowded host a machine stalls for 5 to 40 ms at a time, and a few do so for much of a minute. That is too short for the usual
// time-outs. So a busy node with cores to spare repeats a small call elsewhere as soon as it is later than most (journal 385).

const (
	// A call is first taken to be late after minHastyLag, and hastyLagFactor times what such a call takes.
	minHastyLag, hastyLagFactor = 2 * time.Millisecond, 2
	// hastyStrain is the most at which a node spends its cores on that.
	hastyStrain = 0.5

	// One call in hasteShare may be a repeat. The wait grows with the debt beyond that, until at hasteBurst repeats it is hasteStretch times as long.
	hasteShare, hasteBurst, hasteStretch = 8, 32, 4
	mostHasteDebt                        = hasteShare * hasteBurst

	// A store that has lost to a hasty substitute is passed over for so long, and stallFactor times as long the next time. Each receipt in
	// time takes a stallPardon'th off that. So the rests grow only for a store that loses more than about one write in twelve.
	leastStallRest, longestStallRest = 100 * time.Millisecond, 8 * time.Second
	stallFactor, stallPardon         = 4, 8
)

// haste bounds what early repeats cost. Where all stores are uneven, it waits longer and longer, and so repeats only the slowest calls.
type haste struct {
	debt atomic.Int64 // an update lost to a race does no harm
}

// wait returns when a call is late, given what such a call takes.
func (h *haste) wait(usual time.Duration) time.Duration {
	least := minHastyLag + hastyLagFactor*usual
	return least + least*(hasteStretch-1)*time.Duration(h.debt.Load())/mostHasteDebt
}

// note counts a write or a read that has ended, and the further calls that it has made.
func (h *haste) note(repeats int) {
	debt := h.debt.Load() - 1 + int64(repeats)*hasteShare
	h.debt.Store(min(max(debt, 0), mostHasteDebt))
}

// hasCoresToSpare reports whether a repeat would not just wait behind this node's other work.
func (p *Packs) hasCoresToSpare() bool { return !p.unhurried && p.net.Strain() <= hastyStrain }

// beginSmallRead counts one, and returns after how long it is to be hedged, or 0 if there is no haste.
func (p *Packs) beginSmallRead() time.Duration {
	busy := p.readTraffic.note()
	if !busy || !p.hasCoresToSpare() {
		return 0
	}
	return p.readHaste.wait(p.readPace.typical())
}

// stallers remembers which stores have often been late by a little. It only steers a choice among stores that would do equally well.
type stallers struct {
	rests sync.Map // node to rest
}

func (s *stallers) restOf(node uint32) (r rest, resting bool) {
	stored, _ := s.rests.Load(node)
	r, found := stored.(rest)
	return r, found && time.Now().Before(r.until)
}

func (s *stallers) has(node uint32) bool {
	_, resting := s.restOf(node)
	return resting
}

// add counts the writes that one stall has held up as one.
func (s *stallers) add(node uint32) {
	if last, resting := s.restOf(node); !resting {
		length := min(max(stallFactor*last.length, leastStallRest), longestStallRest)
		s.rests.Store(node, rest{time.Now().Add(length), length})
	}
}

// pardon is for a store that has answered in time.
func (s *stallers) pardon(node uint32) {
	last, resting := s.restOf(node)
	switch {
	case resting || last.length == 0:
	case last.length < leastStallRest/stallFactor:
		s.rests.Delete(node)
	default:
		s.rests.Store(node, rest{length: last.length - last.length/stallPardon})
	}
}
