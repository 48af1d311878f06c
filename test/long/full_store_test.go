//go:build long

package long

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	// Each of 400 stores has this many of the nine shards of 30 million blocks of 32 KiB.
	fullShards, shardBytes = 675_000, 5462
	sampleShards           = 30_000

	maxNodeBytes = 2048 * mib
	maxRestart   = 10 * time.Second
	maxIdleCPU   = 30 * time.Millisecond
)

// loneStore is a cluster with one store, which has no other role. Each file is one pack and one shard there.
type loneStore struct {
	*space
	store string
}

func shardPath(i int) string { return treePath("shards/", i) }

func TestScaleAFullStoreRestartsInTenSecondsAndWorksAsCheaplyAsAnEmptyOne(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 1, ServeArgs: []string{"--roles=gateway,meta", "--scrub-every", "336h", "--compare-every", "6h"}})
	s := loneStore{space: &space{cluster: cluster, Client: cluster.Client()}}
	s.store = cluster.Join("b", "store")
	awaitNodes(t, cluster)
	_, err := s.CreateNamespace(t.Context(), namespace, client.CreateOptions{Settings: client.Settings{
		Protection: "replicated", Copies: 1, BlockSize: shardBytes, KeepVersions: new(uint64(1)), KeepFor: new(time.Duration(0)),
	}})
	must(t, err)

	empty := s.costs(t, 0)
	t.Logf("filling it took %v", timed(func() { s.put(t, 0, fullShards) }).Round(time.Second))
	full := s.costs(t, fullShards)
	for i, what := range []string{"a put", "a get", "an erasure", "an idle second"} {
		t.Logf("%s costs the store %v of CPU when it is empty, and %v when it is full", what, empty[i], full[i])
	}
	for i := range 3 {
		if float64(full[i]) > maxRatio*float64(empty[i]) {
			t.Errorf("a ratio is over %v", maxRatio)
		}
	}
	if full[3] > maxIdleCPU {
		t.Errorf("an idle second may cost %v", maxIdleCPU)
	}
	checkMemory(t, cluster)

	cluster.Stop(s.store)
	s.restart(t, "a clean stop")
	// This is nearly all that the store ever has to read again.
	s.put(t, 2*fullShards, 20_000)
	cluster.Kill(s.store)
	s.restart(t, "kill -9")
	checkMemory(t, cluster)
	if audit, err := s.Audit(t.Context(), namespace); err != nil || !audit.Clean || audit.Shards != fullShards+20_000 {
		t.Errorf("the audit is %+v (%v)", audit, err)
	}
}

// costs adds some shards to those that are there, reads and erases as many from among all, and then rests.
func (s loneStore) costs(t *testing.T, held int) (each [4]time.Duration) {
	measure := func(count int, do func()) time.Duration {
		before := cpuOf(s.cluster, s.store)
		do()
		return ((cpuOf(s.cluster, s.store) - before) / time.Duration(count)).Round(time.Microsecond)
	}
	// A full store keeps its first, for restart to read.
	some := func() []int {
		return slices.DeleteFunc(mathrand.Perm(held+sampleShards), func(i int) bool { return i == 0 && held > 0 })[:sampleShards]
	}
	each[0] = measure(sampleShards, func() { s.put(t, held, sampleShards) })
	each[1] = measure(sampleShards, func() { inParallel(t, 32, some(), s.get) })
	each[2] = measure(sampleShards, func() { s.erase(t, some()) })
	// One compaction of the index, which the erasures may have left due, takes half a second.
	each[3] = measure(60, func() { time.Sleep(time.Minute) })
	return each
}

func (s loneStore) put(t *testing.T, first, count int) {
	var starts []int
	for i := first; i < first+count; i += filesPerCommit {
		starts = append(starts, i)
	}
	inParallel(t, 4, starts, func(ctx context.Context, start int) error {
		data, changes := make([]byte, filesPerCommit*shardBytes), make([]client.Change, filesPerCommit)
		_, _ = rand.Read(data)
		for i := range changes {
			changes[i] = client.Put(shardPath(start+i), client.Bytes(data[i*shardBytes:][:shardBytes]))
		}
		_, err := s.Publish(ctx, namespace, changes, client.PublishOptions{})
		return err
	})
}

func (s loneStore) get(ctx context.Context, i int) error {
	file, err := s.Open(ctx, at("", shardPath(i)), client.ReadOptions{})
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return err
}

func (s loneStore) erase(t *testing.T, which []int) {
	collected := func() float64 { return s.cluster.NodeMetric(s.store, "varve_collected_bytes_total") }
	want := collected() + float64(len(which)*shardBytes)
	for some := range slices.Chunk(which, filesPerCommit) {
		var changes []client.Change
		for _, i := range some {
			changes = append(changes, client.Delete(shardPath(i)))
		}
		s.publish(t, changes...)
	}
	harness.Eventually(t, "the shards to be erased", func() error {
		// Asking more often would cost the store more than the work.
		if time.Sleep(time.Second); collected() < want {
			return fmt.Errorf("%.0f bytes are left", want-collected())
		}
		return nil
	})
}

// restart lasts until a shard can be read again.
func (s loneStore) restart(t *testing.T, after string) {
	began := s.cluster.RestartOnOneCore(s.store)
	harness.Eventually(t, "a read", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return s.get(ctx, 0)
	})
	checkRestart(t, s.cluster, s.store, after, began)
}

func checkRestart(t *testing.T, cluster *harness.Cluster, node, after string, began time.Time) {
	took := time.Since(began)
	t.Logf("after %s, the start took %v, and %v of CPU", after, took.Round(time.Millisecond), cpuOf(cluster, node))
	if took > maxRestart {
		t.Errorf("that is over %v", maxRestart)
	}
}

func checkMemory(t *testing.T, cluster *harness.Cluster) {
	var peaks []string
	for _, name := range cluster.Running() {
		bytes := cluster.PeakBytes(name)
		if peaks = append(peaks, fmt.Sprintf("%s %d MiB", name, bytes/mib)); bytes > maxNodeBytes {
			t.Errorf("%s has needed over %d MiB", name, maxNodeBytes/mib)
		}
	}
	t.Logf("the most memory: %v", peaks)
}

func cpuOf(cluster *harness.Cluster, node string) time.Duration {
	return time.Duration(cluster.NodeMetric(node, "process_cpu_seconds_total")*1000) * time.Millisecond
}

func inParallel(t *testing.T, jobs int, items []int, do func(context.Context, int) error) {
	t.Helper()
	work, ctx := errgroup.WithContext(t.Context())
	work.SetLimit(jobs)
	for _, item := range items {
		work.Go(func() error { return do(ctx, item) })
	}
	must(t, work.Wait())
}

// awaitNodes is AwaitMap for a cluster in which some nodes are no gateways.
func awaitNodes(t *testing.T, cluster *harness.Cluster) {
	c := cluster.Client(cluster.Names()[0])
	harness.Eventually(t, "all nodes to join", func() error {
		status, err := c.Status(t.Context())
		if err == nil && status.NodesUp < len(cluster.Names()) {
			err = fmt.Errorf("%d are up", status.NodesUp)
		}
		return err
	})
}
