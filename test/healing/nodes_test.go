package healing

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestANodeIsDrainedUnderLoadAndRemovedAndItsNameJoinsAgain(t *testing.T) {
	o := newOperator(t, 6, client.Settings{Stripe: client.Stripe{Data: 3, Parity: 2}})
	o.must(o.put("first", o.content("first", 2<<20)))
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	holders := o.holders("first")
	leaver := ns.Replicas[slices.IndexFunc(ns.Replicas, func(name string) bool { return slices.Contains(holders, name) })]
	finish := o.keepBusy()
	defer finish()

	o.wantWords(o.Varve("node", "rm", "--force", leaver).Fails(t, client.Conflict), "is running")
	o.Varve("node", "drain", "nobody").Fails(t, client.NotFound)
	o.Varve("node", "drain", "--no-wait", leaver).OK(t)
	o.awaitProblem("NODE_DRAINING", leaver)
	o.wantWords(o.Varve("node", "drain", o.Names(leaver)[0]).Fails(t, client.Conflict), "too few", "tiles (3+2)")
	o.Varve("node", "drain", "--cancel", leaver).OK(t)
	o.awaitState(leaver, "up")

	o.Varve("node", "drain", "--timeout", harness.Timeout.String(), leaver).OK(t)
	o.Varve("node", "rm", leaver).OK(t)
	o.AwaitEnd(leaver)
	o.wantWords(o.Log(leaver), "has been removed")
	sizes := finish()
	sizes["first"] = 2 << 20
	for path := range sizes {
		if slices.Contains(o.holders(path), leaver) {
			t.Fatalf("%s still lies on %s", path, leaver)
		}
	}
	o.wantFiles(sizes)
	o.awaitState(leaver, "")
	o.AwaitMap()
	o.Varve("audit", "tiles").OK(t)

	o.Wipe(leaver)
	o.Restart(leaver)
	o.awaitState(leaver, "up")
	o.awaitProblem("", "")
}

func TestADrainMayShrinkTheRootButLeavesEveryGroupThreeVoters(t *testing.T) {
	o := newOperator(t, 5, client.Settings{Protection: "replicated", Copies: 2})
	for _, name := range []string{"n1", "n2"} {
		o.Varve("node", "drain", "--timeout", harness.Timeout.String(), name).OK(t)
	}
	o.wantWords(o.Varve("node", "drain", "n3").Fails(t, client.Conflict), "(root)", "tiles (3 replicas)")
	o.awaitOkToStop("n1")
	o.Kill("n1", "n2")
	o.must(o.put("file", o.content("file", 1000)))
}

func TestANodeThatStaysDownIsWrittenOffUntilItReturnsAndNeverReturnsOnceRemoved(t *testing.T) {
	o := newOperator(t, 5, client.Settings{Protection: "replicated"}, "--repair-after", "1s")
	o.must(o.put("file", o.content("file", 1000)))
	away := o.holders("file")[0]
	o.Kill(away)
	o.awaitState(away, "written-off")
	o.Restart(away)
	o.awaitState(away, "up")

	o.awaitOkToStop(away)
	o.Stop(away)
	o.Varve("node", "rm", "--retry-for", harness.Timeout.String(), away).OK(t)
	o.Varve("node", "rm", away).Fails(t, client.NotFound)
	command := o.Node(away).Command
	if again := harness.Run(t, harness.Command{Args: command[1:]}); again.Exit != 1 {
		t.Errorf("the removed node, started again: %v", again)
	} else {
		o.wantWords(again.Stderr, "has been removed")
	}
	o.awaitState(away, "")
	o.wantFiles(map[string]int{"file": 1000})
}

func TestLostFilesAreListedByVersionAndHealThroughPutAndSync(t *testing.T) {
	o := newOperator(t, 4, client.Settings{Protection: "replicated", Copies: 1})
	local, files := t.TempDir(), map[string][]byte{"by-put": o.content("put", 100_000), "by-sync": o.content("sync", 100), "by-sync-large": o.content("large", 100_000)}
	for path, data := range files {
		o.must(os.WriteFile(filepath.Join(local, path), data, 0o600))
	}
	// One commit of small files is one pack. With a second gateway it might be hedged, and the late copy would move the blocks.
	o.Varve("put", "-r", local, "varve://tiles/", "--config", o.ConfigFor("n1")).OK(t)
	o.Varve("rm", "varve://tiles/by-put").OK(t)
	holder := o.holders("by-sync")[0]
	refusal := o.Varve("node", "ok-to-stop", holder)
	if o.wantWords(refusal.Stdout, "unreadable: 1 of tiles"); refusal.Exit != 5 {
		t.Error(refusal)
	}
	wantLost := func(mayReturn bool, paths ...string) {
		t.Helper()
		var want []client.LostFile
		for _, path := range paths {
			want = append(want, client.LostFile{
				Path: path, Size: int64(len(files[path])), FromVersion: 1, UntilVersion: map[string]uint64{"by-put": 2}[path], MayReturn: mayReturn,
			})
		}
		harness.Eventually(t, "the list of lost files", func() error {
			var got []client.LostFile
			if o.Varve("lost", "tiles").JSON(t, &got); !slices.Equal(got, want) {
				return fmt.Errorf("it is %+v, not %+v", got, want)
			}
			return nil
		})
	}
	wantLost(false)

	o.Kill(holder)
	o.awaitProblem("PACKS_LOST", "varve lost")
	wantLost(true, "by-sync", "by-sync-large", "by-put")
	o.wantWords(o.Varve("node", "rm", holder).Fails(t, client.Conflict), "up to 1 of tiles", "--force")
	o.wantWords(o.Varve("node", "rm", "--force", holder).OK(t).Stdout, "up to 1 of tiles")
	wantLost(false, "by-sync", "by-sync-large", "by-put")

	o.Varve("put", filepath.Join(local, "by-put"), "varve://tiles/elsewhere").OK(t)
	wantLost(false, "by-sync", "by-sync-large")
	o.must(os.Remove(filepath.Join(local, "by-put")))
	o.wantWords(o.Varve("sync", local, "varve://tiles/").OK(t).Stdout, `"healed": 2`)
	o.wantWords(o.Varve("sync", local, "varve://tiles/").OK(t).Stdout, `"changed": false`)
	wantLost(false)
	for path, data := range files {
		o.must(o.check("v1", path, data))
	}
	harness.Eventually(t, "no problem but the single copy", func() error {
		status, err := o.api.Status(t.Context())
		if err == nil && (len(status.Problems) != 1 || status.Problems[0].Code != "DATA_UNPROTECTED") {
			err = fmt.Errorf("the problems are %v", status.Problems)
		}
		return err
	})
}

func TestOkToStopCountsANodeThatHasJustDied(t *testing.T) {
	o := newOperator(t, 6, client.Settings{Stripe: client.Stripe{Data: 3, Parity: 2}}, "--down-after", "1h", "--replace-after", "1h")
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	o.awaitOkToStop(ns.Replicas[0])
	o.Varve("node", "ok-to-stop", "nobody").Fails(t, client.NotFound)
	o.wantWords(o.Varve("node", "ok-to-stop", ns.Replicas[0], ns.Replicas[1]).Stdout, `"ok": false`, "in recovery: ", "place writes: tiles")
	o.Kill(o.Names(ns.Replicas...)[0])
	harness.Eventually(t, "a refusal for want of stores", func() error {
		verdict, err := o.api.OkToStop(t.Context(), ns.Replicas[0])
		if verdict.OK {
			t.Fatal("it is ok to stop a second of six stores, with 3+2")
		}
		if err == nil && !slices.Contains(verdict.Reasons, "too few stores would be left to place writes: tiles") {
			err = fmt.Errorf("%v", verdict.Reasons)
		}
		return err
	})
}

func TestEachNodeIsRestartedInTurnWithNoFailedCall(t *testing.T) {
	for name, end := range map[string]func(*harness.Cluster, ...string){"stopped": (*harness.Cluster).Stop, "killed": (*harness.Cluster).Kill} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t, 6, client.Settings{})
			finish := o.keepBusy()
			defer finish()
			for _, name := range o.Names() {
				o.awaitOkToStop(name)
				end(o.Cluster, name)
				o.Restart(name)
			}
			o.awaitOkToStop("n1")
			o.wantFiles(finish())
		})
	}
}

func TestANodeThatIsToldToStopHandsOverAndFinishesItsRequests(t *testing.T) {
	o := newOperator(t, 3, client.Settings{Protection: "replicated", Copies: 2})
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	o.awaitOkToStop(ns.Leader)
	data, url := o.content("slow", 1000), o.Node(ns.Leader).Endpoint+"/v1/"
	body, feed := io.Pipe()
	begun, answered, stopped := make(chan struct{}), make(chan error, 1), make(chan struct{})
	go func() {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(begun) }})
		request, _ := http.NewRequestWithContext(ctx, http.MethodPut, url+"files/tiles/slow", body)
		request.Header.Set("Expect", "100-continue")
		answered <- o.statusOK(harness.HTTP().Do(request))
	}()
	select {
	case <-begun:
	case err := <-answered:
		t.Fatalf("the upload ended before it began: %v", err)
	}
	go func() {
		defer close(stopped)
		o.Stop(ns.Leader)
	}()
	others := o.Client(o.Names(ns.Leader)...)
	harness.Eventually(t, "the node to refuse new requests and to hand over", func() error {
		now, err := others.GetNamespace(t.Context(), "tiles")
		if o.statusOK(harness.HTTP().Post(url+"ListNodes", "application/json", nil)) == nil || now.Leader == ns.Leader {
			return fmt.Errorf("it still serves or leads; the leader is %s", now.Leader)
		}
		return err
	})
	_, err = feed.Write(data)
	o.must(err)
	o.must(feed.Close())
	o.must(<-answered)
	<-stopped
	o.must(o.check("", "slow", data))
}

func (operator) statusOK(response *http.Response, err error) error {
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return nil
}

func TestStatusNamesTheVoterThatTheRootWaitsForAndRemovingItEndsTheWait(t *testing.T) {
	o := newOperator(t, 3, client.Settings{Protection: "replicated", Copies: 2})
	o.must(o.put("file", o.content("file", 1000)))
	o.awaitOkToStop("n3")
	o.Kill(o.Names()...)
	o.Restart("n1", "n2")
	o.awaitProblem("GROUP_WAITING", "(root) for n3")
	o.awaitProblem("GROUP_WAITING", "tiles for n3")
	o.wantWords(o.Varve("node", "rm", "--retry-for", harness.Timeout.String(), "n3").Fails(t, client.Conflict), "under four machines", "--force")
	o.wantWords(o.Varve("node", "rm", "--force", "--retry-for", harness.Timeout.String(), "n3").OK(t).Stdout, "under four machines")
	harness.Eventually(t, "the namespace to serve", func() error { return o.check("", "file", o.content("file", 1000)) })
	o.must(o.put("next", o.content("next", 1000)))
}

func TestAFullClusterRefusesWritesButReadsDeletesAndCollects(t *testing.T) {
	const fileBytes = 8 << 20
	o := newOperator(t, 3, client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}, "--lease-life", "2s", "--trash-for", "1h")
	o.must(o.put("kept", o.content("kept", 1000)))
	o.must(o.put("spare", o.content("spare", fileBytes)))
	restart := func(flags ...string) {
		o.Stop(o.Names()...)
		for _, name := range o.Names() {
			o.RestartWith(name, flags...)
		}
		o.AwaitMap()
	}
	restart("--reserve-bytes=1000TiB")
	o.awaitProblem("STORE_FULL", "n1, n2, n3")
	if err := o.put("refused", o.content("refused", 1000)); client.Code(err) != client.Full {
		t.Fatalf("a write gave %v", err)
	}
	o.wantFiles(map[string]int{"kept": 1000, "spare": fileBytes})
	o.Varve("rm", "varve://tiles/spare").OK(t)
	harness.Eventually(t, "the space to be given back", func() error {
		if purged := o.Metric("varve_collected_bytes_total"); purged < 3*fileBytes {
			return fmt.Errorf("%.0f bytes are", purged)
		}
		return nil
	})
	restart()
	harness.Eventually(t, "writes to be taken again", func() error { return o.put("taken", o.content("taken", 1000)) })
	o.awaitProblem("", "")
}
