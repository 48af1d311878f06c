package endtoend

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// stripe is a cluster that holds one 6+3 block, as the file tiles/block and in the snapshot "cited".
type stripe struct {
	*harness.Cluster
	client *client.Client
	data   []byte
	// holders are in the order of the shards.
	holders  []string
	replicas []string
}

func newStripe(t *testing.T, size int) stripe {
	t.Helper()
	s := stripe{Cluster: scene.Start(t, 12, scene.NoRepair), data: scene.Content("block", size)}
	s.client = s.Client()
	s.replicas = scene.Create(t, s.client, "tiles", client.CreateOptions{Replicas: 5}).Replicas
	scene.Put(t, s.client, "tiles/block", s.data)
	scene.Snapshot(t, s.client, "tiles", "cited")
	// Whichever majority logs this commit knows that the snapshot is committed.
	scene.Put(t, s.client, "tiles/other", nil)
	s.holders = scene.OnlyBlock(t, s.client, "tiles/block", "6+3", 9).Nodes
	return s
}

// shardFiles are the large shards that a holder has: one, unless a late send left it another.
func (s stripe) shardFiles(t *testing.T, holder string) []string {
	t.Helper()
	files := scene.StoreFiles(s.Cluster, holder, "large")
	if len(files) == 0 {
		t.Fatalf("%s is said to hold a shard, and has none on its disk", holder)
	}
	return files
}

// wantRefused checks that every way to read the block fails with the code, and gives no wrong byte first.
func (s stripe) wantRefused(t *testing.T, code string) {
	t.Helper()
	gateway := s.Node(s.Running()[0]).Endpoint
	scene.WantCode(t, "GET", scene.Send(t, http.MethodGet, gateway+"/v1/files/tiles/block", nil).Failure(), code)

	local := filepath.Join(t.TempDir(), "block")
	s.Varve("--retry-for=2s", "get", "varve://tiles/block", local).Fails(t, code)
	if left, _ := os.ReadDir(filepath.Dir(local)); len(left) > 0 {
		t.Errorf("a failed get left %v", left)
	}
	var out bytes.Buffer
	if result := s.Run(harness.Command{Args: []string{"--retry-for=2s", "cat", "varve://tiles/block"}, Stdout: &out}); result.Exit == 0 || !bytes.HasPrefix(s.data, out.Bytes()) {
		t.Errorf("cat gave %d bytes: %v", out.Len(), result)
	}
	result := s.Varve("--retry-for=2s", "verify", "varve://tiles")
	if result.Fails(t, code); !strings.Contains(result.Stdout, `"block"`) {
		t.Errorf("verify does not name the file: %v", result)
	}
}

func TestABlockReadsWithThreeOfItsStoresKilled(t *testing.T) {
	s := newStripe(t, scene.FullBlock)
	for _, shards := range [][3]int{{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {0, 5, 8}, {1, 3, 6}, {2, 6, 7}} {
		lost := []string{s.holders[shards[0]], s.holders[shards[1]], s.holders[shards[2]]}
		t.Logf("losing shards %v on %v", shards, lost)
		s.Kill(lost...)
		// The three may be a majority of the namespace's replicas too. A snapshot does not need one.
		file := "tiles/block"
		if len(scene.Without(s.replicas, lost...)) < 3 {
			file = "tiles@cited/block"
		}
		scene.WantFile(t, s.client, file, s.data)
		for shard := range 6 {
			scene.WantRange(t, s.client, file, s.data, max(0, shard*scene.FullShard-1000), 2000)
		}
		scene.Revive(t, s.Cluster, lost...)
		scene.AwaitServing(t, s.client, "tiles")
	}
}

func TestABlockReadsWithThreeOfItsStoresFrozen(t *testing.T) {
	s := newStripe(t, 8*mib)
	frozen := scene.Expendable(t, s.Cluster, s.holders, 3, s.replicas)
	s.Pause(frozen...)
	scene.WantFile(t, s.client, "tiles/block", s.data)
	scene.WantRange(t, s.client, "tiles/block", s.data, 100, 100)
}

func TestEveryThreeShardsOfNineCanBeLostAndNoFour(t *testing.T) {
	s := newStripe(t, 3*mib+1)
	url := s.Node("n1").Endpoint + "/v1/files/tiles/block"
	readWithout := func(lost []string) scene.Reply {
		for _, holder := range lost {
			for _, file := range s.shardFiles(t, holder) {
				aside := filepath.Join(s.Dir(), filepath.Base(file))
				must(t, os.Rename(file, aside))
				defer func() { must(t, os.Rename(aside, file)) }()
			}
		}
		return scene.Send(t, http.MethodGet, url, nil)
	}
	for lost := range scene.Subsets(s.holders, 3) {
		if r := readWithout(lost); r.Failure() != nil || !bytes.Equal(r.Body, s.data) {
			t.Fatalf("without the shards on %v of %v, the read gave %d bytes and %v", lost, s.holders, len(r.Body), r.Failure())
		}
	}
	for lost := range scene.Subsets(s.holders, 4) {
		scene.WantCode(t, fmt.Sprint("a read without the shards on ", lost), readWithout(lost).Failure(), client.Damaged)
	}
}

func TestWithFourStoresKilledABlockIsUnavailableUntilOneReturns(t *testing.T) {
	s := newStripe(t, scene.FullBlock)
	lost := scene.Expendable(t, s.Cluster, s.holders, 4, s.replicas, scene.Status(t, s.client).RootReplicas)
	s.Kill(lost...)
	// The shards are still on their disks, so to call the file damaged would be false.
	s.wantRefused(t, client.Unavailable)
	s.AwaitMap()
	if got := scene.Status(t, s.client); got.Health != "error" || got.PacksLost != 1 || got.NodesDown != 4 {
		t.Errorf("with a pack out of reach, the status is %+v", got)
	}
	s.Restart(lost[0])
	scene.WantFile(t, s.client, "tiles/block", s.data)
}

func TestWithFourDisksWipedABlockIsDamaged(t *testing.T) {
	s := newStripe(t, scene.FullBlock)
	lost := scene.Expendable(t, s.Cluster, s.holders, 4, s.replicas, scene.Status(t, s.client).RootReplicas)
	s.Kill(lost...)
	s.Wipe(lost...)
	s.Restart(lost...)
	s.AwaitMap()
	s.wantRefused(t, client.Damaged)

	// Publishing the same bytes again must store them, and not trust the row that is there.
	scene.Put(t, s.client, "tiles/again", s.data)
	scene.WantFile(t, s.client, "tiles/again", s.data)
}

// flip changes one bit of a file in place.
func flip(t *testing.T, path string, offset int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	b := make([]byte, 1)
	_, err = file.ReadAt(b, offset)
	must(t, err)
	_, err = file.WriteAt([]byte{b[0] ^ 0x10}, offset)
	must(t, err)
	must(t, file.Close())
}

func TestCorruptShardsOfAStripeNeverReachAClient(t *testing.T) {
	const size, rotten = 12 * mib, mib
	s := newStripe(t, size)
	corrupt := func(shard int) {
		for _, file := range s.shardFiles(t, s.holders[shard]) {
			flip(t, file, rotten)
		}
	}
	// The ranges cover the flipped bit in each data shard. A range has no hash, so only the checksums guard it.
	wantAll := func() {
		t.Helper()
		scene.WantFile(t, s.client, "tiles/block", s.data)
		for shard := range 6 {
			scene.WantRange(t, s.client, "tiles/block", s.data, shard*size/6+rotten-8*kib, 16*kib)
		}
	}
	corrupt(0)
	wantAll()
	// A shard that is sound in itself, in another's place.
	other, err := os.ReadFile(s.shardFiles(t, s.holders[5])[0])
	must(t, err)
	for _, file := range s.shardFiles(t, s.holders[1]) {
		must(t, os.WriteFile(file, other, 0o600))
	}
	wantAll()
	for _, file := range s.shardFiles(t, s.holders[6]) {
		must(t, os.Truncate(file, rotten/2))
	}
	wantAll()

	corrupt(3)
	s.wantRefused(t, client.Damaged)
	_, _, err = s.client.Read(t.Context(), scene.Address(t, "tiles/block"), client.ReadOptions{Offset: rotten - 8*kib, Length: 16 * kib})
	scene.WantCode(t, "a range that four shards lack", err, client.Damaged)
}

// corruptCopy spoils byte 2500 of a small file, on a store that holds little else.
func corruptCopy(t *testing.T, cluster *harness.Cluster, holder string, data []byte) {
	t.Helper()
	// A quiet store moves the copy out of its first segment, which is mostly zeros. Only then does it lie still.
	harness.Eventually(t, holder+" to pack its copy", func() error {
		segments, _ := filepath.Glob(filepath.Join(cluster.Node(holder).Dir, "store", "segments", "*.segment"))
		if len(segments) != 1 {
			return fmt.Errorf("it has the segments %v", segments)
		}
		stored, err := os.ReadFile(segments[0])
		if err != nil {
			return err
		}
		if copies := bytes.Count(stored, data); copies == 0 || len(stored) > (copies+1)*len(data) {
			return fmt.Errorf("its segment has %d bytes, and %d copies", len(stored), copies)
		}
		// A late send may have left it a second copy.
		for at := bytes.Index(stored, data); at >= 0; at = bytes.Index(stored, data) {
			flip(t, segments[0], int64(at+2500))
			clear(stored[:at+len(data)])
		}
		return nil
	})
}

func TestCorruptCopiesOfASmallFileNeverReachAClient(t *testing.T) {
	cluster := scene.Start(t, 4, scene.NoRepair)
	c, data := cluster.Client(), scene.Content("small", 5000)
	scene.Create(t, c, "tiles", client.CreateOptions{})
	scene.Put(t, c, "tiles/small", data)
	corrupt := func(holder string) { corruptCopy(t, cluster, holder, data) }
	holders := scene.OnlyBlock(t, c, "tiles/small", "3x", 3).Nodes
	corrupt(holders[0])
	corrupt(holders[1])
	// A gateway may prefer its own copy, so each is asked.
	for _, gateway := range cluster.Names() {
		scene.WantFile(t, cluster.Client(gateway), "tiles/small", data)
		scene.WantRange(t, cluster.Client(gateway), "tiles/small", data, 2490, 20)
	}
	corrupt(holders[2])
	for _, endpoint := range cluster.Endpoints() {
		scene.WantCode(t, "GET", scene.Send(t, http.MethodGet, endpoint+"/v1/files/tiles/small", nil).Failure(), client.Damaged)
		scene.WantCode(t, "GET of a range", scene.Send(t, http.MethodGet, endpoint+"/v1/files/tiles/small", nil, "Range", "bytes=2490-2510").Failure(), client.Damaged)
	}
	cluster.Varve("cat", "varve://tiles/small").Fails(t, client.Damaged)
}

func TestALostBlockInTheMiddleOfAFileEndsTheReadWithAnError(t *testing.T) {
	cluster := scene.Start(t, 4)
	c, data := cluster.Client(), scene.Content("three blocks", 3*mib)
	scene.Create(t, c, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", BlockSize: mib}})
	scene.Put(t, c, "tiles/file", data)
	for _, node := range cluster.Names() {
		for _, file := range scene.StoreFiles(cluster, node, "large") {
			stored, err := os.ReadFile(file)
			must(t, err)
			if bytes.Contains(stored, data[mib:2*mib]) {
				must(t, os.Remove(file))
			}
		}
	}
	// The headers may have gone out by then, but the body must not end as if it were whole.
	r := scene.Send(t, http.MethodGet, cluster.Node("n1").Endpoint+"/v1/files/tiles/file", nil)
	if r.Failure() == nil || r.Status == http.StatusOK && !bytes.HasPrefix(data[:mib], r.Body) {
		t.Errorf("GET gave status %d, %d bytes and %v", r.Status, len(r.Body), r.Failure())
	}
	_, _, err := c.Read(t.Context(), scene.Address(t, "tiles/file"), client.ReadOptions{})
	scene.WantCode(t, "the client's read", err, client.Damaged)
	cluster.Varve("cat", "varve://tiles/file").Fails(t, client.Damaged)
	scene.WantRange(t, c, "tiles/file", data, 2*mib, mib)
}
