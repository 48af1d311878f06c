package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestTheRootKeepsTheHighestLevelThatItsLogHasAskedFor(t *testing.T) {
	r := newRootAt(t, level.Zero)
	for i, step := range []struct{ asked, want uint32 }{{level.Zero, level.Zero}, {level.One, level.One}, {level.Zero, level.One}} {
		r.level = step.asked
		name := string(rune('a' + i))
		r.expect("", r.join(describe(name, name, name)))
		spread := r.cache.Map().Level()
		if r.reopen(); spread != step.want || r.machine.Map().Level() != step.want {
			t.Fatalf("after asking for level %d the map has %d, and the rows %d", step.asked, spread, r.machine.Map().Level())
		}
	}
}

func TestALevelThatThisBuildLacksStopsTheRoot(t *testing.T) {
	r := newRoot(t)
	batch := r.db.Batch(cluster.RootGroup)
	defer batch.Close()
	if result := r.machine.Apply(batch, 2, fuzztest.Encode(&clusterpb.Command{Level: level.Newest + 1})); batch.Err() == nil {
		t.Errorf("the entry was applied: %v", result)
	}

	later := r.db.Batch(cluster.RootGroup)
	defer later.Close()
	cluster.SeedAt(later, level.Newest+1, "c", cluster.FirstNode(describe("n1", "a", "disk-n1")))
	if _, err := cluster.Open(&later.Reader); err == nil {
		t.Error("the rows were opened")
	}
}

func TestABuildThatCannotServeAtTheClustersLevelDoesNotJoin(t *testing.T) {
	r := newRoot(t)
	join := r.join(describe("n2", "b", "disk-n2"))
	join.GetJoin().OldestLevel, join.GetJoin().NewestLevel = level.Newest+1, level.Newest+2
	r.expect(errs.Invalid, join)
	join.GetJoin().OldestLevel, join.GetJoin().NewestLevel = level.Newest, level.Newest+1
	r.expect("", join)
}

func TestTheLevelDoesNotRiseIfANodeHasJoinedSinceAllWereAsked(t *testing.T) {
	r := newRoot(t)
	raise := &clusterpb.RaiseLevel{Level: level.Newest + 1, SeenFatesEpoch: r.machine.Map().FatesEpoch()}
	r.expect("", r.join(describe("n2", "b", "disk-n2")))
	r.expect(errs.Unavailable, &clusterpb.Command{Op: &clusterpb.Command_RaiseLevel{RaiseLevel: raise}})
}

func TestAFinishIsRecordedOnlyAfterTheRiseAndOutlastsARestart(t *testing.T) {
	r := newRootAt(t, level.Two)
	raise := func(finished bool) {
		raise := &clusterpb.RaiseLevel{Level: level.Three, SeenFatesEpoch: r.machine.Map().FatesEpoch(), Finished: finished}
		r.expect("", &clusterpb.Command{Op: &clusterpb.Command_RaiseLevel{RaiseLevel: raise}})
		r.reopen()
	}
	raise(false)
	if m := r.machine.Map(); !m.Finishing() || m.FinishedLevel() != 0 {
		t.Fatalf("the rise alone has finished level %d", m.FinishedLevel())
	}
	raise(true)
	r.expect("", r.join(describe("n2", "b", "disk-n2")))
	r.reopen()
	for _, m := range []*cluster.Map{r.machine.Map(), r.cache.Map(), newRoot(t).machine.Map()} {
		if m.Finishing() || m.FinishedLevel() != level.Three {
			t.Errorf("the finished level is %d", m.FinishedLevel())
		}
	}
}
