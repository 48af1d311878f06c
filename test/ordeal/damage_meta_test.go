package ordeal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	logFiles       = "meta/log/*.log"
	tableFiles     = "meta/tables/*.sst"
	manifests      = "meta/tables/MANIFEST-*"
	indexTables    = "store/index/*.sst"
	indexManifests = "store/index/MANIFEST-*"
)

// newDamageStage has a small Raft log, so that rows soon reach the tables' files, and scrubs both often.
func newDamageStage(t *testing.T) *stage {
	logMiB := max(2, int(*loadFlag*64))
	cluster := harness.Start(t, harness.Options{ServeArgs: []string{
		"--compare-every", stretched(time.Second).String(), "--scrub-every", stretched(5 * time.Second).String(), "--max-log-bytes", fmt.Sprint(logMiB, "MiB"),
	}})
	return &stage{Cluster: cluster, peer: cluster.Peer()}
}

func TestDamagedRaftLogsGiveNoWrongAnswerAndAreMended(t *testing.T) { damageMeta(t, logFiles) }

func TestDamagedTablesGiveNoWrongAnswerAndAreMended(t *testing.T) { damageMeta(t, tableFiles) }

func TestDamagedManifestsGiveNoWrongAnswerAndAreMended(t *testing.T) { damageMeta(t, manifests) }

type blow struct {
	files  string
	is     state
	how    harm
	leader bool
}

func damageMeta(t *testing.T, files string) {
	t.Parallel()
	s := newDamageStage(t)
	load := startLoad(t, s.Cluster, 45*time.Second)
	d := s.newDiary(t, "diary", 3)
	finish := d.interrogate()
	for _, b := range []blow{
		{files, running, flip, true}, {files, running, cut, false},
		{files, stopped, flip, false}, {files, stopped, cut, true},
		{files, killed, flip, false}, {files, killed, cut, true},
	} {
		began := time.Now()
		t.Logf("%+v", b)
		d.leanOn(d.strike(b))
		t.Logf("mended in %v", since(began))
	}
	finish()
	awaitHealed(t, s.Cluster)
	if mismatches := s.Metric("varve_digest_mismatches_total"); mismatches != 0 {
		t.Errorf("the damage has spread: replicas differed %v times", mismatches)
	}
	load.finish()
	d.destroyAZone()
}

// strike harms a replica's node until that is known to have mattered, and returns the other replicas once it is mended.
// A running node may be done with a file before it would have read it again.
func (d *diary) strike(b blow) (others []seat) {
	for range maxSetUps {
		seats := d.awaitSeats()
		victim := seats[1]
		if b.leader {
			victim = seats[0]
		}
		mark := d.plantMark(victim, b.files)
		var wounds []wound
		var logged int
		d.while(b.is, victim.node, func() {
			files := d.filesOf(victim.node, b.files)
			spots := find(files, mark)
			if b.files == manifests {
				spots = middles(files)
			}
			wounds, logged = b.how.inflictAll(d.t, spots), len(d.Log(victim.node))
		})
		// After a crash, a log or a manifest that ends early looks like a write that was torn, so the node need not speak
		// of damage, and may keep the log as far as it goes. Its rows must be right all the same.
		torn := b.is == killed && b.files != tableFiles
		if !torn || b.files == manifests {
			awaitClosed(d.t, wounds)
		}
		if len(wounds) > 0 && (torn || d.noticed(victim.node, logged)) {
			d.awaitSoundReplicas()
			d.wantAll()
			return slices.DeleteFunc(seats, func(s seat) bool { return s == victim })
		}
		d.t.Logf("%s had no more use for %v", victim.node, wounds)
	}
	d.t.Fatalf("no harm came to live data in %d set-ups", maxSetUps)
	return nil
}

// noticed reports whether a node speaks of damage, from some place in its log on.
func (d *diary) noticed(name string, from int) bool {
	words := regexp.MustCompile(`damaged|forgotten|cannot be believed`)
	for began := time.Now(); time.Since(began) < stretched(entryTimeout); time.Sleep(50 * time.Millisecond) {
		if words.MatchString(d.Log(name)[from:]) {
			return true
		}
	}
	return false
}

// plantMark commits a page, and returns part of its block's hash once the replica has that in its log or, for any other
// files, in a table. Whatever is hit there is an acknowledged commit.
func (d *diary) plantMark(on seat, files string) []byte {
	p := d.write("replicated", 1000)
	hash := sha256.Sum256(p.data)
	mark := hash[len(hash)/2:] // Keys share their beginnings.
	await(d.t, "a commit to reach the disk of "+on.node, func() error {
		if files == logFiles {
			return d.has(d.t.Context(), on, p)
		}
		if len(find(d.filesOf(on.node, tableFiles), mark)) > 0 {
			return nil
		}
		// These fill the log, and leave no row.
		var filler []client.Change
		for i := range 200 {
			filler = append(filler, client.Delete(fmt.Sprint(i, strings.Repeat("x", 1000))).MissingOK())
		}
		_, err := d.c.Commit(d.t.Context(), d.ns.Name, filler, client.PublishOptions{})
		return errors.Join(errors.New("it is in no table"), err)
	})
	return mark
}

// awaitSoundReplicas waits until all groups are whole, and each of the diary's replicas has every page in its own rows.
func (d *diary) awaitSoundReplicas() {
	d.write("replicated", 100)
	await(d.t, "every replica to have every page", func() error {
		d.awaitSeated(d.t)
		for _, s := range d.awaitSeats() {
			if err := eachPage(append(d.written(), d.newest()), func(p page) error { return d.has(d.t.Context(), s, p) }); err != nil {
				return err
			}
		}
		status, err := d.c.Status(d.t.Context())
		unsound := slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return !strings.HasPrefix(p.Code, "PACKS_") })
		return unless(err == nil && !unsound, "the problems are %+v (%v)", status.Problems, err)
	})
}

// leanOn takes away a replica that was not harmed, so that there is no majority without the one that was mended.
func (d *diary) leanOn(unharmed []seat) {
	away := unharmed[0].node
	await(d.t, "leave to stop "+away, func() error {
		verdict, err := d.c.OkToStop(d.t.Context(), away)
		return unless(err == nil && verdict.OK, "%q (%v)", verdict.Reasons, err)
	})
	d.Stop(away)
	d.write("replicated", 100)
	d.wantAll()
	d.Restart(away)
	d.awaitSoundReplicas()
}

// destroyAZone is the most that every group and pack is promised to outlive. All that is left must then serve.
func (d *diary) destroyAZone() {
	awaitHealed(d.t, d.Cluster)
	d.awaitSeated(d.t)
	destroyThree(d.t, d.Cluster, "")
	d.c = d.Client(d.Running()...)
	d.write("replicated", 100)
	d.wantAll()
	zones := map[string]string{}
	for _, name := range d.Names() {
		zones[name] = name // Repair has only begun, so a layout may name any node.
	}
	var read readBack
	must(d.t, eachNamespace(d.t, d.c, func(name string) error {
		if name == d.ns.Name {
			return nil
		}
		return read.namespace(d.t.Context(), d.c, name, zones)
	}))
}

func TestANodesOtherFilesAreDamagedAndMended(t *testing.T) {
	t.Parallel()
	s := newDamageStage(t)
	load := startLoad(t, s.Cluster, 30*time.Second)
	d := s.newDiary(t, "diary", 3)
	finish := d.interrogate()
	for _, files := range []string{
		"identity", "identity.spare", "identity*", "ledger", "map", "meta.end", "meta/tables/OPTIONS-*",
		"store/whole", "store/scrub", indexTables, indexManifests, "store/index/OPTIONS-*",
	} {
		for _, how := range []harm{flip, cut} {
			began := time.Now()
			wounds := d.strikeFiles(files, how)
			d.awaitSoundReplicas()
			awaitClosed(t, wounds)
			d.awaitSoundShards()
			awaitHealed(t, s.Cluster)
			t.Logf("%s, %s: mended in %v", files, how, since(began))
		}
	}
	finish()
	load.finish()
	d.destroyAZone()
}

// strikeFiles cuts the leader's files while it runs, unless only a clean stop makes them. It reads most of them only
// when it starts, so it is then killed.
func (d *diary) strikeFiles(files string, how harm) (wounds []wound) {
	victim := d.awaitSeats()[0].node
	if files == indexTables || files == indexManifests {
		d.fillIndex(victim)
	}
	hit := func() { wounds = how.inflictAll(d.t, middles(d.filesOf(victim, files))) }
	if how == cut {
		d.while(running, victim, hit)
	}
	if len(wounds) > 0 {
		d.wantPages(d.Client(victim), d.written())
		d.while(killed, victim, func() {})
	} else if d.while(stopped, victim, hit); len(wounds) == 0 {
		d.t.Fatalf("%s has no %s", victim, files)
	}
	return wounds
}

// fillIndex sends a store garbage until its index has a table, which under a light load it would not have for long.
func (d *diary) fillIndex(name string) {
	const shardsAtOnce = 100
	garbage := harness.Shard{Node: name, Name: block.ShardName{Namespace: d.ns.ID, Lease: 1, Writer: rand.Uint64()}}
	data := randomBytes(store.SmallBytes)
	await(d.t, "the index of "+name+" to have a table", func() error {
		if len(d.filesOf(name, indexTables)) > 0 {
			return nil
		}
		for range shardsAtOnce {
			garbage.Name.Serial++
			d.peer.Plant(garbage, data)
		}
		return fmt.Errorf("it has none after %d shards", garbage.Name.Serial)
	})
}
