package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

const year = 365 * 24 * time.Hour

// perishables are things with an hour to live, which a clock that jumped a year would end if it were believed.
type perishables struct {
	*scene.Scene
	began   time.Time
	txn     string
	trash   []harness.Shard
	request *varvepb.CommitRequest
	keyed   *varvepb.CommitRequest
	// upload lacks only its last byte, and its shards' lease is open.
	upload   func() scene.Reply
	uploaded []harness.Shard
}

func newPerishables(t *testing.T, binary string) *perishables {
	cluster := harness.Start(t, harness.Options{Nodes: 4, Binary: binary, ServeArgs: scene.Hasty("--trash-for", "1h", scene.KeepReplicas)})
	p := &perishables{began: time.Now(), Scene: scene.On(t, cluster, client.CreateOptions{})}
	hourMs := uint64(time.Hour.Milliseconds())
	settings := &varvepb.Settings{Protection: new("replicated"), KeepForMs: &hourMs, KeepKeysForMs: &hourMs}
	must(t, p.Call("UpdateNamespace", &varvepb.UpdateNamespaceRequest{Name: "tiles", Settings: settings}, &varvepb.Namespace{}))
	p.request, p.keyed = scene.CommitOf("tiles", p.NewID(), scene.InlinePut("a", []byte("first"))), scene.CommitOf("tiles", nil, scene.InlinePut("a", []byte("second")))
	p.keyed.Options.IdempotencyKey = "job"
	p.wantAppliedOnce()
	p.trash = p.abandon()
	p.txn = p.Begin(time.Hour)
	p.Write(p.txn, scene.InlinePut("staged", []byte("staged")))
	p.uploaded = p.Stored(3, func() {
		p.upload = p.Withhold("publish/tiles", scene.PublishBody{}.File("slow", scene.Content("slow", 2*mib)).Commit())
	})
	return p
}

// abandon leaves garbage, and returns it once it is in the trash. That takes a lease's life, in which every
// timer of the nodes has fired.
func (p *perishables) abandon() []harness.Shard {
	p.T.Helper()
	other := p.Through(p.Names(p.Gateway)[0])
	txn := other.Begin(time.Hour)
	shards := p.Stored(3, func() { other.Write(txn, scene.InlinePut("garbage", []byte(txn))) })
	other.Abort(txn)
	p.AwaitTrashed(shards)
	return shards
}

func (p *perishables) wantAppliedOnce() {
	p.T.Helper()
	for i, request := range []*varvepb.CommitRequest{p.request, p.keyed} {
		var outcome varvepb.Outcome
		if err := p.Call("Commit", request, &outcome); err != nil || outcome.Version != uint64(i+1) {
			p.T.Fatalf("the request that made version %d now gives %v, %v", i+1, &outcome, err)
		}
	}
}

// wantFresh checks everything while the leader's clock is off by `shift`.
func (p *perishables) wantFresh(shift time.Duration) {
	t := p.T
	t.Helper()
	head := p.Show().Head
	p.wantAppliedOnce()
	// The Go client makes its own IDs, from what the gateway tells it of the time.
	if version := scene.Put(t, p.Client(p.Gateway), "tiles/now", fmt.Append(nil, head)); version != head+1 {
		t.Fatalf("after version %d, two repeated requests and a new one, the head is %d", head, version)
	}
	stat, err := p.C.Stat(t.Context(), scene.Address(t, "tiles/now"))
	if off := time.Until(stat.Modified); err != nil || (off-shift).Abs() > time.Hour {
		t.Fatalf("the leader's clock should be off by %v, and it dated a commit %v: %v", shift, stat.Modified, err)
	}
	p.abandon()
	ns := p.Show()
	if logged := time.Duration(ns.LoggedMs) * time.Millisecond; ns.Oldest > 0 || logged > time.Since(p.began) {
		t.Fatalf("%v after the namespace was made, its log says %v, and its oldest version is %d", time.Since(p.began), logged, ns.Oldest)
	}
	scene.WantFile(t, p.C, "tiles@v1/a", []byte("first"))
	if open := p.Transactions(); len(open) != 1 || open[0].Ref != p.txn {
		t.Fatalf("the open transactions are %v, not %s", open, p.txn)
	}
	p.AwaitTrashed(p.trash)
	p.WantKept(p.uploaded)
}

func (p *perishables) finish() {
	p.T.Helper()
	p.End(p.txn)
	scene.WantFile(p.T, p.C, "tiles/staged", []byte("staged"))
	scene.WantFile(p.T, p.C, "tiles/slow", scene.Content("slow", 2*mib))
	p.WantClean()
}

// A wall clock is a year off, alone or with all the others. Nothing may expire early, and nothing be applied twice.
func TestClockSkewMakesTheCollectorDeleteNothing(t *testing.T) {
	t.Parallel()
	binary := harness.BuildWithShiftableClock(t)
	for _, role := range []string{"leader", "gateway"} {
		t.Run("on the "+role, func(t *testing.T) {
			t.Parallel()
			p := newPerishables(t, binary)
			node := map[string]string{"leader": p.Show().Leader, "gateway": p.Gateway}[role]
			for _, shift := range []time.Duration{year, -year, 0} {
				p.ShiftClock(node, shift)
				p.wantFresh(map[bool]time.Duration{true: shift}[p.Show().Leader == node])
			}
			must(t, p.upload().Failure())
			p.finish()
		})
	}
	// A monotonic clock starts again with its process, which is when a wall clock tempts most.
	t.Run("on all nodes, across restarts", func(t *testing.T) {
		t.Parallel()
		p := newPerishables(t, binary)
		must(t, p.upload().Failure())
		for _, shift := range []time.Duration{year, -year} {
			for _, name := range p.Names() {
				p.ShiftClock(name, shift)
			}
			p.RestartAll()
			p.wantFresh(shift)
		}
		p.finish()
	})
	t.Run("and what is due still expires after it goes back", func(t *testing.T) {
		t.Parallel()
		cluster := harness.Start(t, harness.Options{Nodes: 3, Binary: binary, ServeArgs: scene.Hasty()})
		s := scene.On(t, cluster, client.CreateOptions{Settings: client.Settings{KeepFor: new(2 * time.Second)}})
		_, old := s.Place("a", []byte("old"))
		s.Commit(scene.Deletion("a"))
		staged := s.Stored(3, func() { s.Write(s.Begin(2*time.Second), scene.InlinePut("b", []byte("staged"))) })
		for _, name := range s.Names() {
			s.ShiftClock(name, -year)
		}
		s.AwaitPurged(slices.Concat(old, staged))
	})
}
