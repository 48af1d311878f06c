package ledger

import "slices"

// places finds what has happened at a slot. Maps would do, but each look at one that large waits for memory three times (journal 119).
type places struct {
	// numbers has one for each of this generator's paths, by index, and counts from 1.
	numbers []uint32
	chunks  []*[chunkItems]place
	count   uint32
	// opens has the lists of writes in flight or in doubt, and unused the numbers of the empty ones.
	opens  [][]openWrite
	unused []uint32
}

// known returns a slot's place, or nil if nothing was ever sent there.
func (n *Namespace) known(slot uint32) *place {
	index, parts := n.ledger.Tree.Index(slot), n.ledger.config.Parts
	if n.places.count == 0 || index%parts != n.ledger.config.Part {
		return nil
	}
	if number := n.places.numbers[index/parts]; number != 0 {
		return &n.places.chunks[(number-1)/chunkItems][(number-1)%chunkItems]
	}
	return nil
}

// place returns that of a slot which this generator owns.
func (n *Namespace) place(slot uint32) *place {
	if p := n.known(slot); p != nil {
		return p
	}
	ps, tree, parts := &n.places, n.ledger.Tree, n.ledger.config.Parts
	if ps.count == 0 {
		ps.numbers = make([]uint32, int(tree.Slots())/parts+1)
	}
	if ps.count%chunkItems == 0 {
		ps.chunks = append(ps.chunks, new([chunkItems]place))
	}
	ps.count++
	ps.numbers[tree.Index(slot)/parts] = ps.count
	p, first := n.known(slot), n.first(slot)
	if n.writes.insert(&p.writes, 0, first); !first.deleted {
		p.learned = first.version
	}
	return p
}

// openAt returns a slot's writes in flight or in doubt.
func (n *Namespace) openAt(slot uint32) []openWrite {
	if p := n.known(slot); p != nil && p.open != 0 {
		return n.places.opens[p.open-1]
	}
	return nil
}

func (ps *places) open(p *place, w openWrite) {
	switch last := len(ps.unused) - 1; {
	case p.open != 0:
	case last >= 0:
		p.open, ps.unused = ps.unused[last], ps.unused[:last]
	default:
		ps.opens = append(ps.opens, nil)
		p.open = uint32(len(ps.opens))
	}
	ps.opens[p.open-1] = append(ps.opens[p.open-1], w)
}

func (ps *places) close(p *place, c *Commit) {
	if p.open == 0 {
		return
	}
	list := &ps.opens[p.open-1]
	if *list = slices.DeleteFunc(*list, func(o openWrite) bool { return o.commit == c }); len(*list) == 0 {
		p.open, ps.unused = 0, append(ps.unused, p.open)
	}
}
