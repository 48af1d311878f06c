package host

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const neverInATest = 1000 * time.Hour

// withAnOddReplica gives one node the file "ghost" where the others have "real".
func withAnOddReplica(t *testing.T, odd uint32, compareEvery time.Duration, test func(g *trio)) {
	withPreparedTrio(t, func(g *trio) {
		g.compareEvery, g.seed = compareEvery, func(node uint32, batch *tables.Batch) {
			path := map[bool]string{true: "ghost", false: "real"}[node == odd]
			machine, err := namespace.Open(&batch.Reader)
			entry := namespace.NewEntry(level.Newest, 0, route.Encode(emptyFiles(0, "same", path)))
			if err != nil || machine.Apply(batch, 1, route.Encode(entry)).Error != nil {
				g.t.Fatalf("the files were not made: %v", err)
			}
			machine.Finish(batch)
		}
	}, test)
}

// withAnOddLeader finds the leader out first, since the rows are made before any election.
func withAnOddLeader(t *testing.T, compareEvery time.Duration, test func(g *trio)) {
	for tries, done := uint32(0), false; !done; tries++ {
		if tries == 150 {
			t.Fatal("the odd replica never leads")
		}
		odd := 1 + tries%3
		withAnOddReplica(t, odd, compareEvery, func(g *trio) {
			if done = g.leaderNode() == odd; done {
				test(g)
			}
		})
	}
}

func (g *trio) leaderNode() uint32 {
	leader := g.client.Leader(g.ns.Id)
	return leader.Peer().Node
}

// createIfAbsent returns the code that a client would be told.
func (g *trio) createIfAbsent(nonce byte, path string) string {
	command, doubt := emptyFiles(nonce, path), route.Doubt(false)
	command.GetCommit().Changes[0].Change.IfVersion = new(uint64(0))
	result, err := g.client.Propose(g.t.Context(), g.ns, command, &doubt)
	if err != nil {
		return errs.Code(doubt.Explain(err))
	}
	return result.Error.GetCode()
}

func (g *trio) locateCode(path string) string {
	_, _, err := g.client.Query(g.t.Context(), g.ns, locating("", path))
	return errs.Code(err)
}

func TestALeaderWhoseRowsHaveGoneWrongGivesNoWrongAnswer(t *testing.T) {
	withAnOddLeader(t, 0, func(g *trio) {
		for path, want := range map[string]string{"same": "", "never": errs.NotFound, "real": errs.Unavailable, "ghost": errs.Unavailable} {
			if code := g.locateCode(path); code != want {
				g.t.Errorf("a read of %q gave %q", path, code)
			}
		}
		for range 20 {
			if answer := g.client.QueryStale(g.t.Context(), g.ns, &pb.Query{Ref: "v1", Op: &pb.Query_List{List: &pb.List{}}}, true); answer == nil ||
				answer.Listing.Files[0].Path != "real" {
				g.t.Fatalf("the replicas themselves gave %v", answer)
			}
		}
	})
}

func TestAWritesConditionIsNotJudgedByOneReplicasRows(t *testing.T) {
	for _, path := range []string{"real", "ghost"} {
		withAnOddLeader(t, 0, func(g *trio) {
			if code := g.createIfAbsent(1, path); code != errs.Unknown {
				g.t.Errorf("to create %q, if it is absent, gave %q", path, code)
			}
		})
	}
}

func TestAnAnswerThatDiffersHasTheWrongLeaderStoppedAtOnce(t *testing.T) {
	for want, ask := range map[string]func(g *trio) string{
		errs.NotFound: func(g *trio) string { return g.locateCode("ghost") },
		errs.Conflict: func(g *trio) string { return g.createIfAbsent(1, "real") },
	} {
		withAnOddLeader(t, neverInATest, func(g *trio) {
			code := ask(g)
			for began := time.Now(); (code == errs.Unavailable || code == errs.Unknown) && time.Since(began) < 20*time.Second; {
				code = ask(g)
			}
			if code != want {
				g.t.Errorf("it gave %q, not %q", code, want)
			}
		})
	}
}

func TestAFollowerThatIsWrongOrDeadCostsNoAnswer(t *testing.T) {
	for odd := uint32(1); odd <= 3; odd++ {
		withAnOddReplica(t, odd, 0, func(g *trio) {
			if g.leaderNode() == odd {
				return
			}
			for nonce := range byte(2) {
				began := time.Now()
				if read, write := g.locateCode("real"), g.createIfAbsent(nonce+1, "real"); read != "" || write != errs.Conflict || time.Since(began) > route.AttemptTimeout {
					g.t.Errorf("a read gave %q and a write %q, after %v", read, write, time.Since(began))
				}
				g.nets[odd].Close()
			}
		})
	}
}

// A branch has no history, so two replicas say the same of it only at the same entry.
func TestABranchThatIsWrittenToAllTheTimeIsRead(t *testing.T) {
	withTrio(t, func(g *trio) {
		ctx := g.t.Context()
		begin := emptyFiles(255)
		begin.Op = &pb.Command_Begin{Begin: &pb.Begin{Branch: "busy"}}
		if result, err := g.client.Propose(ctx, g.ns, begin, new(route.Doubt)); err != nil || result.Error != nil {
			g.t.Fatal(result, err)
		}
		g.nets[g.leaderNode()%3+1].Close()
		var callers sync.WaitGroup
		for caller := range byte(8) {
			callers.Go(func() {
				for i := range byte(30) {
					path := fmt.Sprint(caller, "-", i)
					write := emptyFiles(caller*30+i, path)
					write.GetCommit().Transaction = "busy"
					if result, err := g.client.Propose(ctx, g.ns, write, new(route.Doubt)); err != nil || result.Error != nil {
						g.t.Error(result, err)
						return
					}
					answer, _, err := g.client.Query(ctx, g.ns, &pb.Query{Ref: "busy", Op: &pb.Query_List{List: &pb.List{}}})
					if err != nil || len(answer.Listing.Files) <= int(i) {
						g.t.Errorf("after %s: %v, %v", path, answer, err)
						return
					}
				}
			})
		}
		callers.Wait()
	})
}

// Snapshots and versions must read while only one replica is left, and that one has nobody to compare its rows with. What they
// agree on reads, and wrong rows are believed no longer than that lasts.
func TestTheLastReplicaInAnOutageServesItsOwnRows(t *testing.T) {
	withAnOddReplica(t, 1, 0, func(g *trio) {
		defer g.openNotaries()()
		if code := g.locateCode("ghost"); code == "" {
			g.t.Error("beside the other replicas, a file is read that only one has")
		}
		g.stopReplicas(2, 3)
		if answer := g.client.QueryStale(g.t.Context(), g.ns, locating("v1", "same"), false); answer.GetLocated() == nil {
			g.t.Errorf("in an outage, a file that every replica has gave %v", answer)
		}
	})
}

// The generated code writes a map in any order, so equal results would get different sums.
func TestAResultHoldsNoMapButInATransaction(t *testing.T) {
	seen := map[protoreflect.FullName]bool{}
	transaction := new(pb.Lease).ProtoReflect().Descriptor().Fields().ByName("transaction")
	for left := []protoreflect.MessageDescriptor{new(pb.Result).ProtoReflect().Descriptor()}; len(left) > 0; left = left[1:] {
		for i := range left[0].Fields().Len() {
			if field := left[0].Fields().Get(i); field.IsMap() {
				t.Errorf("%s is a map", field.FullName())
			} else if inner := field.Message(); inner != nil && field != transaction && !seen[inner.FullName()] {
				seen[inner.FullName()], left = true, append(left, inner)
			}
		}
	}
}
