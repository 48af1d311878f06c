package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

// outage is a cluster with one namespace, whose nodes can lose power.
type outage struct {
	*site
	nodes map[string]*process
	// voters are the namespace's. The first is the root's too, if any is.
	voters []string
	head   uint64
}

func newOutage(t *testing.T, zones string) *outage { return newOutageWith(t, zones, downAfter) }

func newOutageWith(t *testing.T, zones string, downAfter time.Duration) *outage {
	o := &outage{site: newSite(t), nodes: map[string]*process{}}
	var all []*process
	for i, zone := range zones {
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1", "n2:1")
		config.FS, config.ReplaceAfter, config.DownAfter = disktest.New(), time.Hour, downAfter
		o.run(config)
		all = append(all, o.nodes[config.Name])
		o.await("the node listens", func() bool { return o.greet(all[i], "") != nil })
	}
	o.initAt(all[0], client.InitOptions{})
	o.awaitSettled(all)
	ns, err := o.client(all[0]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	must(t, err)
	root, _ := o.byRoot(all)
	o.voters = ns.Replicas
	first := max(0, slices.IndexFunc(o.voters, func(name string) bool { return slices.Contains(root, o.nodes[name]) }))
	o.voters[0], o.voters[first] = o.voters[first], o.voters[0]
	o.commit("n1")
	for _, p := range all {
		o.await("its watchers know of it", func() bool {
			_, metrics := o.request("GET", p, "/metrics")
			return !strings.Contains(metrics, "\nvarve_disk_counter_witnessed 0\n")
		})
	}
	for _, name := range o.voters {
		replicas := 1
		if slices.Contains(root, o.nodes[name]) {
			replicas++
		}
		o.await("a voter has made its replica", func() bool {
			_, metrics := o.request("GET", o.nodes[name], "/metrics")
			return strings.Contains(metrics, fmt.Sprintf("\nvarve_replicas %d\n", replicas))
		})
	}
	o.awaitNamings(all)
	return o
}

// jamNotaries has the disks of stopped nodes take no notes, so that a silent voter is waited for.
func jamNotaries(disks []node.Config) []node.Config {
	for _, disk := range disks {
		disk.FS.(*disktest.FS).SetHook(func(op disktest.Op, path string) error {
			if strings.Contains(path, "/notes-") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	return disks
}

func (o *outage) run(configs ...node.Config) {
	for _, config := range configs {
		o.nodes[config.Name] = o.start(config)
	}
}

func (o *outage) commit(via string) {
	o.t.Helper()
	c, options := o.client(o.nodes[via]), client.PublishOptions{Key: fmt.Sprint(o.head)}
	o.head++
	o.await("a commit succeeds", func() bool {
		outcome, err := c.Publish(o.t.Context(), "tiles", []client.Change{client.Put(fmt.Sprint(o.head), client.Bytes(nil))}, options)
		if err == nil && outcome.Version != o.head {
			o.t.Fatalf("commit %d made version %d", o.head, outcome.Version)
		}
		return err == nil
	})
}

func (o *outage) image(name string) node.Config {
	config := o.nodes[name].Config
	config.FS = config.FS.(*disktest.FS).PowerLoss(0, 1)
	return config
}

// end returns the disks that a crash or a clean stop of the nodes leaves. None of them hears another stop.
func (o *outage) end(crash bool, names ...string) (disks []node.Config) {
	o.partition(func(from, to string) bool {
		ends := func(address string) bool { return slices.Contains(names, strings.TrimSuffix(address, ":1")) }
		return ends(from) || ends(to)
	})
	defer o.heal()
	for _, name := range names {
		disks = append(disks, o.nodes[name].Config)
		if crash {
			disks[len(disks)-1] = o.image(name)
		}
	}
	for _, name := range names {
		must(o.t, o.nodes[name].stop())
	}
	return disks
}

// everyone begins with the first voter.
func (o *outage) everyone() []string {
	names := []string{o.voters[0]}
	for name := range o.nodes {
		if name != names[0] {
			names = append(names, name)
		}
	}
	return names
}

// expectNoAnswer asks for longer than watchers take.
func (o *outage) expectNoAnswer(via string) {
	o.t.Helper()
	c := o.client(o.nodes[via])
	ctx, cancel := context.WithTimeout(o.t.Context(), 6*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if ns, err := c.GetNamespace(ctx, "tiles"); err == nil {
			o.t.Fatalf("after commit %d the namespace answers: %+v", o.head, ns)
		}
	}
}

// expectWait checks that a group waits for the first voter, and that status says what to do.
func (o *outage) expectWait(group string) {
	o.t.Helper()
	o.expectNoAnswer(o.voters[1])
	o.awaitNamedWait(group)
}

func (o *outage) awaitNamedWait(group string) {
	o.t.Helper()
	o.awaitWaitFor(group, o.voters[0])
}

func (o *outage) awaitWaitFor(group, name string) {
	o.t.Helper()
	c := o.client(o.nodes[o.voters[1]])
	o.await("status names the wait", func() bool {
		status, _ := c.Status(o.t.Context())
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return p.Code == "GROUP_WAITING" && strings.Contains(p.Message, group+" for "+name) && strings.Contains(p.Message, "`varve node rm "+name+"`")
		})
	})
}

// lostDisks returns the ways in which a stopped node loses its replicas.
func lostDisks() map[string]func(*outage, *node.Config) {
	return map[string]func(*outage, *node.Config){
		"wiped": func(_ *outage, disk *node.Config) { disk.FS = disktest.New() },
		"damaged": func(o *outage, disk *node.Config) {
			names, err := disk.FS.List("/node/meta/log")
			must(o.t, err)
			for _, name := range names {
				o.rot(&process{Config: *disk}, "meta/log/"+name)
			}
		},
	}
}

func TestAClusterThatStoppedOrCrashedNeedsNoOperatorToDoWithoutOneDisk(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abc", "abcab"} {
		for _, crash := range []bool{false, true} {
			for name, lose := range lostDisks() {
				t.Run(fmt.Sprint(zones, ", ", name, ", crash ", crash), func(t *testing.T) {
					o := newOutage(t, zones)
					disks := o.end(crash, o.everyone()...)
					lose(o, &disks[0])
					o.run(disks...)
					o.commit(o.voters[0])
					o.create("more", "n1")
				})
			}
		}
	}
}

func (o *outage) create(name, via string) {
	o.t.Helper()
	_, err := o.client(o.nodes[via]).CreateNamespace(o.t.Context(), name, client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	must(o.t, err)
}

func TestTwoVotersThatCrashedNeedNoOperatorThoughOneComesBackEmpty(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abc", "abcab"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			disks := o.end(true, o.voters[:2]...)
			disks[0].FS = disktest.New()
			o.run(disks...)
			o.commit(o.voters[0])
			if record := o.mapAt(o.nodes[o.voters[0]]).NodeNamed(o.voters[0]); record.GetIncarnation() != 2 {
				t.Fatalf("its record is %v", record)
			}
		})
	}
}

func TestThreeNodesThatCrashedNeedNoOperatorThoughOneComesBackWithAnOldImage(t *testing.T) {
	o := newOutage(t, "abc")
	victim := o.voters[0]
	old := o.image(victim)
	o.nodes[victim] = o.restartWitnessed(&process{Config: o.end(true, victim)[0]})
	o.await("both watchers know of the run", func() bool { return o.watchersKnow(victim) })
	o.commit(victim)
	disks := o.end(true, o.everyone()...)
	disks[0] = old
	o.run(disks...)
	o.commit(victim)
	o.await("it is a new incarnation", func() bool { return o.mapAt(o.nodes[victim]).NodeNamed(victim).GetIncarnation() == 2 })
}

// The node is a member again, so it no longer asks to join, and only its own map says that its old disk is lost.
func TestACrashRightAfterAnEmptyDiskWasAdmittedNeedsNoOperator(t *testing.T) {
	o := newOutage(t, "abc")
	victim := o.end(true, o.voters[0])[0]
	for _, name := range o.voters[1:] {
		o.nodes[name].FS.(*disktest.FS).SetHook(func(_ disktest.Op, path string) error {
			if strings.HasPrefix(path, "/node/map") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	victim.FS = disktest.New()
	o.run(victim)
	o.await("it is admitted", func() bool {
		return membership.LoadMap(victim.FS, victim.Dir, "", slog.Default()).Map().NodeNamed(victim.Name).GetIncarnation() == 2 &&
			o.greet(o.nodes[victim.Name], "").GetClusterId() != ""
	})
	disks := o.end(true, o.everyone()...)
	for _, disk := range disks[1:] {
		if membership.LoadMap(disk.FS, disk.Dir, "", slog.Default()).Map().NodeNamed(victim.Name).GetIncarnation() != 1 {
			t.Fatalf("%s has saved the admission", disk.Name)
		}
	}
	o.run(disks...)
	o.commit(victim.Name)
	o.create("more", victim.Name)
}

func TestTheRootNeedsNoOperatorToDoWithoutTwoDisksOfFive(t *testing.T) {
	o := newOutage(t, "abcab")
	disks := o.end(true, o.everyone()...)
	disks[0].FS, diskOf(disks, o.nonVoters()[0]).FS = disktest.New(), disktest.New()
	for i := range disks {
		disks[i].Join = []string{o.voters[1] + ":1"}
	}
	o.run(disks...)
	o.commit(o.voters[0])
}

// The first removal fails, since the root waits for another node too. Its node then turns out to be alive.
func TestARemovalThatFailedDoesNotLetTheRootDoWithoutANodeThatHasComeBack(t *testing.T) {
	o := newOutage(t, "abcab")
	disks := jamNotaries(o.end(true, o.everyone()...))
	back, gone := disks[0], *diskOf(disks, o.nonVoters()[0])
	o.run(slices.DeleteFunc(disks, func(disk node.Config) bool { return disk.Name == back.Name || disk.Name == gone.Name })...)
	o.awaitNamedWait("tiles")
	c := o.client(o.nodes[o.voters[1]])
	remove := func(name string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := c.RemoveNode(ctx, name, client.RemoveOptions{Force: true})
		return err
	}
	if remove(back.Name) == nil {
		t.Fatal("the root has not waited for the other node")
	}
	o.run(back)
	o.await("the namespace waits for its notary alone", func() bool { return o.hasProblem(c, "GROUP_WAITING", "tiles for "+gone.Name) })
	o.await("every voter of the root has heard from it", func() bool {
		status, _ := o.client(o.nodes[back.Name]).Status(t.Context())
		return len(status.Problems) > 0 && !strings.Contains(fmt.Sprint(status.Problems), "node rm "+back.Name)
	})
	o.cutOff(back.Name)
	if remove(gone.Name) == nil {
		t.Fatalf("the root has gone on without %s, which is only cut off", back.Name)
	}
	o.heal()
	o.await("the node that is gone is removed", func() bool {
		_ = remove(gone.Name)
		record := o.mapAt(o.nodes[o.voters[1]]).NodeNamed(gone.Name)
		return record == nil || record.Removed
	})
	o.expectNamespace(o.nodes[o.voters[1]], "tiles")
}

func TestTheOneDiskThatIsLeftOfThreeWaitsAndGoesOnWhenAnotherIsMounted(t *testing.T) {
	o := newOutage(t, "abc")
	stale := o.end(false, o.voters[2])[0]
	o.commit(o.voters[0])
	right := o.end(true, o.voters[:2]...)
	unmounted, wiped := right[0], right[1]
	unmounted.FS, wiped.FS = disktest.New(), disktest.New()
	o.run(unmounted, wiped, stale)
	o.expectNoAnswer(stale.Name)
	o.end(true, unmounted.Name)
	o.run(right[0])
	o.commit(stale.Name)
}

// The one that was away is the only watcher left. It knows of a later run than the image's, and says so in time.
func TestAnOldImageThatIsFoundOutBesideAnUnmountedDiskAndAStaleOneLosesNoCommit(t *testing.T) {
	o := newOutage(t, "abc")
	old := o.image(o.voters[1])
	o.nodes[old.Name] = o.restartWitnessed(&process{Config: o.end(true, old.Name)[0]})
	o.await("both watchers know of the run", func() bool { return o.watchersKnow(old.Name) })
	stale := o.end(false, o.voters[2])[0]
	o.commit(o.voters[0])
	right := o.end(true, o.voters[:2]...)
	unmounted := right[0]
	unmounted.FS = disktest.New()
	o.run(unmounted, old, stale)
	o.expectNoAnswer(stale.Name)
	o.end(true, unmounted.Name)
	o.run(right[0])
	o.commit(stale.Name)
}

// watchersKnow reports whether every other node has this one's present run on its disk.
func (o *outage) watchersKnow(name string) bool {
	ledgerOf := func(p *process) *witnesspb.Ledger {
		ledger := &witnesspb.Ledger{}
		_ = membership.LoadRecord(p.FS, p.Dir, "ledger", ledger) // It is being replaced, and is read again.
		return ledger
	}
	runs := ledgerOf(o.nodes[name]).Runs
	for other, p := range o.nodes {
		knows := func(e *witnesspb.Entry) bool { return len(runs) > 0 && e.Mark.GetRun() == runs[len(runs)-1].Run }
		if other != name && !slices.ContainsFunc(ledgerOf(p).Watched, knows) {
			return false
		}
	}
	return true
}

func TestADeadNodeIsRemovedAfterItsEarlierDiskWasLost(t *testing.T) {
	o := newOutage(t, "abcab")
	name, disks := o.voters[0], o.end(true, o.voters[:2]...)
	disks[0].FS = disktest.New()
	o.run(disks...)
	record := func() *clusterpb.Node { return o.mapAt(o.nodes[o.voters[2]]).NodeNamed(name) }
	o.await("the blank disk is admitted", func() bool { return record().GetIncarnation() == 2 })
	o.end(true, name)
	o.await("it is marked down", func() bool { return record().GetDown() })
	o.await("it is removed", func() bool {
		_, _ = o.client(o.nodes[o.voters[1]]).RemoveNode(t.Context(), name, client.RemoveOptions{})
		return record() == nil || record().GetRemoved()
	})
	o.expectNamespace(o.nodes[o.voters[1]], "tiles")
}
