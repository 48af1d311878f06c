package packs

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/store"
)

// However slow fetches have been, a window leaves time for this many rounds of hedging.
const hedgesPerTimeout = 8

// window gets pieces of data shards that lie within one range of offsets. It fetches each straight into its
// place. If one fails or is late, it also fetches the whole range of enough shards to rebuild it, and takes
// whichever comes first. Only the caller's goroutine touches it.
type window struct {
	*reader
	pieces       []piece
	start, bytes int
	deadline     time.Time
	hastyDelay   time.Duration // 0 unless it is small, and hedged early
	spare        []byte        // a slot for each shard that is not in `spanning`; nil until a rebuild begins

	wanted   shardSet
	spanning shardSet // wanted, and the piece is the whole range
	served   shardSet // wanted, and the piece is in its place
	asked    shardSet // for the whole range
	have     shardSet // the whole range, checked
	failed   shardSet
	gone     shardSet // failed, and the store itself said so
	lastErr  error

	fetches  []*fetch
	pending  int
	streams  int // of those pending
	arrivals chan arrival
}

// arrival is a store's answer. A small one is put in its place only by take.
type arrival struct {
	*fetch
	take func() error
}

// fetch is one request to a store.
type fetch struct {
	piece
	whole, direct bool // it covers the window's range; it goes to the wanted piece's place
	pending, late bool
	started       time.Time
	repeated      bool
}

func (f *fetch) streamed() bool { return len(f.into) > store.SmallBytes }

func (r *reader) newWindow(pieces []piece) *window {
	w := &window{reader: r, pieces: pieces, start: pieces[0].offset, arrivals: make(chan arrival, r.width+len(pieces))}
	end := 0
	for _, p := range pieces {
		w.start, end = min(w.start, p.offset), max(end, p.offset+len(p.into))
	}
	w.bytes = end - w.start
	for _, p := range pieces {
		w.wanted |= only(p.shard)
		if len(p.into) == w.bytes {
			w.spanning |= only(p.shard)
		}
	}
	return w
}

func (w *window) fill(ctx context.Context) error {
	cancel := func() {}
	w.deadline = time.Now().Add(timeoutFor(w.bytes * w.data))
	if w.bytes > store.SmallBytes {
		ctx, cancel = context.WithDeadline(ctx, w.deadline) // Only a stream needs one.
	} else {
		w.hastyDelay = w.beginSmallRead()
	}
	err := w.gather(ctx)
	cancel()
	if w.hastyDelay > 0 {
		w.readHaste.note(max(len(w.fetches)-len(w.pieces), 0))
	}
	// Streams that lost may be writing to the places that the rebuild fills, and that the caller takes back.
	for w.streams > 0 {
		if a := <-w.arrivals; a.streamed() {
			w.streams--
		}
	}
	defer w.scratch.Put(w.spare)
	if err != nil {
		return err
	}
	for _, f := range w.fetches {
		if f.pending && f.late {
			w.troubled |= only(f.shard)
		}
	}
	w.troubled |= w.failed
	return w.assemble()
}

// gather returns once every piece is at hand or can be rebuilt.
func (w *window) gather(ctx context.Context) error {
	for _, p := range w.pieces {
		if w.data == 1 || !w.shunned.has(p.shard) && w.prospect(p.shard) == sound {
			w.fetch(ctx, p, true)
		}
	}
	hedge := time.NewTimer(w.hedgeDelay())
	defer hedge.Stop()
	for w.wanted&^(w.served|w.have) != 0 && w.have.count() < w.data {
		if w.enlist(ctx) {
			hedge.Reset(w.hedgeDelay())
		}
		if w.pending == 0 {
			return w.failure()
		}
		select {
		case a := <-w.arrivals:
			w.record(ctx, a)
		case <-hedge.C:
			if !time.Now().Before(w.deadline) {
				w.lastErr = context.DeadlineExceeded
				return w.failure()
			}
			for _, f := range w.fetches {
				f.late = f.pending
			}
			hedge.Reset(w.hedgeDelay())
		case <-ctx.Done():
			w.lastErr = context.Cause(ctx)
			return w.failure()
		}
	}
	return nil
}

// bytesAtOnce is about how much this window has on its way.
func (w *window) bytesAtOnce() int {
	if w.spare != nil {
		return w.bytes * w.data
	}
	return w.bytes * len(w.pieces)
}

func (w *window) hedgeDelay() time.Duration {
	usual := w.readPace.hedgeDelay(w.bytesAtOnce())
	if w.hastyDelay > 0 && len(w.fetches) <= len(w.pieces) {
		usual = min(usual, w.hastyDelay*roundTrips(w.bytesAtOnce()))
	}
	return min(usual, timeoutFor(w.bytesAtOnce())/hedgesPerTimeout, time.Until(w.deadline))
}

func (w *window) fetch(ctx context.Context, p piece, direct bool) {
	f := &fetch{piece: p, whole: len(p.into) == w.bytes, direct: direct, pending: true, started: time.Now()}
	if f.whole {
		w.asked |= only(p.shard)
	}
	w.fetches = append(w.fetches, f)
	w.pending++
	w.send(ctx, f)
}

// send needs no goroutine for a small piece. Waking one would cost more than all else that the piece does here.
func (w *window) send(ctx context.Context, f *fetch) {
	receipt := w.pack.Shards[f.shard]
	from, name := holder(receipt), block.NameOf(w.namespace, w.pack, receipt)
	// A newer incarnation may be the same disk, and a name can only ever have meant these bytes.
	from.Incarnation = max(from.Incarnation, w.maps.Map().Node(from.Node).GetIncarnation())
	arrivals := w.arrivals
	if !f.streamed() {
		deadline, limited := ctx.Deadline()
		if !limited || deadline.After(w.deadline) {
			deadline = w.deadline
		}
		wanted := store.Range{Name: name, Offset: f.offset, Into: f.into, Bare: w.bare}
		w.stores.StartGet(from, wanted, time.Until(deadline), func(take func() error) { arrivals <- arrival{f, take} })
		return
	}
	w.streams++
	get := w.stores.Get
	if w.bare {
		get = w.stores.GetBare
	}
	go func() {
		err := get(ctx, from, name, int64(f.offset), f.into)
		arrivals <- arrival{f, func() error { return err }}
	}()
}

func (w *window) record(ctx context.Context, a arrival) {
	f, shard, err := a.fetch, only(a.shard), a.take()
	if f.streamed() {
		w.streams--
	}
	// A connection that broke may only have been left over from before a restart, which says nothing of the store.
	if err != nil && !f.repeated && ctx.Err() == nil && errs.Code(err) == "" && !errors.Is(err, transport.ErrNotSent) {
		f.repeated = true
		w.send(ctx, f)
		return
	}
	f.pending = false
	w.pending--
	if err != nil {
		w.failed, w.lastErr = w.failed|shard, err
		if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged) {
			w.gone |= shard
			w.blame(f.shard)
		}
		return
	}
	w.readPace.observe(w.bytesAtOnce(), time.Since(f.started))
	if f.direct {
		w.served |= shard
	}
	if f.whole {
		w.have |= shard
	}
}

// enlist asks for as many more shards as a rebuild needs, if some piece is not on its way in time. It
// reports whether it asked for any.
func (w *window) enlist(ctx context.Context) (asked bool) {
	coming, comingWhole := w.served|w.have, w.have
	for _, f := range w.fetches {
		if f.pending && !f.late {
			coming |= only(f.shard)
			if f.whole {
				comingWhole |= only(f.shard)
			}
		}
	}
	if w.wanted&^coming == 0 {
		return false
	}
	for need := w.data - comingWhole.count(); need > 0; need-- {
		shard, ok := w.best(w.asked | w.failed)
		if !ok || !w.reserve(ctx) {
			break
		}
		w.fetch(ctx, piece{shard, w.start, w.slot(shard)}, w.spanning.has(shard))
		asked = true
	}
	return asked
}

// reserve gets all the memory that a rebuild can need in one go, so that no window waits while it holds
// some. It waits only if nothing else can happen, which also keeps hedges in check when memory is short.
func (w *window) reserve(ctx context.Context) bool {
	if w.spare != nil {
		return true
	}
	bytes := (w.width - w.spanning.count()) * w.bytes
	if w.pending > 0 {
		w.spare, _ = w.scratch.TryGet(bytes)
		return w.spare != nil
	}
	ctx, cancel := context.WithDeadline(ctx, w.deadline)
	defer cancel()
	var err error
	w.spare, err = w.scratch.Get(ctx, bytes)
	if err != nil {
		w.lastErr = err
	}
	return err == nil
}

// slot returns where the whole range of a shard goes.
func (w *window) slot(shard int) []byte {
	for _, p := range w.pieces {
		if p.shard == shard && w.spanning.has(shard) {
			return p.into
		}
	}
	at := (shard - (w.spanning & (only(shard) - 1)).count()) * w.bytes
	return w.spare[at : at+w.bytes : at+w.bytes]
}

// assemble puts in its place each piece that did not arrive there.
func (w *window) assemble() error {
	missing := w.wanted &^ w.served
	w.used |= w.wanted & (w.served | w.have)
	if rebuild := missing &^ w.have; rebuild != 0 {
		w.used |= w.have
		slots := make([][]byte, w.width)
		for shard := range slots {
			if w.have.has(shard) {
				slots[shard] = w.slot(shard)
			} else if rebuild.has(shard) {
				slots[shard] = w.slot(shard)[:0]
			}
		}
		if err := w.coder.Rebuild(w.pack.Scheme, slots); err != nil {
			return errs.From(err, errs.Unavailable)
		}
	}
	for _, p := range w.pieces {
		if (missing &^ w.spanning).has(p.shard) {
			copy(p.into, w.slot(p.shard)[p.offset-w.start:])
		}
	}
	return nil
}

// failure tells loss from silence: a shard counts as gone only on the word of its store or of the map.
func (w *window) failure() error {
	gone := w.gone | w.shunned
	for shard := range w.width {
		if !w.have.has(shard) && w.prospect(shard) == replaced {
			gone |= only(shard)
		}
	}
	scheme := block.FormatScheme(w.pack.Scheme)
	if gone.count() > w.width-w.data {
		return errs.New(errs.Damaged, "%d shards of a %s pack are missing or corrupt", gone.count(), scheme)
	}
	return errs.New(errs.Unavailable, "only %d of the %d shards needed of a %s pack could be read: %v",
		w.have.count(), w.data, scheme, w.lastErr)
}
