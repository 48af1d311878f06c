package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// MaxEndings bounds the leases that end beside one command.
const MaxEndings = 64

// leases are the open ones. A lease that is not here has ended, or was never opened; either way no
// pack written under it can enter the state. No entry goes through them: what it needs to know of all is in their totals.
type leases struct {
	open    map[uint64]*pb.Lease
	changed map[uint64]struct{}
	*totals
}

func loadLeases(rows *tables.Reader) leases {
	open := OpenLeases(rows)
	l := leases{open: map[uint64]*pb.Lease{}, changed: map[uint64]struct{}{}, totals: totalsOf(open)}
	for _, lease := range open {
		l.open[lease.Id] = lease
	}
	return l
}

// OpenLeases reads the leases that have not ended.
func OpenLeases(rows *tables.Reader) []*pb.Lease {
	var open []*pb.Lease
	cursor := rows.ScanPrefix(schema.TableKey(schema.Leases))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		lease := &pb.Lease{}
		cursor.Read(lease)
		open = append(open, lease)
	}
	return open
}

func (l leases) save(batch *tables.Batch) {
	for id := range l.changed {
		if lease := l.open[id]; lease != nil {
			batch.Put(schema.NumberKey(schema.Leases, id), lease)
		} else {
			batch.Delete(schema.NumberKey(schema.Leases, id))
		}
	}
	clear(l.changed)
}

func (l leases) renew(lease *pb.Lease, nowMs uint64) {
	lease.RenewedMs = nowMs
	lease.Renewals++
	l.open[lease.Id] = lease
	l.changed[lease.Id] = struct{}{}
	l.update(lease.Id, lease)
}

func (l leases) end(id uint64) {
	delete(l.open, id)
	l.changed[id] = struct{}{}
	l.update(id, nil)
}

// dueMs returns a logged time before which no lease falls idle.
func (l leases) dueMs() uint64 { return l.byDue.FirstFrom(0) }

// IdleLeases returns the endings of some leases that their holders have left, the longest left first. It reads no row of any other,
// but for those that the log is at work on. Any goroutine may call it, at any time.
func (m *Machine) IdleLeases(rows *tables.Reader, loggedMs uint64, most int) (endings []*pb.EndLease) {
	var due []uint64
	m.leases.mu.Lock()
	for lease := range m.leases.byDue.All() {
		if lease.Value > loggedMs || len(due) == most+maxWorking+maxCommitting {
			break
		}
		due = append(due, lease.ID)
	}
	m.leases.mu.Unlock()
	for _, id := range due {
		if lease := (&pb.Lease{}); len(endings) < most && rows.Get(schema.NumberKey(schema.Leases, id), lease) && Idle(lease, loggedMs) && rows.Err() == nil {
			endings = append(endings, &pb.EndLease{Lease: id, RenewalsSeen: &lease.Renewals})
		}
	}
	return endings
}

// tendLeases applies what rides with a command.
func (s step) tendLeases(command *pb.Command, result *pb.Result) {
	if s.Header.SealIndex != 0 {
		return
	}
	for _, end := range command.AlsoEnd[:min(len(command.AlsoEnd), MaxEndings)] {
		s.endLease(end)
	}
	// A lease's ID is its entry's index, so an entry opens one at most.
	if _, opened := s.leases.changed[s.Index]; command.AlsoReserve != nil && !opened {
		result.Reserved = s.reserve(command.AlsoReserve)
	}
}

func (s step) reserve(r *pb.Reserve) *pb.Result {
	lease := s.leases.open[r.GetLease()]
	switch {
	case r.GetLease() != 0 && (lease == nil || lease.Transaction != nil):
		return apply.Failed(errs.New(errs.Unavailable, "the upload's lease has ended; nothing was applied"))
	case lease == nil && len(s.leases.open) >= s.leases.mostOpen(s.Header.Level):
		return apply.Failed(errTooManyLeases())
	case lease == nil:
		lease = &pb.Lease{Id: s.Index, LifeMs: r.GetLifeMs(), Upkeep: r.GetUpkeep(), Own: r.GetOwn(), ForTransaction: s.payerFor(r.GetTransaction())}
		lease.Holder = r.GetHolder()
	}
	budgetBytes, freeBytes, err := s.grant(lease, r)
	if err != nil {
		return apply.Failed(err)
	}
	// What is only announced does not go beyond the cap. Nothing will refuse this upload more, so it takes its room as its bytes come.
	if lease.Id == s.Index && lease.Uncapped && s.Header.Settings.GetQuotaBytes() == 0 && s.Header.Level >= level.Two {
		budgetBytes = min(budgetBytes, smallPublishBytes)
	}
	giveBack := lease.BudgetBytes > r.GetNeedBytes() && s.spareIsWanted(lease)
	lease.BudgetBytes = budgetBytes
	s.leases.renew(lease, s.Header.LoggedMs)
	return &pb.Result{Lease: lease.CloneVT(), Header: s.headerForLease(lease), FreeBytes: freeBytes, GiveBack: giveBack}
}

// Idle reports whether a lease has gone unused for its whole life. One that the log is at work on is in use.
func Idle(lease *pb.Lease, loggedMs uint64) bool {
	t := lease.Transaction
	return schema.Later(lease.RenewedMs, lease.LifeMs) <= loggedMs && len(t.GetJobs()) == 0 && t.GetCommit() == nil
}

func (s step) endLease(end *pb.EndLease) *pb.Result {
	lease := s.leases.open[end.GetLease()]
	switch {
	case lease == nil || end.RenewalsSeen != nil && *end.RenewalsSeen != lease.Renewals:
	case lease.Transaction == nil:
		s.leases.end(lease.Id)
		s.garbage.Ended = append(s.garbage.Ended, lease.Id)
	case Idle(lease, s.Header.LoggedMs):
		s.discard(lease, nil)
	}
	return &pb.Result{}
}

// headerForLease has what a lease's holder needs to know.
func (s step) headerForLease(lease *pb.Lease) *pb.Header {
	if s.Header.Level == level.Zero {
		return s.Header.CloneVT()
	}
	h := &pb.Header{Settings: s.Header.Settings.CloneVT(), RawBytes: s.Header.RawBytes}
	if s.Header.Level >= level.Two {
		h.RawBytes += s.othersUploadBytes(lease)
	}
	return h
}

// othersUploadBytes is about what the large uploads that are under way take on the disks, but for that of a lease.
func (s step) othersUploadBytes(lease *pb.Lease) (bytes uint64) {
	for _, room := range [...]staging{s.leases.jobs, s.leases.uncapped} {
		bytes += schema.Less(room.bytes, room.transactionBytes+room.sharedBytes)
	}
	if lease.Own && !lease.Upkeep {
		bytes = schema.Less(bytes, stagedBytes(lease))
	}
	scheme := block.SchemeFor(s.Header.Settings, "", block.MaxBytes)
	return bytes / uint64(max(1, scheme.GetData())) * uint64(block.Width(scheme))
}
