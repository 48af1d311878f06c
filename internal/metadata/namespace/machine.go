// Package namespace is the state machine of one namespace: its tree at every version, its transactions,
// its blocks and packs, its leases, the gate between them, and the collection of what nothing needs.
//
// Every fact about a block's life is decided here, in the order of one log. The package has no clock,
// network or goroutine: entries come in, rows and results go out, and every replica reaches the same
// state. A command checks all that it needs before it writes anything, so it applies whole or not at all.
// No entry does unbounded work: what is larger is done a piece at a time, by Advance.
//
// This package decides what may be committed: commands.go has the table of commands, and the rest plans, stages and checks commits,
// transactions, branches and imports, and answers queries. Each of the parts below it owns some tables, and uses only those after it:
//
//	tree        files, versions, pins and expiry
//	blocks      blocks, packs, stores, the gate and garbage
//	leases      leases, the cap on staged bytes and the quota
//	requests    outcomes, calls and idempotency keys
//	protection  what scheme a block is owed
//	apply       the context of one entry, and its budget
//	schema      keys, and the gaps among versions
//	sets        containers
//
// The parts are tested here, through the whole machine.
package namespace

import (
	"fmt"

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
	header := schema.ReadHeader(rows)
	m := &Machine{header: header, leases: leases.Load(rows, header.Level), stores: blocks.LoadStores(rows), pins: tree.LoadPins(rows), pieceWork: pieceWork}
	if err := level.Check(m.header.Level); err != nil {
		return nil, err
	}
	m.outcomes, m.owedBytes, m.maxTombstones = requests.LoadOutcomes(rows), guessOwed(rows, m.header.StagedCommit), tree.MaxTombstones
	m.leftWeak = blocks.LeftWeak(rows, m.header)
	return m, rows.Err()
}

// step is the application of one entry. It is small enough to be passed in registers.
type step struct {
	*Machine
	*scratch
	// unconfirmed is what the stores have said against the commit, or nil. They know more than the rows.
	unconfirmed *errs.Error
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
	kind := traitsOf(command)
	m.wasPiece = kind.isPiece
	if kind.isPiece {
		s.Halvings = int(min(entry.Halvings, MaxHalvings))
	}
	started := s.WorkDone()
	var result *pb.Result
	if command.Request != nil {
		result = s.once(command)
		s.dropUnusedImplicit(command.GetCommitTransaction())
	} else {
		result = s.upkeep(kind, command)
	}
	s.tree.SaveHistory()
	s.tendLeases(command, result)
	if result.Error != nil {
		s.garbage.AddEarly(command.GetCommit().GetPacks()...)
	}
	if kind.carriesCollection(s.Header.Level) {
		s.payDebt(s.WorkDone() - started)
	}
	s.blocks.Save()
	s.leasing().CountOpen()
	s.requests.Save()
	if result.Outcome != nil {
		result.Outcome.LoggedMs = s.Header.LoggedMs
	}
	if s.Header.Level >= level.Three && blocks.MayHaveLosses(s.Header) {
		result.MayHaveLosses = result.Outcome != nil || len(result.Versions) > 0
	}
	return s.awaitBackup(result)
}

// AppliedPiece reports whether the last entry did a piece of large work, and nothing else that takes long.
func (m *Machine) AppliedPiece() bool { return m.wasPiece }

// Finish writes the rows that are kept in memory. Call it before each batch commits.
func (m *Machine) Finish(batch *tables.Batch) {
	batch.Put(schema.TableKey(schema.Header), m.header)
	m.leases.Save(batch, m.header.Level)
	m.leftWeak = blocks.LeftWeak(&batch.Reader, m.header)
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
	if h.LoggedMs >= h.TransactionOutcomesMarkedMs+transactionOutcomeLifeMs {
		h.TransactionOutcomesOld, h.TransactionOutcomesMarked, h.TransactionOutcomesMarkedMs = h.TransactionOutcomesMarked, h.TransactionsBegun, h.LoggedMs
	}
}
