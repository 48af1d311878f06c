package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// UnknownSize stands for the size of a publish that its sender does not know.
const UnknownSize = -1

const (
	// One entry carries about this much. Its changes are bounded by namespace.MaxPieceChanges.
	pieceBlocks      = 2000
	pieceChangeBytes = 2 << 20
	// A write to a client's transaction cannot be cut into pieces, and may be this large.
	maxChangeBytes = 6 << 20
	// changeOverheadBytes is about what a change costs in memory beyond its encoding.
	changeOverheadBytes = 256
	// A refusal by the gate usually means that the gateway's map or the leader's is a moment behind.
	maxGateRounds = 5
	gatePause     = 50 * time.Millisecond
)

// Content is the bytes of a file, less any blocks that the namespace is thought to have.
type Content interface {
	// Read returns io.EOF at the file's end, and before each block that is left out.
	io.Reader
	// Skipped, after io.EOF, returns that block, or nil at the end.
	Skipped() *blockpb.Block
}

// Whole is the Content of a file with no block left out.
type Whole struct{ io.Reader }

// Skipped is always nil.
func (Whole) Skipped() *blockpb.Block { return nil }

// Destination says where a publish goes.
type Destination struct {
	Namespace string
	// Transaction, if set, takes the changes in place of a commit.
	Transaction string
	// Protection is empty for the namespace's own.
	Protection string
	// Hold drops the changes, and has the transaction keep their blocks for a later publish to name.
	Hold bool
	// Call, if set, is the same in every attempt at one write, which is then applied once.
	Call []byte
	// Attempt says more of this one. It may be filled in until the commit.
	Attempt *pb.Attempt
}

// Publish is one commit in the making: its changes are added, its bytes go to the stores as they
// come, and Commit makes them visible at once. It is for one goroutine, and must be closed.
//
// A commit that outgrows one log entry is spilled, piece by piece, into a transaction of the gateway's own.
type Publish struct {
	g         *Gateway
	ctx       context.Context
	uploading context.Context
	ns        *clusterpb.Namespace
	flow      admission.Flow
	to        Destination
	mostBytes int64

	// The piece that has not yet gone to the log.
	changes     []*pb.Change
	blocks      int
	changeBytes int64
	// unconfirmed says why the stores do not vouch for what it reuses.
	unconfirmed *errs.Error
	grounds     grounds
	readings    []*reading
	asked       moment
	// fresh is set while its receipts are all newer than its last byte, and so need no confirming.
	fresh bool

	// lastSource is the ref that a source last gave, and what the log is given for it.
	lastSource struct{ given, logged string }

	upload *upload // nil until the first put
	spill  *held   // nil until it is needed
	clock  *clock  // likewise
	// leave stops renewing the client's transaction, and the upload that it completes.
	leave func()
}

// Begin starts a publish whose files hold at most mostBytes in all.
func (g *Gateway) Begin(ctx context.Context, to Destination, mostBytes int64) (*Publish, error) {
	if to.Protection != "" {
		if err := block.CheckProtection(to.Protection); err != nil {
			return nil, err
		}
	}
	if to.Transaction != "" && !names.MayTakeWrites(to.Transaction) {
		return nil, errs.New(errs.Invalid, "%.80q cannot be written to: only the newest version, a branch and an open transaction can", to.Transaction)
	}
	ns, err := g.lookup(ctx, to.Namespace)
	if err != nil {
		return nil, err
	}
	flow := flowOf(ctx, ns)
	if err := g.commits.Check(flow); err != nil {
		return nil, err
	}
	p := &Publish{g: g, ctx: ctx, uploading: ctx, ns: ns, flow: flow, to: to, mostBytes: mostBytes, leave: func() {}}
	if to.Transaction != "" {
		// No more bytes are taken for a transaction that has ended.
		uploading, refuse := context.WithCancelCause(ctx)
		stop := g.keepAlive(ctx, ns, to.Transaction, refuse)
		p.uploading, p.leave = uploading, func() { stop(); refuse(nil) }
	}
	return p, nil
}

// Add adds a change. For a put it reads the content to its end; for any other change content is nil.
func (p *Publish) Add(change *varvepb.Change, content Content) error {
	added := &pb.Change{Change: change, IfEtag: change.GetIfEtag()}
	if added.IfEtag != "" || change.GetIfSeen() != nil {
		ofOneFile := change.GetPut() != nil || change.GetDelete() != nil && !change.GetDelete().MissingOk && !change.Recursive
		if !ofOneFile || p.to.Transaction == "" {
			return errs.New(errs.Invalid, "if_etag and if_seen are for a put or delete of one file in a transaction or a branch; give %q an if_version", change.Path)
		}
		change.IfEtag = "" // The log has its own field.
	}
	if put := change.GetPut(); len(put.GetS3Headers()) > 0 {
		var err error
		if added.Object, err = objectWith(change.Path, put.S3Headers); err != nil {
			return err
		}
		put.S3Headers = nil
	}
	return p.AddLogged(added, content)
}

// AddLogged is Add for a change as the log takes it. A put that reuses blocks has no content. The change's Object
// may be filled in until the next call, since it tells of the content.
func (p *Publish) AddLogged(added *pb.Change, content Content) (err error) {
	if from := added.GetChange().GetCopy(); from != nil {
		err = p.unbindSource(added, &from.FromRef)
	} else if from := added.GetChange().GetRestore(); from != nil {
		err = p.unbindSource(added, &from.FromRef)
	}
	if err != nil {
		return err
	}
	if err := namespace.CheckLogged(added); err != nil {
		return err
	}
	if err := p.makeRoom(int64(added.SizeVT()) + changeOverheadBytes); err != nil {
		return err
	}
	p.changes = append(p.changes, added)
	if added.Completes {
		// The stores may take longer to read its parts back than an upload may idle.
		stop, leave := p.g.keepAlive(p.ctx, p.ns, added.Object.GetUpload(), func(error) {}), p.leave
		p.leave = func() { stop(); leave() }
	}
	change := added.Change
	if change.GetPut() == nil || added.Reuse != pb.Reuse_REUSE_HINT {
		p.blocks += len(added.Blocks)
		return nil
	}
	if p.upload == nil {
		if p.upload, err = p.g.beginUpload(p.uploading, p.ns, p.to, p.mostBytes); err != nil {
			return p.g.checkSuccessor(p.ctx, p.ns, err)
		}
	}
	added.Blocks, err = p.upload.file(change.Path, change.GetPut().Size, content)
	p.blocks += len(added.Blocks)
	return err
}

// makeRoom admits one more change, after spilling the piece if that is full.
func (p *Publish) makeRoom(bytes int64) error {
	full := len(p.changes) == namespace.MaxPieceChanges
	if p.to.Transaction != "" {
		if full || p.changeBytes > maxChangeBytes || p.blocks > namespace.MaxFileBlocks {
			return errs.New(errs.Invalid, "one write to a transaction holds at most %d changes, about %d blocks, and %d MiB of names and metadata; split it",
				namespace.MaxPieceChanges, namespace.MaxFileBlocks, maxChangeBytes>>20)
		}
	} else if full || p.changeBytes > pieceChangeBytes || p.blocks > pieceBlocks {
		if err := p.spillPiece(); err != nil {
			return err
		}
	}
	if err := p.g.changes.Take(p.ctx, p.flow, bytes, 0); err != nil {
		return err
	}
	p.changeBytes += bytes
	return nil
}

// takePiece waits for every shard's receipt, and returns the piece as a command's.
func (p *Publish) takePiece() (piece *pb.Commit, err error) {
	piece = &pb.Commit{Changes: p.changes, Protection: p.to.Protection, Transaction: p.to.Transaction, Unconfirmed: p.unconfirmed}
	piece.AskedHead, piece.AskedStamp = p.asked.head, p.asked.stamp
	if p.upload != nil {
		p.fresh, p.upload.skipped = !p.upload.began, nil
		piece.Packs, err = p.upload.flush()
	}
	p.g.changes.Give(p.flow, p.changeBytes)
	p.changes, p.blocks, p.changeBytes, p.unconfirmed = nil, 0, 0, nil
	return piece, err
}

// Commit has the namespace's log decide.
func (p *Publish) Commit(options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	w := write{began: time.Now(), ns: p.ns, id: options.GetRequestId()}
	work := p.g.commits.Begin(p.flow)
	outcome, err := p.commit(options, &w)
	if work.End(served(err)); errs.Is(err, errs.Overloaded) && errs.From(err, "").InProgress {
		p.readings = nil // They are left for the next attempt.
	}
	return outcome, p.g.records.write(p.ctx, w, outcome, err)
}

func (p *Publish) commit(options *varvepb.CommitOptions, w *write) (*varvepb.Outcome, error) {
	if err := namespace.CheckOptions(options); err != nil {
		return nil, err
	}
	r, err := p.g.newRequest(p.ctx, p.ns, options.GetRequestId())
	if err != nil {
		return nil, err
	}
	if r.writeName = options.GetWriteName(); len(r.writeName) != 0 && len(r.writeName) != namespace.NonceBytes {
		return nil, errs.New(errs.Invalid, "a write's name needs %d bytes", namespace.NonceBytes)
	}
	w.id, options = r.id, logged(p.ctx, options)
	spills := p.spill != nil || p.to.Transaction == "" && (p.blocks > pieceBlocks || p.upload != nil && p.upload.writtenBytes > readBackUploadBytes)
	unread, err := p.confirmPiece(r, spills)
	if err != nil {
		return nil, err
	}
	spills = spills || unread && p.to.Transaction == ""
	if !spills && p.small() && p.unconfirmed == nil {
		if result, err := p.commitInBatch(r, options); result != nil || err != nil {
			return r.conclude(p.ctx, result, err)
		}
	}
	return p.commitConfirmed(r, options, spills)
}

// commitConfirmed follows the stores' answer about what the last piece reuses.
func (p *Publish) commitConfirmed(r *request, options *varvepb.CommitOptions, spills bool) (*varvepb.Outcome, error) {
	piece, err := p.takePiece()
	if err != nil {
		return nil, r.doubt.Explain(err)
	}
	piece.Call, piece.Attempt, piece.Awaited = p.to.Call, p.to.Attempt, p.to.Transaction != ""
	if p.upload != nil {
		p.upload.dropIntake()
	}
	if !spills {
		piece.Options, piece.CopiesHead, piece.CopiesWritten = options, p.asked.copiesHead, p.asked.copiesWritten
		result, err := p.send(piece, r)
		if result.GetOvertaken() && (p.to.Transaction != "" || !maySpill(piece.Changes)) {
			result, err = p.sendOvertaken(piece, r)
		}
		if err != nil || !result.TooLarge && (!result.Overtaken || p.to.Transaction != "") {
			return r.conclude(p.ctx, result, err)
		}
		piece.Options = nil
	}
	if err := p.stage(piece); err != nil {
		return nil, r.doubt.Explain(err)
	}
	commit := &pb.CommitTransaction{Transaction: p.spill.ref, Options: options}
	if err := r.confirmTransaction(p.ctx, commit); err != nil {
		return nil, r.doubt.Explain(err)
	}
	// From here on the log sees the spill through, or ends it. If the log never hears of the commit, it expires.
	p.spill.leave()
	return r.decide(p.ctx, &pb.Command{Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
}

// send proposes a piece until its packs have passed the gate, or cannot.
func (p *Publish) send(piece *pb.Commit, r *request) (*pb.Result, error) {
	if piece.Transaction != "" {
		if err := p.sendPacksAhead(piece); err != nil {
			return nil, err
		}
	}
	if p.to.Hold {
		piece.Changes = nil
	}
	for round := 1; ; round++ {
		result, err := p.confirmUploads(piece.Packs), error(nil)
		if result == nil {
			if r.evidence = nil; p.spill == nil && !p.staging() && piece.Unconfirmed == nil {
				r.evidence = p.g.evidence(p.ns, piece.Packs, p.grounds)
			}
			result, err = r.propose(p.ctx, &pb.Command{Op: &pb.Command_Commit{Commit: piece}})
		}
		if err != nil || len(result.Refusals) == 0 || round == maxGateRounds {
			return result, err
		}
		time.Sleep(time.Duration(round-1) * gatePause)
		if err := p.upload.rewrite(piece.Packs, result.Refusals); err != nil {
			return nil, err
		}
	}
}

// sendPacksAhead has the transaction hold the blocks of a very large file's packs, a piece at a time.
func (p *Publish) sendPacksAhead(piece *pb.Commit) error {
	const packsPerPiece = pieceBlocks / 2
	for len(piece.Changes) > 0 && len(piece.Packs) > packsPerPiece {
		ahead := &pb.Commit{Packs: piece.Packs[:packsPerPiece], Protection: piece.Protection, Transaction: piece.Transaction}
		if err := p.sendOwn(ahead); err != nil {
			return err
		}
		piece.Packs = piece.Packs[packsPerPiece:]
	}
	return nil
}

// sendOwn sends a piece under a request of the gateway's own, whose fate is nothing that the client can see.
func (p *Publish) sendOwn(piece *pb.Commit) (err error) {
	if p.clock == nil {
		if p.clock, err = p.g.readClock(p.ctx, p.ns); err != nil {
			return err
		}
	}
	result, err := p.send(piece, &request{g: p.g, ns: p.ns, id: p.clock.mint()})
	if err == nil && result.Error != nil {
		err = result.Error
	}
	return ownFailure(err)
}

// ownFailure turns the failure of a gateway's own request into one of the client's attempt, which it
// neither settles nor leaves in doubt.
func ownFailure(err error) error {
	e, ok := errors.AsType[*errs.Error](err)
	switch {
	case !ok:
		return err
	case e.Code == errs.Unknown:
		return errs.New(errs.Unavailable, "a piece of the commit got no answer; nothing was applied")
	}
	e.Settled = false
	return e
}

func (p *Publish) spillPiece() error {
	if _, err := p.confirmPiece(nil, true); err != nil {
		return err
	}
	piece, err := p.takePiece()
	if err != nil {
		return err
	}
	return p.stage(piece)
}

func (p *Publish) stage(piece *pb.Commit) (err error) {
	if p.spill == nil {
		if p.spill, err = p.g.hold(p.ctx, p.ns, pb.Transaction_KIND_SPILL, ""); err != nil {
			return err
		}
	}
	if piece.Transaction, piece.CopiesHead = p.spill.ref, nil; slices.ContainsFunc(piece.Changes, namespace.CopiesInPlace) {
		piece.CopiesHead = new(uint64) // A spill knows when the stores were asked.
	}
	if err = p.sendOwn(piece); errs.Is(err, errs.NotFound) && !errs.From(err, "").StaleRequest {
		return errs.New(errs.Unavailable, "the commit's pieces were let go before it was complete; nothing was applied")
	}
	return err
}

// Close gives back what the publish holds. Unless it was committed, nothing of it is ever visible.
func (p *Publish) Close() {
	if p.upload != nil {
		p.upload.close()
	}
	if p.spill != nil {
		p.spill.release()
	}
	for _, r := range p.readings {
		p.g.readings.end(r)
	}
	p.leave()
	p.g.changes.Give(p.flow, p.changeBytes)
}

// rewrite replaces the packs that the gate turned away, or that their stores did not confirm. It takes a new lease, since the old one may
// be what was wrong, and keeps the old one for the packs that passed.
func (u *upload) rewrite(packs []*blockpb.Pack, refusals []*pb.Refusal) error {
	u.lease.Retire()
	fresh, err := u.nextLease()
	if err != nil {
		return err
	}
	// What was taken of the old lease for bytes still to come is no use now.
	u.dropBudget()
	u.earlier, u.lease = append(u.earlier, u.lease), fresh
	for _, refusal := range refusals {
		old := packs[refusal.Pack]
		if err := fresh.Take(u.ctx, uint64(old.Size)); err != nil {
			return err
		}
		packs[refusal.Pack], err = u.g.packs.Rewrite(u.ctx, u.ns.Id, old, fresh.NextPack(), refusal.Scheme)
		if errs.Is(err, errs.Unavailable) && refusal.Scheme.Data > 1 && u.scheme(int(old.Blocks[0].Size)).GetData() == 1 {
			// Only an older copy of some block calls for a stripe, and too few stores are left for one. Copies can be as strong.
			packs[refusal.Pack], err = u.g.packs.Rewrite(u.ctx, u.ns.Id, old, fresh.NextPack(), &block.Scheme{Data: 1, Parity: refusal.Scheme.Parity})
		}
		if errs.Is(err, errs.Damaged) {
			// Nothing that was saved is harmed, and the sender still has the bytes.
			return errs.New(errs.Unavailable, "the upload was lost before it could be committed; nothing was applied")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
