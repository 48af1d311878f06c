package endtoend

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func (s shell) begin() string {
	return fmt.Sprint("~@", wantJSON(s.t, s.run("txn", "begin", s.namespace, "--ttl", "1h"), nil)["ref"])
}

func wantContested(t *testing.T, result harness.Result, want string) {
	t.Helper()
	result.Fails(t, client.Conflict)
	var failure struct {
		Error struct{ Paths []struct{ Path string } }
	}
	must(t, json.Unmarshal([]byte(result.Stdout), &failure))
	if got := fmt.Sprint(failure.Error.Paths); got != want {
		t.Errorf("the conflict lists %s, not %s", got, want)
	}
}

func aConflictLeavesItsTransactionOpen(t *testing.T, s shell) {
	txn := s.begin()
	for _, path := range []string{"/a", "/b", "/c", "/apart"} {
		s.put("mine", txn+path).OK(t)
	}
	for _, path := range []string{"~/a", "~/b", "~/c"} {
		s.put("theirs", path).OK(t)
	}
	wantContested(t, s.run("txn", "commit", txn), "[{a} {b} {c}]")
	s.wantText("mine", txn+"/a")
	s.put("both", txn+"/a").OK(t)
	s.run("cp", "~/b", txn+"/b").OK(t)
	wantContested(t, s.run("txn", "commit", txn), "[{c}]")

	// To write a path again answers only the commits that the conflict told of.
	s.put("theirs again", "~/c").OK(t)
	s.put("both", txn+"/c").OK(t)
	wantContested(t, s.run("txn", "commit", txn), "[{c}]")
	s.put("all three", txn+"/c").OK(t)
	wantCommit(t, s.run("txn", "commit", txn), 5, false)
	s.wantListing([]string{"a 4 5", "apart 4 5", "b 6 5", "c 9 5"}, "~")
}

func aSideIsChosenButNoConditionOverridden(t *testing.T, s shell) {
	s.put("base", "~/d/old").OK(t)
	ours, theirs, careful := s.begin(), s.begin(), s.begin()
	for _, txn := range []string{ours, theirs} {
		s.put("1", txn+"/a").OK(t)
		s.run("rm", "-r", txn+"/d").OK(t)
	}
	s.put("1", careful+"/a", "--if-absent").OK(t)
	s.put("22", "~/a").OK(t)
	s.put("22", "~/d/new").OK(t)

	s.run("txn", "commit", ours, "--on-conflict", "mine").Fails(t, client.Invalid)
	wantContested(t, s.run("txn", "commit", careful, "--on-conflict", "ours"), "[{a}]")
	s.run("txn", "commit", theirs, "--on-conflict", "theirs", "--if-head", "1").Fails(t, client.Conflict)
	wantCommit(t, s.run("txn", "commit", theirs, "--on-conflict", "theirs"), 4, false)
	s.wantListing([]string{"a 2 2", "d/new 2 3"}, "-r", "~")
	wantCommit(t, s.run("txn", "commit", ours, "--on-conflict", "ours"), 5, false)
	s.wantListing([]string{"a 1 5"}, "-r", "~")
	s.run("audit", s.namespace).OK(t)
}

func aBranchIsWorkedOnLikeTheHead(t *testing.T, s shell) {
	s.put("1", "~/a").OK(t)
	s.put("22", "~/a").OK(t)
	wantJSON(t, s.run("branch", "create", "~@v1", "fix"), object{"name": "fix", "base": 1})
	s.wantText("1", "~@fix/a")
	local := t.TempDir()
	must(t, os.WriteFile(filepath.Join(local, "a"), []byte("333"), 0o600))
	s.run("sync", local, "~@fix/").OK(t)
	s.put("4444", "~@fix/draft").OK(t)
	s.run("mv", "~@fix/draft", "~@fix/b").OK(t)
	s.run("cp", "~/a", "~@fix/c").OK(t)
	s.wantListing([]string{"a 3 0", "b 4 0", "c 2 0"}, "~@fix")
	s.wantDiff("modified a, added b, added c", "~@fix")
	s.wantListing([]string{"a 2 2"}, "~")
	wantJSON(t, s.run("get", "-r", "~@fix", filepath.Join(local, "copy")), object{"files": 3, "transaction": "fix"})
	wantJSON(t, s.run("ns", "show", s.namespace), object{"branches": 1, "transactions": 0})
	for _, historical := range [][]string{{"log", "~@fix"}, {"ls", "~@fix~1"}, {"snapshot", "create", "~@fix", "cited"}, {"rollback", "~@fix"}} {
		if said := s.run(historical...).Fails(t, client.Invalid); !strings.Contains(said, "no history") {
			t.Errorf("%v says %q", historical, said)
		}
	}
	s.run("cp", "~@fix/b", "~/picked").OK(t)
	s.wantText("4444", "~/picked")

	wantContested(t, s.run("branch", "merge", "~@fix"), "[{a}]")
	wantCommit(t, s.run("branch", "merge", "~@fix", "--on-conflict", "ours"), 4, false)
	wantCommit(t, s.run("branch", "merge", "~@fix"), 4, true)
	s.wantListing([]string{"a 3 4", "b 4 4", "c 2 4", "picked 4 3"}, "~")
	s.run("ls", "~@fix").Fails(t, client.NotFound)
	s.run("branch", "rm", "~@fix").OK(t)
	s.run("audit", s.namespace).OK(t)
}

func noNameIsBothABranchsAndASnapshots(t *testing.T, s shell) {
	s.run("snapshot", "create", "~", "paper").OK(t)
	s.run("branch", "create", "~", "work").OK(t)
	s.put("x", "~@paper/a").Fails(t, client.Invalid)
	s.put("x", "~@wrok/a").Fails(t, client.NotFound)
	s.run("branch", "rm", "~@paper").Fails(t, client.Invalid)
	s.run("branch", "create", "~", "v7").Fails(t, client.Invalid)
	s.run("branch", "create", "~", "work").Fails(t, client.Conflict)
	s.run("snapshot", "rm", s.namespace, "paper", "--yes").OK(t)
	s.run("ns", "rm", s.namespace, "--yes").Fails(t, client.Conflict)
	s.run("branch", "rm", "~@work").OK(t)
	s.run("branch", "create", "~", "paper").Fails(t, client.Conflict)
	s.run("snapshot", "create", "~", "work").Fails(t, client.Conflict)
	s.run("branch", "create", "~", "work").OK(t)
}

func aLateDeletionSparesALaterBranch(t *testing.T, s shell) {
	endpoint := s.cluster.Endpoints()[0]
	deletion := &varvepb.TransactionRequest{Namespace: s.namespace, Transaction: "work", RequestId: scene.NewRequestID(t, endpoint, s.namespace, "deletion")}
	for range 2 {
		s.run("branch", "create", "~", "work").OK(t)
		s.put("x", "~@work/a").OK(t)
		must(t, scene.Call(t, endpoint, "AbortTransaction", deletion, &varvepb.AbortTransactionResponse{}))
	}
	s.wantText("x", "~@work/a")
}

func TestABranchOutlivesExpiryCollectionRecodingAndALostStore(t *testing.T) {
	s := scene.New(t, 10, scene.Keeping(1), scene.Hasty("--recode-after", "1s", "--txn-ttl", "1s", "--repair-after", "1s")...)
	want := map[string][]byte{"base": scene.Content("base", 50*kib), "small": scene.Content("small", 60*kib), "large": scene.Content("large", 2*mib)}
	scene.Put(t, s.C, "tiles/base", want["base"])
	branch, err := s.C.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "work"})
	must(t, err)
	for _, path := range []string{"small", "large"} {
		_, err = branch.Publish(t.Context(), []client.Change{client.Put(path, client.Bytes(want[path]))}, client.PublishOptions{})
		must(t, err)
	}
	s.Commit(scene.Deletion("base"))
	s.Begin(time.Second)
	s.AwaitNoTransactions()
	awaitStripes := func(what string, without ...string) {
		t.Helper()
		for path, data := range want {
			harness.Eventually(t, path+" to be "+what, func() error {
				stat, err := s.C.Stat(t.Context(), branch.Address(path))
				return unless(err == nil && len(scene.Without(stat.Blocks[0].Nodes, without...)) == 9, "%+v, %v", stat, err)
			})
			scene.WantFile(t, s.C, "tiles@work/"+path, data)
		}
	}
	awaitStripes("re-coded")
	s.Collect()
	s.AwaitExpired(2)
	harness.Eventually(t, "its bytes to count as stored, and not as staged", func() error {
		shown := s.Show()
		return unless(shown.StagedBytes == 0 && shown.StoredBytes == 110*kib+2*mib, "%v", shown)
	})

	holders := scene.OnlyBlock(t, s.C, "tiles@work/large", "6+3", 9).Nodes
	lost := scene.Expendable(t, s.Cluster, scene.Without(holders, s.Gateway), 1, s.Tiles.Replicas)
	s.Kill(lost...)
	awaitStripes("repaired", lost...)
	s.WantClean()
	_, err = branch.Commit(t.Context(), client.PublishOptions{})
	must(t, err)
	wantPaths(t, s.C, "tiles", "large", "small")
	s.WantClean()
}

// A name may be a snapshot's, which any replica serves. A branch is never read from one that lags.
func TestABranchIsReadFreshlyThroughEveryGateway(t *testing.T) {
	// Once two replicas are dead, the snapshot reads only if most machines still answer.
	s := scene.New(t, 5, client.Settings{})
	branch, err := s.C.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "work"})
	must(t, err)
	for round := range 20 {
		data := fmt.Append(nil, round)
		_, err := branch.Publish(t.Context(), []client.Change{client.Put("a", client.Bytes(data))}, client.PublishOptions{})
		must(t, err)
		scene.WantFile(t, s.Client(s.Tiles.Replicas[round%3]), "tiles@work/a", data)
	}
	alone := s.Tiles.Replicas[0]
	scene.Snapshot(t, s.C, "tiles", "paper")
	harness.Eventually(t, "the snapshot to reach "+alone, func() error {
		_, err := s.Peer.Ask(alone, s.Tiles.ID, &pb.Query{Ref: "paper", Op: &pb.Query_List{List: &pb.List{}}})
		return err
	})
	s.Kill(s.Tiles.Replicas[1:]...)
	must(t, s.Through(alone).Call("List", &varvepb.ListRequest{Namespace: "tiles", Ref: "paper"}, &varvepb.ListResponse{}))
	err = scene.Call(t, s.Node(alone).Endpoint, "List", &varvepb.ListRequest{Namespace: "tiles", Ref: "work"}, &varvepb.ListResponse{})
	scene.WantCode(t, "a read of a branch without a majority", err, client.Unavailable)
}
