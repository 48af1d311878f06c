package namespace

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const hourMs = 3600_000

func (b *rig) admit(command *pb.Command) error {
	return b.machine.Admit(fuzztest.Encode(command), func() (uint32, uint64) { return b.level, b.nowMs })
}

// inBatches applies what each call of `some` gives it, a thousand calls to a batch of rows.
func (b *rig) inBatches(calls int, some func(i int, apply func(*pb.Command) *pb.Result)) {
	for first := 0; first < calls; first += 1000 {
		batch := b.db.Batch(b.group)
		for i := first; i < min(calls, first+1000); i++ {
			some(i, func(command *pb.Command) *pb.Result {
				b.index++
				return b.machine.Apply(batch, b.index, b.stamp(command))
			})
		}
		b.machine.Finish(batch)
		b.must(batch.Commit())
		batch.Close()
	}
}

func (b *rig) listTransactions(asked *pb.ListTransactions) *varvepb.ListTransactionsResponse {
	return b.ask(&pb.Query{Op: &pb.Query_ListTransactions{ListTransactions: asked}}).Transactions
}

func (b *rig) workOf(query *pb.Query) int {
	rows := b.db.View(b.group)
	defer rows.Close()
	b.wantCode(Answer(rows, query, b.nowMs).Error, "")
	return rows.Work()
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// workloads/hot.json abandons 52 transactions a second, and a gateway gives each an hour unless it is told otherwise.
func TestAJobThatAbandonsTransactionsCanGoOnBeginningThem(t *testing.T) {
	if testing.Short() {
		t.Skip("it applies a million entries")
	}
	const abandoned, everyMs = 190_000, 15
	b := newRig(t)
	b.lease = b.reserve(&pb.Reserve{LifeMs: 2 * hourMs, NeedBytes: 1 << 30}).Lease.Id
	var first string
	b.inBatches(abandoned, func(i int, apply func(*pb.Command) *pb.Result) {
		b.nowMs += everyMs
		b.wantCode(apply(b.request(three(), put(fmt.Sprint("hot/", i%1000), fmt.Sprint("committed", i)))).Error, "")
		begun := apply(b.beginning("job", 0))
		b.wantCode(begun.Error, "")
		write := b.request(three(), put("staged", fmt.Sprint("staged", i)))
		write.GetCommit().Transaction = begun.Outcome.Transaction
		if i == 0 {
			first = begun.Outcome.Transaction
		}
		b.wantCode(apply(write).Error, "")
	})
	b.machine = nil
	before := heapBytes()
	b.restart()
	t.Logf("each takes %d bytes of memory", (heapBytes()-before)/abandoned)

	b.wantCode(b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: 100 << 30, Own: true, Holder: "job"}).Error, "")
	held := b.ask(&pb.Query{Op: &pb.Query_Census{Census: &pb.Census{}}}).Counted.LargestHolder
	if held.GetAccessKey() != "job" || held.Count != abandoned || held.StagedBytes < 7*abandoned || held.NearLimit {
		t.Errorf("the status would say %v", held)
	}
	b.wantQueriesPassOverTransactions(first)
	b.wantPagesOf(abandoned)
	b.wantTrueRefusal(everyMs + hourMs)
}

func (b *rig) wantQueriesPassOverTransactions(ref string) {
	for _, query := range []*pb.Query{
		{Op: &pb.Query_TakeInventory{TakeInventory: &pb.TakeInventory{}}},
		{Op: &pb.Query_ListUploads{ListUploads: &pb.ListUploads{Limit: 10}}},
		{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{Branches: true}}},
		{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{Author: "put"}}},
		{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{Ref: ref}}},
	} {
		if work := b.workOf(query); work > 200 {
			b.t.Fatalf("%v takes %d of work", query, work)
		}
	}
}

func (b *rig) wantPagesOf(open int) {
	refs := map[string]bool{}
	for from, more := uint64(0), true; more; more = from != 0 {
		page := b.listTransactions(&pb.ListTransactions{From: from})
		for _, listed := range page.Transactions {
			refs[listed.Ref] = true
		}
		from = page.Next
	}
	if len(refs) != open {
		b.t.Fatalf("%d transactions are listed, want %d", len(refs), open)
	}
}

// wantTrueRefusal uses up the places of the access key "job", whose first transaction expires at a logged time.
func (b *rig) wantTrueRefusal(dueMs uint64) {
	var refusal *errs.Error
	b.inBatches(leases.Places-len(b.machine.leases.Open), func(_ int, apply func(*pb.Command) *pb.Result) {
		if refusal != nil {
			return
		}
		begin := b.beginning("job", 0)
		early := b.admit(begin)
		refusal = apply(begin).Error
		if errs.From(early, "").GetRetryAfterMs() != refusal.GetRetryAfterMs() {
			b.t.Fatalf("the leader says %v, and the log %v", early, refusal)
		}
	})
	if refusal.GetCode() != errs.Overloaded || b.nowMs+uint64(refusal.RetryAfterMs) != dueMs {
		b.t.Fatalf("at %d the refusal is %v, and the first transaction expires at %d", b.nowMs, refusal, dueMs)
	}
	b.nowMs = dueMs - 1
	b.wantCode(b.apply(b.beginning("job", 0)).Error, errs.Overloaded)
	b.nowMs = dueMs
	rows := b.db.View(b.group)
	endings := b.machine.IdleLeases(rows, b.nowMs, MaxEndings)
	rows.Close()
	b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}, AlsoEnd: endings})
	b.wantCode(b.apply(b.beginning("job", 0)).Error, "")
	b.wantCode(b.apply(b.beginning("modest", 0)).Error, "")
	b.wantCode(b.commit(put("a", "x")).Error, "")
	if !b.machine.header.Open.LargestHolder.GetNearLimit() {
		b.t.Fatalf("the status would not warn")
	}
}

func TestARefusalForRoomThatIdleTransactionsHoldSaysWhenEnoughExpire(t *testing.T) {
	b := rigWith(t, openTables(t), 7, &varvepb.Settings{MaxStagedBytes: new(uint64(64 << 20))})
	for range 5 {
		b.wantCode(b.apply(b.beginning("job", 10<<20)).Error, "")
		b.nowMs += 1000
	}
	upload := &pb.Reserve{LifeMs: 1000, NeedBytes: 20 << 20, Own: true, Holder: "job"}
	if refusal := b.reserve(upload).Error; refusal.GetRetryAfterMs() != 1000 {
		t.Errorf("while they may still be written, the refusal is %v", refusal)
	}
	b.nowMs = 60_000
	refusal := b.reserve(upload).Error
	// The second began at 1 s.
	if refusal.GetCode() != errs.Overloaded || b.nowMs+uint64(refusal.RetryAfterMs) != 1000+hourMs || !strings.Contains(refusal.Message, "59m1s") {
		t.Errorf("the refusal is %v", refusal)
	}
	if held := b.machine.header.Open.LargestHolder; held.GetAccessKey() != "job" || held.StagedBytes != 50<<20 || !held.NearLimit {
		t.Errorf("the status would say %v", held)
	}
}

func TestLeasesFromBeforeLevelThreeAreFoundByTheIndex(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.beginWith(&pb.Begin{Branch: "work"})
	mine := b.beginWith(&pb.Begin{LifeMs: hourMs, Author: "put"})
	b.beginWith(&pb.Begin{LifeMs: hourMs, Author: "other"})
	if listed := b.listTransactions(&pb.ListTransactions{Author: "put"}).Transactions; len(listed) != 2 {
		t.Errorf("level 2 has no filters, and lists %v", listed)
	}
	b.level = level.Three
	b.commit(put("a", "x"))
	for ref, asked := range map[string]*pb.ListTransactions{"work": {Branches: true}, mine: {Author: "put"}} {
		if listed := b.listTransactions(asked).Transactions; len(listed) != 1 || listed[0].Ref != ref {
			t.Errorf("%v lists %v", asked, listed)
		}
	}
}
