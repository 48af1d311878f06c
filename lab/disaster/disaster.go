// Package disaster owns the faults that go beyond the protection: it takes the majority of a namespace or of the root away under load,
// recovers as an operator would, and lets the old replicas come back. Like lab/faults, it runs on real processes and in the simulation.
//
// It promises that a run fails if a version has two meanings, if anything is lost that the recovery did not own up to, or if the
// cluster does not become whole again.
package disaster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/faults"
)

const (
	// LeastNodes leaves room for every copy while three nodes are away, and copies lets a file outlast those.
	LeastNodes = 7
	copies     = 4
	rounds     = 2
	rootName   = "(root)"
)

// Config shapes a run.
type Config struct {
	Seed uint64
	// Harsh has two operators recover at once, and a survivor that restarts do so on an old disk.
	Harsh bool
	// Total may take all of a namespace's replicas, adds snapshots to the load, and holds each recovery to what the backup promises.
	Total bool
	// TokenHolder reaches the nodes as `varve root recover` does. Nil means the site's own transport, for nodes without a token.
	TokenHolder http.RoundTripper
	Log         *slog.Logger
}

type run struct {
	Config
	faults.Traits
	site   faults.Site
	dice   *rand.Rand
	loads  []*load
	counts map[string]int
	// disksTaken are the nodes that have been wiped, or put back on an image.
	disksTaken []string
	// atRound has the count of those, and of the root's recoveries, as this round began.
	atRound struct {
		disksTaken     int
		rootRecoveries int64
	}
	// restarted says that a survivor has in this round. Nothing else excuses a root that waits.
	restarted                    bool
	rootRecoveries, restorations atomic.Int64
}

// Run plays a few disasters, and returns what it counted. The site needs LeastNodes, in one zone or each in its own.
func Run(ctx context.Context, site faults.Site, config Config) (map[string]int, error) {
	r := &run{Config: config, Traits: site.Traits(), site: site, dice: rand.New(rand.NewPCG(config.Seed, 0xd15a57e5)), counts: map[string]int{}}
	loading, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	err := r.begin(loading, &writers)
	for range rounds {
		if err == nil {
			err = r.round(ctx)
		}
	}
	stop()
	writers.Wait()
	r.counts["recoveries of the root"] = int(r.rootRecoveries.Load())
	r.counts["recoveries from a backup"] = int(r.restorations.Load())
	for _, l := range r.loads {
		if err == nil {
			err = r.judge(ctx, l)
		}
	}
	for _, ending := range site.Ended() {
		err = errors.Join(err, fmt.Errorf("%s ended: %s", ending.Node, ending.Why))
	}
	return r.counts, err
}

func (r *run) begin(ctx context.Context, writers *sync.WaitGroup) error {
	for i, name := range []string{"history", "scratch"} {
		settings := client.Settings{Protection: "replicated", Copies: copies, KeepVersions: new(uint64(3 * i))}
		if _, err := r.client(r.nodesBut()).CreateNamespace(ctx, name, client.CreateOptions{Settings: settings}); err != nil {
			return err
		}
		l := &load{namespace: name, strikes: map[uint64]time.Time{}}
		r.loads = append(r.loads, l)
		for _, node := range r.nodesBut() {
			writers.Go(func() { l.write(ctx, r.client([]string{node}), node, 4*r.Tick) })
			if r.Total {
				writers.Go(func() { l.cite(ctx, r.client([]string{node}), node, time.Duration(1+7*i)*time.Second) })
			}
		}
	}
	return r.awaitWhole(ctx)
}

func (r *run) nodesBut(others ...string) (names []string) {
	for _, node := range r.site.Nodes() {
		if !slices.Contains(others, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// client keeps to some nodes.
func (r *run) client(nodes []string) *client.Client {
	return r.connect(nodes, r.site.Transport(), func(url string) string { return url })
}

func (r *run) connect(nodes []string, transport http.RoundTripper, endpoint func(url string) string) *client.Client {
	config := client.Config{Transport: transport, OnlyEndpoints: true, RetryBudget: 2 * r.DownAfter}
	for _, node := range r.site.Nodes() {
		if slices.Contains(nodes, node.Name) {
			config.Endpoints = append(config.Endpoints, endpoint(node.URL))
		}
	}
	c, err := client.New(config)
	if err != nil {
		panic(err) // A site's URLs are sound.
	}
	return c
}

// await returns the last error of an attempt that never succeeds.
func (r *run) await(ctx context.Context, what string, attempt func() error) error {
	for until := time.Now().Add(r.Timeout); ; time.Sleep(r.DownAfter / 4) {
		err := attempt()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(until) {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}

// awaitWhole allows only for lost packs, which judge holds against the recoveries' reports. Every namespace must take commits.
func (r *run) awaitWhole(ctx context.Context) error {
	operator, since := r.client(r.nodesBut()), time.Now()
	return r.await(ctx, "the cluster is not whole", func() error {
		status, err := operator.Status(ctx)
		problems := slices.DeleteFunc(status.Problems, func(p client.Problem) bool { return p.Code == "PACKS_LOST" || p.Code == "TOO_FEW_ZONES" })
		if err == nil && (len(problems) > 0 || status.NodesUp != len(r.nodesBut())) {
			err = fmt.Errorf("%d nodes are up, and %v", status.NodesUp, problems)
		}
		for _, l := range r.loads {
			if err == nil && !l.acknowledgedSince(since) {
				err = fmt.Errorf("%s takes no commit", l.namespace)
			}
		}
		return err
	})
}
