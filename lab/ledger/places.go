package ledger

import "iter"

// places finds what has happened at a slot. Maps would do, but each look at one that large waits for memory three times (journal 119).
type places struct {
	pile[place]
	// numbers has one for each of this generator's paths, by index.
	numbers []uint32
	// opens holds the lists of writes in flight or in doubt, and one that begins at unused. Their links count from 1.
	opens  []openWrite
	unused uint32
}

// openWrite is a change that is in flight or in doubt.
type openWrite struct {
	commit *Commit
	*Write
	next uint32
}

// known returns a slot's place, or nil if nothing was ever sent there.
func (n *Namespace) known(slot uint32) *place {
	index, parts := n.ledger.Tree.Index(slot), n.ledger.config.Parts
	if n.places.count == 0 || index%parts != n.ledger.config.Part {
		return nil
	}
	if number := n.places.numbers[index/parts]; number != 0 {
		return n.places.at(number)
	}
	return nil
}

// place returns that of a slot which this generator owns.
func (n *Namespace) place(slot uint32) *place {
	if p := n.known(slot); p != nil {
		return p
	}
	ps, l := &n.places, n.ledger
	if ps.count == 0 {
		ps.numbers = allot[uint32](l.memory, int(l.Tree.Slots())/l.config.Parts+1)
	}
	first := n.first(slot)
	p := place{newest: n.keep(first, 0), newestVersion: first.version}
	if !first.deleted {
		p.learned = first.version
	}
	ps.numbers[l.Tree.Index(slot)/l.config.Parts] = ps.add(l.memory, p)
	return n.known(slot)
}

// openAt yields a place's writes in flight or in doubt.
func (ps *places) openAt(p *place) iter.Seq[openWrite] {
	return func(yield func(openWrite) bool) {
		for link := p.open; link != 0 && yield(ps.opens[link-1]); link = ps.opens[link-1].next {
		}
	}
}

func (ps *places) hasOpen(p *place, matches func(openWrite) bool) bool {
	for o := range ps.openAt(p) {
		if matches(o) {
			return true
		}
	}
	return false
}

func (ps *places) open(c *Commit, w *Write) {
	if ps.unused == 0 {
		ps.opens = append(ps.opens, openWrite{})
		ps.unused = uint32(len(ps.opens))
	}
	link := ps.unused
	ps.unused = ps.opens[link-1].next
	ps.opens[link-1], w.place.open = openWrite{c, w, w.place.open}, link
}

func (ps *places) close(w *Write) {
	for link := &w.place.open; *link != 0; link = &ps.opens[*link-1].next {
		if o := &ps.opens[*link-1]; o.Write == w {
			*o, *link, ps.unused = openWrite{next: ps.unused}, o.next, *link
			return
		}
	}
}
