package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/internal/tables/disktest"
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
	var err error
	o.id, err = o.client(all[0]).Init(t.Context(), client.InitOptions{})
	must(t, err)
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
	for _, name := range o.voters {
		for _, other := range o.voters {
			o.await("a voter has recorded its fellow's run", func() bool { return other == name || o.lastRun(name, other) != 0 })
		}
	}
	return o
}

// lastRun returns the run of a node that is on a witness's disk, or 0.
func (o *outage) lastRun(witness, of string) uint64 {
	p, ledger := o.nodes[witness], &witnesspb.Ledger{}
	if membership.LoadRecord(p.FS, p.Dir, "ledger", ledger) != nil {
		return 0
	}
	id := o.mapAt(p).NodeNamed(of).GetId()
	if i := slices.IndexFunc(ledger.Watched, func(e *witnesspb.Entry) bool { return e.Peer.GetNode() == id }); i >= 0 {
		return ledger.Watched[i].Run
	}
	return 0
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
			o.t.Fatalf("after commit %d the namespace answers without the operator's word: %+v", o.head, ns)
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
	c, name := o.client(o.nodes[o.voters[1]]), o.voters[0]
	o.await("status names the wait", func() bool {
		status, _ := c.Status(o.t.Context())
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return p.Code == "GROUP_WAITING" && strings.Contains(p.Message, group+" for "+name) && strings.Contains(p.Message, "`varve node rm "+name+"`")
		})
	})
}

func (o *outage) giveWord() {
	o.t.Helper()
	notes, err := o.client(o.nodes[o.voters[1]]).RemoveNode(o.t.Context(), o.voters[0], client.RemoveOptions{})
	if err != nil || len(notes) != 1 || !strings.Contains(notes[0], "stays") {
		o.t.Fatalf("the word gives %q, %v", notes, err)
	}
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

func TestAClusterThatStoppedCleanlyNeedsNoOperatorToDoWithoutOneDisk(t *testing.T) {
	t.Parallel()
	for name, lose := range lostDisks() {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, "abcab")
			disks := o.end(false, o.everyone()...)
			lose(o, &disks[0])
			o.run(disks...)
			o.commit(o.voters[0])
			_, err := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), "more", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
			must(t, err)
		})
	}
}

func TestAClusterThatCrashedWaitsForTheOperatorsWordOnALostDiskWhoseNodeStays(t *testing.T) {
	t.Parallel()
	for name, lose := range lostDisks() {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, "abcab")
			disks := o.end(true, o.everyone()...)
			lose(o, &disks[0])
			o.run(disks...)
			o.expectWait("(root)")
			o.giveWord()
			o.commit(o.voters[0])
		})
	}
}

func TestACrashedReplicaWaitsForTheWordOnAVoterThatTheRootHasReplaced(t *testing.T) {
	o := newOutage(t, "abcab")
	disks := o.end(true, o.voters[:2]...)
	disks[0].FS = disktest.New()
	o.run(disks...)
	o.await("the blank disk is admitted", func() bool { return o.mapAt(o.nodes[o.voters[2]]).NodeNamed(o.voters[0]).GetIncarnation() == 2 })
	o.expectWait("tiles")
	o.giveWord()
	o.commit(o.voters[0])
	if record := o.mapAt(o.nodes[o.voters[1]]).NodeNamed(o.voters[0]); record.GivenUp != 1 || record.Incarnation != 2 {
		t.Fatalf("its record is %v", record)
	}
}

// The one that was away is the only watcher left, and knows nothing against the image.
func TestAnOldImageBesideAnUnmountedDiskAndAStaleOneLosesNoCommit(t *testing.T) {
	o := newOutage(t, "abc")
	stale := o.nodes[o.voters[2]]
	must(t, stale.stop())
	o.commit(o.voters[0])
	old := o.image(o.voters[1])
	o.commit(o.voters[0])
	right := o.end(true, o.voters[:2]...)
	unmounted := right[0]
	unmounted.FS = disktest.New()
	o.run(unmounted, old, o.end(true, stale.Name)[0])
	o.expectWait("tiles")

	// The volume is mounted, and the disk that is truly lost is given up.
	o.end(true, o.voters[:2]...)
	old.FS = disktest.New()
	o.run(right[0], old)
	o.voters[0], o.voters[1] = o.voters[1], o.voters[0]
	o.expectWait("tiles")
	o.giveWord()
	o.commit(o.voters[0])
}

func TestADeadNodeIsRemovedThoughAGroupWaitsForItsEarlierDisk(t *testing.T) {
	o := newOutage(t, "abcab")
	name, disks := o.voters[0], o.end(true, o.voters[:2]...)
	disks[0].FS = disktest.New()
	o.run(disks...)
	record := func() *clusterpb.Node { return o.mapAt(o.nodes[o.voters[2]]).NodeNamed(name) }
	o.await("the blank disk is admitted", func() bool { return record().GetIncarnation() == 2 })
	o.end(true, name)
	o.await("it is marked down", func() bool { return record().GetDown() })
	o.awaitNamedWait("tiles")
	o.await("it is removed", func() bool {
		_, _ = o.client(o.nodes[o.voters[1]]).RemoveNode(t.Context(), name, client.RemoveOptions{})
		return record() == nil || record().GetRemoved()
	})
	o.await("the namespace answers", func() bool {
		_, err := o.client(o.nodes[o.voters[1]]).GetNamespace(t.Context(), "tiles")
		return err == nil
	})
}
