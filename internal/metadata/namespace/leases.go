package namespace

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// MaxEndings bounds the leases that end beside one command.
const MaxEndings = 64

// IdleLeases returns the endings of some leases that their holders have left, the longest left first. It reads no row of any other,
// but for those that the log is at work on. Any goroutine may call it, at any time.
func (m *Machine) IdleLeases(rows *tables.Reader, loggedMs uint64, most int) (endings []*pb.EndLease) {
	for _, id := range m.leases.Due(loggedMs, most+maxWorking+maxCommitting) {
		if len(endings) >= most {
			break
		}
		lease := &pb.Lease{}
		found := rows.Get(schema.NumberKey(schema.Leases, id), lease)
		if found && leases.Idle(lease, loggedMs) && rows.Err() == nil {
			endings = append(endings, &pb.EndLease{Lease: id, RenewalsSeen: &lease.Renewals})
		}
	}
	return endings
}

func (s step) leasing() leases.Step { return s.leases.In(&s.Context) }

// tendLeases applies what rides with a command.
func (s step) tendLeases(command *pb.Command, result *pb.Result) {
	if s.Header.SealIndex != 0 {
		return
	}
	for _, end := range command.AlsoEnd[:min(len(command.AlsoEnd), MaxEndings)] {
		s.endLease(end)
	}
	// A lease's ID is its entry's index, so an entry opens one at most.
	if command.AlsoReserve != nil && !s.leases.IsUnsaved(s.Index) {
		result.Reserved = s.reserve(command.AlsoReserve)
	}
}

func (s step) reserve(r *pb.Reserve) *pb.Result { return s.leasing().Reserve(r, s.payerFor) }

func (s step) endLease(end *pb.EndLease) *pb.Result {
	lease := s.leases.Open[end.GetLease()]
	switch {
	case lease == nil || end.RenewalsSeen != nil && *end.RenewalsSeen != lease.Renewals:
	case lease.Transaction == nil:
		s.leases.End(lease.Id)
		s.garbage.Ended = append(s.garbage.Ended, lease.Id)
	case leases.Idle(lease, s.Header.LoggedMs):
		s.discard(lease, nil)
	}
	return &pb.Result{}
}

// noteQuota comes before the settings change. A tighter quota ends the shared leases, or gateways would go on writing out of
// the spare that they got before it. Their publishes that are under way ask for another.
func (s step) noteQuota(after *varvepb.Settings) {
	if s.Header.Level == level.Zero {
		after.QuotaBytes, after.HardCap = nil, nil // It did not know the fields.
		return
	}
	was, now := s.Header.Settings.GetQuotaBytes(), after.GetQuotaBytes()
	if now == 0 || was != 0 && was <= now {
		return
	}
	for _, id := range s.leases.IDsOf(func(lease *pb.Lease) bool { return leases.IsShared(lease) && !lease.Upkeep }) {
		s.endLease(&pb.EndLease{Lease: id})
	}
}

// leaseOf returns that of an open transaction, or 0.
func (s step) leaseOf(ref string) uint64 {
	if ref == "" {
		return 0
	}
	outcome, _ := readTransactionOutcome(s.Rows, s.Header, ref) // The write itself will be told why there is none.
	return outcome.GetLease()
}
