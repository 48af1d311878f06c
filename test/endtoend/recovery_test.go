package endtoend

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestAReplicaThatIsFarBehindCatchesUpBySnapshot(t *testing.T) {
	const commits, filesPerCommit = 120, 100
	cluster := scene.Start(t, 6, "--max-log-bytes", "1MiB")
	c := cluster.Client()
	ns := scene.Create(t, c, "tiles", client.CreateOptions{})
	scene.Put(t, c, "tiles/deleted", []byte("deleted"))
	laggard := scene.Without(ns.Replicas, ns.Leader)[0]
	cluster.Stop(laggard)

	// Metadata goes through the log, so this is more than ten times what the log may hold.
	path := func(commit, file int) string { return fmt.Sprintf("%03d/%03d", commit, file) }
	note := func(path string) string { return fmt.Sprintf("%x", scene.Content(path, 500)) }
	scene.Publish(t, c, "tiles", client.Delete("deleted"))
	for i := range commits {
		var changes []client.Change
		for j := range filesPerCommit {
			p := path(i, j)
			changes = append(changes, client.Put(p, client.Bytes([]byte(p))).WithMetadata(map[string]string{"note": note(p)}))
		}
		scene.Publish(t, c, "tiles", changes...)
	}
	scene.Snapshot(t, c, "tiles", "cited")
	// No log is large enough to hold what the laggard missed, so only a snapshot can bring it.
	for _, replica := range scene.Without(ns.Replicas, laggard) {
		if size := raftLogBytes(cluster.Node(replica)); size == 0 || size > 3*mib {
			t.Fatalf("the log of %s has %d bytes, and its bound is 1 MiB", replica, size)
		}
	}

	// The next commit needs the laggard. After it, the laggard is the only replica left.
	scene.Revive(t, cluster, laggard)
	leader := scene.Describe(t, c, "tiles").Leader
	third := scene.Without(ns.Replicas, leader, laggard)[0]
	cluster.Stop(third)
	scene.AwaitServing(t, c, "tiles")
	head := scene.Put(t, c, "tiles/last", []byte("last"))
	cluster.Stop(leader)
	if got := len(scene.Paths(t, c, "tiles@cited")); got != commits*filesPerCommit {
		t.Fatalf("the replica that caught up lists %d files, not %d", got, commits*filesPerCommit)
	}

	// What it was sent must be on its disk. The third replica lacks the last commit, and the leader comes back empty.
	cluster.Stop(laggard)
	cluster.Wipe(leader)
	cluster.Restart(laggard, third, leader)
	scene.AwaitServing(t, c, "tiles")
	if now := scene.Describe(t, c, "tiles"); now.Head != head || now.Files != commits*filesPerCommit+1 {
		t.Fatalf("at version %d, the namespace is %+v", head, now)
	}
	for i := range commits {
		p := path(i, i%filesPerCommit)
		data, info, err := c.Read(t.Context(), scene.Address(t, "tiles/"+p), client.ReadOptions{})
		if err != nil || string(data) != p || info.Metadata["note"] != note(p) {
			t.Fatalf("%s reads as %q, %v", p, data, err)
		}
	}
	scene.WantFile(t, c, "tiles@v1/deleted", []byte("deleted"))
}

func raftLogBytes(node harness.Node) (size int64) {
	segments, _ := filepath.Glob(filepath.Join(node.Dir, "meta", "log", "*"))
	for _, segment := range segments {
		if info, err := os.Stat(segment); err == nil {
			size += info.Size()
		}
	}
	return size
}

func TestAWipedFirstNodeFoundsNoSecondCluster(t *testing.T) {
	cluster := scene.Start(t, 6)
	c := cluster.Client()
	scene.Create(t, c, "tiles", client.CreateOptions{})
	scene.Put(t, c, "tiles/a", scene.Content("a", 2*mib))
	before := scene.Status(t, c)

	// Alone and empty, it knows nothing, and must not take that for an empty cluster.
	cluster.Kill(cluster.Names()...)
	cluster.Wipe("n1")
	cluster.Restart("n1")
	for _, args := range [][]string{{"ns", "ls"}, {"cat", "varve://tiles/a"}, {"ns", "create", "tiles"}, {"status"}} {
		cluster.Varve(append(args, "--retry-for=1s")...).Fails(t, client.Unavailable)
	}

	cluster.Restart(cluster.Names("n1")...)
	cluster.AwaitMap()
	reborn := cluster.Client("n1")
	after := scene.Status(t, reborn)
	if after.ClusterID != before.ClusterID || len(after.Nodes) != 6 || incarnation(after, "n1") <= incarnation(before, "n1") {
		t.Fatalf("before the wipe the status was %+v, and now it is %+v", before, after)
	}
	scene.WantFile(t, reborn, "tiles/a", scene.Content("a", 2*mib))
	scene.Put(t, reborn, "tiles/b", scene.Content("b", 2*mib))
	for _, name := range cluster.Names() {
		if result := cluster.Varve("init", cluster.Node(name).Address()); result.Exit == 0 {
			t.Errorf("a member founded a cluster: %v", result)
		}
	}
	scene.WantTree(t, c, "tiles", 2, "a", "b")
}

func incarnation(s client.Status, name string) uint32 {
	return s.Nodes[slices.IndexFunc(s.Nodes, func(n client.Node) bool { return n.Name == name })].Incarnation
}

// If the wiped replica voted, it and the one that is behind would be a majority that lacks the last commit.
func TestAWipedReplicaAndAStaleOneDoNotMakeAMajority(t *testing.T) {
	cluster := scene.Start(t, 8)
	c := cluster.Client()
	// The root must keep a majority without the three, or it too would wait for the keeper, and could not admit the new disk.
	root := scene.Status(t, c).RootReplicas
	ns := scene.CreateWhere(t, c, "tiles", func(replicas []string) bool { return 2*len(scene.Without(root, replicas...)) > len(root) })
	scene.Put(t, c, ns.Name+"/a", []byte("old"))
	followers := scene.Without(ns.Replicas, ns.Leader)
	stale, wiped, keeper := followers[0], followers[1], ns.Leader
	cluster.Stop(stale)
	scene.Put(t, c, ns.Name+"/a", []byte("new"))
	cluster.Stop(keeper)
	cluster.Kill(wiped)
	cluster.Wipe(wiped)
	cluster.Restart(stale, wiped)
	// The old disk may be all that the group has left, so the empty one must wait for the keeper.
	harness.Eventually(t, "the empty disk to be turned away, and the stale node to serve", func() error {
		if !strings.Contains(cluster.Log(wiped), "would lose its majority for good") {
			return errors.New("it has not asked yet")
		}
		_, err := cluster.Client(stale).Status(t.Context())
		return err
	})

	var tries sync.WaitGroup
	for _, gateway := range cluster.Running() {
		file := cluster.Node(gateway).Endpoint + "/v1/files/" + ns.Name + "/a"
		tries.Go(func() {
			scene.WantCode(t, "GET through "+gateway, scene.Send(t, http.MethodGet, file, nil).Failure(), client.Unavailable)
		})
		tries.Go(func() {
			scene.WantCode(t, "PUT through "+gateway, scene.Send(t, http.MethodPut, file+"?if_version=1", []byte("fork")).Failure(), client.Unavailable)
		})
	}
	tries.Go(func() {
		_, _, err := c.Read(t.Context(), scene.Address(t, ns.Name+"/a"), client.ReadOptions{})
		scene.WantCode(t, "a patient read", err, client.Unavailable)
	})
	tries.Wait()

	cluster.Restart(keeper)
	cluster.AwaitMap()
	scene.AwaitServing(t, c, ns.Name)
	scene.WantTree(t, c, ns.Name, 2, "a")
	for _, gateway := range cluster.Names() {
		scene.WantFile(t, cluster.Client(gateway), ns.Name+"/a", []byte("new"))
	}
}

func TestDevBringsBackTheSameCluster(t *testing.T) {
	cluster := scene.Start(t, 12)
	c := cluster.Client()
	scene.Create(t, c, "tiles", client.CreateOptions{})
	before, endpoints := scene.Status(t, c), cluster.Endpoints()
	if result := harness.Run(t, harness.Command{Args: []string{"dev", "--dir", cluster.Dir()}}); result.Exit == 0 {
		t.Errorf("a second `varve dev` ran in the same directory: %v", result)
	}
	var files []string
	for i, end := range []func(){
		func() { cluster.StopDev() },
		cluster.KillDev,
		func() { cluster.StopDev(); cluster.Wipe("n1") },
	} {
		files = append(files, fmt.Sprint(i))
		scene.Put(t, c, "tiles/"+files[i], scene.Content(files[i], 2*mib))
		end()
		cluster.StartDev()

		// cluster.json says that it is ready, so nothing is waited for.
		after := scene.Status(t, cluster.Client("n1"))
		if after.ClusterID != before.ClusterID || after.NodesUp != 12 || after.NodesDown != 0 || !slices.Equal(cluster.Endpoints(), endpoints) {
			t.Fatalf("the status was %+v, and after restart %d it is %+v", before, i, after)
		}
		scene.WantTree(t, c, "tiles", uint64(len(files)), files...)
		for _, file := range files {
			scene.WantFile(t, c, "tiles/"+file, scene.Content(file, 2*mib))
		}
	}
}

func TestAReadGoesOnAtItsVersionWhenItsGatewayIsKilled(t *testing.T) {
	cluster := scene.Start(t, 6)
	c, data := cluster.Client(), scene.Content("first", 48*mib)
	ns := scene.Create(t, c, "tiles", client.CreateOptions{Settings: client.Settings{BlockSize: 4 * mib}})
	scene.Put(t, c, "tiles/a", data)
	gateways := cluster.Names(ns.Replicas...)[:2]
	cluster.Kill(gateways[1])
	reader, err := cluster.Client(gateways...).Open(t.Context(), scene.Address(t, "tiles/a"), client.ReadOptions{})
	must(t, err)
	defer reader.Close()

	scene.Put(t, c, "tiles/a", []byte("second"))
	cluster.Restart(gateways[1])
	cluster.Kill(gateways[0])
	if hashOf(t, reader) != hashOf(t, strings.NewReader(string(data))) {
		t.Error("the read gave other bytes")
	}
}
