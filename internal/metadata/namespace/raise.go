package namespace

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// When protection is raised, the header notes the entry. The leader then goes through all packs, has the weaker blocks
// moved to new ones, and says so with that entry's index. A later raise, or a weak pack that upkeep has made meanwhile,
// changes the index, and so calls for another pass.

// raises reports whether some block of the default protection would survive more losses under the new settings.
func raises(before, after *varvepb.Settings) bool {
	for _, bytes := range []int{1, block.MaxBytes} {
		if block.SchemeFor(after, "", bytes).GetParity() > block.SchemeFor(before, "", bytes).GetParity() {
			return true
		}
	}
	return false
}

// noteRaise comes before the settings change. The copies and the stripe count whatever the default is, since a commit can choose either.
func (s step) noteRaise(after *varvepb.Settings) {
	h, before := s.Header, s.Header.Settings
	if h.PackBytes > 0 && raises(before, after) {
		h.RaisedIndex = s.Index
	}
	if h.Level == level.Zero {
		s.raiseChosen(before, after)
	} else if h.PackBytes > 0 && (after.Copies.GetParity() > before.Copies.GetParity() || after.Stripe.GetParity() > before.Stripe.GetParity()) {
		h.RaisedIndex = s.Index
		if h.Level >= level.Two {
			h.RaisesCopies = h.RaisesCopies || after.Copies.GetParity() > before.Copies.GetParity()
			h.RaisesStripes = h.RaisesStripes || after.Stripe.GetParity() > before.Stripe.GetParity()
		}
	}
}

// mayBeWeak reports whether a pass is called for.
func mayBeWeak(h *pb.Header) bool { return h.RaisedIndex != 0 || doubtsOldRaise(h) }

// ofItsKind returns the namespace's stripe for a stripe, and its copies for copies.
func ofItsKind(settings *varvepb.Settings, had *block.Scheme) *block.Scheme {
	if had.GetData() > 1 {
		return settings.GetStripe()
	}
	return settings.GetCopies()
}

// defaultFor returns the scheme that a block of this pack would have, had its commit chosen none.
func defaultFor(settings *varvepb.Settings, stores *stores, row *pb.Pack, blockBytes uint32) *block.Scheme {
	// Small blocks end in stripes, and these are not in the queue for that.
	if row.RecodableMs == 0 && block.Recodes(settings) && !stores.exposes(settings.Copies, settings.Stripe) {
		return settings.Stripe
	}
	return block.SchemeFor(settings, "", int(blockBytes))
}

// improves reports whether a scheme survives more losses than the one that a pack had, and a zone if that did.
func (s *stores) improves(had, scheme *block.Scheme) bool {
	return scheme.GetParity() > had.GetParity() && !s.exposes(had, scheme)
}

func (s *stores) fit(scheme *block.Scheme) bool { return block.Width(scheme) <= s.machines }

// stronger returns the scheme that a block of this pack should move to, or nil if there is none for now. A raise gives it as much as
// the default does, as much as the namespace's present scheme of its pack's kind, and all that it is owed.
func stronger(h *pb.Header, stores *stores, row *pb.Pack, blockBytes uint32, a asked) *block.Scheme {
	had, known := row.Pack.GetScheme(), strongerAsKnown(h, stores, row, blockBytes, a)
	if scheme := stores.inDoubt(h, a, cmp.Or(known, had)); scheme.GetParity() > had.GetParity() {
		return scheme
	}
	return known
}

func strongerAsKnown(h *pb.Header, stores *stores, row *pb.Pack, blockBytes uint32, a asked) *block.Scheme {
	had := row.Pack.GetScheme()
	usual, own := defaultFor(h.Settings, stores, row, blockBytes), ofItsKind(h.Settings, had)
	// Of two that are as strong, the stripe takes less room.
	ownServesBetter := own.GetParity() > usual.GetParity() || own.GetParity() == usual.GetParity() && had.GetData() > 1
	switch owed, _ := stores.owed(h.Settings, a, blockBytes); {
	case owed.GetParity() > max(had.GetParity(), usual.GetParity(), own.GetParity()):
		return stores.stronger(had, owed)
	case stores.improves(had, own) && stores.fit(own) && (ownServesBetter || !stores.improves(had, usual)):
		return own
	case own.GetParity() > usual.GetParity() && had.GetData() > 1:
		// It has to wait for its own. Meanwhile it gets the default's parity, but as a stripe, or else it would be owed no more.
		if meanwhile := (&block.Scheme{Data: had.Data, Parity: usual.GetParity()}); stores.improves(had, meanwhile) && stores.fit(meanwhile) {
			return meanwhile
		}
	case stores.improves(had, usual):
		return usual
	}
	return nil
}

// awaitsZones reports whether some pack is owed a scheme for which there are too few zones or stores. It goes by the packs' schemes alone,
// and takes any of them to have blocks of every size.
func awaitsZones(rows *tables.Reader, h *pb.Header, stores *stores) bool {
	return slices.ContainsFunc(storedSchemes(rows), func(had *block.Scheme) bool {
		own := ofItsKind(h.Settings, had)
		return own.GetParity() > had.GetParity() && !stores.fit(own) ||
			slices.ContainsFunc(append(block.SchemesInUse(h.Settings), own), func(owed *block.Scheme) bool {
				return owed.GetParity() > had.GetParity() && stores.exposes(had, owed)
			})
	})
}

// strongerInPass is stronger for the leader's pass, which also takes the queued copies that are older than the settings. A re-coding
// of those into the stripe of that time may be on its way, and nothing would follow it if it arrived after the pass.
func strongerInPass(h *pb.Header, stores *stores, row *pb.Pack, blockBytes uint32, a asked) *block.Scheme {
	if row.Pack == nil {
		return nil
	}
	owed := stronger(h, stores, row, blockBytes, a)
	if owed == nil && row.RecodableMs != 0 && row.Pack.GetId().GetLease() < h.SettingsIndex {
		return stronger(h, stores, &pb.Pack{Pack: row.Pack}, blockBytes, a)
	}
	return owed
}

// weak goes through a page of the packs, and keeps those of their live blocks that should be stronger.
// It does not get past a pack that only stores which are written off keep from that, since no pass would follow their return.
func (s *surveyor) weak(h *pb.Header) (*pb.Weak, *errs.Error) {
	stores, from := loadStores(s.rows), s.Weak
	allBack := stores.withNoneWrittenOff()
	found := &pb.Weak{Settings: h.Settings, RaisedIndex: h.RaisedIndex, TroubleIndex: h.TroubleIndex, AwaitsZones: awaitsZones(s.rows, h, &stores)}
	packs := s.rows.Scan(schema.PackKey(from.Pack), tables.After(schema.TableKey(schema.Packs)))
	defer packs.Close()
	for ; packs.Valid() && found.Next == nil; packs.Next() {
		row, start := &pb.Pack{}, &pb.PackOffset{Pack: packOfKey(packs.Key())}
		if packs.Read(row); samePack(start.Pack, from.Pack) {
			start.Offset = from.Offset
		}
		schemeFor := func(bytes uint32, a asked) *block.Scheme {
			if h.Level < level.Two {
				a = 0
			}
			return strongerInPass(h, &stores, row, bytes, a)
		}
		heldUp := func(bytes uint32) bool {
			return schemeFor(bytes, 0) == nil && strongerInPass(h, &allBack, row, bytes, 0) != nil
		}
		waits := heldUp(1) || heldUp(block.MaxBytes)
		if waits && len(s.places) == 0 {
			return nil, errs.New(errs.Unavailable, "stronger packs would not survive a zone until the stores that are written off have come back or been replaced")
		}
		if waits || s.rows.Work() > schema.MaxPageWork {
			found.Next = start
		} else if schemeFor(1, askedAll) != nil || schemeFor(block.MaxBytes, askedAll) != nil {
			found.Next = s.addWeak(found, start, func(b *blockpb.Block) *block.Scheme {
				scheme := schemeFor(b.Size, 0)
				// A block's own row is dear to find, and seldom has anything to add.
				if schemeFor(b.Size, askedAll).GetParity() > scheme.GetParity() {
					scheme = schemeFor(b.Size, stores.askedOf(h, s.known.named(s.rows, b.Sha256), s.known.namedPack(s.rows, nameOf(start.Pack))))
				}
				return scheme
			})
		}
	}
	return found, nil
}

// withNoneWrittenOff is for asking what would be if those stores came back.
func (s *stores) withNoneWrittenOff() stores {
	back := stores{byNode: map[uint32]*pb.Store{}}
	for node, store := range s.byNode {
		if store.WrittenOff {
			store = store.CloneVT()
			store.WrittenOff = false
		}
		back.byNode[node] = store
	}
	back.count()
	return back
}

// addWeak returns where to go on if the pack's blocks did not all fit.
func (s *surveyor) addWeak(found *pb.Weak, start *pb.PackOffset, schemeFor func(*blockpb.Block) *block.Scheme) (next *pb.PackOffset) {
	before := len(s.places)
	if !s.add(s.known.namedPack(s.rows, nameOf(start.Pack)), start.Offset, min(s.MostBytes, found.Settings.GetMaxStagedBytes()/4)) {
		if next = start; len(s.places) > before {
			next.Offset = s.places[len(s.places)-1].Offset + 1
		}
	}
	added := s.places[before:]
	s.places = s.places[:before]
	for _, place := range added {
		if scheme := schemeFor(place.Block); scheme != nil {
			s.places, found.Schemes = append(s.places, place), append(found.Schemes, scheme)
		} else {
			s.bytes -= uint64(place.Block.Size)
		}
	}
	return next
}

// noteWeak follows a swap. Compaction may have put a weak block where the leader's pass has been already.
func (s step) noteWeak(pack *blockpb.Pack) {
	row := &pb.Pack{}
	weak := func(b *blockpb.Block) bool {
		if s.Header.Level == level.Zero {
			return weakAtLevelZero(s.Header, &s.stores, row, b.Size)
		}
		return stronger(s.Header, &s.stores, row, b.Size, 0) != nil || s.Header.Level >= level.Two &&
			stronger(s.Header, &s.stores, row, b.Size, askedAll) != nil && stronger(s.Header, &s.stores, row, b.Size, s.askedOf(s.blocks.get(s.Rows, b.Sha256))) != nil
	}
	belowItsKind := s.Header.Level >= level.Two && pack.Scheme.Parity < ofItsKind(s.Header.Settings, pack.Scheme).GetParity()
	if (s.Header.RaisedIndex != 0 || belowItsKind) && s.Rows.Get(schema.PackKey(pack.Id), row) && slices.ContainsFunc(pack.Blocks, weak) {
		s.Header.RaisedIndex = s.Index
	}
}

func (s step) raised(raised *pb.Raised) *pb.Result {
	if raised.GetRaisedIndex() == s.Header.RaisedIndex {
		if s.Header.RaisedIndex = 0; s.Header.Level < level.Two {
			s.Header.RaisesCopies, s.Header.RaisesStripes = false, false
		}
	}
	return &pb.Result{}
}
