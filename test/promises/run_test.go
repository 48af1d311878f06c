package promises

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

// lasting is how many namespaces, the first ones, keep every version.
const lasting = 4

// run is a cluster, the load on it, and the record of both.
type run struct {
	*check.Run
	t       *testing.T
	cluster *harness.Cluster
	random  *rand.Rand
	record  *check.Record

	recorders []*check.Recorder
	// patient has all nodes as its gateways.
	patient check.ClientDoor
	// stopLoad returns once the jobs have ended, and all that they sent has been delivered.
	stopLoad func()
}

func startRun(t *testing.T, seed uint64, options harness.Options) *run {
	// Faults are aimed at, and judged by, the replicas that a namespace was made with.
	options.ServeArgs = append([]string{"--replace-after", "1h"}, options.ServeArgs...)
	return runOn(t, seed, harness.Start(t, options))
}

func runOn(t *testing.T, seed uint64, cluster *harness.Cluster) *run {
	r := &run{t: t, cluster: cluster, random: rand.New(rand.NewPCG(seed, 0)), stopLoad: func() {}}
	config := check.Config{Seed: seed, Scripted: true, Credentials: cluster.Config(), Load: check.Load{Copies: 3, Stripe: client.Stripe{Data: 6, Parity: 3}, Namespaces: []check.NamespaceLoad{
		{Name: "busy", Protection: "auto"},
		{Name: "striped", Protection: "erasure"},
		{Name: "copied", Protection: "replicated"},
		{Name: "five", Protection: "auto", Replicas: 5},
		{Name: "counted", Protection: "auto", KeepVersions: 12},
		{Name: "aged", Protection: "erasure", KeepVersions: 2, KeepFor: 700 * time.Millisecond},
	}}}
	for _, node := range cluster.Nodes() {
		config.Gateways = append(config.Gateways, check.Gateway{Name: node.Name, URL: node.Endpoint})
	}
	var err error
	r.Run, err = check.Open(t.Context(), config)
	r.must(err)
	r.record, r.recorders = r.Record(), r.Recorders()
	r.patient = check.ClientDoor{Client: cluster.ClientWith(client.Config{RetryBudget: check.ProbeRetryBudget})}
	t.Cleanup(func() {
		r.stopLoad()
		if r.Close(); t.Failed() {
			r.keep()
		}
	})
	return r
}

// startLoad gives the first namespace three times the jobs of each other. Where versions expire, half of the jobs
// do the same work, and as many again and a few more run transactions, large commits, snapshots and holds.
func (r *run) startLoad(jobs int) {
	r.stopLoad = r.startJobs(func(i int) check.Jobs {
		switch {
		case i == 0:
			return check.Jobs{Plain: 3 * jobs, S3: 3}
		case i < lasting:
			return check.Jobs{Plain: jobs, S3: 2}
		}
		return check.Jobs{Plain: jobs / 2, Transactions: jobs / 2, Pins: 4, Sheaves: 3, S3: 1}
	})
}

func (r *run) startJobs(jobsOf func(namespace int) check.Jobs) (stop func()) {
	stops := map[*check.Recorder]func(){}
	for i, rec := range r.recorders {
		stops[rec] = rec.StartJobs(r.t.Context(), jobsOf(i))
	}
	return sync.OnceFunc(func() { r.Each(func(rec *check.Recorder) { stops[rec]() }) })
}

// awaitCollection requires clean audits, so nothing may be left to repair.
func (r *run) awaitCollection() {
	r.eachNamespace(func(ctx context.Context, rec *check.Recorder) {
		if err := rec.AwaitRestBound(ctx, r.patient); err != nil {
			r.t.Error(err)
		}
	})
}

// readBack goes through every running gateway in turn, the wiped ones too.
func (r *run) readBack() {
	var doors []check.ClientDoor
	for _, endpoint := range r.cluster.Endpoints(r.cluster.Running()...) {
		doors = append(doors, check.ClientDoor{Client: r.cluster.ClientWith(client.Config{Endpoints: []string{endpoint}, RetryBudget: check.ProbeRetryBudget})})
	}
	r.eachNamespace(func(ctx context.Context, rec *check.Recorder) {
		if err := rec.ReadBack(ctx, doors); err != nil {
			r.t.Error(err)
		}
		rec.Audit(ctx, r.patient, check.Call{Final: true})
	})
}

func (r *run) eachNamespace(do func(context.Context, *check.Recorder)) {
	r.Each(func(rec *check.Recorder) { do(r.t.Context(), rec) })
}

// pause draws a time about the mean, and returns false at once if stop is closed.
func pause(random *rand.Rand, stop <-chan struct{}, mean time.Duration) bool {
	select {
	case <-stop:
		return false
	case <-time.After(time.Duration(random.Int64N(int64(2 * mean)))):
		return true
	}
}

func (r *run) fork() *rand.Rand { return rand.New(rand.NewPCG(r.random.Uint64(), r.random.Uint64())) }

func (r *run) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}
