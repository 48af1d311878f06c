// Package namespace is the state machine of one namespace: its tree at every version, its transactions,
// its blocks and packs, its leases, the gate between them, and the collection of what nothing needs.
//
// Every fact about a block's life is decided here, in the order of one log. The package has no clock,
// network or goroutine: entries come in, rows and results go out, and every replica reaches the same
// state. A command checks all that it needs before it writes anything, so it applies whole or not at all.
// No entry does unbounded work: what is larger is done a piece at a time, by Advance.
package namespace

import (
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// pieceWork is how much, by tables.Reader.Work, one piece of large work may do: about 10 ms of it.
const pieceWork = 4000

// MaxHalvings bounds how small a leader can ask for pieces to be. Each costs a round of the log.
const MaxHalvings = 4

// Machine applies a namespace's log. It keeps in memory the few rows that every commit consults.
type Machine struct {
	header   *pb.Header
	leases   leases.Table
	stores   blocks.Stores
	pins     tree.Pins
	outcomes requests.Outcomes
	// pieceWork is the same on every replica. Tests make it small, so that small cases take many pieces.
	pieceWork int
	// maxTombstones is so too.
	maxTombstones uint64
	garbage       blocks.Garbage
	// wasPiece is for AppliedPiece.
	wasPiece bool
	// shortOfRoom is what the entry that is being applied says, or else the last.
	shortOfRoom bool
	// owedBytes counts for OwedBytes.
	owedBytes uint64
	// leftWeak is what that function says of the rows.
	leftWeak bool
}

// Seed writes the rows that a namespace starts with. Its founders may do so under different builds, so these never change:
// they are of level 0, and the first entry raises that.
func Seed(batch *tables.Batch, settings *varvepb.Settings) { SeedAt(batch, settings, 0, 0) }

// SeedAt is Seed for a namespace whose empty version has that number. The root gives one other than 0 only above level 0.
// Unless mirrorOf is 0, it is a mirror of the namespace with that ID.
func SeedAt(batch *tables.Batch, settings *varvepb.Settings, origin, mirrorOf uint64) {
	header := &pb.Header{Settings: settings, Origin: origin, Head: origin, Oldest: origin}
	if mirrorOf != 0 {
		header.Mirror = &varvepb.Mirror{SourceId: mirrorOf}
	}
	batch.Put(schema.TableKey(schema.Header), header)
}

// Open resumes from a namespace's rows.
func Open(rows *tables.Reader) (*Machine, error) {
	m := &Machine{header: schema.ReadHeader(rows), leases: leases.Load(rows), stores: blocks.LoadStores(rows), pins: tree.LoadPins(rows), pieceWork: pieceWork}
	if err := level.Check(m.header.Level); err != nil {
		return nil, err
	}
	m.outcomes, m.owedBytes, m.maxTombstones = requests.LoadOutcomes(rows), guessOwed(rows, m.header.StagedCommit), tree.MaxTombstones
	m.leftWeak = blocks.LeftWeak(rows, m.header)
	return m, rows.Err()
}

// Progress is what a leader needs to know of the state to prepare its next entries.
type Progress struct {
	LoggedMs, NodesEpoch, Head uint64
	// Level is that of the rules by which the last entry was applied.
	Level uint32
	// No lease falls idle before logged time LeasesDueMs.
	LeasesDueMs uint64
	// Applied is the last entry, and Clock the one that stamped it. OtherClockIndex is the last that another stamped.
	Applied, Clock, OtherClockIndex uint64
	// StoredBytes of PackBytes are live.
	StoredBytes, PackBytes uint64
	// Urgent says that a client waits for Advance. Collection has nothing to do before logged time DueMs, and until
	// AdvanceMs it may wait for some entry to do it on the side.
	Urgent           bool
	DueMs, AdvanceMs uint64
	// Mending says that a commit waits for the packs that a Survey names to be rewritten, and gives up after some Advances.
	Mending bool
	// Asking says that a commit waits for the stores' word, and Questions finds it.
	Asking bool
	// Paused says that a job waits for an Advance that is not short of room.
	Paused bool

	// Packs may be in need, which Inspect finds, while TroubleIndex is above MendedIndex or there are FaultyPacks.
	TroubleIndex, MendedIndex, FaultyPacks uint64
	// CrashIndex is the entry that told of the newest crash of a store that is up and has not been Checked, or 0.
	CrashIndex uint64
	// RecodableBytes wait to be re-coded, and a Survey finds them. They lie in RecodablePackBytes. Both are 0 while
	// the settings or the zones rule that out.
	RecodableBytes, RecodablePackBytes uint64
	// Raising says that blocks may be weaker than the settings ask, and a Survey finds them.
	Raising bool
	// Relieving says that there are fallbacks, which a Survey finds.
	Relieving bool
	// SealIndex and HadSnapshot are what the root's tombstone cites, once the namespace is sealed.
	SealIndex   uint64
	HadSnapshot bool
	Backup      Backup
}

// TidyShare says how tightly a quiet namespace is packed: no more than one part in so many stays dead.
const TidyShare = 64

// NeedsUpkeep reports whether upkeep or repair has any reason to look at the namespace.
func (p Progress) NeedsUpkeep() bool {
	return p.Mending || p.Raising || p.Relieving || p.RecodableBytes > 0 || p.PackBytes-p.StoredBytes > p.PackBytes/TidyShare ||
		p.TroubleIndex > p.MendedIndex || p.FaultyPacks > 0 || p.CrashIndex != 0
}

// AwaitsRise reports whether the namespace needs an entry only to reach a level, whose rules may mend what it has stored.
func (p Progress) AwaitsRise(to uint32) bool {
	return p.Level < to && p.Applied != 0 && p.SealIndex == 0
}

// Progress must not be called during Apply.
func (m *Machine) Progress() Progress {
	h := m.header
	p := Progress{
		LoggedMs: h.LoggedMs, NodesEpoch: h.NodesEpoch, Head: h.Head, Level: h.Level,
		StoredBytes: h.StoredBytes, PackBytes: h.PackBytes, DueMs: schema.Never, AdvanceMs: schema.Never, LeasesDueMs: schema.Never,
		Applied: h.Applied, Clock: h.Clock, OtherClockIndex: h.OtherClockIndex, Backup: backupOf(h),
	}
	if p.SealIndex, p.HadSnapshot = h.SealIndex, h.HadSnapshot; h.SealIndex == 0 {
		p.LeasesDueMs = m.leases.DueMs()
		p.Mending = len(h.StagedCommit.GetMend()) > 0
		p.DueMs, p.AdvanceMs = collectionTimes(h)
		p.Asking = awaitsVouch(h.StagedCommit) || slices.ContainsFunc(h.Committing, m.unread)
		p.Paused = slices.ContainsFunc(h.Working, m.paused)
		p.Urgent = m.anyGoesOn(h.Working) || len(h.StagedCommit.GetStale()) > 0 || !p.Mending && m.commitCanAdvance()
		p.Raising, p.Relieving = blocks.MayBeWeak(h) || m.leftWeak, h.Fallbacks > 0
		p.TroubleIndex, p.MendedIndex, p.FaultyPacks, p.CrashIndex = h.TroubleIndex, h.MendedIndex, h.FaultyPacks, m.stores.CrashIndex
		if h.RecodableBytes > 0 && m.stores.Policy(h).RecodesNow() {
			p.RecodableBytes, p.RecodablePackBytes = h.RecodableBytes, h.RecodablePackBytes
		}
	}
	return p
}

// Trouble returns what repair is started by, as of the last entry.
func (m *Machine) Trouble() [3]uint64 {
	return [...]uint64{m.header.TroubleIndex, m.header.MendedIndex, m.header.FaultyPacks}
}

// step is the application of one entry. It is small enough to be passed in registers.
type step struct {
	*Machine
	*scratch
	// fallbacksAsked says that their stores have been asked about the commit, and so know more than the rows.
	fallbacksAsked bool
}

// newStep completes an entry's context, and gives each part its share of it.
func (m *Machine) newStep(memory *scratch, entry apply.Context) step {
	entry.Header, entry.Arena, entry.PieceWork = m.header, &memory.arena, m.pieceWork
	memory.Context = entry
	memory.blocks.Begin(&memory.Context, &m.stores, &m.leases, &m.garbage)
	memory.tree.Begin(&memory.Context, &m.pins, &memory.blocks, m.maxTombstones)
	memory.requests.Begin(&memory.Context, &m.outcomes)
	return step{Machine: m, scratch: memory}
}

// Apply runs the Entry at an index of the log.
func (m *Machine) Apply(batch *tables.Batch, index uint64, data []byte) *pb.Result {
	m.expectHeader(data)
	memory := scratches.Get().(*scratch)
	defer memory.giveBack()
	d := memory.decoded.read(&memory.arena, data, m.header.StagedCommit)
	m.expectSettings()
	entry, command := &d.entry, &d.command
	if err := d.checkRules(); err != nil {
		// To skip an entry that another replica can read would make the two differ.
		batch.Fail(fmt.Errorf("entry %d: %w", index, err))
		return nil
	}
	if d.commandErr != nil {
		return apply.Failed(errs.New(errs.Invalid, "malformed command: %v", d.commandErr))
	}
	s := m.newStep(memory, apply.Context{
		Rows: &batch.Reader, Batch: batch, Index: index, UnixMs: entry.UnixMs, LoggedBy: apply.FormatOf(entry),
	})
	if s.Header.Level < entry.Level {
		s.blocks.TakeUpWeakBlocks(entry)
		if s.Header.Level == level.Zero {
			s.Header.DeletionsForgotten = s.Header.Oldest // That level has noted none.
		}
		s.Header.Level = entry.Level
	}
	s.blocks.FixLevel()
	s.passTime(entry)
	s.Header.Applied, s.shortOfRoom = index, entry.ShortOfRoom
	s.blocks.RecheckRaises()
	if m.wasPiece = d.isPiece(); m.wasPiece {
		s.Halvings = int(min(entry.Halvings, MaxHalvings))
	}
	started := s.WorkDone()
	var result *pb.Result
	if command.Request != nil {
		result = s.once(command)
		s.dropUnusedSpill(command.GetCommitTransaction())
	} else {
		result = s.upkeep(command)
	}
	s.tree.SaveHistory()
	s.tendLeases(command, result)
	if result.Error != nil {
		s.garbage.AddEarly(command.GetCommit().GetPacks()...)
	}
	// A swap or a release is long enough as it is, and makes nothing to collect.
	if command.GetAdvance() == nil && command.GetSwap() == nil && (command.GetRelieve() == nil || s.Header.Level == level.Zero) {
		s.payDebt(s.WorkDone() - started)
	}
	s.blocks.Save()
	s.leasing().CountOpen()
	s.requests.Save()
	if result.Outcome != nil {
		result.Outcome.LoggedMs = s.Header.LoggedMs
	}
	return s.awaitBackup(result)
}

// AppliedPiece reports whether the last entry did a piece of large work, and nothing else that takes long.
func (m *Machine) AppliedPiece() bool { return m.wasPiece }

// Finish writes the rows that are kept in memory. Call it before each batch commits.
func (m *Machine) Finish(batch *tables.Batch) {
	batch.Put(schema.TableKey(schema.Header), m.header)
	m.leases.Save(batch)
	m.leftWeak = blocks.LeftWeak(&batch.Reader, m.header)
}

// serve runs a client's request.
func (s step) serve(command *pb.Command) *pb.Result {
	if s.Header.Mirror != nil && !s.mirrorTakes(command) {
		return apply.Failed(errMirror())
	}
	switch op := command.Op.(type) {
	case *pb.Command_Import:
		return s.importStep(op.Import, command.Request)
	case *pb.Command_Commit:
		return s.commit(op.Commit, command.Request)
	case *pb.Command_Begin:
		return s.begin(op.Begin)
	case *pb.Command_CommitTransaction:
		return s.commitTransaction(op.CommitTransaction, command.Request)
	case *pb.Command_Abort:
		return s.abort(op.Abort)
	case *pb.Command_CreateSnapshot:
		return s.createSnapshot(op.CreateSnapshot)
	case *pb.Command_DeleteSnapshot:
		return s.deleteSnapshot(op.DeleteSnapshot)
	case *pb.Command_Configure:
		return s.configure(op.Configure, command.IfRetention)
	case *pb.Command_Settle:
		return apply.Failed(errs.New(errs.Unavailable, "the request had not reached the log, and is now cancelled; nothing was applied"))
	}
	return apply.Failed(errs.New(errs.Invalid, "that command takes no request ID"))
}

// upkeep runs a command that does no harm if it is repeated.
func (s step) upkeep(command *pb.Command) *pb.Result {
	if s.Header.SealIndex != 0 && command.GetSeal() == nil {
		return apply.Failed(apply.ErrSealed())
	}
	if s.Header.Mirror != nil && !s.mirrorTakes(command) {
		return apply.Failed(errMirror())
	}
	switch op := command.Op.(type) {
	case *pb.Command_Reserve:
		return s.reserve(op.Reserve)
	case *pb.Command_EndLease:
		return s.endLease(op.EndLease)
	case *pb.Command_Begin:
		return s.markShown(command, s.begin(op.Begin))
	case *pb.Command_NoteBackup:
		return s.noteBackup(op.NoteBackup)
	case *pb.Command_Renew:
		return s.renewTransaction(op.Renew)
	case *pb.Command_Abort:
		return s.abort(op.Abort)
	case *pb.Command_Advance:
		return s.advance()
	case *pb.Command_Swap:
		return s.blocks.Swap(op.Swap)
	case *pb.Command_Repair:
		return s.blocks.Repair(op.Repair)
	case *pb.Command_Report:
		return s.blocks.Report(op.Report.GetNames())
	case *pb.Command_Mended:
		return s.blocks.Mended(op.Mended)
	case *pb.Command_Raised:
		return s.blocks.Raised(op.Raised)
	case *pb.Command_Relieve:
		return s.blocks.Relieve(op.Relieve.GetKeys())
	case *pb.Command_Vouch:
		return s.vouch(op.Vouch)
	case *pb.Command_Checked:
		return s.blocks.Checked(op.Checked)
	case *pb.Command_TellStores:
		return s.blocks.TellStores(op.TellStores)
	case *pb.Command_Batch:
		return s.commitBatch(op.Batch)
	case *pb.Command_BeginEra:
		return s.beginEra(op.BeginEra)
	case *pb.Command_Seal:
		return s.seal(op.Seal)
	case *pb.Command_Fence:
		return s.requests.Fence(op.Fence)
	}
	return apply.Failed(errs.New(errs.Invalid, "that command needs a request ID"))
}

// advance gives each kind of large work one piece, so that none starves another.
func (s step) advance() *pb.Result {
	s.work()
	s.advanceStagedCommit()
	s.catchUp()
	return &pb.Result{More: s.Header.Behind}
}

// seal makes the namespace refuse everything from now on, which is what lets the root delete it (rule 5).
func (s step) seal(seal *pb.Seal) *pb.Result {
	if s.Header.SealIndex == 0 {
		if refused := s.requests.RefuseFenced(seal.GetTurn()); refused != nil {
			return refused
		} else if seal.GetTurn() != nil {
			s.requests.Fence(seal.Turn) // In case it is refused.
		}
		if seal.GetIfMirror() && s.Header.Mirror == nil {
			return apply.Failed(errNoMirror())
		}
		transactions := s.leases.Writers
		if !seal.GetIfMirror() && (s.Header.Snapshots > 0 || transactions > 0) {
			return apply.Failed(errs.New(errs.Conflict, "the namespace still has snapshots (%d) or branches and open transactions (%d); remove or abort them first",
				s.Header.Snapshots, transactions))
		}
		if seal.GetIfEmpty() && s.Header.Files > 0 {
			return apply.Failed(errs.New(errs.Conflict, "the namespace still has files (%d)", s.Header.Files))
		}
		if seal.GetIfNoHistory() && s.Header.Oldest < s.Header.Head {
			return apply.Failed(errs.New(errs.Conflict, "the namespace still has older versions (%d)", tree.CountOlder(s.Header)))
		}
		s.Header.SealIndex = s.Index
		if s.Header.Level == level.Zero {
			s.Rows.Uncounted(func() { s.Header.Retried = s.requests.ListRetried() })
		}
	}
	return &pb.Result{Header: s.Header.CloneVT()}
}

// TakeGarbage returns what has been let go since the last call.
func (m *Machine) TakeGarbage() blocks.Garbage {
	garbage := m.garbage
	m.garbage = blocks.Garbage{}
	return garbage
}

// passTime moves logged time, which never goes back (rule 7), and the floor behind it.
//
// A replica sets its clock by each entry of another's. A stamp made before it had seen the last of those may be
// far ahead of them, and would make what they had just renewed seem old; so it moves nothing.
func (s step) passTime(entry *pb.Entry) {
	h := s.Header
	if entry.Clock != h.Clock {
		h.Clock, h.OtherClockIndex = entry.Clock, h.Applied
	}
	beforeMs := h.LoggedMs
	if entry.SeenIndex >= h.OtherClockIndex {
		h.LoggedMs = max(h.LoggedMs, entry.LoggedMs)
	}
	s.requests.ForgetOld(beforeMs)
	if h.LoggedMs >= h.FatesMarkedMs+fateLifeMs {
		h.FatesOld, h.FatesMarked, h.FatesMarkedMs = h.FatesMarked, h.TransactionsBegun, h.LoggedMs
	}
}
