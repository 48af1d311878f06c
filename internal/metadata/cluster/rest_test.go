package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func reuse(id uint64, name string) *clusterpb.Command {
	command := create(id, name, 0)
	command.GetCreateNamespace().Reuse = true
	return command
}

func buryAt(id, lastVersion uint64) *clusterpb.Command {
	command := bury(id, 7, false)
	command.GetDeleteNamespace().LastVersion = lastVersion
	return command
}

func tick(to uint32) *clusterpb.Command {
	return &clusterpb.Command{Op: &clusterpb.Command_Tick{Tick: to}}
}

// pass has two replicas propose each of so many ticks.
func (r *root) pass(ticks int) {
	for range ticks {
		next := r.cache.Map().RestClock().GetNow() + 1
		r.expect("", tick(next))
		r.expect("", tick(next))
		r.reopen()
	}
}

func (r *root) wantOrigin(name string, origin uint64) {
	r.t.Helper()
	m := r.cache.Map()
	if ns := m.Namespace(name); ns.Origin != origin || ns.Successor || m.IsOldSuccessor(ns) {
		r.t.Fatalf("got %v, want the origin %d and plain version IDs", ns, origin)
	}
}

func TestAFreedNameRestsForWholeTicksFromItsOwnDeletion(t *testing.T) {
	r := newRoot(t)
	r.pass(3) // Nothing waits, so these are not counted.
	r.expect("", create(100, "tiles", 0))
	r.expect("", create(101, "models", 0))
	r.expect("", buryAt(100, 0))
	r.expect("", tick(cluster.RestTicks+1))
	r.pass(2)
	r.expect("", buryAt(101, 0))
	r.pass(cluster.RestTicks - 2)
	r.expect(errs.Conflict, create(102, "tiles", 0))
	r.pass(1)
	r.expect("", create(102, "tiles", 0))
	r.pass(1)
	r.expect(errs.Conflict, create(103, "models", 0))
	r.expect("", reuse(103, "models"))
	for name, rests := range map[string]bool{"tiles": false, "models": true} {
		if m := r.cache.Map(); m.Namespace(name).RestsUntil > m.RestClock().Now != rests || m.Rests(name) != rests {
			t.Errorf("at %v, %s is %v", m.RestClock(), name, m.Namespace(name))
		}
	}
	if r.pass(5); r.cache.Map().RestClock().Now != cluster.RestTicks+3 {
		t.Errorf("the clock has run on to %v", r.cache.Map().RestClock())
	}
}

func TestVersionsGoOnUnderANameEvenOnceItsTombstonesAreArchived(t *testing.T) {
	r := newRoot(t)
	r.expect("", create(100, "tiles", 0))
	r.expect("", buryAt(100, 0))
	r.expect("", reuse(101, "tiles"))
	r.wantOrigin("tiles", 0)
	r.expect("", buryAt(101, 42))
	r.expect("", reuse(102, "tiles"))
	r.expect("", create(103, "models", 0))
	r.expect("", buryAt(103, 9))
	r.churn(15_000)
	r.expect("", create(104, "first", 0))
	if r.cache.Map().NamespaceByID(103) != nil {
		t.Fatal("the tombstone has not been archived")
	}
	r.expect(errs.Conflict, create(105, "models", 0))
	r.expect("", reuse(105, "models"))
	r.wantOrigin("first", 0)
	r.wantOrigin("tiles", 43)
	r.wantOrigin("models", 10)
}

func TestVersionsGoOnAboveAllThatANameCanHaveHadAtLevelZero(t *testing.T) {
	r := newRootAt(t, level.Zero)
	r.expect("", create(100, "archived", 0))
	r.expect("", bury(100, 3, false))
	r.churn(15_000)
	r.expect("", create(101, "reused", 0))
	r.expect("", bury(101, 5, false))
	r.expect("", create(102, "reused", 0))
	if m := r.cache.Map(); m.NamespaceByID(100) != nil || m.Namespace("reused").Origin != 0 || m.RestClock() != nil {
		t.Fatalf("at level 0 the clock is %v, and the successor %v", m.RestClock(), m.Namespace("reused"))
	}
	r.level = level.One
	r.expect("", create(103, "archived", 0))
	r.wantOrigin("archived", 300_000)
	r.expect("", buryAt(102, 2))
	r.expect("", reuse(104, "reused"))
	r.wantOrigin("reused", 500_000)
}

func TestACallMeansOneNamespaceForAsLongAsANameRests(t *testing.T) {
	r := newRoot(t)
	wantBound := func(call string, id uint64) {
		t.Helper()
		bind := &clusterpb.BindCall{Call: []byte(call), Name: "tiles"}
		if got := r.apply(&clusterpb.Command{Op: &clusterpb.Command_BindCall{BindCall: bind}}).Bound; got != id {
			t.Fatalf("at %v, %s means %d, want %d", r.cache.Map().RestClock(), call, got, id)
		}
	}
	wantBound("early", 0)
	r.expect("", create(100, "tiles", 0))
	r.pass(cluster.RestTicks)
	wantBound("early", 0)
	wantBound("fork", 100)
	r.expect("", buryAt(100, 0))
	r.expect("", reuse(101, "tiles"))
	r.pass(cluster.RestTicks)
	wantBound("fork", 100)
	r.pass(1)
	wantBound("fork", 101)
}
