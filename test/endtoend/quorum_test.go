package endtoend

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// refusalBound is how long a command with the default timeout may take to fail: its 15 s of retries, and then
// one last answer.
const refusalBound = 15*time.Second + scene.AnswerBound

func TestCommitsGoOnWithOneReplicaKilled(t *testing.T) {
	cluster := scene.Start(t, 12)
	c := cluster.Client()
	scene.Create(t, c, "tiles", client.CreateOptions{})
	var head uint64
	// Each commit is conditional on the one before, so a lost or doubled one stops the chain.
	extend := func() {
		t.Helper()
		for i := range 20 {
			data := scene.Content(fmt.Sprint(head+1), 1000+i/19*2*mib)
			if version := scene.Publish(t, c, "tiles", client.Put("chain", client.Bytes(data)).IfVersion(head)); version != head+1 {
				t.Fatalf("version %d follows %d", version, head)
			}
			head++
			scene.WantFile(t, c, "tiles/chain", data)
		}
	}
	extend()
	for _, role := range []string{"leader", "follower", "leader"} {
		ns := scene.Describe(t, c, "tiles")
		victim := ns.Leader
		if role == "follower" {
			victim = scene.Without(ns.Replicas, ns.Leader)[0]
		}
		cluster.Kill(victim)
		extend()
		scene.Revive(t, cluster, victim)
		extend()
	}
	for version := uint64(1); version <= head; version += 20 {
		scene.WantFile(t, c, fmt.Sprintf("tiles@v%d/chain", version), scene.Content(fmt.Sprint(version), 1000))
	}
}

func TestAnIdleGroupReplacesALeaderThatIsFrozenAndTheOldOneGivesNoStaleAnswer(t *testing.T) {
	cluster := scene.Start(t, 6)
	scene.Create(t, cluster.Client(), "tiles", client.CreateOptions{})
	for round := range 3 {
		leader := scene.Describe(t, cluster.Client(), "tiles").Leader
		old, others := cluster.Client(leader), cluster.Client(cluster.Names(leader)...)
		scene.Put(t, old, "tiles/a", []byte("old"))
		scene.WantFile(t, old, "tiles/a", []byte("old"))
		cluster.Pause(leader)
		fresh := []byte(fmt.Sprint("new ", round))
		scene.Put(t, others, "tiles/a", fresh)
		// The read is waiting in the old leader's socket when it wakes, still believing that it leads.
		conn := scene.SendRaw(t, cluster.Node(leader), []byte("GET /v1/files/tiles/a HTTP/1.1\r\nHost: varve\r\n\r\n"))
		cluster.Resume(leader)
		if r := scene.AwaitReply(conn); r.Failure() != nil {
			scene.WantCode(t, "a read through the old leader", r.Failure(), client.Unavailable)
		} else if !slices.Equal(r.Body, fresh) {
			t.Fatalf("the old leader read %q after %q was acknowledged", r.Body, fresh)
		}
		cluster.AwaitMap()
	}
}

func TestWithTwoReplicasKilledOnlySnapshotsRead(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"leader", "follower"} {
		t.Run("the "+survivor+" survives", func(t *testing.T) {
			cluster := scene.Start(t, 12)
			c, small, large := cluster.Client(), scene.Content("small", 1000), scene.Content("large", 3*mib)
			ns := scene.Create(t, c, "tiles", client.CreateOptions{})
			bystander := scene.CreateWhere(t, c, "other", func(replicas []string) bool { return len(scene.Without(replicas, ns.Replicas...)) >= 2 })
			scene.Publish(t, c, "tiles", client.Put("small", client.Bytes(small)), client.Put("large", client.Bytes(large)))
			// With one replica gone, both others log the snapshot, and the next commit tells both that it holds.
			first := scene.Without(ns.Replicas, ns.Leader)[0]
			cluster.Kill(first)
			scene.Snapshot(t, c, "tiles", "cited")
			scene.Put(t, c, "tiles/small", []byte("newer"))
			second := scene.Describe(t, c, "tiles").Leader
			if survivor == "leader" {
				second = scene.Without(ns.Replicas, first, second)[0]
			}
			cluster.Kill(second)

			refused := wantNoMajority(t, cluster)
			scene.WantFile(t, c, "tiles@cited/small", small)
			tree{"small": 1000, "large": 3 * mib}.wantAt(t, cluster, "varve://tiles@cited/")
			scene.Put(t, c, bystander.Name+"/a", small)
			wantProblem(t, cluster, "error", "tiles")

			cluster.Restart(first, second)
			scene.AwaitServing(t, c, "tiles")
			scene.Put(t, c, "tiles/after", nil)
			scene.WantFile(t, c, "tiles/small", []byte("newer"))
			for _, path := range scene.Paths(t, c, "tiles") {
				if slices.Contains(refused, path) {
					t.Errorf("the write of %s was refused as unavailable, and was applied", path)
				}
			}
		})
	}
}

// wantNoMajority tries everything that needs the majority of tiles, and returns the paths of the writes that
// were said not to be applied.
func wantNoMajority(t *testing.T, cluster *harness.Cluster) (refused []string) {
	t.Helper()
	var mu sync.Mutex
	var tries sync.WaitGroup
	wantWriteFailed := func(path, code string) {
		mu.Lock()
		defer mu.Unlock()
		if code == client.Unavailable {
			refused = append(refused, path)
		} else if code != client.Unknown {
			t.Errorf("the write of %s gave %q", path, code)
		}
	}
	run := func(args ...string) (code string) {
		result := cluster.Varve(args...)
		code, _ = result.Failure()
		if result.Took > refusalBound || result.Exit != map[string]int{client.Unavailable: 5, client.Unknown: 6}[code] || code == "" {
			t.Errorf("without a majority: %v", result)
		}
		return code
	}
	local := scene.LocalFile(t, "write", 1000)
	tries.Go(func() { wantWriteFailed("put", run("put", local, "varve://tiles/put")) })
	tries.Go(func() { wantWriteFailed("copied", run("cp", "varve://tiles/small", "varve://tiles/copied")) })
	// Alone, a replica cannot tell that a snapshot or a version does not exist.
	for _, args := range [][]string{
		{"cat", "varve://tiles/small"}, {"stat", "varve://tiles/absent"}, {"ls", "varve://tiles"}, {"ns", "show", "tiles"},
		{"cat", "varve://tiles@unheard-of/small"}, {"cat", "varve://tiles@v3/small"},
	} {
		tries.Go(func() {
			if code := run(args...); code != client.Unavailable {
				t.Errorf("%v gave %q", args, code)
			}
		})
	}
	for _, gateway := range cluster.Running() {
		files := cluster.Node(gateway).Endpoint + "/v1/files/tiles/"
		tries.Go(func() {
			wantWriteFailed(gateway, client.Code(scene.Send(t, http.MethodPut, files+gateway, []byte("x")).Failure()))
		})
		tries.Go(func() {
			scene.WantCode(t, "GET through "+gateway, scene.Send(t, http.MethodGet, files+"small", nil).Failure(), client.Unavailable)
		})
	}
	tries.Wait()

	// By now no leader is left to propose anything, so there is no room for doubt.
	cluster.Varve("--retry-for=1s", "put", local, "varve://tiles/late").Fails(t, client.Unavailable)
	return append(refused, "late")
}

func TestAWriteThatWasProposedWithoutAMajorityIsUnknownUntilItIsSettled(t *testing.T) {
	cluster := scene.Start(t, 6)
	c := cluster.Client()
	scene.Create(t, c, "tiles", client.CreateOptions{})
	// The leader takes proposals only for the half second until it misses its followers, so a round may come too late.
	for round := range 10 {
		// A deletion is proposed at once. A put may need a lease first, and a copy the places of its source.
		path := fmt.Sprint("doomed", round)
		head := scene.Put(t, c, "tiles/"+path, []byte("doomed"))
		ns := scene.Describe(t, c, "tiles")
		gateway, followers := cluster.Node(ns.Leader).Endpoint, scene.Without(ns.Replicas, ns.Leader)
		request := scene.CommitOf("tiles", scene.NewRequestID(t, gateway, "tiles", path), scene.Deletion(path))
		cluster.Kill(followers...)
		_, first := scene.Commit(t, gateway, request)
		scene.WantCode(t, "a commit without a majority", first, client.Unknown, client.Unavailable)
		cluster.Restart(followers...)
		scene.AwaitServing(t, c, "tiles")

		var outcome varvepb.Outcome
		err := scene.Call(t, gateway, "Settle", &varvepb.SettleRequest{Namespace: "tiles", RequestId: request.Options.RequestId}, &outcome)
		applied := !slices.Contains(scene.Paths(t, c, "tiles"), path)
		if scene.Unsettled(err) || applied != (err == nil) || applied && (outcome.Version != head+1 || client.Code(first) != client.Unknown) {
			t.Fatalf("the commit gave %v; it is settled as version %d, %v; applied is %v", first, outcome.Version, err, applied)
		}
		if client.Code(first) == client.Unknown {
			return
		}
	}
	t.Fatal("no write was ever left in doubt")
}

func TestNamespacesGoOnWithoutTheRootGroup(t *testing.T) {
	cluster := scene.Start(t, 12)
	c := cluster.Client()
	root := scene.Status(t, c).RootReplicas
	if len(root) != 5 {
		t.Fatalf("the root's replicas are %v", root)
	}
	ns := scene.CreateWhere(t, c, "tiles", func(replicas []string) bool { return len(scene.Without(root, replicas...)) >= 3 })
	scene.Put(t, c, ns.Name+"/before", scene.Content("before", 3*mib))
	cluster.AwaitMap()
	dead := scene.Without(root, ns.Replicas...)[:3]
	cluster.Kill(dead...)

	// Nine stores are left, and nobody can mark the other three down.
	work := func(gateway string) {
		t.Helper()
		through := cluster.Client(gateway)
		scene.WantFile(t, through, ns.Name+"/before", scene.Content("before", 3*mib))
		for _, size := range []int{1000, 3 * mib} {
			file := fmt.Sprintf("%s/%s/%d", ns.Name, gateway, scene.Describe(t, through, ns.Name).Head)
			scene.Put(t, through, file, scene.Content(file, size))
			scene.WantFile(t, c, file, scene.Content(file, size))
		}
	}
	for _, gateway := range cluster.Running() {
		work(gateway)
	}
	scene.Snapshot(t, c, ns.Name, "rootless")
	wantProblem(t, cluster, "error", "root")
	creation := cluster.Varve("--retry-for=2s", "ns", "create", "newcomer")
	code, _ := creation.Failure()
	if code != client.Unavailable && code != client.Unknown || creation.Took > refusalBound {
		t.Errorf("without the root: %v", creation)
	}

	for _, node := range []string{scene.Without(cluster.Running(), ns.Replicas...)[0], scene.Describe(t, c, ns.Name).Leader} {
		cluster.Kill(node)
		cluster.Restart(node)
		work(node)
	}

	cluster.Restart(dead...)
	cluster.AwaitMap()
	if _, err := c.GetNamespace(t.Context(), "newcomer"); code == client.Unavailable {
		scene.WantCode(t, "a namespace whose creation was refused", err, client.NotFound)
	}
	scene.Create(t, c, "later", client.CreateOptions{})
	work(dead[0])
}
