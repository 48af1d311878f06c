package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// When protection is raised, the header notes the entry. The leader then goes through all packs, has the weaker blocks
// moved to new ones, and says so with that entry's index. A later raise, or a weak pack that upkeep has made meanwhile,
// changes the index, and so calls for another pass.

// raises reports whether some block would survive more losses under the new settings.
func raises(before, after *varvepb.Settings) bool {
	for _, bytes := range []int{1, block.MaxBytes} {
		if block.SchemeFor(after, "", bytes).GetParity() > block.SchemeFor(before, "", bytes).GetParity() {
			return true
		}
	}
	return false
}

// raiseChosen notes a raise of the copies or the stripe, which a commit can choose though the default protection does not.
// Where the default changes too, the weak blocks may have chosen nothing, and go to the new default.
func (s step) raiseChosen(before, after *varvepb.Settings) {
	h := s.header
	copies := after.Copies.GetParity() > before.Copies.GetParity()
	stripes := after.Stripe.GetParity() > before.Stripe.GetParity()
	if !s.raisesChosen || h.PackBytes == 0 || !copies && !stripes {
		return
	}
	if h.RaisedIndex = s.index; before.GetProtection() == after.GetProtection() {
		h.RaisesCopies, h.RaisesStripes = h.RaisesCopies || copies, h.RaisesStripes || stripes
	}
}

// chosenInstead returns the raised scheme of a pack's own kind, if that serves its blocks better than `owed`, or else nil.
func chosenInstead(h *pb.Header, stores *stores, had, owed *block.Scheme) *block.Scheme {
	var own *block.Scheme
	switch copies, stripe := h.Settings.GetCopies(), h.Settings.GetStripe(); {
	case h.RaisesCopies && had.GetData() == 1 && (copies.GetParity() > owed.GetParity() || stores.exposes(had, owed)):
		own = copies
	case h.RaisesStripes && had.GetData() > 1 && stripe.GetParity() >= owed.GetParity():
		own = stripe
	}
	if own.GetParity() <= had.GetParity() || block.Width(own) > stores.machines || stores.exposes(had, own) {
		return nil
	}
	return own
}

// mayBeWeak reports whether a pass is called for.
func mayBeWeak(h *pb.Header) bool { return h.RaisedIndex != 0 || doubtsOldRaise(h) }

// doubtsOldRaise holds if a build of format 2.10 may have ended a raise early. It left no trace but that the settings have changed.
func doubtsOldRaise(h *pb.Header) bool {
	return !h.RaisesRechecked && h.SettingsIndex != 0 && h.PackBytes > 0
}

// recheckRaises makes one more raise of that doubt. In a new namespace it comes with the first entry, and finds none.
func (s step) recheckRaises() {
	if doubtsOldRaise(s.header) {
		s.header.RaisedIndex = s.index
	}
	s.header.RaisesRechecked = true
}

// stronger returns the scheme that a block of this pack should move to, or nil if it is strong enough.
func stronger(h *pb.Header, stores *stores, row *pb.Pack, blockBytes uint32) *block.Scheme {
	settings := h.Settings
	had, owed := row.Pack.GetScheme(), block.SchemeFor(settings, "", int(blockBytes))
	// Small blocks end in stripes, and these are not in the queue for that.
	if row.RecodableMs == 0 && recodes(settings) && !stores.exposes(settings.Copies, settings.Stripe) {
		owed = settings.Stripe
	}
	if own := chosenInstead(h, stores, had, owed); own != nil {
		return own
	}
	if owed.GetParity() <= had.GetParity() || stores.exposes(had, owed) {
		return nil
	}
	return owed
}

// awaitsZones goes by the packs' schemes alone, and takes any of them to have blocks of every size.
func awaitsZones(rows *tables.Reader, h *pb.Header, stores *stores) bool {
	return slices.ContainsFunc(storedSchemes(rows), func(had *block.Scheme) bool {
		schemes := block.SchemesInUse(h.Settings)
		if h.RaisesStripes && had.GetData() > 1 {
			schemes = append(schemes, h.Settings.GetStripe())
		}
		return slices.ContainsFunc(schemes, func(owed *block.Scheme) bool {
			return owed.GetParity() > had.GetParity() && stores.exposes(had, owed)
		})
	})
}

// strongerInPass is stronger for the leader's pass, which also takes the queued copies that are older than the settings. A re-coding
// of those into the stripe of that time may be on its way, and nothing would follow it if it arrived after the pass.
func strongerInPass(h *pb.Header, stores *stores, row *pb.Pack, blockBytes uint32) *block.Scheme {
	owed := stronger(h, stores, row, blockBytes)
	if owed == nil && row.RecodableMs != 0 && row.Pack.GetId().GetLease() < h.SettingsIndex {
		return stronger(h, stores, &pb.Pack{Pack: row.Pack}, blockBytes)
	}
	return owed
}

// weak goes through a page of the packs, and keeps those of their live blocks that should be stronger.
// It does not get past a pack that only stores which are written off keep from that, since no pass would follow their return.
func (s *surveyor) weak(h *pb.Header) (*pb.Weak, *errs.Error) {
	stores, from := loadStores(s.rows), s.Weak
	allBack := stores.withNoneWrittenOff()
	found := &pb.Weak{Settings: h.Settings, RaisedIndex: h.RaisedIndex, TroubleIndex: h.TroubleIndex, AwaitsZones: awaitsZones(s.rows, h, &stores)}
	packs := s.rows.Scan(packKey(from.Pack), tables.After(tableKey(tablePacks)))
	defer packs.Close()
	for ; packs.Valid() && found.Next == nil; packs.Next() {
		row, start := &pb.Pack{}, &pb.PackOffset{Pack: packOfKey(packs.Key())}
		if packs.Read(row); samePack(start.Pack, from.Pack) {
			start.Offset = from.Offset
		}
		schemeFor := func(bytes uint32) *block.Scheme { return strongerInPass(h, &stores, row, bytes) }
		heldUp := func(bytes uint32) bool {
			return schemeFor(bytes) == nil && strongerInPass(h, &allBack, row, bytes) != nil
		}
		waits := heldUp(1) || heldUp(block.MaxBytes)
		if waits && len(s.places) == 0 {
			return nil, errs.New(errs.Unavailable, "stronger packs would not survive a zone until the stores that are written off have come back or been replaced")
		}
		if waits || s.rows.Work() > maxPageWork {
			found.Next = start
		} else if schemeFor(1) != nil || schemeFor(block.MaxBytes) != nil {
			found.Next = s.addWeak(found, row, start, schemeFor)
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
func (s *surveyor) addWeak(found *pb.Weak, row *pb.Pack, start *pb.PackOffset, schemeFor func(uint32) *block.Scheme) (next *pb.PackOffset) {
	before := len(s.places)
	if !s.add(row, readContents(s.rows, row), start.Offset, min(s.MostBytes, found.Settings.GetMaxStagedBytes()/4)) {
		if next = start; len(s.places) > before {
			next.Offset = s.places[len(s.places)-1].Offset + 1
		}
	}
	added := s.places[before:]
	s.places = s.places[:before]
	for _, place := range added {
		if scheme := schemeFor(place.Block.Size); scheme != nil {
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
	if s.header.RaisedIndex != 0 && s.rows.Get(packKey(pack.Id), row) &&
		slices.ContainsFunc(pack.Blocks, func(b *blockpb.Block) bool { return stronger(s.header, &s.stores, row, b.Size) != nil }) {
		s.header.RaisedIndex = s.index
	}
}

func (s step) raised(raised *pb.Raised) *pb.Result {
	if raised.GetRaisedIndex() == s.header.RaisedIndex {
		s.header.RaisedIndex, s.header.RaisesCopies, s.header.RaisesStripes = 0, false, false
	}
	return &pb.Result{}
}
