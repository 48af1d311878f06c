package namespace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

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
		ids := b.machine.leases.IDs()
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
		b.must(b.machine.leases.CheckTotals())
		rows := b.db.View(b.group)
		want := leases.Load(rows, b.level).Counts()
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
	for id, lease := range b.machine.leases.Open {
		if lease.Transaction != nil {
			b.machine.leases.Open[id] = nil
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
	b := newRigAt(t, level.Two) // It has few places. abandoned_test.go fills those of level 3.
	for refused := false; !refused; {
		begin := b.beginning("greedy", 0)
		early := b.admit(begin)
		if refused = b.apply(begin).Error != nil; refused != errs.Is(early, errs.Overloaded) {
			t.Fatalf("with %d open the leader says %v", len(b.machine.leases.Open), early)
		}
	}
	b.must(b.admit(b.beginning("modest", 0)))
	b.must(b.admit(b.request(three(), put("a", "x"))))
}
