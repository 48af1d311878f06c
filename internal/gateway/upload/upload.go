// Package upload turns the bytes of a publish into packs on the stores. It proposes no commit: package commit does that.
//
// A file is cut into blocks. A pack is one large block or several small ones, and is stored as shards on several nodes.
// A lease is a namespace's leave to stage so many bytes; a pack that no commit has named when its lease ends is garbage.
//
// An upload has its memory before it takes a byte, and its lease's budget before it writes one (room.go).
// Flush returns a pack only once every shard has its receipt. Small uploads can share packs (packer.go).
package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// gatherBytes bounds a pack of small blocks.
	gatherBytes = 2 << 20
	// One upload has at most this in flight to the stores, counting each pack as at least minPackWeight.
	uploadWindowBytes = 2 * block.MaxBytes
	minPackWeight     = uploadWindowBytes / 32
	// Packs below a quarter of this wait for others, to share their messages.
	burstBytes = 1 << 20
)

// Uploader is what a gateway's uploads share.
type Uploader struct {
	Limits *admit.Limits
	Packs  *packs.Packs
	Leases *leases.Keeper
	// Spool, if not nil, takes the large blocks that would be refused while others are arriving.
	Spool *Spool
	// Cores is how many the node has. 0 means many. With few, large blocks give way while the gateway is Busy.
	Cores int
	Busy  func() bool

	closed     poison.Pool // of empty uploads
	unreported unreported
}

// Target is what an upload is for. Transaction is empty for a commit, and Protection for the namespace's own.
type Target struct{ Transaction, Protection string }

// Upload cuts a publish's files into blocks, and writes those as packs while more are being read.
//
// Every block begins in the intake buffer, behind the small blocks gathered so far. If it ends there
// it stays; if it proves large it moves to a pack of its own.
type Upload struct {
	up   *Uploader
	ctx  context.Context
	ns   *clusterpb.Namespace
	flow admission.Flow
	to   Target
	// settings are those by which the upload began, and cuts its blocks.
	settings *varvepb.Settings
	lease    *leases.Lease
	earlier  []*leases.Lease
	// own is set if no other upload shares the lease.
	own bool

	// leftBytes is how much more the sender may send, and sized is set while the lease has set that aside.
	leftBytes, writtenBytes int64
	sized, small            bool
	// returnedBytes were set aside of a shared lease, and not used.
	returnedBytes int64
	succeeded     bool

	// newcomer is set if other flows held all the usual intake.
	newcomer   bool
	shareBytes int64
	intake     []byte
	gathered   []*blockpb.Block
	newPaths   uint64 // a bit for each of the first of those
	filled     int

	burst   burst
	began   bool
	early   int
	fresh   bool
	skipped []*blockpb.Block
	// spooled is set if its last large block came by way of the disk.
	spooled bool

	// Until the first burst, which a small upload never has, writing is ctx, and the next two are nil.
	writing    context.Context
	stopWrites context.CancelCauseFunc
	window     *semaphore.Weighted
	writes     sync.WaitGroup

	mu    sync.Mutex
	seen  hashes
	packs []*blockpb.Pack
	// repeatedBytes have come, and are not stored, since the piece has them already.
	repeatedBytes int64
	// sent says that some shard has left since the last Flush.
	sent bool
	// heard is the time of the oldest receipt.
	heard time.Time

	few fewBlocks
}

// Begin is where a publish is refused for want of memory or staging room, before any of its bytes are taken.
func (up *Uploader) Begin(ctx context.Context, ns *clusterpb.Namespace, to Target, mostBytes int64) (*Upload, error) {
	protection := to.Protection
	l, err := up.Leases.Acquire(ctx, ns)
	if err == nil && protection != "" && namespace.CheckProtection(l.Settings, protection) != nil {
		// The settings came with the lease, and may have changed since.
		l.Retire()
		l.Release()
		l, err = up.Leases.Acquire(ctx, ns)
	}
	if err != nil {
		return nil, err
	}
	u, reused := up.closed.Get().(*Upload)
	if !reused {
		u = new(Upload)
	}
	u.up, u.ctx, u.ns, u.flow, u.to, u.lease, u.settings, u.leftBytes = up, ctx, ns, admit.FlowOf(ctx, ns), to, l, l.Settings, unbounded
	u.writing, u.gathered = ctx, u.few.gathered[:0]
	if protection != "" {
		err = namespace.CheckProtection(l.Settings, protection)
	}
	if mostBytes != UnknownSize {
		u.leftBytes, u.small = min(mostBytes, unbounded), mostBytes <= smallRequestBytes
	}
	// Memory comes first, so that no staging room is held by those who wait for it.
	if err == nil {
		err = u.takeMemory()
	}
	if err == nil {
		err = u.takeBudget()
	}
	if err != nil {
		u.Close()
		return nil, err
	}
	return u, nil
}

func (u *Upload) blockBytes() int { return int(u.settings.GetBlockSize()) }

func (u *Upload) gatherBytes() int {
	if u.newcomer {
		return min(2*newcomerBytes, u.blockBytes())
	}
	return min(gatherBytes, u.blockBytes())
}

// largeBytes is the size from which a block gets a pack of its own.
func (u *Upload) largeBytes() int {
	if u.newcomer {
		return min(newcomerBytes, u.blockBytes())
	}
	return min(block.LargeBytes, u.blockBytes())
}

func (u *Upload) scheme(blockBytes int) *block.Scheme {
	return block.SchemeFor(u.lease.Settings, u.to.Protection, blockBytes)
}

// stripeFor returns the stripe that re-coding would make of a pack of small blocks, or nil if it would make none, or a runt.
func (u *Upload) stripeFor(packBytes int) *block.Scheme {
	settings := u.lease.Settings
	if packBytes < block.FairStripeBytes(settings) || cmp.Or(u.to.Protection, settings.GetProtection()) != block.Auto || !block.Recodes(settings) {
		return nil
	}
	return settings.Stripe
}

// File reads one file to its end. The hashes of its large blocks are filled in by the next Flush.
func (u *Upload) File(path string, put *varvepb.Put, content Content) ([]*blockpb.Block, error) {
	var blocks []*blockpb.Block
	size := put.Size
	for total := uint64(0); ; {
		left := u.leftBytes
		if size != nil {
			left = int64(min(*size-total, uint64(left)))
		}
		// One byte more than may come, so that a sender who sends more is noticed.
		b, ended, err := u.block(content, int(min(int64(u.blockBytes()), left+1)))
		if err != nil {
			return nil, err
		}
		u.leftBytes -= int64(b.GetSize())
		var skipped *blockpb.Block
		if ended {
			skipped = content.Skipped()
		}
		if skipped != nil {
			u.skipped = append(u.skipped, skipped)
		}
		for _, b := range []*blockpb.Block{b, skipped} {
			if b == nil {
				continue
			}
			if !mayFollow(put, total, b, u.blockBytes()) {
				return nil, errUneven(path, u.blockBytes())
			}
			blocks, total = u.few.addToFile(blocks, b), total+uint64(b.Size)
		}
		ended = ended && skipped == nil
		switch {
		case u.leftBytes < 0 || size != nil && (total > *size || ended && total < *size):
			return nil, errOtherSize(path)
		case len(blocks) > namespace.MaxFileBlocks:
			return nil, errManyBlocks(path)
		case ended:
			return blocks, nil
		}
	}
}

// mayFollow reports whether a block may come after so many bytes of a file. Equal files must have equal blocks, or no upload
// could skip them. Only an append is excused, since it would else have to store its file's last block again.
func mayFollow(put *varvepb.Put, fileBytes uint64, b *blockpb.Block, blockBytes int) bool {
	return put.Appends || fileBytes%uint64(blockBytes) == 0 && int(b.Size) <= blockBytes
}

func errUneven(path string, blockBytes int) error {
	return errs.New(errs.Invalid, "every block of %q but the last must have %d bytes", path, blockBytes)
}

func errOtherSize(path string) error {
	return errs.New(errs.Invalid, "%q does not have the size that was declared; nothing was applied", path)
}

func errManyBlocks(path string) error {
	return errs.New(errs.Invalid, "%q has more than %d blocks; it needs a namespace with larger ones", path, namespace.MaxFileBlocks)
}

// block reads a block of at most mostBytes, which is nil if the content had ended.
func (u *Upload) block(content io.Reader, mostBytes int) (b *blockpb.Block, ended bool, err error) {
	if u.writing.Err() != nil {
		return nil, false, u.failure()
	}
	start := u.intake[u.filled:][:min(mostBytes, u.largeBytes())]
	n, ended, err := fill(content, start)
	switch {
	case err != nil || n == 0:
		return nil, ended, err
	case n < u.largeBytes():
		b, err = u.gather(start[:n])
		return b, ended, err
	case u.newcomer:
		return u.spooledBlock(content, start, ended, mostBytes, errs.New(errs.Overloaded, "the gateway has neither memory nor disk for this key's uploads; nothing was applied"))
	}
	// Its scheme does not depend on how much more comes.
	scheme := u.scheme(n)
	weight, err := u.startFilling(scheme, mostBytes)
	if err != nil {
		return u.spooledBlock(content, start, ended, mostBytes, err)
	}
	defer func() { u.up.Limits.Filling.Give(u.flow, weight) }()
	buffer, err := u.buffer(scheme, mostBytes)
	if err != nil {
		return nil, false, err
	}
	spare := max(0, weight-u.up.Limits.FillingWeight(cap(u.burst.buffer)))
	u.up.Limits.Filling.Give(u.flow, spare)
	weight -= spare
	copy(buffer, start)
	hasher := new(block.Hasher)
	u.burst.hashers = append(u.burst.hashers, hasher)
	if !ended && n < mostBytes {
		n, ended, err = u.fillLarge(content, buffer[:mostBytes], n, hasher)
	}
	if err != nil {
		return nil, false, err
	}
	b, err = u.writeLarge(buffer[:n], scheme, hasher)
	return b, ended, err
}

// fillLarge reads the rest of a block, of which the burst's buffer has the first n bytes.
func (u *Upload) fillLarge(content io.Reader, buffer []byte, n int, hasher *block.Hasher) (_ int, ended bool, err error) {
	if borrower, borrows := content.(Borrower); borrows {
		borrower.Borrow()
		defer func() { u.burst.borrowed = append(u.burst.borrowed, borrower.Return()) }()
	}
	pace := u.up.newPace()
	for more := 0; !ended && err == nil && n < len(buffer); n += more {
		hasher.Follow(buffer[:n])
		step := pace.Step(u.writing, min(block.LargeBytes, len(buffer)-n))
		more, ended, err = fill(content, buffer[n:n+step])
	}
	return n, ended, err
}

// writeLarge makes a pack of one block.
func (u *Upload) writeLarge(data []byte, scheme *block.Scheme, hasher *block.Hasher) (*blockpb.Block, error) {
	b := &blockpb.Block{Size: uint32(len(data))}
	return b, u.write(data, scheme, nil, func(data []byte) []*blockpb.Block {
		described := hasher.Describe(data)
		if b.Sha256 = described.Sha256; !u.firstSight(b) {
			return nil
		}
		return []*blockpb.Block{described}
	})
}

// fill reads until the buffer is full or the content ends. A body that is cut short is not an end.
func fill(content io.Reader, buffer []byte) (n int, ended bool, err error) {
	for n < len(buffer) && err == nil {
		var more int
		more, err = content.Read(buffer[n:])
		n += more
	}
	switch {
	case err == nil:
		return n, false, nil
	case errors.Is(err, io.EOF):
		return n, true, nil
	case errs.Code(err) != "":
		return n, false, err
	}
	return n, false, errs.New(errs.Invalid, "the body could not be read to its end (%v); nothing was applied", err)
}

// firstSight reports whether this is the piece's first block with that content.
func (u *Upload) firstSight(b *blockpb.Block) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	first := u.seen.add(block.Hash(b.Sha256))
	if !first {
		u.repeatedBytes += int64(b.Size)
	}
	return first
}

// gather keeps a small block that has just been read into the intake buffer.
func (u *Upload) gather(data []byte) (*blockpb.Block, error) {
	b := u.few.describe(data)
	if !u.firstSight(b) {
		return b, nil
	}
	if u.filled+len(data) > u.gatherBytes() {
		if err := u.writeGathered(); err != nil {
			return nil, err
		}
		copy(u.intake, data)
	}
	u.gathered, u.filled = append(u.gathered, b), u.filled+len(data)
	return b, nil
}

func (u *Upload) writeGathered() error {
	blocks, size := u.gathered, u.filled
	u.gathered, u.newPaths, u.filled = nil, 0, 0
	scheme := u.scheme(int(blocks[0].Size))
	var stripe *block.Scheme
	// Only in an import: a small publish is quicker with three stores than with nine.
	if len(blocks) > 1 && (u.writtenBytes+int64(size) >= block.LargeBytes || u.sized && u.writtenBytes+u.leftBytes >= block.LargeBytes) {
		stripe = u.stripeFor(size)
	}
	buffer, err := u.buffer(cmp.Or(stripe, scheme), size)
	if err != nil {
		return err
	}
	copy(buffer, u.intake[:size])
	return u.write(buffer[:size], scheme, stripe, func([]byte) []*blockpb.Block { return blocks })
}

// burst is packs that lie in one buffer, and are written together.
type burst struct {
	buffer []byte
	used   int
	packs  []*packs.Unwritten
	// Each of describe returns its pack's blocks, or none if it need not be stored.
	describe []func([]byte) []*blockpb.Block
	hashers  []*block.Hasher
	// Each of borrowed is closed once a Borrower has done with the buffer.
	borrowed []<-chan struct{}
}

func (b *burst) giveBack(to *block.Buffers) {
	for _, h := range b.hashers {
		h.Stop()
	}
	for _, returned := range b.borrowed {
		<-returned
	}
	to.Put(b.buffer)
}

// buffer returns room for the next pack.
func (u *Upload) buffer(scheme *block.Scheme, packBytes int) (room []byte, err error) {
	need, b := block.CodedBytes(scheme, packBytes), &u.burst
	if len(b.buffer)-b.used < need {
		if err := u.sendBurst(); err != nil {
			return nil, err
		}
		size := need
		if need < burstBytes/4 {
			size = min(burstBytes, need+2*int(min(u.leftBytes, burstBytes)))
		}
		if b.buffer, err = u.up.Limits.Borrow(u.ctx, u.up.Limits.Buffers, size); err != nil {
			return nil, err
		}
	}
	return b.buffer[b.used:][:need:need], nil
}

// write makes a pack of what has been put in that room.
func (u *Upload) write(data []byte, scheme, stripe *block.Scheme, describe func([]byte) []*blockpb.Block) error {
	if err := u.take(int64(len(data))); err != nil {
		return err
	}
	u.writtenBytes += int64(len(data))
	u.up.unreported.add(cmp.Or(stripe, scheme), len(data))
	b := &u.burst
	b.packs = append(b.packs, &packs.Unwritten{Namespace: u.ns.Id, Pack: &blockpb.Pack{Id: u.lease.NextPack(), Scheme: scheme}, Data: data, Stripe: stripe})
	b.describe, b.used, u.began = append(b.describe, describe), b.used+cap(data), true
	if len(b.buffer)-b.used < cap(data) {
		return u.sendBurst()
	}
	return nil
}

// sendBurst hashes and stores its packs in the background, and gives its buffer back.
func (u *Upload) sendBurst() error {
	b := u.burst
	if b.buffer == nil {
		return nil
	}
	if u.burst = (burst{}); u.window == nil {
		u.window = semaphore.NewWeighted(uploadWindowBytes)
		u.writing, u.stopWrites = context.WithCancelCause(u.ctx)
	}
	weight := int64(max(min(b.used, block.MaxBytes), minPackWeight))
	if u.window.Acquire(u.writing, weight) != nil {
		b.giveBack(u.up.Limits.Buffers)
		return u.failure()
	}
	u.writes.Go(func() {
		defer u.window.Release(weight)
		defer b.giveBack(u.up.Limits.Buffers)
		for i, p := range b.packs {
			p.Pack.Blocks = b.describe[i](p.Data)
		}
		wanted := slices.DeleteFunc(b.packs, func(p *packs.Unwritten) bool { return len(p.Pack.Blocks) == 0 })
		u.mu.Lock()
		u.sent = true
		u.mu.Unlock()
		if err := u.up.Packs.WriteAll(background.WithPace(u.writing, u.up.newPace()), wanted); err != nil {
			u.stopWrites(err)
			return
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		for _, p := range wanted {
			u.packs, u.heard = append(u.packs, p.Pack), packs.Older(u.heard, p.Heard)
		}
	})
	return nil
}

// failure says why the writes were stopped.
func (u *Upload) failure() error { return errs.From(context.Cause(u.writing), errs.Unavailable) }

// Flush returns the packs since the last Flush, once every shard of every one has its receipt (rule 2).
func (u *Upload) Flush() ([]*blockpb.Pack, error) {
	u.skipped = nil
	u.mu.Lock()
	u.early, u.fresh = len(u.packs), !u.sent
	u.mu.Unlock()
	if len(u.gathered) > 0 {
		if err := u.writeGathered(); err != nil {
			return nil, err
		}
	}
	stored, err := u.Drain()
	if err != nil {
		return nil, err
	}
	u.packs, u.sent, u.seen = nil, false, hashes{}
	return stored, nil
}

// Drain waits for the receipts of the packs that have been begun, and returns those. They are still the next Flush's, and small blocks stay gathered.
func (u *Upload) Drain() ([]*blockpb.Pack, error) {
	if err := u.sendBurst(); err != nil {
		return nil, err
	}
	if u.writes.Wait(); u.writing.Err() != nil {
		return nil, u.failure()
	}
	return u.packs, nil
}

// Began reports whether some bytes have gone into a pack.
func (u *Upload) Began() bool { return u.began }

// GatheredBytes counts those of the small blocks that are in no pack yet.
func (u *Upload) GatheredBytes() int { return u.filled }

// WrittenBytes counts those that have gone into packs.
func (u *Upload) WrittenBytes() int64 { return u.writtenBytes }

// EarlyPacks counts the first packs of the last Flush, which had all their receipts before it.
func (u *Upload) EarlyPacks() int { return u.early }

// Fresh reports whether every shard of the last Flush left after that was called, so that its receipts are newer than the last byte.
func (u *Upload) Fresh() bool { return u.fresh }

// Heard returns the time of the oldest receipt of all that it has flushed.
func (u *Upload) Heard() time.Time { return u.heard }

// Skipped returns the blocks that the sender has left out since the last Flush.
func (u *Upload) Skipped() []*blockpb.Block { return u.skipped }

// Lease is the one that names its next pack. Only Rewrite changes it.
func (u *Upload) Lease() *leases.Lease { return u.lease }

// Close stops the writes, and gives back the memory and the leases.
func (u *Upload) Close() {
	if u.stopWrites != nil {
		u.stopWrites(nil)
		u.writes.Wait()
	}
	u.burst.giveBack(u.up.Limits.Buffers)
	u.DropIntake()
	if !u.own {
		u.DropBudget()
	}
	switch unused := u.returnedBytes + u.repeatedBytes; {
	case u.own:
	case !u.succeeded && (u.began || !u.small):
		u.lease.Waste(uint64(u.writtenBytes + unused))
	case unused > smallRequestBytes:
		u.lease.Waste(uint64(unused))
	}
	for _, l := range u.earlier {
		l.Release()
	}
	u.lease.Release()
}

// Reuse gives the memory of a closed upload to a later one. Nothing may point to it or its blocks any more.
func (u *Upload) Reuse() {
	up := u.up
	*u = Upload{}
	up.closed.Put(u)
}

// newPace is for one large block, on its way in or out. At full speed it would take all of a small gateway's cores for a second.
// The rate must stay above 16 MiB/s, or its stores would seem to lag.
func (up *Uploader) newPace() *background.Pace {
	const fewCores, bytesPerSecondPerCore = 2, 24 << 20
	if up.Cores == 0 || up.Cores > fewCores {
		return nil
	}
	return &background.Pace{BytesPerSecond: up.Cores * bytesPerSecondPerCore, Needed: up.Busy}
}
