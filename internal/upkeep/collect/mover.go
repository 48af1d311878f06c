package collect

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A gathered pack stays small, since all its live blocks must be read to free any of its dead ones.
	maxGatheredBytes = batchBytes
	// A move keeps this many workers busy.
	partsAtOnce = 4
	// One move takes at most this part of the namespace's room for staging, and this many blocks.
	stagingShare   = 4
	maxMovedBlocks = 1000
)

// mover is a leader's side of rule 6: it has stores copy blocks into new packs under its lease, and swaps them in.
// It touches none of their bytes, and does not know why they move.
type mover struct {
	batcher    batcher
	leases     *leases.Keeper
	throttle   throttle
	movedBytes atomic.Uint64
}

func newMover(c Config) *mover {
	return &mover{batcher: batcher{net: c.Net, maps: c.Maps}, leases: leases.NewUpkeepKeeper(c.Meta, c.LeaseLife, c.Log)}
}

// urgency says who waits for a move.
type urgency int

const (
	// A routine move keeps pace with commits, and its duty sees to its rate.
	routine urgency = iota
	// A commit waits for one that is awaited, and nothing for one that is unhurried.
	awaited
	unhurried
)

// load is the blocks that are bound for one new pack.
type load struct {
	scheme *block.Scheme
	places []*blockpb.Place
	bytes  int
	// makesRoom says that the blocks keep their scheme, and so take no more than they leave behind.
	makesRoom bool
	// merges says that its stripes may be sliced, which leaves the rows of their blocks alone.
	merges bool
	// from is set if the places are a previous copy's, and is the pack that the rows have the blocks in.
	from *blockpb.PackId

	// Once it has been written, `places` has the blocks that are in `pack`, and `unread` the others.
	pack    *blockpb.Pack
	unread  []*blockpb.Place
	swapped bool
	// heldBack says that its swap has left some block where it was, for the sake of a zone.
	heldBack bool
	// inLog is how long its swap took.
	inLog time.Duration
}

// move takes blocks, each pack's together and in order, to new packs of the schemes that they have. It returns the
// last ones if it left them for another time, and those that could not be read, which do not stop the others.
func (m *mover) move(ctx context.Context, ns *clusterpb.Namespace, places []*blockpb.Place, need urgency) (left, unread []*blockpb.Place, err error) {
	lease, err := m.leases.Acquire(ctx, ns)
	if err != nil {
		return places, nil, err
	}
	defer lease.Release()
	taken := atMost(places[:min(len(places), maxMovedBlocks)], lease.Settings.GetMaxStagedBytes()/stagingShare)
	var loads []*load
	for _, kind := range byKind(taken, lease.Settings) {
		loads = append(loads, gather(kind, lease.Settings, func(i int) *block.Scheme { return kind[i].Pack.GetScheme() })...)
	}
	for _, l := range loads {
		l.makesRoom = true
		if need == awaited && m.needsCopies(l, lease.Settings) {
			l.scheme, l.makesRoom = &block.Scheme{Data: 1, Parity: l.scheme.Parity}, false
		}
	}
	err = m.carry(ctx, ns, loads, need)
	for _, l := range loads {
		unread = append(unread, l.unread...)
	}
	return places[len(taken):], unread, err
}

// needsCopies reports whether too few stores are left for a stripe of blocks that were owed only copies. Their commit must not
// fail because its gateway has spared them their re-coding.
func (m *mover) needsCopies(l *load, settings *varvepb.Settings) bool {
	if l.scheme.Data == 1 || block.SchemeFor(settings, "", int(l.places[0].Block.Size)).GetData() > 1 {
		return false
	}
	_, err := m.batcher.maps.Map().Place(l.scheme, 0, nil)
	return err != nil
}

// carry swaps in those loads that could be written, even if others failed.
func (m *mover) carry(ctx context.Context, ns *clusterpb.Namespace, loads []*load, need urgency) error {
	lease, err := m.leases.Acquire(ctx, ns)
	if err != nil {
		return err
	}
	defer lease.Release()
	if err := lease.Take(ctx, uint64(bytesIn(loads))); err != nil {
		return err
	}
	var work errgroup.Group
	work.SetLimit(partsAtOnce)
	for rest := loads; len(rest) > 0; {
		part := firstPart(rest)
		work.Go(func() error {
			if need == unhurried {
				end := m.throttle.begin(ctx, bytesIn(part))
				defer func() { end(part[0].inLog) }()
			}
			writeErr := m.write(ctx, ns.Id, lease, part)
			if err := m.swap(ctx, ns, part); err != nil {
				lease.Retire()
				return err
			}
			return writeErr
		})
		rest = rest[len(part):]
	}
	return work.Wait()
}

// firstPart returns the loads that are written together, and swapped in by one entry.
func firstPart(loads []*load) []*load {
	bytes, count := 0, 0
	for i, l := range loads {
		if i > 0 && (bytes+l.bytes > batchBytes || blocks.FillsSwap(count+len(l.places)-1, uint64(bytes))) {
			return loads[:i]
		}
		bytes, count = bytes+l.bytes, count+len(l.places)
	}
	return loads
}

func (m *mover) write(ctx context.Context, namespace uint64, lease *leases.Lease, part []*load) error {
	asked, room := make([]*upkeeppb.Move_Load, len(part)), make([]upkeeppb.Move_Load, len(part))
	for i, l := range part {
		room[i] = upkeeppb.Move_Load{Namespace: namespace, Id: lease.NextPack(), Scheme: l.scheme, Places: l.places, MakesRoom: l.makesRoom}
		asked[i] = &room[i]
	}
	moved, err := m.batcher.write(ctx, asked)
	for i, outcome := range moved {
		part[i].settle(asked[i].Id, outcome)
		if outcome.Error != nil {
			err = outcome.Error
		}
	}
	return err
}

// settle takes a store's word of what became of the load.
func (l *load) settle(id *blockpb.PackId, moved *upkeeppb.Moved_Load) {
	pack, places := &blockpb.Pack{Id: id, Scheme: l.scheme, Shards: moved.Shards, PassedOver: moved.PassedOver}, l.places
	pack.Blocks = make([]*blockpb.Block, 0, len(places))
	if len(moved.Unread) > 0 {
		l.places = slices.Clone(places) // They are a part of the caller's.
	}
	l.places = l.places[:0]
	for i, place := range places {
		if _, unread := slices.BinarySearch(moved.Unread, uint32(i)); unread {
			l.unread = append(l.unread, place)
		} else {
			l.places, pack.Blocks, pack.Size = append(l.places, place), append(pack.Blocks, place.Block), pack.Size+place.Block.Size
		}
	}
	if len(pack.Shards) > 0 {
		l.pack = pack
	}
}

// doubtfulSwapError is that of a swap which may well have been applied, by a group that was only slow to say so.
type doubtfulSwapError struct{ error }

func (e doubtfulSwapError) Unwrap() error { return e.error }

// swap proposes the packs that were written. If the gate refuses, they are garbage like any failed write's.
func (m *mover) swap(ctx context.Context, ns *clusterpb.Namespace, loads []*load) error {
	swap, written := &pb.Swap{}, slices.DeleteFunc(slices.Clone(loads), func(l *load) bool { return l.pack == nil })
	for _, l := range written {
		swap.Packs, swap.Merges = append(swap.Packs, l.pack), swap.Merges || l.merges
		for _, place := range l.places {
			swap.From = append(swap.From, cmp.Or(l.from, place.Pack.Id))
		}
	}
	if len(written) == 0 {
		return nil
	}
	// Doubt does no harm: a later survey shows where the blocks are.
	var doubt route.Doubt
	proposed := time.Now()
	result, err := m.leases.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Swap{Swap: swap}}, &doubt)
	if doubt && (err != nil || result.Error != nil) {
		return doubtfulSwapError{cmp.Or[error](err, result.GetError())}
	}
	if err != nil {
		return err
	}
	if result.Error != nil {
		return result.Error
	}
	for _, l := range written {
		l.swapped, l.heldBack, l.inLog = true, result.HeldBack, time.Since(proposed)
		m.movedBytes.Add(uint64(l.pack.Size))
	}
	return nil
}

// packKey is a blockpb.PackId that can be compared.
type packKey struct{ lease, writer, number uint64 }

func keyOf(place *blockpb.Place) packKey {
	id := place.Pack.GetId()
	return packKey{id.GetLease(), id.GetWriter(), id.GetNumber()}
}
