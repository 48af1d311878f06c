//go:build long

package long

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	// Each zone stays away for longer than it takes to be marked down and then replaced, were it not in maintenance.
	restartDownAfter, restartReplaceAfter, restartAway = 6 * time.Second, 10 * time.Second, 25 * time.Second
	// Admission waits for the leases from before the last zone's restart.
	admissionTimeout = 5 * time.Minute
)

// fleet is 12 nodes with every role, 8 more gateways and 80 more stores, in four zones.
type fleet struct {
	*harness.Cluster
	t          *testing.T
	api        *client.Client
	namespaces []string
	zones      map[string][]string
}

func newFleet(t *testing.T) *fleet {
	cluster := harness.Start(t, harness.Options{ServeArgs: []string{
		"--down-after", restartDownAfter.String(), "--repair-after", restartReplaceAfter.String(), "--replace-after", restartReplaceAfter.String(),
		"--recode-after", "24h", "--processors", "2",
	}})
	f := &fleet{Cluster: cluster, t: t, api: cluster.Client(), zones: map[string][]string{}}
	first, err := f.api.ListNodes(t.Context())
	must(t, err)
	for _, node := range first {
		f.zones[node.Zone] = append(f.zones[node.Zone], node.Name)
	}
	gateways := cluster.Names()
	for _, zone := range slices.Sorted(maps.Keys(f.zones)) {
		for range 2 {
			name := cluster.Join(zone, "gateway")
			f.zones[zone], gateways = append(f.zones[zone], name), append(gateways, name)
		}
		for range 20 {
			f.zones[zone] = append(f.zones[zone], cluster.Join(zone, "store"))
		}
	}
	f.api = cluster.Client(gateways...)
	f.awaitHealth()
	for i := range 8 {
		f.namespaces = append(f.namespaces, fmt.Sprint("lab-", i))
		_, err := f.api.CreateNamespace(t.Context(), f.namespaces[i], client.CreateOptions{})
		must(t, err)
	}
	f.awaitHealth()
	return f
}

func (f *fleet) await(what string, try func() error) {
	f.t.Helper()
	began := time.Now()
	for err := try(); err != nil; err = try() {
		if time.Since(began) > admissionTimeout {
			f.t.Fatalf("waited %v for %s: %v", admissionTimeout, what, err)
		}
		time.Sleep(time.Second)
	}
	f.t.Logf("%s after %v", what, time.Since(began).Round(time.Second))
}

func (f *fleet) awaitHealth() {
	f.t.Helper()
	f.await("all nodes are up, and all packs whole", func() error {
		status, err := f.api.Status(f.t.Context())
		if err == nil && (int(status.NodesUp) != len(f.Nodes()) || status.PacksDegraded > 0) {
			return fmt.Errorf("%d nodes are up, and the problems are %v", status.NodesUp, status.Problems)
		}
		return err
	})
}

// moves counts the shards that have been rebuilt or moved, and the replicas that have got a vote, since each of some nodes last started.
func (f *fleet) moves(nodes []string) (count float64) {
	for _, name := range nodes {
		if slices.Contains(f.Names()[:12], name) {
			count += f.NodeMetric(name, "varve_repaired_shards_total") + f.NodeMetric(name, "varve_replicas_promoted_total")
		}
	}
	return count
}

func (f *fleet) replicas() map[string][]string {
	all := map[string][]string{}
	for _, name := range f.namespaces {
		ns, err := f.api.GetNamespace(f.t.Context(), name)
		must(f.t, err)
		all[name] = slices.Sorted(slices.Values(ns.Replicas))
	}
	return all
}

// round writes a file, now and then a large one or with a snapshot, and reads it back.
func (f *fleet) round(namespace string, number int) error {
	ctx, path, data := f.t.Context(), fmt.Sprint("f", number), make([]byte, 2000)
	if number%10 == 0 {
		data = make([]byte, 3*mib/2)
	}
	_, _ = rand.Read(data) // It never fails.
	_, err := f.api.Publish(ctx, namespace, []client.Change{client.Put(path, client.Bytes(data))}, client.PublishOptions{})
	if err == nil && number%25 == 0 {
		_, err = f.api.CreateSnapshot(ctx, namespace, "", path)
	}
	if err != nil {
		return err
	}
	got, _, err := f.api.Read(ctx, client.Address{Namespace: namespace, Path: path}, client.ReadOptions{})
	if err == nil && !bytes.Equal(got, data) {
		return fmt.Errorf("%s reads as other bytes", path)
	}
	return err
}

func (f *fleet) keepBusy() (finish func()) {
	ctx, stop := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	var rounds atomic.Int64
	slowest := make([]time.Duration, len(f.namespaces))
	for i, namespace := range f.namespaces {
		clients.Go(func() {
			for number, pace := 0, time.Tick(250*time.Millisecond); ctx.Err() == nil; number++ {
				began := time.Now()
				err := f.round(namespace, number)
				if err != nil {
					f.t.Errorf("round %d in %s: %v", number, namespace, err)
				}
				slowest[i] = max(slowest[i], time.Since(began))
				rounds.Add(1)
				<-pace
			}
		})
	}
	finish = sync.OnceFunc(func() {
		stop()
		clients.Wait()
		f.t.Logf("%d files were written and read back; the slowest took %v", rounds.Load(), slices.Max(slowest).Round(time.Millisecond))
	})
	f.t.Cleanup(finish)
	return finish
}

func TestScaleARollingRestartOfAHundredNodesMovesNothingAndFailsNoRequest(t *testing.T) {
	f := newFleet(t)
	finish := f.keepBusy()
	replicas, moves := f.replicas(), -f.moves(f.Names())
	for _, zone := range slices.Sorted(maps.Keys(f.zones)) {
		nodes, set := f.zones[zone], client.NodeSet{Zone: zone}
		f.await("maintenance of zone "+zone+" is admitted", func() error {
			_, err := f.api.BeginMaintenance(t.Context(), set, time.Hour)
			return err
		})
		moves += f.moves(nodes)
		f.Stop(nodes...)
		time.Sleep(restartAway)
		f.Restart(nodes...)
		f.awaitHealth()
		_, err := f.api.EndMaintenance(t.Context(), set)
		must(t, err)
	}
	time.Sleep(restartReplaceAfter)
	finish()
	moves += f.moves(f.Names())
	if after := f.replicas(); moves != 0 || !maps.EqualFunc(replicas, after, slices.Equal) {
		t.Errorf("%v shards and replicas have moved; the replicas lay on %v, and lie on %v", moves, replicas, after)
	}
}
