//go:build long

package long

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	million = 1_000_000
	// maxRatio is how much dearer an operation may be for what lies around it.
	maxRatio = 2.0

	namespace      = "measured"
	filesPerCommit = 1000
	timeout        = 10 * time.Minute
)

// space is a namespace with a cluster to itself, so that no other's rows share its tables.
type space struct {
	cluster *harness.Cluster
	// Client speaks to the namespace's leader, so that two spaces have the same number of hops.
	*client.Client
	leader string
}

// newSpace keeps that many versions, or with 0 all. It is never re-coded, which would be timed along with whatever follows its filling,
// and its replicas stay where they are.
func newSpace(t *testing.T, keepVersions uint64) *space {
	cluster := harness.Start(t, harness.Options{ServeArgs: []string{"--recode-after", "24h", "--replace-after", "24h"}})
	settings := client.Settings{KeepVersions: &keepVersions, KeepFor: new(time.Duration(0))}
	_, err := cluster.Client().CreateNamespace(t.Context(), namespace, client.CreateOptions{Settings: settings})
	must(t, err)
	ns, err := cluster.Client().GetNamespace(t.Context(), namespace)
	must(t, err)
	return &space{cluster: cluster, Client: cluster.Client(ns.Leader), leader: ns.Leader}
}

func at(ref, path string) client.Address {
	return client.Address{Namespace: namespace, Ref: ref, Path: path}
}

// treePath is the path of a numbered file, in folders of a thousand.
func treePath(folder string, i int) string { return fmt.Sprintf("%s%03d/%07d", folder, i/1000, i) }

// tiny puts 16 bytes that no other file has, so that each file is a block too.
func tiny(path string) client.Change {
	return client.Put(path, client.Bytes(fmt.Appendf(nil, "%016x", rand.Uint64())))
}

func tinyTree(folder string, files int) []client.Change {
	changes := make([]client.Change, files)
	for i := range changes {
		changes[i] = tiny(treePath(folder, i))
	}
	return changes
}

func (s *space) publish(t *testing.T, changes ...client.Change) uint64 {
	t.Helper()
	outcome, err := s.Publish(t.Context(), namespace, changes, client.PublishOptions{})
	must(t, err)
	return outcome.Version
}

// fill makes the changes in many small commits.
func (s *space) fill(t *testing.T, changes []client.Change) {
	t.Helper()
	start := time.Now()
	commits, ctx := errgroup.WithContext(t.Context())
	commits.SetLimit(4)
	for some := range slices.Chunk(changes, filesPerCommit) {
		commits.Go(func() error {
			_, err := s.Publish(ctx, namespace, some, client.PublishOptions{})
			return err
		})
	}
	must(t, commits.Wait())
	t.Logf("%d changes, in commits of %d, took %v", len(changes), filesPerCommit, time.Since(start).Round(time.Millisecond))
}

func (s *space) snapshot(t *testing.T, name string) {
	t.Helper()
	_, err := s.CreateSnapshot(t.Context(), namespace, "", name)
	must(t, err)
}

func (s *space) describe(t *testing.T) client.Namespace {
	t.Helper()
	ns, err := s.GetNamespace(t.Context(), namespace)
	must(t, err)
	return ns
}

// await waits for a state of the namespace, which may be a million files' work away.
func (s *space) await(t *testing.T, what string, reached func(client.Namespace) bool) {
	t.Helper()
	for start := time.Now(); !reached(s.describe(t)); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > timeout {
			t.Fatalf("waited %v for %s, and the namespace is %+v", timeout, what, s.describe(t))
		}
	}
}

// expire lets all but the newest version go, and waits until what no snapshot holds has been disposed of.
func (s *space) expire(t *testing.T) {
	t.Helper()
	_, err := s.UpdateNamespace(t.Context(), namespace, client.Settings{KeepVersions: new(uint64(1))})
	must(t, err)
	s.await(t, "old versions to expire", func(ns client.Namespace) bool { return ns.Oldest == ns.Head && ns.HistoricalBytes < 1000 })
}

// peaks lists the most memory that each node has had, for those with much.
func (s *space) peaks() string {
	var peaks []string
	for _, name := range s.cluster.Names() {
		if bytes := s.cluster.PeakBytes(name); bytes > 100*mib {
			peaks = append(peaks, fmt.Sprintf("%s %d MiB", name, bytes/mib))
		}
	}
	return fmt.Sprintf("peaks over 100 MiB: [%s]; the gateway and first leader is %s", strings.Join(peaks, ", "), s.leader)
}

func timed(do func()) time.Duration {
	start := time.Now()
	do()
	return time.Since(start)
}

// compare times an easy case and a hard one in turn, so that the machine's moods touch both alike, and judges their medians.
func compare(t *testing.T, rounds int, easy, hard func() time.Duration) {
	t.Helper()
	var took [2][]time.Duration
	for round := range rounds {
		for turn := range 2 {
			which := (round + turn) % 2
			took[which] = append(took[which], [2]func() time.Duration{easy, hard}[which]())
		}
	}
	slices.Sort(took[0])
	slices.Sort(took[1])
	quantile := func(which, percent int) time.Duration { return took[which][rounds*percent/100].Round(time.Microsecond) }
	ratio := float64(quantile(1, 50)) / float64(quantile(0, 50))
	t.Logf("medians of %d: %v and %v, a ratio of %.2f (90th percentiles: %v and %v)",
		rounds, quantile(0, 50), quantile(1, 50), ratio, quantile(0, 90), quantile(1, 90))
	if ratio > maxRatio {
		t.Errorf("the ratio is over %v", maxRatio)
	}
}
