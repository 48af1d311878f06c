package scenarios

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// A writer uploads a 64 MiB block, and two of the chosen stores die while each holds a part of its shard.
func TestTwoStoresDieBeforeAFullBlockIsCoded(t *testing.T) {
	t.Parallel()
	t.Run("with substitutes it ends with nine shards on living nodes", midwriteWithSubstitutes)
	t.Run("with none it shows nothing", midwriteWithoutSubstitutes)
}

// blankBytes is the most that a quiet store's other temporary files hold.
const blankBytes = 2 * mib

// ambush is a publish of a full block and a small file, two of whose stores were killed while each held a part of
// its shard.
type ambush struct {
	folder  string
	data    []byte
	victims []string
	// head is the version before the publish.
	head uint64
	err  error
}

// ambushPublish publishes through one gateway. A write takes some milliseconds, so it may be over before two
// stores are caught in it; that publish is left to succeed, and another is made.
func ambushPublish(t *testing.T, cluster *harness.Cluster, namespace, gateway string) ambush {
	t.Helper()
	c := cluster.Client(gateway)
	for attempt := range 10 {
		a := ambush{folder: fmt.Sprintf("try%d/", attempt), head: scene.Describe(t, c, namespace).Head}
		a.data = scene.Content(a.folder, scene.FullBlock)
		done := make(chan error, 1)
		go func() {
			_, err := c.Publish(t.Context(), namespace, []client.Change{
				client.Put(a.folder+"block", client.Bytes(a.data)), client.Put(a.folder+"note", client.Bytes([]byte(a.folder))),
			}, client.PublishOptions{})
			done <- err
		}()
		a.victims = killInMidWrite(t, cluster, gateway, done)
		if a.err = <-done; a.victims != nil {
			t.Logf("killed %v in attempt %d; the publish returned %v", a.victims, attempt, a.err)
			return a
		}
		must(t, a.err)
	}
	t.Fatal("no two stores were ever seen in the middle of a shard")
	return ambush{}
}

// killInMidWrite returns nil if the write got away.
func killInMidWrite(t *testing.T, cluster *harness.Cluster, gateway string, done chan error) []string {
	t.Helper()
	stores := cluster.Names(gateway)
	for len(receiving(cluster, stores)) < 2 {
		if len(done) > 0 {
			return nil
		}
		time.Sleep(100 * time.Microsecond)
	}
	// With the sender frozen, the stores stay where they are for long enough to be frozen too, and looked at.
	cluster.Pause(gateway)
	defer cluster.Resume(gateway)
	caught := receiving(cluster, stores)
	cluster.Pause(caught...)
	victims := receiving(cluster, caught)
	if len(victims) < 2 {
		cluster.Resume(caught...)
		return nil
	}
	cluster.Kill(victims[:2]...)
	cluster.Resume(scene.Without(caught, victims[:2]...)...)
	return victims[:2]
}

// receiving returns the stores that have a part of a shard on their disks, and not all of it.
func receiving(cluster *harness.Cluster, stores []string) []string {
	return slices.DeleteFunc(slices.Clone(stores), func(store string) bool {
		return !slices.ContainsFunc(scene.StoreFiles(cluster, store, "temp"), func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > blankBytes && info.Size() < scene.FullShard
		})
	})
}

func midwriteWithSubstitutes(t *testing.T) {
	cluster := scene.Start(t, 12, scene.NoRepair)
	c := cluster.Client()
	ns := scene.Create(t, c, "tiles", client.CreateOptions{Replicas: 5})
	a := ambushPublish(t, cluster, "tiles", "n1")
	must(t, a.err)
	if head := scene.Describe(t, c, "tiles").Head; head != a.head+1 {
		t.Fatalf("the publish took the head from %d to %d", a.head, head)
	}
	file := "tiles/" + a.folder + "block"
	holders := scene.OnlyBlock(t, c, file, "6+3", 9).Nodes
	if len(scene.Without(holders, a.victims...)) != 9 {
		t.Fatalf("the block lies on %v, though %v died before they had their shards", holders, a.victims)
	}
	scene.WantFile(t, c, "tiles/"+a.folder+"note", []byte(a.folder))

	// A read from six shards proves all six. Two such reads, with no lost store in common, prove all nine.
	scene.WantFile(t, c, file, a.data)
	lost := scene.Expendable(t, cluster, holders, 3, ns.Replicas)
	cluster.Kill(lost...)
	scene.WantFile(t, c, file, a.data)
	// The victims hold none of the nine. They return too, or a root that has crashed would wait for them (rule 8).
	scene.Revive(t, cluster, slices.Concat(lost, a.victims)...)
	cluster.Kill(scene.Expendable(t, cluster, scene.Without(holders, lost...), 3, ns.Replicas)...)
	scene.WantFile(t, c, file, a.data)
}

func midwriteWithoutSubstitutes(t *testing.T) {
	cluster := scene.Start(t, 10, scene.NoRepair)
	c := cluster.Client()
	scene.Create(t, c, "tiles", client.CreateOptions{Replicas: 5})
	a := ambushPublish(t, cluster, "tiles", "n1")
	scene.WantCode(t, "a 6+3 publish with eight stores left", a.err, client.Unavailable)
	wantNothing := func() {
		t.Helper()
		if head, files := scene.Describe(t, c, "tiles").Head, scene.Paths(t, c, "tiles/"+a.folder); head != a.head || len(files) > 0 {
			t.Fatalf("the failed publish took the head from %d to %d, and shows %v", a.head, head, files)
		}
		cluster.Varve("stat", "varve://tiles/"+a.folder+"block").Fails(t, client.NotFound)
	}
	wantNothing()

	scene.Revive(t, cluster, a.victims...)
	wantNothing()
	// The same bytes again must not lean on what the failed write left behind.
	scene.Put(t, c, "tiles/again", a.data)
	holders := scene.OnlyBlock(t, c, "tiles/again", "6+3", 9).Nodes
	cluster.Kill(scene.Expendable(t, cluster, scene.Without(holders, a.victims...), 3, scene.Describe(t, c, "tiles").Replicas)...)
	scene.WantFile(t, c, "tiles/again", a.data)
}
