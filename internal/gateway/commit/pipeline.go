// Package commit takes every write of a gateway to its namespace's log. This file follows a publish, which is
// a door's calls of Begin, Add for each change, Commit and Close.
//
// # Stages
//
//  1. Bind. Begin finds the namespace that the name means, and refuses the publish if that has too long a queue. Add
//     resolves the refs that a change reads from (package bind).
//  2. Store or verify. Add cuts a put's bytes into blocks, which go to the stores in packs while more are being read
//     (package upload). Bytes that a change only names, as a copy does, are stored already: Commit has the
//     stores verify them (confirm.go, guess.go).
//  3. Batch. A small publish has stored nothing yet. On a busy gateway it waits a few milliseconds, and shares a pack and
//     a log entry with others of its namespace (batch.go, entry.go), as a small write to a transaction or a branch does too. Any other
//     publish, and any second attempt, has an entry to itself.
//  4. Propose. The changes, the new packs and the request's ID go to the leader as one command (metadata/route). The leader
//     admits and stamps it (metadata/host), and each replica applies it (metadata/namespace): first the ID's earlier
//     outcome, then the idempotency key, the conditions and the gate. If that does not decide the request, remedy
//     removes the cause, and the publish goes back to stage 3.
//  5. Reply. The client gets the log's outcome, or an error that says truly whether anything may have been applied.
//
// A lease is a namespace's leave to write so many bytes of packs. The gate is the log's check of a new pack: its lease must
// be open, and its shards must lie on nodes that still count. A piece is as much of a publish as one entry carries, and is
// usually all of it.
//
// Some publishes take a longer way. One that has several pieces, or more bytes than the stores can verify while its client
// waits, is staged in an implicit transaction and committed as that (pieces.go). One whose source changes between stages
// 2 and 4 is verified again (source_changed.go). A write without bytes, such as a snapshot, enters at decide (request.go).
//
// # Invariants
//
// The rules are those of docs/architecture.md.
//
//   - Only the log decides. Nothing of a publish is visible until the log has committed it, and then all of it is.
//   - No command names a new pack before every shard of that pack has its receipt (rule 2).
//   - A commit rests on what the stores have said since it was asked for. Each answer has its own time, and if the oldest has
//     aged, behind another store or for want of a leader, they are asked again (rule 3). A new pack that any of
//     its stores then fails to confirm is written again. If they do not confirm the bytes that it
//     reuses, it is still proposed, marked as unconfirmed, so that the log can give a repeated request its first answer.
//   - Every attempt has the request's ID, so the log applies it at most once. After an attempt that may have reached the
//     log, only an error that the log has recorded may say that nothing was applied (rule 9).
//   - A publish has memory before it takes a byte, and its lease's budget before it writes one. It takes memory in the
//     order of admit.Limits, so publishes cannot deadlock.
//   - The gateway erases nothing, and keeps nothing that must last. What a failed publish has stored is garbage once its
//     lease ends.
package commit

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// changeOverheadBytes is about what a change costs in memory beyond its encoding.
	changeOverheadBytes = 256
	// Most publishes have no more than usualChanges.
	usualChanges = 4
	// A refusal by the gate usually means that the gateway's map or the leader's is a moment behind.
	maxRewrites = 4
	gatePause   = 50 * time.Millisecond
)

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
// A commit that outgrows one log entry is staged, piece by piece, in an implicit transaction.
type Publish struct {
	pl        *Pipeline
	ctx       context.Context
	uploading context.Context
	ns        *clusterpb.Namespace
	ticket    admit.Ticket
	to        Destination
	branchID  uint64
	mostBytes int64

	// The piece that has not yet gone to the log.
	changes     []*pb.Change
	blocks      int
	changeBytes int64
	// unconfirmed says why the stores do not verify what it reuses.
	unconfirmed  *errs.Error
	verifiedRefs verifiedRefs
	readings     []joined
	asked        moment
	// stillAsking is the reading whose last question has outlasted this attempt.
	stillAsking *reading
	// triesLeft is how often it may yet verify its sources again, if others overtake it.
	triesLeft int
	// gathered is set while its bytes are in no pack, so that it may share one.
	gathered bool
	// fresh is set while its receipts are all newer than its last byte, and so need no confirming.
	fresh bool
	// heard is the time of the oldest answer for its new packs.
	heard time.Time
	// ahead are the packs of a write to a branch that have gone to the log before it. It rests on those too.
	ahead []*blockpb.Pack

	// lastSource is the ref that a source last gave, and what the log is given for it.
	lastSource struct{ given, logged string }
	// sourceVersions has what each date has named, and under "" the head. unresolved is set if one named nothing.
	sourceVersions map[string]*sourceBase
	unresolved     *errs.Error
	// sourceHolds keep the versions that such refs have named from expiring.
	sourceHolds map[string]*bind.Held

	upload   *upload.Upload // nil until the first put
	implicit *bind.Held     // nil until it is needed
	clock    *clock         // likewise
	rerun    *rerun         // nil unless LookUp has found its key
	repeat   repeat
	// written are its files, for the healing of lost ones.
	written []Written
	// leave stops renewing the client's transaction, and the upload that it completes.
	leave func()

	// A small publish needs no memory but this.
	room struct {
		request       request
		options       varvepb.CommitOptions
		piece         pb.Commit
		member        member
		list          [usualChanges]*pb.Change
		changes       [usualChanges]pb.Change
		metadata      [2 * usualChanges]string
		written       [usualChanges]Written
		added, listed int
	}
}

// Stage 1: bind.

// Begin starts a publish whose files hold at most mostBytes in all.
func (pl *Pipeline) Begin(ctx context.Context, to Destination, mostBytes int64) (*Publish, error) {
	if to.Protection != "" {
		if err := block.CheckProtection(to.Protection); err != nil {
			return nil, err
		}
	}
	if to.Transaction != "" && !names.MayTakeWrites(to.Transaction) {
		return nil, errs.New(errs.Invalid, "%.80q cannot be written to: only the newest version, a branch and an open transaction can", to.Transaction)
	}
	ns, err := pl.namespaces.Lookup(ctx, to.Namespace)
	if err != nil {
		return nil, err
	}
	ticket, err := pl.limits.Admit(admit.FlowOf(ctx, ns), admit.Commit)
	if err != nil {
		return nil, err
	}
	p, reused := pl.released.Get().(*Publish)
	if !reused {
		p = new(Publish)
	}
	p.pl, p.ctx, p.uploading, p.ns, p.ticket, p.to, p.mostBytes, p.leave = pl, ctx, ctx, ns, ticket, to, mostBytes, func() {}
	p.changes = p.room.list[:0]
	if to.Transaction != "" {
		p.branchID, err = pl.namespaces.BranchMeant(ctx, ns, to.Transaction, mostBytes)
		if err != nil {
			return nil, err
		}
		// No more bytes are taken for a transaction that has ended.
		uploading, refuse := context.WithCancelCause(ctx)
		stop := pl.namespaces.KeepAlive(ctx, ns, to.Transaction, refuse)
		p.uploading, p.leave = uploading, func() { stop(); refuse(nil) }
	}
	return p, nil
}

// Add takes a change over, and may alter it. For a put it reads the content to its end; for any other change content is nil.
func (p *Publish) Add(change *varvepb.Change, content upload.Content) error {
	added := p.newChange()
	added.Change, added.IfEtag = change, change.GetIfEtag()
	if added.IfEtag != "" || change.GetIfSeen() != nil {
		seenAbsent := added.IfEtag == "" && requests.ClaimsAbsence(change)
		seenMove := added.IfEtag == "" && change.GetCopy().GetMove()
		ofOneFile := change.GetPut() != nil || (seenMove || seenAbsent || change.GetDelete() != nil && !change.GetDelete().MissingOk) && !change.Recursive
		if !ofOneFile || p.to.Transaction == "" {
			return errs.New(errs.Invalid, "if_etag and if_seen are for a put or delete of one file in a transaction or a branch; give %q an if_version", change.Path)
		}
		change.IfEtag = "" // The log has its own field.
	}
	if put := change.GetPut(); len(put.GetS3Headers()) > 0 {
		var err error
		added.Object, err = objectWith(change.Path, put.S3Headers)
		if err != nil {
			return err
		}
		put.S3Headers = nil
	}
	namespace.ListMetadata(added, p.room.metadata[p.room.listed:p.room.listed])
	p.room.listed = min(p.room.listed+len(added.Metadata), len(p.room.metadata))
	return p.AddLogged(added, content)
}

func (p *Publish) newChange() *pb.Change {
	if p.room.added == usualChanges {
		return &pb.Change{}
	}
	p.room.added++
	return &p.room.changes[p.room.added-1]
}

// Stage 2: store the bytes as they come.

// AddLogged is Add for a change as the log takes it. A put that reuses blocks has no content. The change's Object
// may be filled in until the next call, since it tells of the content.
func (p *Publish) AddLogged(added *pb.Change, content upload.Content) (err error) {
	if from := added.GetChange().GetCopy(); from != nil {
		err = p.resolveSource(added, &from.FromRef)
	} else if from := added.GetChange().GetRestore(); from != nil {
		err = p.resolveSource(added, &from.FromRef)
	}
	if err != nil {
		return err
	}
	if err := namespace.CheckLogged(added); err != nil {
		return err
	}
	if p.rerun != nil {
		return p.rerun.add(added, content)
	}
	if err := p.makeRoom(int64(added.SizeVT()) + changeOverheadBytes); err != nil {
		return err
	}
	p.changes = append(p.changes, added)
	if added.Completes {
		// The stores may take longer to read its parts back than an upload may idle.
		stop, leave := p.pl.namespaces.KeepAlive(p.ctx, p.ns, added.Object.GetUpload(), func(error) {}), p.leave
		p.leave = func() { stop(); leave() }
	}
	change := added.Change
	if change.GetPut() == nil || added.Reuse != pb.Reuse_REUSE_HINT {
		p.countBlocks(added)
		return nil
	}
	added.Blocks, err = p.storeFile(change, content)
	if change.IfVersion != nil && *change.IfVersion == 0 && p.upload != nil {
		p.upload.NoteNewPath(added.Blocks)
	}
	p.countBlocks(added)
	return err
}

// Commit has the namespace's log decide. It ends stage 2, by verifying what the publish reuses, and runs the other three.
func (p *Publish) Commit(options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	w := admit.Write{Began: time.Now(), Namespace: p.ns, ID: options.GetRequestId()}
	turn := p.ticket.Await()
	p.pl.noteSince(stages.WriteAdmit, w.Began, 1)
	outcome, err := p.commit(options, &w)
	err = p.repeat.explain(err)
	turn.End(err)
	if err != nil && errs.From(err, "").InProgress {
		p.readings = nil // They are left for the next attempt.
	}
	err = p.pl.records.NoteWrite(p.ctx, w, outcome, err)
	if err == nil {
		p.tellWritten(outcome)
	}
	return outcome, err
}

func (p *Publish) commit(options *varvepb.CommitOptions, w *admit.Write) (*varvepb.Outcome, error) {
	if err := namespace.CheckOptions(options); err != nil {
		return nil, err
	}
	if err := p.pl.namespaces.CheckLabels(options.GetLabels()); err != nil {
		return nil, err
	}
	r := &p.room.request
	if err := r.begin(p.ctx, p.pl, p.ns, options.GetRequestId()); err != nil {
		return nil, err
	}
	r.writeName = options.GetWriteName()
	if len(r.writeName) != 0 && len(r.writeName) != requests.NonceBytes {
		return nil, errs.New(errs.Invalid, "a write's name needs %d bytes", requests.NonceBytes)
	}
	w.ID, options = r.id, logIn(&p.room.options, p.ticket.Flow.Key, options)
	options.ByAdmin = p.to.Transaction == "" && p.pl.byAdmin(p.ctx, p.ns.Name)
	options.CommitterMark = admit.MarkOf(p.ctx, p.ns.Name)
	if p.rerun != nil {
		return p.rerun.answer(options)
	}
	needsImplicit := p.implicit != nil || p.to.Transaction == "" && (p.blocks > pieceBlocks || p.upload != nil && p.upload.WrittenBytes() > readBackUploadBytes)
	began := time.Now()
	unread, err := p.confirmPiece(r, needsImplicit)
	if len(p.verifiedRefs.references) > 0 {
		p.pl.noteSince(stages.WriteVerify, began, 1)
	}
	if err != nil {
		return nil, r.doubt.Explain(err)
	}
	return p.commitConfirmed(r, options, needsImplicit || unread && p.to.Transaction == "")
}

// commitConfirmed follows the stores' answer about what the last piece reuses.
func (p *Publish) commitConfirmed(r *request, options *varvepb.CommitOptions, needsImplicit bool) (*varvepb.Outcome, error) {
	piece := p.describePiece(&p.room.piece)
	piece.Call, piece.Attempt, piece.Awaited = p.to.Call, p.to.Attempt, p.to.Transaction != ""
	p.gathered = !needsImplicit && p.small()
	if !p.gathered {
		if !needsImplicit && p.smallButForItsBlocks() {
			time.Sleep(p.pl.batches.untilNextBatch())
		}
		if err := p.storeRest(piece); err != nil {
			return nil, r.doubt.Explain(err)
		}
	}
	if needsImplicit {
		return p.commitAsImplicit(piece, r, options)
	}
	piece.Options, piece.CopiesHead, piece.CopiesWritten = options, p.asked.copiesHead, p.asked.copiesWritten
	piece.Unconfirmed, piece.RangesRead = cmp.Or(piece.Unconfirmed, p.unresolved), p.asked.rangesRead
	if p.gathered && p.upload == nil && p.to.Transaction == "" {
		p.triesLeft = maxTriedAgain
	}
	result, err := p.send(piece, r)
	switch {
	case err != nil:
	case result.SourceChanged && p.to.Transaction != "":
		result, err = p.sendAfterSourceChanged(piece, r)
	case result.SourceChanged || result.TooLarge:
		return p.commitAsImplicit(piece, r, options)
	}
	return r.conclude(p.ctx, result, err)
}

func (p *Publish) describePiece(piece *pb.Commit) *pb.Commit {
	piece.Changes, piece.Protection, piece.Transaction, piece.Unconfirmed = p.changes, p.to.Protection, p.to.Transaction, p.unconfirmed
	piece.AskedHead, piece.AskedStamp, piece.BranchId = p.asked.head, p.asked.stamp, p.branchID
	return piece
}

// store gives a piece packs of its own, and waits for every shard's receipt. The next piece may then begin.
func (p *Publish) store(piece *pb.Commit) (err error) {
	if p.upload != nil && p.repeat.noRoom == nil {
		began := time.Now()
		piece.Packs, err = p.upload.Flush()
		p.pl.noteSince(stages.WriteStore, began, 1)
		p.fresh, p.heard, err = p.upload.Fresh(), p.upload.Heard(), p.repeat.unlessNoRoom(err)
	}
	p.pl.limits.Changes.Give(p.ticket.Flow, p.changeBytes)
	p.changes, p.blocks, p.changeBytes, p.unconfirmed, p.gathered = nil, 0, 0, nil, false
	return err
}

// storeRest is store for the last piece.
func (p *Publish) storeRest(piece *pb.Commit) error {
	if p.upload != nil {
		defer p.upload.DropIntake()
	}
	return p.store(piece)
}

// Stages 3 and 4: batch and propose.

// small reports whether the publish may share an entry: it has a few files, none of whose bytes has left yet.
func (p *Publish) small() bool {
	return (p.to.Transaction == "" || p.plainWrite()) && p.asked.head == nil && p.unresolved == nil && p.unconfirmed == nil &&
		len(p.changes) <= maxMemberChanges && p.blocks <= maxMemberChanges &&
		!slices.ContainsFunc(p.changes, func(c *pb.Change) bool { return c.Change.Recursive }) &&
		(p.upload == nil || !p.upload.Began() && p.upload.GatheredBytes() <= maxMemberBytes)
}

// plainWrite reports whether a write to a transaction or a branch only puts and deletes files, under the lease that others share. Before
// level 3 the log would not count its bytes as staged.
func (p *Publish) plainWrite() bool {
	reuses := func(c *pb.Change) bool {
		return c.Reuse != pb.Reuse_REUSE_HINT || c.Change.GetPut() == nil && c.Change.GetDelete() == nil
	}
	return !p.to.Hold && !slices.ContainsFunc(p.changes, reuses) && (p.upload == nil || p.upload.SharesLease()) && p.pl.namespaces.HasLevel(level.Three)
}

// smallButForItsBlocks reports whether the publish has few bytes, though they have packs of their own. Those leave with the next
// batch's, and so share its syncs in the stores, and as a rule in the log (journal 250).
func (p *Publish) smallButForItsBlocks() bool {
	return p.to.Transaction == "" && p.upload != nil && p.upload.Began() && p.upload.WrittenBytes() <= maxMemberBytes
}

// send makes attempts at a piece until the log has decided it, or nothing is left to remedy.
func (p *Publish) send(piece *pb.Commit, r *request) (*pb.Result, error) {
	for rewrites := 0; ; {
		result, err := p.attempt(piece, r, rewrites)
		if outcome := result.GetOutcome(); err != nil || outcome != nil {
			if p.upload != nil && outcome != nil && !outcome.Replayed && p.repeat.noRoom == nil {
				p.upload.Succeeded()
			}
			return result, err
		}
		if again, err := p.remedy(piece, r, result, rewrites); !again || err != nil {
			return result, err
		}
		rewrites += min(1, len(result.GetRefusals()))
	}
}

// attempt puts the piece into one entry. It has no result if the log has not tried it there.
func (p *Publish) attempt(piece *pb.Commit, r *request, rewrites int) (*pb.Result, error) {
	if p.gathered {
		return p.shareEntry(piece, r)
	}
	if piece.Transaction != "" {
		if err := p.sendPacksAhead(piece); err != nil {
			return nil, err
		}
	}
	if p.to.Hold {
		piece.Changes = nil
	}
	if refused := p.confirmUploads(piece.Packs, rewrites > 0); refused != nil {
		return refused, nil
	}
	written := &uploads{entering: piece.Packs, ahead: p.ahead}
	r.evidence = nil
	if p.implicit == nil && !p.staging() && piece.Unconfirmed == nil {
		r.evidence = p.evidence(piece, written, r)
	}
	began := time.Now()
	result, err := r.propose(p.ctx, &pb.Command{Op: &pb.Command_Commit{Commit: piece}})
	p.pl.noteSince(stages.WriteLog, began, 1)
	if len(written.unconfirmed) > 0 {
		return refusalOf(piece.Packs, written.unconfirmed), nil
	}
	if r.evidence.Failed() && p.stillAsking != nil {
		err = p.errStillReading(r, p.stillAsking)
	}
	return result, err
}

// shareEntry has the next batch store the piece's bytes and propose it.
func (p *Publish) shareEntry(piece *pb.Commit, r *request) (*pb.Result, error) {
	m := &p.room.member
	m.ns, m.piece, m.verifiedRefs = p.ns, piece, p.verifiedRefs
	if p.upload != nil && p.upload.GatheredBytes() > 0 {
		m.upload = p.upload
	}
	p.pl.batches.commit(m, r.id)
	prefetch.Object(p) // It has slept for a beat.
	prefetch.Object(m.upload)
	r.doubt = r.doubt || m.doubt || route.Doubt(m.result.GetError().GetCode() == errs.Unknown && m.result.Error.InProgress)
	if m.doubted {
		return nil, p.findDoubted(piece)
	}
	// A leader that is short of room refuses a whole batch for one commit that adds a file, and would take a deletion by itself.
	if errs.Is(m.err, errs.Full) && !slices.ContainsFunc(piece.Changes, func(c *pb.Change) bool { return c.Change.GetDelete() == nil }) {
		return nil, nil
	}
	return m.result, m.err
}

// remedy follows an attempt that has made no version, and reports whether there is to be another.
func (p *Publish) remedy(piece *pb.Commit, r *request, result *pb.Result, rewrites int) (again bool, _ error) {
	if refusal := result.GetError(); refusal.GetSettled() || refusal.GetStaleRequest() {
		return false, nil
	}
	// It may have met its neighbours' trouble, such as a shared pack that the gate has turned away.
	again = p.gathered
	if again {
		if err := p.storeRest(piece); err != nil {
			return false, err
		}
	}
	switch {
	case result.GetSourceChanged() && p.triesLeft > 0:
		return true, p.verifyAgain(piece, r, result.Sources)
	case result.GetSourceChanged():
		return false, nil
	case len(result.GetRefusals()) > 0 && rewrites < maxRewrites:
		time.Sleep(time.Duration(rewrites) * gatePause)
		return true, p.upload.Rewrite(piece.Packs, result.Refusals)
	}
	return again, nil
}

// propose sends a command, and again for as long as the namespace says that it is at work.
func (r *request) propose(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	command.Request = r.id
	for poll := bind.NewPoll(r.askable); ; {
		result, err := r.pl.leases.ProposeOn(ctx, r.ns, command, r.evidence, &r.doubt)
		if err != nil || !result.Error.GetInProgress() {
			return result, err
		}
		if commit := command.GetCommit(); commit != nil && result.SeekFrom > commit.SeekFrom {
			commit.SeekFrom, commit.SeekVersion = result.SeekFrom, cmp.Or(commit.SeekVersion, &result.SeekVersion)
			continue
		}
		if result.Error.Code == errs.Unknown {
			r.doubt, r.evidence = true, nil // The log has the commit, and asks the stores itself.
		}
		heldTooLong := result.HeldLong && poll.Lasted() > r.pl.longestSilence
		if heldTooLong || !poll.Again(ctx) {
			return result, nil
		}
	}
}

// Stage 5: reply.

// conclude turns the last attempt into the request's true answer.
func (r *request) conclude(ctx context.Context, result *pb.Result, err error) (*varvepb.Outcome, error) {
	if err == nil && result.Error == nil {
		r.mayHaveLosses = result.MayHaveLosses
		return result.Outcome, nil
	}
	if err == nil {
		err = r.pl.namespaces.CheckSuccessor(ctx, r.ns, explainUsedKey(result.Error))
	}
	return nil, r.doubt.Explain(err)
}

// Close gives back what the publish holds. Unless it was committed, nothing of it is ever visible.
func (p *Publish) Close() {
	if p.upload != nil {
		p.upload.Close()
	}
	if p.implicit != nil {
		p.implicit.Release()
	}
	for _, r := range p.readings {
		p.pl.readings.end(r.reading)
	}
	releaseAll(p.sourceHolds)
	p.leave()
	p.pl.limits.Changes.Give(p.ticket.Flow, p.changeBytes)
}

// Release is Close for a caller that is done with the outcome too, and has given Stalled to nobody. If the publish has got no further
// than its batch, nothing else can still point to it, and its memory serves another.
func (p *Publish) Release() {
	p.Close()
	if !p.gathered {
		return
	}
	if p.upload != nil {
		p.upload.Reuse()
	}
	pl := p.pl
	*p = Publish{}
	pl.released.Put(p)
}
