package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// walkParts sums up the multipart uploads into each transaction.
func walkParts(open map[uint64]*pb.Lease) map[uint64]uint64 {
	parts := map[uint64]uint64{}
	for _, lease := range open {
		if lease.Transaction != nil && lease.ForTransaction != 0 {
			parts[lease.ForTransaction] += stagedBytes(lease)
		}
	}
	return parts
}

// walkStaging goes through the leases of jobs, as entries did before there were totals, which must give just the same.
func walkStaging(open map[uint64]*pb.Lease) (s staging, unused map[uint64]uint64) {
	unused = map[uint64]uint64{}
	parts := walkParts(open)
	for _, id := range slices.Sorted(maps.Keys(open)) {
		lease := open[id]
		staged := stagedBytes(lease)
		if lease.Upkeep {
			continue
		}
		if !lease.Uncapped {
			s.bytes += staged
		}
		switch t := lease.Transaction; {
		case lease.ForTransaction != 0:
			unused[lease.ForTransaction] = schema.Less(unused[lease.ForTransaction], staged)
			if t != nil && !lease.Uncapped {
				s.transactionBytes += staged
				s.storedBytes += staged
			}
		case lease.Uncapped:
			unused[id] = schema.Less(t.GetReservedBytes(), staged)
		case t != nil:
			s.transactionBytes += max(staged, schema.Less(t.ReservedBytes, parts[id]))
			s.storedBytes += stagedBytes(lease)
			if unused[id] = schema.Less(t.ReservedBytes, staged); max(staged, parts[id], t.ReservedBytes) > 0 {
				s.youngestHolder = id
			}
			if staged+parts[id] > 0 {
				s.youngest = id
			}
		case !lease.Own:
			s.sharedBytes += staged
		}
	}
	for id, bytes := range unused {
		if !open[id].GetUncapped() {
			s.bytes += bytes
		}
	}
	return s, unused
}

func walkHoldings(open map[uint64]*pb.Lease, unused map[uint64]uint64, asking *pb.Lease) (all, inTransactions holding, youngest bool) {
	var last uint64
	parts := walkParts(open)
	for _, lease := range open {
		t := lease.Transaction
		if holderOf(lease) != asking.Holder || lease.Uncapped {
			continue
		}
		bytes, other := stagedBytes(lease)+unused[lease.Id], uint64(0)
		if jobOf(lease) != jobOf(asking) && t.GetKind() != pb.Transaction_KIND_SPILL {
			other = bytes
		}
		all = holding{all.bytes + bytes, all.otherJobsBytes + other}
		if t != nil {
			inTransactions = holding{inTransactions.bytes + max(stagedBytes(lease), schema.Less(t.ReservedBytes, parts[lease.Id])), inTransactions.otherJobsBytes + other}
			if lease.ForTransaction == 0 && stagedBytes(lease)+parts[lease.Id] > 0 {
				last = max(last, lease.Id)
			}
		}
	}
	return all, inTransactions, last != 0 && last == asking.ForTransaction
}

// checkTotals holds them against the leases themselves.
func (l leases) checkTotals() error {
	want, unused := walkStaging(l.open)
	if got := l.staging(false); got != want {
		return fmt.Errorf("staging is %+v, want %+v", got, want)
	}
	dueMs := uint64(schema.Never)
	for id, lease := range l.open {
		dueMs = min(dueMs, schema.Later(lease.RenewedMs, lease.LifeMs))
		if got := l.counted[id].unused; got != unused[id] {
			return fmt.Errorf("lease %d has %d bytes unused, want %d", id, got, unused[id])
		}
		if lease.Holder == "" || l.open[jobOf(lease)].GetUncapped() {
			continue
		}
		if got, want := fmt.Sprint(l.holdings(lease)), fmt.Sprint(walkHoldings(l.open, unused, lease)); got != want {
			return fmt.Errorf("the holdings for %v are %s, want %s", lease, got, want)
		}
	}
	anew := totalsOf(slices.Collect(maps.Values(l.open)))
	sums := func(t *totals) string {
		active := map[string]string{}
		for holder, a := range t.activity {
			active[holder] = fmt.Sprint(a.bytes, slices.Collect(a.latestFirst.All()))
		}
		return fmt.Sprint(len(t.counted), t.holds, t.writers, t.branches, t.upkeep, t.uncapped, active, t.uploading, len(t.byHolder), slices.Collect(t.byDue.All()))
	}
	if l.dueMs() != dueMs || sums(l.totals) != sums(anew) {
		return fmt.Errorf("the totals are %s and due at %d, want %s and %d", sums(l.totals), l.dueMs(), sums(anew), dueMs)
	}
	return nil
}

func TestTheTotalsAreWhatGoingThroughTheLeasesGives(t *testing.T) {
	t.Parallel()
	t.Run("under the cap", func(t *testing.T) { compareTotals(t, 100) })
	t.Run("beyond it", func(t *testing.T) { compareTotals(t, 1<<30) })
}

func compareTotals(t *testing.T, mostBytes uint64) {
	b, dice, refs := newRig(t), rand.New(rand.NewPCG(1, 2)), []string{""}
	b.lease = b.reserve(&pb.Reserve{LifeMs: schema.Never, NeedBytes: 1 << 20}).Lease.Id
	for i := range 3000 {
		holder, ref, bytes := []string{"", "a", "b"}[dice.IntN(3)], refs[len(refs)-1-dice.IntN(min(len(refs), 20))], dice.Uint64N(3)*dice.Uint64N(mostBytes)
		ids := slices.Sorted(maps.Keys(b.machine.leases.open))
		switch other := ids[dice.IntN(len(ids))]; dice.IntN(9) {
		case 0:
			begin := &pb.Begin{Kind: pb.Transaction_Kind(dice.IntN(3)), Holder: holder, LifeMs: 1000 + dice.Uint64N(9000), ReserveBytes: bytes}
			refs = append(refs, b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: begin}}).Outcome.GetTransaction())
		case 1:
			b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: bytes, Own: true, Holder: holder, Transaction: ref})
		case 2:
			b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: bytes, Upkeep: dice.IntN(2) == 0})
		case 3:
			b.reserve(&pb.Reserve{Lease: other, NeedBytes: bytes, Shrink: other != b.lease && dice.IntN(2) == 0})
		case 4, 5:
			b.writeInto(ref, put(fmt.Sprint(i), fmt.Sprint(i)))
		case 6:
			b.apply(b.committing(ref))
		default:
			if other != b.lease {
				b.endLease(other, nil)
			}
		}
		b.nowMs += dice.Uint64N(50)
		b.must(b.machine.leases.checkTotals())
		rows := b.db.View(b.group)
		want := totalsOf(OpenLeases(rows)).counts()
		rows.Close()
		if got := b.describe(); got.StagedBytes != want.StagedBytes || got.UncappedBytes != want.UncappedBytes || got.Transactions != want.Transactions {
			t.Fatalf("it is described as %v, want %v", got, want)
		}
	}
}

func (b *rig) beginning(holder string, bytes uint64) *pb.Command {
	return &pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Holder: holder, LifeMs: 3600_000, ReserveBytes: bytes}}}
}

// workBeside counts the rows that each kind of entry, and of a leader's duty, reads and writes beside some abandoned transactions.
// Those are taken out of memory meanwhile, so that whatever went through them there would panic.
func workBeside(t *testing.T, abandoned int) map[string]int {
	b, work := newRig(t), map[string]int{}
	for i := range abandoned {
		ref := b.apply(b.beginning("crasher", 100)).Outcome.Transaction
		if i%100 == 0 {
			b.writeInto(ref, put("left", fmt.Sprint(i)))
			b.commit(put("hot", fmt.Sprint(i)))
		}
	}
	b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	for id, lease := range b.machine.leases.open {
		if lease.Transaction != nil {
			b.machine.leases.open[id] = nil
		}
	}
	count := func(name string, result *pb.Result) *pb.Result {
		b.wantCode(result.Error, "")
		work[name] = b.work
		b.machine.Progress()
		return result
	}
	ref := count("begin", b.apply(b.beginning("crasher", 100))).Outcome.Transaction
	upload := count("reserve", b.reserve(&pb.Reserve{LifeMs: 10, NeedBytes: 1000, Own: true, Holder: "crasher", Transaction: ref})).Lease.Id
	count("write", b.writeInto(ref, put("new", "new")))
	count("commit", b.apply(b.committing(ref)))
	count("publish", b.commit(put("newer", "newer")))
	count("branch", b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}}))
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}).Error, errs.Conflict)

	rows := b.db.View(b.group)
	defer rows.Close()
	if idle := b.machine.IdleLeases(rows, 10, MaxEndings); len(idle) != 1 || idle[0].Lease != upload {
		t.Fatalf("the idle leases are %v, want %d", idle, upload)
	}
	work["expiry"] = rows.Work()
	if got := Answer(rows, &pb.Query{Op: &pb.Query_Describe{}}, 0).Description; int(got.Transactions) != abandoned || got.Branches != 1 {
		t.Fatalf("it is described as %v", got)
	}
	work["description"] = rows.Work() - work["expiry"]
	return work
}

func TestNoWorkGrowsWithTheTransactionsThatAreOpen(t *testing.T) {
	t.Parallel()
	few, many := workBeside(t, 10), workBeside(t, 12_000)
	for name := range few {
		if many[name] > few[name]+few[name]/2 {
			t.Errorf("%s takes %d of work beside 12,000 transactions, and %d beside 10", name, many[name], few[name])
		}
	}
}

func TestALeaderRefusesJustTheBeginningsThatItsLogWould(t *testing.T) {
	t.Parallel()
	b := newRig(t)
	for refused := false; !refused; {
		begin := b.beginning("greedy", 0)
		early := b.machine.Admit(fuzztest.Encode(begin))
		if refused = b.apply(begin).Error != nil; refused != errs.Is(early, errs.Overloaded) {
			t.Fatalf("with %d open the leader says %v", len(b.machine.leases.open), early)
		}
	}
	b.must(b.machine.Admit(fuzztest.Encode(b.beginning("modest", 0))))
	b.must(b.machine.Admit(fuzztest.Encode(b.request(three(), put("a", "x")))))
}
