package blocks

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/protection"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This is the leader's pass through all packs after a raise (protection.NoteRaise).

// MayBeWeak reports whether a pass is called for.
func MayBeWeak(h *pb.Header) bool { return h.RaisedIndex != 0 || doubtsOldRaise(h) }

// weak goes through a page of the packs, and keeps those of their live blocks that should be stronger.
// It does not get past a pack that only stores which are declared dead keep from that, since no pass would follow their return.
func (s *surveyor) weak(h *pb.Header) (*pb.Weak, *errs.Error) {
	stores, from := LoadStores(s.rows), s.Weak
	allBack := stores.withNoneDeclaredDead()
	policy, withAllBack := stores.Policy(h), allBack.Policy(h)
	found := &pb.Weak{Settings: h.Settings, RaisedIndex: h.RaisedIndex, TroubleIndex: h.TroubleIndex}
	found.AwaitsZones = slices.ContainsFunc(storedSchemes(s.rows), policy.AwaitsZones)
	packs := s.rows.Scan(schema.PackKey(from.Pack), tables.After(schema.TableKey(schema.Packs)))
	defer packs.Close()
	for ; packs.Valid() && found.Next == nil; packs.Next() {
		row, start := &pb.Pack{}, &pb.PackOffset{Pack: packOfKey(packs.Key())}
		packs.Read(row)
		if SamePack(start.Pack, from.Pack) {
			start.Offset = from.Offset
		}
		schemeFor := func(bytes uint32, asked protection.Asked) *block.Scheme { return policy.RaiseInPass(row, bytes, asked) }
		heldUp := func(bytes uint32) bool {
			return schemeFor(bytes, 0) == nil && withAllBack.RaiseInPass(row, bytes, 0) != nil
		}
		waits := heldUp(1) || heldUp(block.MaxBytes)
		if waits && len(s.places) == 0 {
			return nil, errs.New(errs.Unavailable, "stronger packs would not survive a zone until the stores that are written off have come back or been replaced")
		}
		if waits || s.rows.Work() > schema.MaxPageWork {
			found.Next = start
		} else if schemeFor(1, protection.AskedAll) != nil || schemeFor(block.MaxBytes, protection.AskedAll) != nil {
			found.Next = s.addWeak(found, start, func(b *blockpb.Block) *block.Scheme {
				scheme := schemeFor(b.Size, 0)
				// A block's own row is dear to find, and seldom has anything to add.
				if schemeFor(b.Size, protection.AskedAll).GetParity() > scheme.GetParity() {
					scheme = schemeFor(b.Size, policy.AskedOf(s.known.Named(s.rows, b.Sha256), s.known.namedPack(s.rows, NameOf(start.Pack)).facts()))
				}
				return scheme
			})
		}
	}
	return found, nil
}

// withNoneDeclaredDead is for asking what would be if those stores came back.
func (s *Stores) withNoneDeclaredDead() Stores {
	back := Stores{ByNode: map[uint32]*pb.Store{}}
	for node, store := range s.ByNode {
		if store.DeclaredDead {
			store = store.CloneVT()
			store.DeclaredDead = false
		}
		back.ByNode[node] = store
	}
	back.count()
	return back
}

// addWeak returns where to go on if the pack's blocks did not all fit.
func (s *surveyor) addWeak(found *pb.Weak, start *pb.PackOffset, schemeFor func(*blockpb.Block) *block.Scheme) (next *pb.PackOffset) {
	before := len(s.places)
	if !s.add(s.known.namedPack(s.rows, NameOf(start.Pack)), start.Offset, min(s.MostBytes, found.Settings.GetMaxStagedBytes()/4)) {
		next = start
		if len(s.places) > before {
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
func (s *Step) noteWeak(pack *blockpb.Pack) {
	policy, row := s.policy(), &pb.Pack{}
	weak := func(b *blockpb.Block) bool {
		return policy.IsWeak(row, b.Size, func() protection.Asked { return s.askedOf(s.known.Get(s.Rows, b.Sha256)) })
	}
	if policy.MayBeWeak(pack.Scheme) && s.Rows.Get(schema.PackKey(pack.Id), row) && slices.ContainsFunc(pack.Blocks, weak) {
		s.Header.RaisedIndex = s.Index
	}
}

// Raised takes the leader's word that its pass is done, unless another has been called for since.
func (s *Step) Raised(raised *pb.Raised) *pb.Result {
	if raised.GetRaisedIndex() == s.Header.RaisedIndex {
		s.Header.RaisedIndex = 0
		if s.Header.Level < level.Two {
			s.Header.RaisesCopies, s.Header.RaisesStripes = false, false
		}
	}
	return &pb.Result{}
}

// doubtsOldRaise holds if a build of format 2.10 may have ended a raise early. It left no trace but that the settings have changed.
func doubtsOldRaise(h *pb.Header) bool {
	return !h.RaisesRechecked && h.SettingsIndex != 0 && h.PackBytes > 0
}

// RecheckRaises makes one more raise of that doubt. In a new namespace it comes with the first entry, and finds none.
func (s *Step) RecheckRaises() {
	if s.LoggedBefore(apply.Format3) {
		return
	}
	if doubtsOldRaise(s.Header) {
		s.Header.RaisedIndex = s.Index
	}
	s.Header.RaisesRechecked = true
}
