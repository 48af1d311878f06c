//go:build long

package long

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/load"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target/varve"
	"github.com/tidewater-imaging/varve/lab/workload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

var commitRate = flag.Int("large.rate", 2000, "commits a second to the namespace of ten million files")

// Every file is as likely to be touched as any other, which is the worst for the caches.
const largeWorkload = `{"duration_s": %d, "namespaces": 1, "retain": {"versions": 100, "seconds": 20},
	"preload": {"files_per_namespace": %d, "size": {"fixed": 16}},
	"groups": [
		{"name": "small", "op": "publish", "jobs": 800, "rate": %d, "path": {"depth": 3}, "size": {"fixed": 256}, "new_paths": 0.2, "condition": "paths"},
		{"name": "readers", "op": "read", "jobs": 20, "rate": 200, "path": {"depth": 3}}]}`

// busySpace is a namespace under the generator's load. Its four meta nodes have no other work, and two processors each.
type busySpace struct {
	cluster *harness.Cluster
	*client.Client
	name   string
	finish func() *report.Report
}

// startBusySpace returns once the timed part has begun.
func startBusySpace(t *testing.T, files int, duration time.Duration) *busySpace {
	cluster := harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{
		"--roles=gateway,meta", "--processors", "2", "--small-cluster", "1",
		"--recode-after", "24h", "--replace-after", "24h", "--scrub-every", "336h", "--compare-every", "6h",
	}})
	cluster.Join("a", "store")
	config := cluster.Config()
	config.Endpoints = cluster.Endpoints(cluster.Join("a", "gateway"))
	awaitNodes(t, cluster)
	w, err := workload.Parse(fmt.Appendf(nil, largeWorkload, int(duration.Seconds()), files, *commitRate))
	must(t, err)
	var result *report.Report
	began, ended := time.Now(), make(chan error, 1)
	go func() {
		var err error
		result, err = load.Run(t.Context(), load.Config{Workload: w, Target: varve.Target{Config: config}, SetUpJobs: 4, ReadBackFiles: 10_000})
		ended <- err
	}()
	s := &busySpace{cluster: cluster, Client: cluster.ClientWith(config)}
	s.finish = func() *report.Report {
		if must(t, <-ended); !result.Sound() {
			t.Error(result.Text())
		}
		return result
	}
	awaitLong(t, "the preload", time.Hour, func() bool {
		if entries, _ := s.ListNamespaces(t.Context()); len(entries) > 0 {
			s.name = entries[0].Name
		}
		ns, _ := s.GetNamespace(t.Context(), s.name)
		return ns.Files > uint64(files)
	})
	t.Logf("%d files were preloaded in %v", files, time.Since(began).Round(time.Second))
	return s
}

func awaitLong(t *testing.T, what string, most time.Duration, reached func() bool) {
	t.Helper()
	for start := time.Now(); !reached(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > most {
			t.Fatalf("waited %v for %s", most, what)
		}
	}
}

func (s *busySpace) describe(t *testing.T) client.Namespace {
	ns, err := s.GetNamespace(t.Context(), s.name)
	must(t, err)
	return ns
}

func (s *busySpace) follower(t *testing.T) string {
	ns := s.describe(t)
	return slices.DeleteFunc(ns.Replicas, func(name string) bool { return name == ns.Leader })[0]
}

// calmSpan follows the first expiry, and is long enough for several write-backs.
const settling, calmSpan = 30 * time.Second, time.Minute

// costOfACommit logs a follower's, which does nothing else.
func (s *busySpace) costOfACommit(t *testing.T) {
	time.Sleep(settling)
	follower := s.follower(t)
	head, cpu, reads := s.describe(t).Head, cpuOf(s.cluster, follower), s.cluster.NodeMetric(follower, "varve_table_reads_total")
	time.Sleep(calmSpan)
	commits := s.describe(t).Head - head
	cost := (cpuOf(s.cluster, follower) - cpu) / time.Duration(commits)
	t.Logf("a commit costs a follower %v and %.1f reads of the tables, at %.0f a second", cost.Round(time.Microsecond),
		(s.cluster.NodeMetric(follower, "varve_table_reads_total")-reads)/float64(commits), float64(commits)/calmSpan.Seconds())
}

// restart lasts until the replica has applied what was the head a second ago.
func (s *busySpace) restart(t *testing.T, peer *harness.Peer, node, after string) {
	id, began := s.describe(t).ID, s.cluster.RestartOnOneCore(node)
	has := func(version uint64) bool {
		_, err := peer.Ask(node, id, &pb.Query{Ref: client.VersionRef(version), Op: &pb.Query_List{List: &pb.List{}}})
		return err == nil
	}
	awaitLong(t, "the replica to catch up", timeout, func() bool { return has(s.describe(t).Head - uint64(*commitRate)) })
	checkRestart(t, s.cluster, node, after, began)
}

func TestScaleANamespaceOfTenMillionFilesMovesAndRestartsUnderLoad(t *testing.T) {
	t.Run("100,000 files", func(t *testing.T) {
		s := startBusySpace(t, 100_000, settling+calmSpan+5*time.Second)
		s.costOfACommit(t)
		t.Logf("the p99 is %.1f ms", s.finish().P99Between(int(settling.Seconds()), int((settling+calmSpan).Seconds())))
	})
	t.Run("10,000,000 files", func(t *testing.T) {
		const duration = 5 * time.Minute
		s := startBusySpace(t, 10*million, duration)
		type span struct {
			name     string
			from, to time.Time
		}
		s.costOfACommit(t)
		spans := []span{{"calm", time.Now().Add(-calmSpan), time.Now()}}
		during := func(name string, do func()) {
			from := time.Now()
			do()
			spans = append(spans, span{name, from, time.Now()})
		}
		during("the move", func() { s.move(t) })
		checkMemory(t, s.cluster)
		peer, node := s.cluster.Peer(), s.follower(t)
		peer.AwaitReplica(s.describe(t).ID, node)
		during("the restarts", func() {
			s.cluster.Stop(node)
			s.restart(t, peer, node, "a clean stop")
			// By then it has most of a generation to apply again.
			time.Sleep(30 * time.Second)
			s.cluster.Kill(node)
			s.restart(t, peer, node, "kill -9")
		})
		r := s.finish()
		second := func(at time.Time) int { return int(at.UnixMilli()-r.StartedUnixMs) / 1000 }
		for _, span := range spans {
			t.Logf("%s: a p99 of %.1f ms over %v", span.name, r.P99Between(second(span.from), second(span.to)+1), span.to.Sub(span.from).Round(time.Second))
			if second(span.to) >= int(duration.Seconds()) {
				t.Errorf("the load ended before %s did", span.name)
			}
		}
		t.Log(r.Text(), r.Timeline())
		checkMemory(t, s.cluster)
	})
}

// move has a follower's replica sent to the spare node.
func (s *busySpace) move(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	from, leader := s.follower(t), s.describe(t).Leader
	cpu, before := cpuOf(s.cluster, leader), s.describe(t).Replicas
	must(t, s.DrainNode(ctx, from))
	awaitLong(t, "the move", timeout, func() bool { return !slices.Contains(s.describe(t).Replicas, from) })
	for _, node := range s.describe(t).Replicas {
		if !slices.Contains(before, node) {
			snapshots := strings.Count(s.cluster.Log(node), fmt.Sprintf("arrived\" group=%d ", s.describe(t).ID))
			t.Logf("the leader used %v of CPU meanwhile, and sent %d snapshots", cpuOf(s.cluster, leader)-cpu, snapshots)
			if snapshots != 1 {
				t.Error("one should do")
			}
		}
	}
}
