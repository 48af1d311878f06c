package namespace

import (
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	minTransactionLifeMs = 1000
	maxTransactionLifeMs = 30 * 24 * 3600_000

	// A transaction's outcome is remembered for at least this long after it began.
	transactionOutcomeLifeMs = 24 * 3600_000

	// implicitPrefix begins no ref that a client can use, since an implicit transaction is only a part of its commit until its gateway says.
	implicitPrefix = names.ImplicitPrefix

	// A ref is 40 bits: its transaction's number, multiplied so that neighbours look unlike and a slip of
	// the hand finds none, plus the namespace's salt. These two are each other's inverses, modulo 2^40.
	refBytes      = 5
	refMask       = 1<<(8*refBytes) - 1
	refMultiplier = 0x9e3779b97f
	refInverse    = 0x4c19bc067f
)

func refEncoding() *base32.Encoding { return base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz") }

func refOf(h *pb.Header, prefix string, number uint64) string {
	bits := binary.BigEndian.AppendUint64(nil, number*refMultiplier+h.RefSalt)
	return prefix + refEncoding().EncodeToString(bits[8-refBytes:])
}

// numberOfRef tells a transaction that has left no row from one that never was, for which it is 0.
func numberOfRef(h *pb.Header, ref string) uint64 {
	_, digits, _ := strings.Cut(ref, "-")
	bits, err := refEncoding().AppendDecode(make([]byte, 8-refBytes), []byte(digits))
	if err != nil || len(bits) != 8 {
		return 0
	}
	number := (binary.BigEndian.Uint64(bits) - h.RefSalt) * refInverse & refMask
	if number > h.TransactionsBegun {
		return 0
	}
	return number
}

func (s step) begin(begin *pb.Begin) *pb.Result {
	readOnly := begin.GetKind() == pb.Transaction_KIND_READ_ONLY
	if err := s.leases.MayBegin(begin.GetHolder(), readOnly, s.Header.Level, s.Header.LoggedMs); err != nil {
		return apply.Failed(err)
	}
	switch {
	case begin.GetIdempotencyKey() != "" && s.Header.Level < level.Two:
		return apply.Failed(errLevelLags())
	case begin.GetBranch() != "":
		return s.beginBranch(begin)
	case begin.GetLifeMs() < minTransactionLifeMs || begin.LifeMs > maxTransactionLifeMs:
		return apply.Failed(errs.New(errs.Invalid, "a transaction may idle for between a second and 30 days"))
	case begin.Ref != "" && !readOnly:
		return apply.Failed(errs.New(errs.Invalid, "a transaction that writes begins at the newest version"))
	case begin.ReserveBytes > 0 && readOnly:
		return apply.Failed(errs.New(errs.Invalid, "a read-only transaction uploads nothing, and so has no size"))
	}
	firstRun := &pb.Key{}
	if s.Header.Level >= level.Two && begin.IdempotencyKey != "" && requests.FindKey(s.Rows, s.Header, begin.IdempotencyKey, firstRun) != nil {
		begin.ReserveBytes = 0 // That may have taken the room.
	}
	base, err := s.baseOf(begin, firstRun)
	folder := s.heldFolder(begin)
	if folder != nil {
		base, err = folder.Version, nil
	}
	uncapped, noRoom := s.leasing().MayReserve(begin.Holder, begin.ReserveBytes)
	err = cmp.Or(err, CheckOptions(&varvepb.CommitOptions{Author: begin.Author}), noRoom)
	if err != nil {
		return apply.Failed(err)
	}
	lifeMs, err := s.lifeOf(begin)
	if err != nil {
		return apply.Failed(err)
	}
	if refused := s.requests.RefuseFenced(begin.Turn); refused != nil {
		return refused
	} else if begin.Turn != nil {
		s.requests.Fence(begin.Turn)
	}
	if s.Header.TransactionsBegun == 0 {
		s.Header.RefSalt = begin.Salt
	}
	s.Header.TransactionsBegun++
	prefix := names.TransactionPrefix
	if begin.Kind == pb.Transaction_KIND_IMPLICIT {
		prefix = implicitPrefix
	}
	t := &pb.Transaction{
		Ref: refOf(s.Header, prefix, s.Header.TransactionsBegun), Kind: begin.Kind, Base: base, Pinned: []uint64{base},
		BeganUnixMs: s.UnixMs, Author: begin.Author, ReservedBytes: begin.ReserveBytes, ExactConditions: begin.ExactConditions, Holder: begin.Holder,
		WatchesSources: begin.WatchesSources, WaitsForTwins: begin.WaitsForTwins,
	}
	if s.Header.Level >= level.Two {
		t.IdempotencyKey = begin.IdempotencyKey
		if firstRun.Version != 0 {
			t.Repeat = &pb.Repeat{Version: firstRun.Version, Awaited: firstRun.Refusals}
		}
	}
	t.Upload = begin.Upload
	if t.Upload != nil {
		t.Base, t.Pinned = 0, nil // It may last for days, and needs no version.
	} else if folder != nil {
		t.Pinned = nil
		s.pinFolderFor(t, begin.Ref)
	} else {
		s.tree.Pin(base, !readOnly)
	}
	result := s.open(&pb.Lease{LifeMs: lifeMs, Transaction: t, Uncapped: uncapped, ForTransaction: s.jobFor(t.Upload)}, base)
	s.holdLater(t, begin)
	if begin.UnusedPlace != nil { // Below level 2 no place has a taker.
		s.takePlaceBack(*begin.UnusedPlace, begin.Holder)
	} else if begin.OwnPlace != nil && s.Header.Level >= level.One {
		result.Outcome.MirrorPlace = s.givePlace(begin)
		if result.Outcome.MirrorPlace != nil && s.Header.Level >= level.Two {
			// A recovery that lost the place could give it again. Like a removal, it need not wait for stores that are full.
			result.Awaited = &pb.Awaited{Removed: s.Index}
		}
	}
	return result
}

// baseOf takes a job that runs again back to where its first run began. At the head it would miss what it has deleted or moved,
// and at any version between it would find what came during that run. Either way it may ask for other changes than its key has made.
func (s step) baseOf(begin *pb.Begin, firstRun *pb.Key) (uint64, error) {
	if firstRun.Version == 0 {
		return tree.Resolve(s.Rows, s.Header, begin.Ref)
	}
	retained := func(version uint64) bool {
		return version >= max(s.Header.Oldest, s.Header.Origin) && version <= s.Header.Head
	}
	previous := schema.VersionsBack(s.Header, firstRun.Version, 1)
	base := previous
	if firstRun.Base != nil { // A plain commit has none.
		base = *firstRun.Base
	}
	switch {
	case retained(base):
		return base, nil
	case s.Header.Level >= level.Three:
		return 0, errAlreadyCommitted(begin.IdempotencyKey, firstRun.Version)
	case retained(previous):
		return previous, nil
	}
	return tree.Resolve(s.Rows, s.Header, begin.Ref)
}

func errAlreadyCommitted(key string, version uint64) error {
	err := errs.New(errs.Invalid, "the idempotency key %q has made version %d. The version that its job began at is no longer kept, "+
		"so the job cannot be replayed. If this is the same job, that is done. If it is another, use a new key", key, version)
	err.CommittedVersion = version
	return err
}

func (s step) open(lease *pb.Lease, base uint64) *pb.Result {
	t := lease.Transaction
	lease.Id, t.CountsAbsences = s.Index, s.Header.Level >= level.Two && t.Kind == pb.Transaction_KIND_LONG
	if t.CountsAbsences && !t.Branch && s.Header.Level < level.Three {
		t.Refusals = &pb.Refusals{}
	}
	s.leases.Renew(lease, s.Header.LoggedMs)
	s.Batch.Put(schema.TextKey(schema.TransactionOutcomes, t.Ref), &pb.TransactionOutcome{Lease: s.Index})
	return &pb.Result{Outcome: &varvepb.Outcome{Version: base, Transaction: t.Ref}}
}

// readTransactionOutcome returns what became of a transaction, and unless it is open, the error that says so. The
// outcome is nil if it is forgotten.
func readTransactionOutcome(rows *tables.Reader, h *pb.Header, ref string) (*pb.TransactionOutcome, error) {
	outcome := &pb.TransactionOutcome{}
	switch found, number := rows.Get(schema.TextKey(schema.TransactionOutcomes, ref), outcome), numberOfRef(h, ref); {
	case names.IsName(ref):
		return outcome, explainBranch(rows, ref, outcome, found)
	case !found && number == 0:
		return outcome, errs.New(errs.NotFound, "there is no transaction %.80q", ref)
	case !found && schema.GapOfTransaction(h, number) != nil:
		return outcome, errLostTransaction(ref)
	case !found && number <= h.TransactionOutcomesForgotten:
		return nil, errs.New(errs.NotFound, "%s began over a day ago and has ended; whether it committed is forgotten", ref)
	case !found:
		return outcome, errExpired(ref)
	case outcome.Version != 0:
		return outcome, errs.New(errs.NotFound, "%s has committed, as version %d", ref, outcome.Version)
	case outcome.Error != nil:
		return outcome, errs.New(errs.NotFound, "%s has ended: %s", ref, outcome.Error.Message)
	}
	return outcome, nil
}

func errExpired(ref string) error {
	return errs.New(errs.NotFound, "%s has expired, since it went unused for too long; nothing that it wrote was applied", ref)
}

// use returns an open transaction, and renews it. One that has idled too long ends here, if its leader
// has not yet seen to that.
func (s step) use(ref string) (*pb.Lease, error) {
	outcome, err := readTransactionOutcome(s.Rows, s.Header, ref)
	lease := s.leases.Open[outcome.GetLease()]
	if err != nil || lease == nil {
		return nil, cmp.Or(err, errExpired(ref))
	}
	if leases.Idle(lease, s.Header.LoggedMs) {
		s.discard(lease, nil)
		return nil, errExpired(ref)
	}
	// A part is also a use of the transaction that its upload is for.
	if lease.Transaction.Upload.GetTransaction() != "" {
		if err := s.useTarget(lease); err != nil {
			s.discard(lease, nil)
			return nil, err
		}
	}
	s.leases.Renew(lease, s.Header.LoggedMs)
	return lease, nil
}

func (s step) renewTransaction(renew *pb.Renew) *pb.Result {
	lease, err := s.use(renew.GetTransaction())
	if err != nil {
		return apply.Failed(err)
	}
	return &pb.Result{Lease: lease.CloneVT()}
}

// abort succeeds for any transaction that will never commit.
func (s step) abort(abort *pb.Abort) *pb.Result {
	ref := abort.GetTransaction()
	outcome, err := s.outcomeMeant(ref, abort.GetBranchId())
	if err := s.checkMeant(ref, abort.GetBranchId(), outcome, false); err != nil {
		return apply.Failed(err)
	}
	if err := s.checkRemover(s.leases.Open[outcome.GetLease()], abort.GetWriter()); err != nil {
		return apply.Failed(err)
	}
	switch lease := s.leases.Open[outcome.GetLease()]; {
	case lease != nil && abort.ByClient && lease.Transaction.Commit == nil && len(lease.Transaction.Jobs) == 0:
		return apply.Failed(errs.New(errs.Conflict, "%s is a commit that is still being sent, and ends if its sender stops", ref))
	case lease != nil && abort.ByClient:
		// Its sender would take not_found for news of its paths, and would meet unavailable by sending it all again.
		s.discard(lease, errs.New(errs.Invalid, "somebody has aborted the commit while it was being carried out; nothing was applied"))
	case lease == nil && abort.ByClient:
		// An implicit transaction leaves no outcome, so it cannot be said that this one never committed.
		return apply.Failed(errs.New(errs.NotFound, "%.80q is not under way; the log shows whether it made a version", ref))
	case lease != nil:
		s.discard(lease, errs.New(errs.NotFound, "it was aborted, and nothing that it wrote was applied"))
	case outcome.GetVersion() != 0:
		return apply.Failed(errs.New(errs.Conflict, "%s has already committed, as version %d", ref, outcome.Version))
	case outcome.GetCompleted() != nil:
		return apply.Failed(err)
	case outcome.GetError() != nil:
	case outcome == nil || names.IsName(ref) || numberOfRef(s.Header, ref) == 0:
		return apply.Failed(err)
	}
	return apply.Succeeded(0)
}

// discard ends a transaction that will never commit: for the given reason, or else because it has expired.
func (s step) discard(lease *pb.Lease, reason *errs.Error) {
	if lease.Transaction.Commit != nil {
		s.stopWaiting(lease, apply.Failed(reason.CloneVT()))
	}
	if lease.Transaction.Intents > 0 {
		s.tree.AddCleanup(schema.NumberKey(schema.Intents, lease.Id))
	}
	var outcome *pb.TransactionOutcome
	if reason != nil {
		outcome = &pb.TransactionOutcome{Error: reason}
	}
	s.end(lease, outcome)
}

// end lets go of all that a transaction holds but its intents. Only a client's has its outcome remembered.
func (s step) end(lease *pb.Lease, outcome *pb.TransactionOutcome) {
	t := lease.Transaction
	s.dismissWaiter(t)
	s.expireUploadsInto(t.Ref)
	if outcome != nil && t.Kind == pb.Transaction_KIND_LONG {
		if t.Branch && !s.LoggedBefore(apply.Format4) {
			s.noteEnd(outcome, lease.Id)
		}
		s.Batch.Put(schema.TextKey(schema.TransactionOutcomes, t.Ref), outcome)
	} else {
		s.Batch.Delete(schema.TextKey(schema.TransactionOutcomes, t.Ref))
	}
	for i, version := range t.Pinned {
		s.tree.Unpin(version, i == 0 && t.Kind != pb.Transaction_KIND_READ_ONLY)
	}
	for _, pin := range t.PinnedFolders {
		s.tree.UnpinFolder(pin)
	}
	s.tree.AddCleanup(schema.NumberKey(schema.Holds, lease.Id))
	s.tree.AddCleanup(schema.NumberKey(schema.Claims, lease.Id))
	s.tree.AddCleanup(schema.NumberKey(schema.Changes, lease.Id))
	s.Header.Working = without(s.Header.Working, lease.Id)
	s.leases.End(lease.Id)
	if t.HoldsLater {
		s.recountHolds()
	}
}

func without(leases []uint64, lease uint64) []uint64 {
	return slices.DeleteFunc(leases, func(id uint64) bool { return id == lease })
}

// forgetTransactionOutcomes deletes the outcomes of the transactions that began over a day ago and have ended.
func (s step) forgetTransactionOutcomes(b apply.Budget) {
	for h := s.Header; h.TransactionOutcomesForgotten < h.TransactionOutcomesOld && !b.Spent(); {
		h.TransactionOutcomesForgotten++
		if gap := schema.GapOfTransaction(h, h.TransactionOutcomesForgotten); gap != nil {
			h.TransactionOutcomesForgotten = gap.ResumedTransaction
		}
		key, outcome := schema.TextKey(schema.TransactionOutcomes, refOf(h, names.TransactionPrefix, h.TransactionOutcomesForgotten)), &pb.TransactionOutcome{}
		if s.Rows.Get(key, outcome) && outcome.Lease == 0 {
			s.Batch.Delete(key)
		}
	}
}

func errBusy(ref string) error {
	err := errs.New(errs.Overloaded, "%s is still carrying out a large change or its commit, so this request did nothing", ref)
	err.InProgress = true
	return err
}

// readTransaction returns an open transaction's lease from the rows, for a query.
func readTransaction(rows *tables.Reader, h *pb.Header, ref string) (*pb.Lease, error) {
	outcome, err := readTransactionOutcome(rows, h, ref)
	lease := &pb.Lease{}
	switch {
	case err != nil:
		return nil, err
	case !rows.Get(schema.NumberKey(schema.Leases, outcome.Lease), lease):
		return nil, errExpired(ref)
	case len(lease.Transaction.GetJobs()) > 0:
		return nil, errBusy(ref)
	}
	return lease, nil
}

// DescribeTransaction returns what a client may know of a transaction's lease.
func DescribeTransaction(lease *pb.Lease, loggedMs uint64) *varvepb.Transaction {
	t, state := lease.GetTransaction(), "open"
	switch {
	case t.GetUpload() != nil:
		state = "upload"
	case t.GetKind() == pb.Transaction_KIND_READ_ONLY:
		state = "read-only"
	case t.GetCommit() != nil || t.GetKind() == pb.Transaction_KIND_IMPLICIT:
		state = "committing"
	}
	lifeMs := lease.LifeMs
	var branchID *uint64
	if t.GetBranch() {
		lifeMs, branchID = 0, new(lease.Id)
	}
	return &varvepb.Transaction{
		Ref: t.GetRef(), Base: t.GetBase(), State: state, Changes: t.GetIntents() - t.GetVoidIntents(), StagedBytes: max(leases.StagedBytes(lease), t.GetReservedBytes()),
		TtlMs: lifeMs, IdleMs: loggedMs - min(loggedMs, lease.RenewedMs), BeganUnixMs: t.GetBeganUnixMs(), Author: t.GetAuthor(),
		BranchId: branchID, BroughtAsOf: t.GetBroughtAsOf(), PartlyBrought: t.GetPartlyBrought(),
	}
}
