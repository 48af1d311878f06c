package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

// startMirror runs the command until kill is called.
func startMirror(t *testing.T, from, to *harness.Cluster, name string) (kill func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		result := to.Run(harness.Command{Context: ctx, Args: []string{"mirror", "create", name, "--from", from.ConfigFile()}})
		if ctx.Err() == nil {
			t.Errorf("the mirror of %s has ended: %v", name, result)
		}
	})
	kill = func() { cancel(); running.Wait() }
	t.Cleanup(kill)
	return kill
}

// observeMirror writes what a mirror shows into its source's record, so that the checker holds it against the source's model.
func observeMirror(ctx context.Context, rec *check.Recorder, mirror *client.Client) (listed int) {
	for ctx.Err() == nil {
		if ns, err := mirror.GetNamespace(ctx, rec.Name); err == nil && ns.Head > 0 {
			door := check.ClientDoor{Client: mirror}
			listing := rec.List(ctx, door, 0, check.Call{Pin: ns.Head})
			if listing.Code == check.CodeOK {
				listed++
				rec.Read(ctx, door, check.Call{Pin: ns.Head, Path: fmt.Sprintf("d%d/f%d", rand.N(4), rand.N(4))})
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return listed
}

func awaitLevel(t *testing.T, mirror *client.Client, name string) {
	now := time.Now()
	harness.Eventually(t, "a whole round of "+name, func() error {
		ns, err := mirror.GetNamespace(t.Context(), name)
		if err == nil && (ns.Mirror.Following == nil || !ns.Mirror.Following.LevelAt.After(now)) {
			return fmt.Errorf("it is at version %d: %+v", ns.Head, ns.Mirror.Following)
		}
		return err
	})
}

// killLeader takes a namespace's leader away until another leads.
func killLeader(t *testing.T, site *harness.Cluster, name string) {
	leader := func() (found string) {
		harness.Eventually(t, "a leader of "+name, func() error {
			ns, err := site.Client().GetNamespace(t.Context(), name)
			found = ns.Leader
			return err
		})
		return found
	}
	victim := leader()
	site.Kill(victim)
	leader()
	site.Restart(victim)
	site.AwaitRecovery()
}

func TestACitationHoldsAtTheSecondSiteAfterFaultsOnBothAndTheLossOfTheFirst(t *testing.T) {
	first, second := harness.Start(t, harness.Options{Nodes: 5}), harness.Start(t, harness.Options{Nodes: 5})
	config := check.Config{Seed: 1, Credentials: first.Config(), Load: check.Load{Namespaces: []check.NamespaceLoad{
		{Name: "lasting", Protection: "auto", Rest: 80 * time.Millisecond, CiteEvery: 10, Jobs: check.Jobs{Plain: 4, Subscribers: 2}},
		{Name: "brief", Protection: "auto", KeepVersions: 3, Rest: 80 * time.Millisecond, Jobs: check.Jobs{Plain: 2, Transactions: 2, Pins: 1, Subscribers: 1}},
	}}}
	for _, node := range first.Nodes() {
		config.Gateways = append(config.Gateways, check.Gateway{Name: node.Name, URL: node.Endpoint})
	}
	load, err := check.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(load.Close)
	mirrors, kills := second.Client(), map[string]func(){}
	observing, stopObserving := context.WithCancel(t.Context())
	var observers sync.WaitGroup
	t.Cleanup(observers.Wait)
	for _, rec := range load.Recorders() {
		kills[rec.Name] = startMirror(t, first, second, rec.Name)
		awaitLevel(t, mirrors, rec.Name)
		observers.Go(func() {
			if listed := observeMirror(observing, rec, mirrors); listed == 0 {
				t.Errorf("the mirror of %s was never listed", rec.Name)
			}
		})
	}

	for _, name := range load.Namespaces() {
		killLeader(t, first, name)
		kills[name]()
		kills[name] = startMirror(t, first, second, name)
		killLeader(t, second, name)
		awaitLevel(t, mirrors, name)
	}
	for _, rec := range load.Recorders() {
		if call := rec.Snapshot(t.Context(), check.ClientDoor{Client: first.Client()}, "paper-2027"); call.Code != check.CodeOK {
			t.Fatal(call.Message)
		}
	}
	load.StopLoad()
	var citations []citation
	for _, name := range load.Namespaces() {
		citations = append(citations, citeAll(t, first, name)...)
		awaitLevel(t, mirrors, name)
	}
	stopObserving()
	observers.Wait()
	for _, name := range load.Namespaces() {
		kills[name]()
		endMirrorsHolds(t, first.Client(), name)
	}
	record := load.Finish(t.Context())
	if err := check.Check(record, check.Floors{"versions watched": 20, "versions": 20, check.Expiring + "versions": 20}).Err(); err != nil {
		t.Fatal(err)
	}

	first.Kill(first.Names()...)
	first.Wipe(first.Names()...)
	for _, name := range load.Namespaces() {
		second.Varve("mirror", "promote", name, "--force").OK(t)
		second.Varve("rollback", "varve://"+name+"@"+check.FirstSnapshot).OK(t)
		second.Varve("audit", name).OK(t)
	}
	for _, cited := range citations {
		copied, manifest := filepath.Join(t.TempDir(), "copy"), filepath.Join(t.TempDir(), "manifest")
		second.Varve("get", "-r", cited.Address, copied, "--manifest", manifest).OK(t)
		second.Varve("verify", "--manifest", manifest, "--digest", cited.Digest, copied).OK(t)
	}
}

type citation struct{ Address, Digest string }

// citeAll cites the snapshots that a namespace has.
func citeAll(t *testing.T, site *harness.Cluster, name string) []citation {
	snapshots, err := site.Client().ListSnapshots(t.Context(), name)
	if err != nil {
		t.Fatal(err)
	}
	citations := make([]citation, len(snapshots))
	for i, snapshot := range snapshots {
		site.Varve("snapshot", "cite", name, snapshot.Name).JSON(t, &citations[i])
	}
	return citations
}

// endMirrorsHolds spares the checker, which waits for every transaction to end, the hour that they last.
func endMirrorsHolds(t *testing.T, source *client.Client, name string) {
	open, err := source.ListTransactions(t.Context(), name)
	for _, hold := range open {
		if err == nil && hold.Author == "mirror (reading)" {
			err = source.Transaction(name, hold.Ref).Abort(t.Context())
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
