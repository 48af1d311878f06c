package node_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// smallDisks is a head and eight stores in four zones. Its namespace has three copies.
type smallDisks struct {
	*site
	head   *process
	stores []*process
	c      *client.Client
	files  int
	// opens counts those of large shards' files.
	opens atomic.Int64
}

type openCountingFS struct {
	vfs.FS
	opens *atomic.Int64
}

func (f openCountingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(path, "/store/large/") {
		f.opens.Add(1)
	}
	return f.FS.Open(path, options...)
}

func newSmallDisks(t *testing.T, roomBytes int64) *smallDisks {
	const reserveBytes = 16 << 20
	d := &smallDisks{site: newSite(t)}
	start := func(name, zone string, roles ...string) *process {
		config := blank(name, zone, "n1:1")
		config.Roles, config.RepairAfter, config.TrashFor, config.LeaseLife = roles, time.Second, 100*time.Millisecond, 2*time.Second
		if roles[0] == "store" {
			config.FS, config.ReserveBytes = sizedFS{openCountingFS{config.FS, &d.opens}, reserveBytes + roomBytes}, reserveBytes
		}
		return d.start(config)
	}
	d.head = start("n1", "x", "gateway", "meta")
	for i, zone := range "aabbccdd" {
		d.stores = append(d.stores, start(fmt.Sprint("s", i), string(zone), "store"))
	}
	d.await("the node listens", func() bool { return d.greet(d.head, "") != nil })
	d.c = d.client(d.head)
	d.initAt(d.head, client.InitOptions{})
	d.awaitSettled(append([]*process{d.head}, d.stores...))
	_, err := d.c.CreateNamespace(t.Context(), "tiles", copiesOn(3))
	must(t, err)
	return d
}

func (d *smallDisks) write(files int) {
	for range files {
		data := make([]byte, 512<<10)
		_, _ = rand.Read(data) // It never fails.
		must(d.t, d.change(d.c, client.Put(fmt.Sprint(d.files), client.Bytes(data))))
		d.files++
	}
}

// holders returns the stores of each file.
func (d *smallDisks) holders() (all [][]string) {
	for file := range d.files {
		info, err := d.c.Stat(d.t.Context(), client.Address{Namespace: "tiles", Path: fmt.Sprint(file)})
		must(d.t, err)
		all = append(all, info.Blocks[0].Nodes)
	}
	return all
}

// awaitCounts waits until the numbers of files on the stores pass a test. They are counted only while no pack is being repaired or moved.
func (d *smallDisks) awaitCounts(what string, holds func(counts []int) bool) {
	d.t.Helper()
	d.awaitStatus(what, func(s client.Status) bool {
		if s.Repair.Packs > 0 {
			return false
		}
		counts := make([]int, len(d.stores))
		for _, name := range slices.Concat(d.holders()...) {
			counts[name[1]-'0']++
		}
		return holds(counts)
	})
}

func (d *smallDisks) awaitStatus(what string, holds func(client.Status) bool) {
	d.t.Helper()
	d.await(what, func() bool {
		status, err := d.c.Status(d.t.Context())
		return err == nil && holds(status)
	})
}

func (d *smallDisks) stopAll(stores ...*process) (configs []node.Config) {
	for _, p := range stores {
		must(d.t, p.stop())
		configs = append(configs, p.Config)
	}
	return configs
}

func TestAZoneThatRepairHasEmptiedIsFilledAgainOnItsReturn(t *testing.T) {
	d := newSmallDisks(t, 24<<20)
	d.write(50)
	away := d.stopAll(d.stores[6:]...)
	d.awaitCounts("repair has emptied the zone", func(counts []int) bool { return counts[6]+counts[7] == 0 })
	for _, config := range away {
		d.start(config)
	}
	d.awaitStatus("the status says that the disks are even", func(s client.Status) bool {
		return s.NodesDown == 0 && s.Balance.BytesToMove == 0 && s.Balance.LeastFull > 0.2 && s.PacksDegraded == 0
	})
	moved := d.metric(d.head, "varve_repaired_shards_total")
	t.Logf("%v shards were rebuilt or moved", moved)
	if moved > 150 {
		t.Error("that is too many, since only a quarter of 150 had to go away and come back")
	}
	// Ten points of a disk are five files.
	d.awaitCounts("they are", func(counts []int) bool { return slices.Max(counts)-slices.Min(counts) <= 5 })
	for file, nodes := range d.holders() {
		zones := map[byte]bool{}
		for _, name := range nodes {
			zones[(name[1]-'0')/2] = true
		}
		if len(zones) != 3 {
			t.Fatalf("file %d lies on %v", file, nodes)
		}
	}
	audit, err := d.c.Audit(t.Context(), "tiles")
	if err != nil || !audit.Clean {
		t.Fatalf("the audit gave %+v, %v", audit, err)
	}
}

func TestNothingOfAZoneInMaintenanceIsRebuiltUntilAPackLosesMoreOrItRunsOut(t *testing.T) {
	d, ctx := newSmallDisks(t, 512<<20), t.Context() // They stay even, so that nothing moves for that.
	d.write(20)
	before, zone := d.holders(), client.NodeSet{Zone: "d"}
	begin := func(length time.Duration) {
		d.await("maintenance is admitted", func() bool {
			_, err := d.c.BeginMaintenance(ctx, zone, length)
			return err == nil
		})
	}
	begin(time.Hour)
	for name, c := range map[string]struct {
		nodes  client.NodeSet
		length time.Duration
		code   string
	}{
		"a second zone":  {client.NodeSet{Names: []string{"s0", "s1", "s2", "s3"}}, time.Hour, client.Conflict},
		"the only voter": {client.NodeSet{Zone: "x"}, time.Hour, client.Conflict},
		"two days":       {zone, 48 * time.Hour, client.Invalid},
		"no time":        {zone, 0, client.Invalid},
		"no such zone":   {client.NodeSet{Zone: "z"}, time.Hour, client.NotFound},
		"nothing":        {client.NodeSet{}, time.Hour, client.Invalid},
	} {
		if _, err := d.c.BeginMaintenance(ctx, c.nodes, c.length); client.Code(err) != c.code {
			t.Errorf("%s: %v", name, err)
		}
	}
	d.stopAll(d.stores[6:]...)
	d.awaitStatus("the zone is marked down", func(s client.Status) bool { return s.NodesDown == 2 && s.PacksDegraded > 0 })

	// The store that dies is declared dead later than the zone would have been.
	d.stopAll(d.stores[0])
	d.awaitCounts("its packs are whole again", func(counts []int) bool { return counts[0] == 0 })
	inZone := func(name string) bool { return name == "s6" || name == "s7" }
	for file, nodes := range d.holders() {
		if hit := slices.Contains(before[file], "s0"); hit && slices.ContainsFunc(nodes, inZone) || !hit && !slices.Equal(nodes, before[file]) {
			t.Errorf("file %d lay on %v, and now on %v", file, before[file], nodes)
		}
	}
	if !d.hasProblem(d.c, "NODE_MAINTENANCE", "s7") {
		t.Error("the status does not name it")
	}

	begin(time.Millisecond)
	d.awaitCounts("the zone's shards are rebuilt", func(counts []int) bool { return counts[6]+counts[7] == 0 })
	if ended, err := d.c.EndMaintenance(ctx, zone); err != nil || len(ended.Nodes) != 2 || d.hasProblem(d.c, "NODE_MAINTENANCE", "") {
		t.Errorf("a needless end gave %v, %v", ended, err)
	}
}

func TestRoutineChecksAndCleanRestartsOpenNoShardsAndFindOneThatHasVanished(t *testing.T) {
	d, ctx := newSmallDisks(t, 512<<20), t.Context()
	d.write(40)
	holders := d.holders()[0]
	okToStop := func(name string) bool {
		verdict, err := d.c.OkToStop(ctx, name)
		return err == nil && verdict.OK
	}
	d.opens.Store(0)
	for i, p := range d.stores[:2] {
		d.await("it is ok to stop", func() bool { return okToStop(p.Name) })
		d.stores[i] = d.start(d.stopAll(p)[0])
		d.awaitSettled(append([]*process{d.head}, d.stores...))
	}
	d.await("the stores that restarted are checked", func() bool {
		audit, err := d.c.QuickAudit(ctx, "tiles")
		return err == nil && audit.Clean && audit.Shards == 120 && okToStop("s2") && okToStop(holders[0])
	})
	// Scrubbing begins with one shard of each store.
	if opens := d.opens.Load(); opens > int64(len(d.stores)+2) {
		t.Errorf("%d shards were opened", opens)
	}
	_, err := d.c.Audit(ctx, "tiles")
	if opens := d.opens.Load(); err != nil || opens < 120 {
		t.Errorf("a full audit opened %d, and gave %v", opens, err)
	}

	for _, name := range holders[1:] {
		p := d.stores[name[1]-'0']
		files, err := p.FS.List("/node/store/large")
		must(t, err)
		for _, file := range files {
			must(t, p.FS.Remove("/node/store/large/"+file))
		}
	}
	if audit, err := d.c.QuickAudit(ctx, "tiles"); err != nil || audit.Clean || audit.MissingShards == 0 {
		t.Errorf("without the files of two stores, the audit gave %+v, %v", audit, err)
	}
}
