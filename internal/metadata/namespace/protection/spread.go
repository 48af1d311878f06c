package protection

import "github.com/tidewater-imaging/varve/internal/base/block"

// Spread is how a cluster's stores lie among machines and zones, which decides what a scheme survives there. Its counts must not
// change once it has been asked anything.
type Spread struct {
	// ByZone counts the machines with a store that is there to stay, be it up or down, and Machines all that have one.
	ByZone   map[string]int
	Machines int
	// lastLimits has the last answer of MostInZone for copies, and for a stripe.
	lastLimits [2]struct{ data, parity, limit uint32 }
}

// MostInZone is block.ZoneLimit.
func (s *Spread) MostInZone(scheme *block.Scheme) int {
	last := &s.lastLimits[min(scheme.GetData()/2, 1)]
	if last.limit == 0 || last.data != scheme.GetData() || last.parity != scheme.GetParity() {
		last.data, last.parity, last.limit = scheme.GetData(), scheme.GetParity(), uint32(block.ZoneLimit(scheme, s.ByZone))
	}
	return int(last.limit)
}

// Exposes reports whether the loss of a zone could destroy a pack of one scheme, and not one of the scheme that it had.
func (s *Spread) Exposes(had, scheme *block.Scheme) bool {
	survives := func(scheme *block.Scheme) bool { return s.MostInZone(scheme) <= int(scheme.GetParity()) }
	return survives(had) && !survives(scheme)
}

// Covers reports whether a scheme survives all that another does: as many nodes, and a zone.
func (s *Spread) Covers(scheme, other *block.Scheme) bool {
	if scheme.GetData() == other.GetData() && scheme.GetParity() == other.GetParity() {
		return true
	}
	return scheme.GetParity() >= other.GetParity() && !s.Exposes(other, scheme)
}

// stronger returns a scheme that covers two, of which the first may be nil. If one has more parity and only the other
// survives a zone, that takes copies.
func (s *Spread) stronger(a, b *block.Scheme) *block.Scheme {
	switch {
	case a != nil && s.Covers(a, b):
		return a
	case a == nil || s.Covers(b, a):
		return b
	}
	return &block.Scheme{Data: 1, Parity: max(a.GetParity(), b.GetParity())}
}

// improves reports whether a scheme survives more losses than the one that a pack had, and a zone if that did.
func (s *Spread) improves(had, scheme *block.Scheme) bool {
	return scheme.GetParity() > had.GetParity() && !s.Exposes(had, scheme)
}

func (s *Spread) fit(scheme *block.Scheme) bool { return block.Width(scheme) <= s.Machines }
