package packs

import (
	"context"
	"crypto/sha256"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	// A read moves through the shards in windows, so that a rebuild needs little memory, and a store that
	// stalls costs one window's worth of work again. These bound a window: of one shard, and of all.
	maxWindowBytes       = 2 << 20
	maxStripeWindowBytes = 18 << 20

	// The search for shards that match a hash covers all 130 ways to leave out up to three of nine.
	maxSearches      = 256
	timeoutPerSearch = 4
)

// shardSet has a bit for each shard of a pack.
type shardSet uint32

func only(shard int) shardSet         { return 1 << shard }
func (s shardSet) has(shard int) bool { return s&only(shard) != 0 }
func (s shardSet) count() int         { return bits.OnesCount32(uint32(s)) }

// prospect is how well a shard is expected to answer. Better ones are asked first, but all may be asked.
type prospect int

const (
	sound    prospect = iota
	slow              // by the map; or of copies, where another costs no more, by a recent write
	troubled          // it was slow, or failed, earlier in this read
	suspect
	down
	replaced // its disk counts as lost, though the node's new incarnation may still have the shard (rule 8)
	faulty   // someone has found it missing or corrupt
)

// Read fills into with a block's bytes from offset. A whole block is checked against its SHA-256, a whole slice against its hash,
// and any other range against the shards' checksums. The error is errs.Damaged only on proof that too many shards are missing,
// corrupt or on replaced disks, and errs.Unavailable if some merely could not be reached.
func (p *Packs) Read(ctx context.Context, namespace uint64, place *blockpb.Place, offset int, into []byte) error {
	if err := checkPlace(place, offset, len(into)); err != nil {
		return err
	}
	r := p.newReader(namespace, place.Pack)
	if len(into) <= store.SmallBytes {
		r.preferOwn()
	}
	// What has a hash needs the checksums only to say which shard is to blame.
	_, sliced := block.HashOfRange(place, offset, len(into))
	r.bare = sliced || len(into) == int(place.Block.Size)
	if err := r.read(ctx, int(place.Offset)+offset, into); err != nil || passes(place, offset, into) {
		return err
	}
	return r.readAgain(ctx, place, offset, into)
}

// ReadUnconfirmed is Read from a place that may never have been the block's, and reports whether it has the bytes. It blames no shard, but
// returns those that were missing or corrupt, for Blame if the place is confirmed.
func (p *Packs) ReadUnconfirmed(ctx context.Context, namespace uint64, place *blockpb.Place, offset int, into []byte) (read bool, missed []*blockpb.Shard) {
	if checkPlace(place, offset, len(into)) != nil {
		return false, nil
	}
	r := p.newReader(namespace, place.Pack)
	r.preferOwn()
	r.unconfirmed = true
	read = r.read(ctx, int(place.Offset)+offset, into) == nil && passes(place, offset, into)
	return read, r.missed
}

func (r *reader) blame(shard int) {
	if r.unconfirmed {
		r.missed = append(r.missed, r.pack.Shards[shard])
	} else {
		r.Blame(r.namespace, r.pack, r.pack.Shards[shard])
	}
}

// readAgain follows a read without checksums that failed its hash. It begins with the same shards, but may go round any that is
// slow. So their stores are asked to check them as well.
func (r *reader) readAgain(ctx context.Context, place *blockpb.Place, offset int, into []byte) error {
	span := spanIn(r.pack, place.Offset+uint32(offset), uint32(len(into)))
	for i, shard := range r.pack.Shards {
		if r.used.has(i) {
			r.haveChecked(shard, span)
		}
	}
	r.bare, r.first = false, bits.TrailingZeros32(uint32(r.used))%r.width
	if err := r.read(ctx, int(place.Offset)+offset, into); err != nil || passes(place, offset, into) {
		return err
	}
	return r.search(ctx, place, offset, into)
}

// haveChecked outlasts the read, and so keeps nothing of the caller's.
func (r *reader) haveChecked(shard *blockpb.Shard, span *storepb.Span) {
	if shard.Faulty {
		return
	}
	name := block.NameOf(r.namespace, r.pack, shard)
	r.stores.StartUnsound(holder(shard), name.Append(nil), []*storepb.Span{span}, timeoutFor(int(span.Length)), func(unsound []byte, err error) {
		if err == nil && len(unsound) > 0 {
			r.faults.note(name)
		}
	})
}

// passes is false if a range of a block has a hash, and data has another.
func passes(place *blockpb.Place, offset int, data []byte) bool {
	if len(data) == int(place.Block.Size) {
		return matches(place.Block, data)
	}
	hash, hashed := block.HashOfRange(place, offset, len(data))
	return !hashed || block.HashSlice(data) == hash
}

func checkPlace(place *blockpb.Place, offset, length int) error {
	if err := checkLayout(place.GetPack()); err != nil {
		return err
	}
	size := int(place.Block.GetSize())
	if len(place.Block.GetSha256()) != sha256.Size || int(place.Offset)+size > int(place.Pack.Size) {
		return errs.New(errs.Invalid, "a block of %d bytes at %d in a pack of %d is malformed", size, place.Offset, place.Pack.Size)
	}
	if offset < 0 || offset > size-length {
		return errs.New(errs.Invalid, "%d bytes at %d lie outside a block of %d", length, offset, size)
	}
	return nil
}

// reader reads one pack for one caller.
type reader struct {
	*Packs
	namespace   uint64
	pack        *blockpb.Pack
	data, width int
	first       int  // among equals, shards are asked from this one on, which spreads the load
	bare        bool // it fetches no checksums
	// One whose place is unconfirmed reports nothing, and only notes the shards that it has missed.
	unconfirmed bool
	missed      []*blockpb.Shard

	shunned  shardSet // never asked
	troubled shardSet
	used     shardSet // gave bytes to the last read
}

// piece is a range of a shard, and where it goes.
type piece struct {
	shard, offset int
	into          []byte
}

func (p *Packs) newReader(namespace uint64, pack *blockpb.Pack) *reader {
	width := len(pack.Shards)
	return &reader{Packs: p, namespace: namespace, pack: pack, data: int(pack.Scheme.Data), width: width, first: rand.IntN(width)}
}

// preferOwn has this node's shard asked first, if it has one.
func (r *reader) preferOwn() {
	if own := slices.IndexFunc(r.pack.Shards, func(s *blockpb.Shard) bool { return holder(s) == r.net.Self() }); own >= 0 {
		r.first = own
	}
}

// cut says which data shards hold a range of the pack.
func (r *reader) cut(offset int, into []byte) []piece { return r.appendPieces(nil, offset, into) }

func (r *reader) appendPieces(pieces []piece, offset int, into []byte) []piece {
	shardBytes := block.ShardBytes(r.pack.Scheme, int(r.pack.Size))
	for len(into) > 0 {
		n := min(len(into), shardBytes-offset%shardBytes)
		pieces = append(pieces, piece{offset / shardBytes, offset % shardBytes, into[:n:n]})
		offset, into = offset+n, into[n:]
	}
	return pieces
}

// read fills into from that offset of the pack.
func (r *reader) read(ctx context.Context, offset int, into []byte) error {
	r.used = 0
	for pieces := r.cut(offset, into); len(pieces) > 0; {
		var wanted []piece
		wanted, pieces = cutWindow(pieces, min(maxWindowBytes, maxStripeWindowBytes/r.width))
		if r.data == 1 {
			wanted[0].shard, _ = r.best(0) // any copy will do, and one at least is not shunned
		}
		if err := r.newWindow(wanted).fill(ctx); err != nil {
			return err
		}
	}
	return nil
}

// cutWindow splits off what lies within windowBytes of the lowest offset.
func cutWindow(pieces []piece, windowBytes int) (window, rest []piece) {
	start := pieces[0].offset
	for _, p := range pieces {
		start = min(start, p.offset)
	}
	for _, p := range pieces {
		n := min(len(p.into), max(0, start+windowBytes-p.offset))
		if n > 0 {
			window = append(window, piece{p.shard, p.offset, p.into[:n:n]})
		}
		if n < len(p.into) {
			rest = append(rest, piece{p.shard, p.offset + n, p.into[n:]})
		}
	}
	return window, rest
}

func (r *reader) prospect(shard int) prospect {
	receipt := r.pack.Shards[shard]
	node := r.maps.Map().Node(receipt.Node)
	switch {
	case node.GetIncarnation() > receipt.Incarnation:
		return replaced
	case receipt.Faulty:
		return faulty
	case node.GetDown() || node.GetStoreDead():
		return down
	case r.net.Suspect(receipt.Node):
		return suspect
	case r.troubled.has(shard):
		return troubled
	case r.data == 1 && (r.laggards.has(receipt.Node) || r.stallers.has(receipt.Node)), r.markedSlow(node, int(r.pack.Size) > r.data*store.SmallBytes):
		return slow
	}
	return sound
}

// best returns the shard to ask next, if any is left.
func (r *reader) best(except shardSet) (best int, ok bool) {
	bestProspect := faulty + 1
	for n := 0; n < r.width && bestProspect != sound; n++ {
		shard := (r.first + n) % r.width
		if (except | r.shunned).has(shard) {
			continue
		}
		if prospect := r.prospect(shard); prospect < bestProspect {
			best, bestProspect, ok = shard, prospect, true
		}
	}
	return best, ok
}

// search follows a read that failed its hash. Some shard that it used is wrong despite its checksums, and
// nothing says which, so it reads again without each in turn, then without two, and so on.
func (r *reader) search(ctx context.Context, place *blockpb.Place, offset int, into []byte) error {
	ctx, cancel := context.WithTimeout(ctx, timeoutPerSearch*timeoutFor(len(into)))
	defer cancel()
	var queue []shardSet
	var doubt error
	queued := map[shardSet]bool{}
	branch := func() {
		for shard := range r.width {
			next := r.shunned | only(shard)
			if r.used.has(shard) && !queued[next] && next.count() <= r.width-r.data {
				queue, queued[next] = append(queue, next), true
			}
		}
	}
	suspects := r.used
	branch()
	for i := 0; i < len(queue); i++ {
		if i == maxSearches || ctx.Err() != nil {
			return errs.New(errs.Unavailable, "block %x does not match its hash, and the search for sound shards was cut short", place.Block.Sha256)
		}
		r.shunned = queue[i]
		switch err := r.read(ctx, int(place.Offset)+offset, into); {
		case err == nil && passes(place, offset, into):
			r.blameShunned(suspects)
			return nil
		case err == nil:
			branch()
		case !errs.Is(err, errs.Damaged):
			doubt = err
		}
	}
	if doubt != nil {
		return errs.New(errs.Unavailable, "block %x does not match its hash, and other shards are out of reach: %v", place.Block.Sha256, doubt)
	}
	return errs.New(errs.Damaged, "no choice of shards gives block %x its hash", place.Block.Sha256)
}

// blameShunned follows a search that succeeded. It tried the smaller sets first, so these are the culprits, unless
// another of the first read's shards was left out too, for being slow.
func (r *reader) blameShunned(suspects shardSet) {
	if suspects&^(r.used|r.shunned) != 0 {
		return
	}
	for i, shard := range r.pack.Shards {
		if r.shunned.has(i) {
			r.Blame(r.namespace, r.pack, shard)
		}
	}
}
