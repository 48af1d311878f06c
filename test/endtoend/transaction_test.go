package endtoend

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func wantPaths(t *testing.T, c *client.Client, prefix string, want ...string) {
	t.Helper()
	if got := scene.Paths(t, c, prefix); !slices.Equal(got, want) {
		t.Fatalf("%s holds %q, not %q", prefix, got, want)
	}
}

func text(path, data string) *varvepb.Change { return scene.InlinePut(path, []byte(data)) }

func TestATransactionReadsItsOwnWritesOverItsBaseAndShowsThemToNoOneElse(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	s.Commit(text("kept", "base"), text("changed", "base"), text("deleted", "base"), text("dir/a", "a"), text("dir/b", "b"))
	txn := s.Begin(scene.LongTTL)
	inside := "tiles@" + txn
	s.Commit(text("kept", "newer"), text("outside", "newer"))
	s.Write(txn, text("changed", "draft"), scene.Deletion("deleted"), text("scratch", "scratch"))
	s.Write(txn, text("changed", "mine"), text("dir/c", "c"))
	s.Write(txn, scene.Moving("dir/", "moved/"), scene.Copying("changed", "", "twin"), scene.Deletion("scratch"))
	_, err := s.Try(txn, text("half", "of a write"), scene.Deletion("deleted"))
	scene.WantCode(t, "deleting twice", err, client.NotFound)
	s.Collect()

	for _, gateway := range s.Names() {
		c := s.Client(gateway)
		wantPaths(t, c, inside, "changed", "kept", "moved/a", "moved/b", "moved/c", "twin")
		scene.WantFile(t, c, inside+"/kept", []byte("base"))
		scene.WantFile(t, c, inside+"/twin", []byte("mine"))
		wantPaths(t, c, "tiles", "changed", "deleted", "dir/a", "dir/b", "kept", "outside")
		scene.WantFile(t, c, "tiles/changed", []byte("base"))
	}
	head := s.Show().Head
	if version := s.End(txn); version != head+1 {
		t.Fatalf("the commit took the head from %d to %d", head, version)
	}
	if again, err := s.Through(s.Tiles.Leader).TryEnd(txn); err != nil || again.Version != head+1 || !again.Replayed {
		t.Fatalf("committing again gives %v, %v", again, err)
	}
	scene.WantTree(t, s.C, "tiles", head+1, "changed", "kept", "moved/a", "moved/b", "moved/c", "outside", "twin")
	scene.WantFile(t, s.C, "tiles/kept", []byte("newer"))
	scene.WantFile(t, s.C, "tiles/changed", []byte("mine"))
	_, err = s.Try(txn, text("late", "late"))
	scene.WantSays(t, "a write after the commit", err, client.NotFound, "committed")
	s.WantClean()
}

func TestManyProcessesWriteToOneTransactionThroughManyGateways(t *testing.T) {
	const processes = 24
	s := scene.New(t, 6, client.Settings{})
	var begun struct {
		Ref  string
		Base *uint64
	}
	s.Varve("txn", "begin", "tiles", "--ttl", "10m").JSON(t, &begun)
	var want []string
	var writers sync.WaitGroup
	for i := range processes {
		path := fmt.Sprintf("part/%02d", i)
		local, config := scene.LocalFile(t, path, int64(1+i*100*kib)), s.ConfigFor(s.Names()[i%6])
		want = append(want, path)
		writers.Go(func() {
			if r := s.Varve("--config", config, "put", local, "varve://tiles@"+begun.Ref+"/"+path); r.Exit != 0 {
				t.Error(r)
			}
		})
	}
	writers.Wait()
	var open []client.TransactionInfo
	s.Varve("txn", "ls", "tiles").JSON(t, &open)
	if begun.Base == nil || len(open) != 1 || open[0].Ref != begun.Ref || open[0].Changes != processes || open[0].TTL != 10*time.Minute {
		t.Fatalf("%+v was begun, and the list is %+v", begun, open)
	}
	scene.WantTree(t, s.C, "tiles", 0)
	s.Varve("txn", "commit", "varve://tiles@"+begun.Ref).OK(t)
	scene.WantTree(t, s.C, "tiles", 1, want...)
	for i, path := range want {
		scene.WantFile(t, s.C, "tiles/"+path, scene.Content(path, 1+i*100*kib))
	}
	s.Varve("txn", "abort", "varve://tiles@"+begun.Ref).Fails(t, client.Conflict)
	s.Varve("audit", "tiles").OK(t)
}

func TestATransactionOutlivesItsGatewayItsLeaderAndARestartOfEveryNode(t *testing.T) {
	s := scene.New(t, 8, client.Settings{Protection: "replicated"}, scene.Hasty()...)
	txn, want := s.Begin(scene.LongTTL), []string(nil)
	write := func(c *client.Client, path string) {
		t.Helper()
		_, err := c.Transaction("tiles", txn).Publish(t.Context(), []client.Change{client.Put(path, client.Bytes(scene.Content(path, mib)))}, client.PublishOptions{})
		must(t, err)
		want = append(want, path)
		for _, path := range want {
			scene.WantFile(t, c, "tiles@"+txn+"/"+path, scene.Content(path, mib))
		}
	}
	write(s.Client(s.Gateway), "1")
	lost := s.Stored(3, func() {
		s.Withhold("publish/tiles@"+txn, scene.PublishBody{}.File("lost", scene.Content("lost", 2*mib)).Commit())
	})
	s.Kill(s.Gateway)
	write(s.C, "2")
	leader := scene.Describe(t, s.C, "tiles").Leader
	s.Kill(leader)
	write(s.C, "3")
	s.Restart(s.Gateway, leader)
	s.RestartAll()
	s.AwaitPurged(lost)
	write(s.C, "4")
	s.End(txn)
	scene.WantTree(t, s.C, "tiles", 1, want...)
	for _, path := range want {
		scene.WantFile(t, s.C, "tiles/"+path, scene.Content(path, mib))
	}
	s.WantClean()
}

func TestEveryKindOfUseRenewsATransactionAndIdlenessEndsIt(t *testing.T) {
	const ttl = 3 * time.Second
	s := scene.New(t, 4, client.Settings{}, scene.Hasty()...)
	s.Commit(text("a", "a"))
	uses := map[string]func(txn string) error{
		"a write": func(txn string) error { _, err := s.Try(txn, text("written", txn)); return err },
		"a read":  func(txn string) error { return s.Get("tiles@" + txn + "/a").Failure() },
		"a listing": func(txn string) error {
			return s.Call("List", &varvepb.ListRequest{Namespace: "tiles", Ref: txn}, &varvepb.ListResponse{})
		},
		"a renewal": func(txn string) error { _, err := s.C.Transaction("tiles", txn).Renew(t.Context()); return err },
	}
	used := map[string]string{}
	for use := range uses {
		used[use] = s.Begin(ttl)
	}
	uploading := s.Begin(ttl)
	release := s.Withhold("publish/tiles@"+uploading, scene.PublishBody{}.File("slow", []byte("slow")).Commit())
	// Two idle ones expire one after the other, so that the used ones last more than twice their limit.
	for range 2 {
		began, idle := time.Now(), s.Begin(ttl)
		harness.Eventually(t, "the idle transaction to expire", func() error {
			for use, do := range uses {
				if err := do(used[use]); err != nil {
					t.Fatalf("%s did not renew its transaction: %v", use, err)
				}
			}
			return unless(len(s.Transactions()) <= len(uses)+1, "it is open")
		})
		if took := time.Since(began); took < ttl {
			t.Fatalf("it expired after %v", took)
		}
		_, err := s.TryEnd(idle)
		scene.WantSays(t, "its commit", err, client.NotFound, "expired")
	}
	must(t, release().Failure())
	s.End(uploading)
	s.End(used["a write"])
	s.AwaitNoTransactions()
	if message := s.Varve("txn", "commit", "varve://tiles@"+used["a read"]).Fails(t, client.NotFound); !strings.Contains(message, "expired") {
		t.Errorf("the command says %q", message)
	}
	scene.WantTree(t, s.C, "tiles", 3, "a", "slow", "written")
}

func TestOfTransactionsThatWriteOnePathTheFirstToCommitWins(t *testing.T) {
	const rivals = 16
	s := scene.New(t, 4, client.Settings{})
	results, txns := make([]error, rivals), make([]string, rivals)
	var racing sync.WaitGroup
	var releases []func() scene.Reply
	for i := range rivals {
		txns[i] = s.Begin(scene.LongTTL)
		s.Write(txns[i], text("prize", fmt.Sprint(i)), text(fmt.Sprint("own/", i), "own"))
		releases = append(releases, s.Through(s.Names()[i%4]).Withhold("CommitTransaction", scene.Encoded(t, s.Ending(txns[i]))))
	}
	for i, release := range releases {
		racing.Go(func() { results[i] = release().Failure() })
	}
	racing.Wait()
	winner := slices.Index(results, nil)
	scene.WantTree(t, s.C, "tiles", 1, fmt.Sprint("own/", winner), "prize")
	scene.WantFile(t, s.C, "tiles/prize", fmt.Append(nil, winner))
	for i, err := range results {
		if i != winner {
			scene.WantSays(t, "a loser's commit", err, client.Conflict, "prize")
			_, err = s.TryEnd(txns[i])
			scene.WantSays(t, "a loser's second commit", err, client.Conflict, "prize")
			s.Abort(txns[i])
		}
	}
	s.AwaitNoTransactions()
	s.WantClean()
}

// The versions that hold the evidence have expired, and their bytes are gone, before each commit is tried.
func TestAConflictIsFoundHoweverLongAgoItsVersionExpired(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	s.Commit(text("deleted", "base"), text("overwritten", "base"), text("dir/a", "a"))
	losers := map[string]string{}
	for name, change := range map[string]*varvepb.Change{
		"deleted": text("deleted", "mine"), "overwritten": scene.Deletion("overwritten"), "fleeting": text("fleeting", "mine"), "dir/new": scene.Deletion("dir/"),
	} {
		losers[name] = s.Begin(scene.LongTTL)
		s.Write(losers[name], change)
	}
	apart := s.Begin(scene.LongTTL)
	s.Write(apart, text("apart", "mine"))
	_, fleeting := s.Place("fleeting", []byte("theirs"))
	s.Commit(scene.Deletion("deleted"), scene.Deletion("fleeting"), text("overwritten", "newer"), text("dir/new", "newer"))
	s.AwaitPurged(fleeting)
	s.Collect()
	for path, txn := range losers {
		_, err := s.TryEnd(txn)
		scene.WantSays(t, "the commit that meets "+path, err, client.Conflict, path)
	}
	s.End(apart)
	wantPaths(t, s.C, "tiles", "apart", "dir/a", "dir/new", "overwritten")
	s.WantClean()
}

func TestAStagedPackThatLostStoresIsMendedBeforeItsCommit(t *testing.T) {
	s := scene.On(t, scene.Start(t, 12, scene.Hasty(scene.NoRepair)...), client.CreateOptions{Replicas: 5})
	txn, data := s.Begin(scene.LongTTL), scene.Content("staged", 3*mib)
	must(t, scene.Send(t, http.MethodPut, s.Endpoint()+"/v1/files/tiles@"+txn+"/a", data).Failure())
	root := scene.Status(t, s.C).RootReplicas
	lost := scene.Expendable(t, s.Cluster, scene.Without(scene.OnlyBlock(t, s.C, "tiles@"+txn+"/a", "6+3", 9).Nodes, s.Gateway), 2, s.Tiles.Replicas, root)
	s.Kill(lost...)
	s.AwaitMap()

	_, err := s.C.Transaction("tiles", txn).Commit(t.Context(), client.PublishOptions{})
	must(t, err)
	holders := scene.OnlyBlock(t, s.C, "tiles/a", "6+3", 9).Nodes
	if len(scene.Without(holders, lost...)) != 9 {
		t.Fatalf("the block lies on %v, though %v died before the commit", holders, lost)
	}
	s.WantClean()
	s.Kill(scene.Expendable(t, s.Cluster, holders, 3, s.Tiles.Replicas)...)
	scene.WantFile(t, s.C, "tiles/a", data)
}

func TestAStagedPackThatCannotBeMendedIsNotCommittedUntilItCan(t *testing.T) {
	s := scene.On(t, scene.Start(t, 9, scene.Hasty()...), client.CreateOptions{Settings: client.Settings{Protection: "erasure"}})
	// It waits for longer than it may idle, which is no idleness.
	txn, data := s.Begin(10*time.Second), scene.Content("staged", 3*mib)
	must(t, scene.Send(t, http.MethodPut, s.Endpoint()+"/v1/files/tiles@"+txn+"/a", data).Failure())
	lost := s.Names(append(s.Tiles.Replicas, s.Gateway)...)[0]
	s.Kill(lost)
	handle := s.C.Transaction("tiles", txn)
	stop := handle.KeepAlive(t.Context())
	s.AwaitMap()
	stop()

	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	_, err := handle.Commit(ctx, client.PublishOptions{})
	if ctx.Err() != nil {
		t.Fatalf("the commit got no answer of its own in %v: %v", harness.Timeout, err)
	}
	scene.WantCode(t, "a commit with eight stores for nine shards", err, client.Unavailable)
	defer handle.KeepAlive(t.Context())()
	scene.WantTree(t, s.C, "tiles", 0)
	s.Restart(lost)
	s.AwaitMap()
	s.End(txn)
	scene.WantFile(t, s.C, "tiles/a", data)
	s.WantClean()
}
