package packs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// Once a third of the receipts are in, a send lags after this long, a few times what they took, and the time
	// that its bytes need on a fair link. Until then it lags after a part of the write's timeout.
	minLag             = 100 * time.Millisecond
	minSmallLag        = 10 * time.Millisecond
	lagFactor          = 3
	fairBytesPerSecond = 64 << 20
	timeoutPerLag      = 4

	// maxSharedBytes bounds the packs that share their messages.
	maxSharedBytes = 2 << 20

	maxPendingPerShard = 4
	rollCallTimeout    = time.Second
	// A receipt that takes longer than this may have been long on its way back, or its writer paused. It counts as no newer.
	slowestReceipt = 500 * time.Millisecond
)

// tolerance says which stores will do. A write takes a worse one only when it finds no better.
type tolerance int

const (
	onlyPrompt tolerance = iota
	alsoLaggards
	alsoSuspects
)

// send is the trip of one shard of each pack to one store.
type send struct {
	store   *clusterpb.Node
	receipt *blockpb.Shard
	// heard is when its store last answered for it.
	started, heard time.Time

	pending, late bool
	err           error // why it is no receipt, or no longer one
}

type outcome struct {
	send *send
	err  error
	at   time.Time
}

// write takes packs of one scheme to the same stores. Only one goroutine touches it.
type write struct {
	*Packs
	packs      []*Unwritten
	width      int      // of the scheme
	shardBytes int      // that each store gets
	cells      []uint32 // of the packs' homes
	deadline   time.Time
	busy       bool // its writer is
	hasty      bool // it takes a send to lag very soon
	refused    bool // by a store that had room

	tolerance tolerance
	// The stores of doubtedZone count as laggards.
	doubtedZone string
	placement   *cluster.Placement

	sums     [][]byte      // of a large pack's first sends, which leave in order
	hashes   []xxh3.Hasher // of a large stripe's shards
	sends    [][]*send     // by shard, oldest first
	winners  []*send       // by shard; nil while it has no receipt
	outcomes chan outcome
	lagAfter time.Duration

	sent, pending, stored int
}

// Unwritten is a pack whose Id, Scheme and Blocks are set. Data is the blocks end to end, and needs the capacity
// up to block.CodedBytes, for padding and parity.
type Unwritten struct {
	Namespace uint64
	Pack      *blockpb.Pack
	Data      []byte
	// MakesRoom says that the pack takes the place of ones that are no smaller, so that full stores take it too.
	MakesRoom bool
	// Enduring says that upkeep expects the pack to outlive most of those that it writes.
	Enduring bool
	// Stripe, unless nil, is what re-coding would make of these copies. The pack may be written so at once, which changes its
	// Scheme. Data needs the capacity for that.
	Stripe *block.Scheme
	// Err is what Write would have returned.
	Err error
	// MaybeAnothers says that stores refused a message which also had other namespaces' shards, so that Err may not be true of this pack.
	MaybeAnothers bool
	// Heard is the time of its oldest receipt.
	Heard time.Time

	// copies is the scheme that it had, while it is tried as its Stripe. sent counts the names that this has used up.
	copies *block.Scheme
	sent   int
	ended  atomic.Bool
}

// Ended reports whether its write has, so that its other fields may be read.
func (u *Unwritten) Ended() bool { return u.ended.Load() }

// Write stores one pack, and fills in its Size and Shards. It gets a receipt for every shard, or fails with
// errs.Unavailable or errs.Full; either way the ID is spent.
func (p *Packs) Write(ctx context.Context, namespace uint64, pack *blockpb.Pack, data []byte) error {
	return p.WriteAll(ctx, []*Unwritten{{Namespace: namespace, Pack: pack, Data: data}})
}

// WriteAll is Write for packs of any namespaces, and returns the first of their errors. Small packs of one scheme, whose
// homes have the same cells, go to one copyset, and cost each of its stores one message and one sync.
func (p *Packs) WriteAll(ctx context.Context, all []*Unwritten) (err error) {
	p.WriteEach(ctx, all, func() {})
	for _, u := range all {
		err = cmp.Or(err, u.Err)
	}
	return err
}

// WriteEach is WriteAll for a caller that need not wait for the slowest pack. It calls ended, on any goroutine, whenever some have.
func (p *Packs) WriteEach(ctx context.Context, all []*Unwritten, ended func()) {
	p.stripeAtOnce(all)
	p.writeTogether(ctx, all, ended)
}

func (p *Packs) writeTogether(ctx context.Context, all []*Unwritten, ended func()) {
	var writes []*write
	m := p.maps.Map()
	for _, u := range all {
		u.Err = checkContents(u.Pack, len(u.Data))
		if u.Err != nil {
			u.ended.Store(true)
			ended()
			continue
		}
		shardBytes := block.ShardBytes(u.Pack.Scheme, len(u.Data))
		cells := m.CellsOf(u.Namespace)
		i := slices.IndexFunc(writes, func(w *write) bool {
			return slices.Equal(w.cells, cells) && w.packs[0].MakesRoom == u.MakesRoom && w.packs[0].Enduring == u.Enduring &&
				w.tentative() == (u.copies != nil) && w.hasRoom(u.Pack.Scheme, shardBytes)
		})
		if i < 0 {
			i, writes = len(writes), append(writes, &write{Packs: p, cells: cells})
		}
		writes[i].packs, writes[i].shardBytes = append(writes[i].packs, u), writes[i].shardBytes+shardBytes
		writes[i].sent = max(writes[i].sent, u.sent)
	}
	var others sync.WaitGroup
	for i, w := range writes {
		if i < len(writes)-1 {
			others.Go(func() { w.carryOut(ctx, ended) })
		} else {
			w.carryOut(ctx, ended)
		}
	}
	others.Wait()
}

func (w *write) carryOut(ctx context.Context, ended func()) {
	err := w.store(ctx)
	w.conclude(err)
	if err != nil && w.tentative() && ctx.Err() == nil {
		w.backToCopies()
		w.writeTogether(ctx, w.packs, ended)
		return
	}
	for _, u := range w.packs {
		u.ended.Store(true)
	}
	ended()
}

func (w *write) scheme() *block.Scheme { return w.packs[0].Pack.Scheme }

func (w *write) hasRoom(scheme *block.Scheme, shardBytes int) bool {
	return scheme.Data == w.scheme().Data && scheme.Parity == w.scheme().Parity &&
		!w.streamed() && shardBytes <= store.SmallBytes && (w.shardBytes+shardBytes)*int(scheme.Data) <= maxSharedBytes
}

func (w *write) streamed() bool { return len(w.packs) == 1 && w.shardBytes > store.SmallBytes }

func (w *write) store(ctx context.Context) error {
	w.busy = w.traffic.note()
	err := w.placeSteadily()
	if errs.Is(err, errs.Full) && w.packs[0].MakesRoom {
		err = w.place(w.scheme(), 0) // The map does not say what is left of a reserve, so the stores are tried.
	}
	if err != nil {
		return err
	}
	w.width = block.Width(w.scheme())
	if err := w.encode(); err != nil {
		return errs.From(err, errs.Invalid)
	}
	timeout := timeoutFor(w.shardBytes * w.width)
	w.deadline, w.lagAfter = time.Now().Add(timeout), timeout/timeoutPerLag
	w.sends, w.winners = make([][]*send, w.width), make([]*send, w.width)
	w.outcomes = make(chan outcome, w.width*maxPendingPerShard)

	ctx, cancel := context.WithDeadline(ctx, w.deadline)
	err = w.run(ctx)
	cancel()
	// A small shard was copied when it was sent, but a stream reads data until it is done.
	for ; w.streamed() && w.pending > 0; w.pending-- {
		<-w.outcomes
	}
	return err
}

// encode makes the parity. A large pack is far larger than any cache, so its checksums are made in the same pass.
func (w *write) encode() error {
	if u := w.packs[0]; w.streamed() {
		w.sums, w.hashes = make([][]byte, w.width), nil
		if w.scheme().Data > 1 {
			w.hashes = make([]xxh3.Hasher, w.width)
		}
		return w.coder.EncodeInSteps(w.scheme(), u.Data, store.SumsStepBytes, func(parts [][]byte) {
			for i, part := range parts {
				w.sums[i] = store.ExtendSums(w.sums[i], block.NameShard(u.Namespace, u.Pack.Id, uint32(w.sent+i)), part)
			}
			for i := range w.hashes {
				_, _ = w.hashes[i].Write(parts[i]) // It cannot fail.
			}
		})
	}
	for i := 0; i < len(w.packs) && w.scheme().Data > 1; i++ {
		if _, err := w.coder.Encode(w.scheme(), w.packs[i].Data); err != nil {
			return err
		}
	}
	return nil
}

// conclude gives each pack its receipts, or the error.
func (w *write) conclude(err error) {
	if err != nil {
		w.giveUpStripes()
		shared := slices.ContainsFunc(w.packs, func(u *Unwritten) bool { return u.Namespace != w.packs[0].Namespace })
		for _, u := range w.packs {
			u.Err, u.MaybeAnothers = err, shared && w.refused
		}
		return
	}
	w.noteLaggards()
	w.haste.note(w.sent - w.packs[0].sent - w.width)
	receipts, memory := make([]*blockpb.Shard, len(w.packs)*w.width), make([]blockpb.Shard, len(w.packs)*w.width)
	for i := range receipts {
		r, won := &memory[i], w.winners[i%w.width].receipt
		receipts[i], r.Node, r.Incarnation, r.Send = r, won.Node, won.Incarnation, won.Send
	}
	for i := range w.hashes {
		receipts[i].Hash = w.hashes[i].Sum64()
	}
	var heard time.Time
	for _, won := range w.winners {
		heard = Older(heard, won.heard)
	}
	for _, u := range w.packs {
		u.Heard = heard
		u.Pack.Size, u.Pack.PassedOver = uint32(len(u.Data)), append(u.Pack.PassedOver, w.passedOver()...)
		u.Pack.Shards, receipts = receipts[:w.width:w.width], receipts[w.width:]
	}
}

func (w *write) passedOver() (shards []*blockpb.Shard) {
	for i, sends := range w.sends {
		for _, s := range sends {
			if s != w.winners[i] && !errors.Is(s.err, transport.ErrNotSent) {
				shards = append(shards, s.receipt.CloneVT())
			}
		}
	}
	return shards
}

// place would rather have a doubtful store of its own cells than a stranger. A writer that is itself slow or cut off
// doubts every store, and to dial the whole cluster would only make that worse.
func (w *write) place(scheme *block.Scheme, shardBytes int) (err error) {
	m, usable := w.maps.Map(), w.usable
	for w.tolerance = onlyPrompt; w.tolerance <= alsoSuspects; w.tolerance++ {
		w.placement = m.PlaceIn(w.cells, scheme, shardBytes, usable)
		if w.placement != nil {
			return nil
		}
		if w.tentative() && w.tolerance == alsoLaggards {
			return errNoStripe()
		}
	}
	for w.tolerance = onlyPrompt; w.tolerance <= alsoSuspects; w.tolerance++ {
		w.placement, err = m.Place(scheme, shardBytes, usable)
		if err == nil {
			break
		}
	}
	return err
}

// usable asks the newest map, which the placement's own may have fallen behind.
func (w *write) usable(node uint32) bool {
	record := w.maps.Map().Node(node)
	return cluster.InService(record) && !record.Down &&
		(w.tolerance >= alsoLaggards || w.prompt(record)) &&
		(w.tolerance >= alsoSuspects || !w.net.Suspect(node))
}

func (w *write) prompt(store *clusterpb.Node) bool {
	return !w.laggards.has(store.Id) && !w.stallers.has(store.Id) &&
		!w.net.Cold(store.Id) && !w.markedSlow(store, w.streamed()) && (w.doubtedZone == "" || store.Zone != w.doubtedZone)
}

func (w *write) run(ctx context.Context) error {
	for i := range w.width {
		w.start(ctx, i)
	}
	lag := time.NewTimer(w.lagAfter)
	defer lag.Stop()
	for {
		select {
		case o := <-w.outcomes:
			w.record(o)
		case <-lag.C:
		case <-ctx.Done():
			return errs.New(errs.Unavailable, "%d of a pack's %d shards were stored in time: %v",
				w.settled(), w.width, context.Cause(ctx))
		}
		for len(w.outcomes) > 0 {
			w.record(<-w.outcomes)
		}
		w.markLate()
		for {
			if err := w.mend(ctx); err != nil {
				return err
			}
			if w.settled() < w.width {
				break
			}
			if w.confirm(ctx) {
				return nil
			}
		}
		lag.Reset(w.untilLate())
	}
}

// start sends shard i to the store that is chosen for it, under a new name.
func (w *write) start(ctx context.Context, i int) {
	node := w.placement.Chosen[i]
	// The record from the newest map, if there is one, since the gate wants the current incarnation.
	incarnation := max(node.Incarnation, w.maps.Map().Node(node.Id).GetIncarnation())
	s := &send{
		store: node, started: time.Now(), pending: true,
		receipt: &blockpb.Shard{Node: node.Id, Incarnation: incarnation, Send: uint32(w.sent)},
	}
	w.sends[i] = append(w.sends[i], s)
	w.sent++
	w.pending++
	outcomes, timeout := w.outcomes, max(time.Until(w.deadline), time.Millisecond)
	done := func(err error) { outcomes <- outcome{s, err, time.Now()} }
	shards := make([]store.Put, len(w.packs))
	for n, u := range w.packs {
		shards[n] = store.Put{Name: u.shardName(s), Data: block.ShardOf(u.Pack.Scheme, u.Data, i)}
	}
	stores := w.stores.For(w.life())
	if w.packs[0].MakesRoom {
		stores = stores.MakingRoom()
	}
	if len(shards) == 1 {
		var sums []byte
		if w.sums != nil && len(w.sends[i]) == 1 {
			sums = w.sums[i]
		}
		stores.StartSummed(ctx, holder(s.receipt), shards[0], sums, timeout, done)
	} else {
		stores.StartAll(holder(s.receipt), shards, timeout, done)
	}
}

func (w *write) life() store.Life {
	switch {
	case w.packs[0].MakesRoom || w.packs[0].Enduring:
		return store.Enduring
	case w.unhurried:
		return store.Recoded
	case w.tentative() || w.busy && w.scheme().Data > 1:
		return store.Lasting
	}
	return store.Young
}

func (u *Unwritten) shardName(s *send) block.ShardName {
	return block.NameShard(u.Namespace, u.Pack.Id, s.receipt.Send)
}

func holder(shard *blockpb.Shard) transport.Peer {
	return transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
}

func (w *write) record(o outcome) {
	w.pending--
	o.send.pending, o.send.err = false, o.err
	if o.err != nil {
		w.refused = w.refused || errs.Is(o.err, errs.Unavailable)
		return
	}
	o.send.heard = Older(o.at, o.send.started.Add(slowestReceipt))
	w.stored++
	if w.stored == (w.width+2)/3 {
		least := minSmallLag
		if w.streamed() || w.unhurried || !w.busy {
			least = minLag
		}
		fair := least + lagFactor*time.Since(o.send.started) + transferTime(w.shardBytes, fairBytesPerSecond)
		w.lagAfter = min(w.lagAfter, fair)
		if least == minSmallLag && w.hasCoresToSpare() {
			w.hasty = true
			w.lagAfter = min(w.lagAfter, w.haste.wait(time.Since(o.send.started))+transferTime(w.shardBytes, fairBytesPerSecond))
		}
	}
}

func (w *write) markLate() {
	now := time.Now()
	for _, sends := range w.sends {
		for _, s := range sends {
			s.late = s.late || s.pending && now.Sub(s.started) >= w.lagAfter
		}
	}
}

// untilLate returns how long it is until the next send will lag.
func (w *write) untilLate() time.Duration {
	now, next := time.Now(), w.lagAfter
	for _, sends := range w.sends {
		for _, s := range sends {
			if s.pending && !s.late {
				next = min(next, w.lagAfter-now.Sub(s.started))
			}
		}
	}
	return next
}

func (w *write) settled() (shards int) {
	for _, winner := range w.winners {
		if winner != nil {
			shards++
		}
	}
	return shards
}
