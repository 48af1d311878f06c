package ordeal

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/test/harness"
)

// The default outlasts --down-after and, on top of it, the longest of the other timers in newDiskStage.
var cutFlag = flag.Duration("ordeal.cut", 12*time.Second, "how long the only replica with the newest commits is cut off")

// newDiskStage leaves scrubbing slow, so that it is not what finds the shards which an image lacks.
func newDiskStage(t *testing.T) *stage {
	return newStage(t, "--down-after", "3s", "--replace-after", "3s", "--txn-ttl", "4s", "--compare-every", "4s")
}

// oldDisk is one way for a node to come back with less than it had.
type oldDisk struct {
	// image leaves the node running. Without it, the disk comes back empty.
	image func(s *stage, t *testing.T, name string) harness.Image
	// unwitnessed keeps the node's counter from its watchers, from the image to the kill. An image that is less than a
	// second old is like that, and this makes the second last.
	unwitnessed bool
	// watchersCutOff keeps the node from those who know that its disk is old.
	watchersCutOff bool
}

func imageWhileStopped(s *stage, t *testing.T, name string) harness.Image {
	s.Stop(name)
	image := s.TakeImage(name)
	s.Restart(name)
	s.awaitSeated(t)
	return image
}

// imageWhileRunning is a snapshot of the volume, which sees all files at one moment.
func imageWhileRunning(s *stage, _ *testing.T, name string) harness.Image {
	s.Pause(name)
	defer s.Resume(name)
	return s.TakeImage(name)
}

func TestANodeComesBackEmpty(t *testing.T) { comeBack(t, oldDisk{}) }

func TestANodeComesBackWithAnImageTakenWhileItWasStopped(t *testing.T) {
	comeBack(t, oldDisk{image: imageWhileStopped})
}

func TestANodeComesBackWithAnImageTakenWhileItRan(t *testing.T) {
	comeBack(t, oldDisk{image: imageWhileRunning})
}

func TestANodeComesBackWithAnImageThatItsWatchersCannotKnowToBeOld(t *testing.T) {
	comeBack(t, oldDisk{image: imageWhileRunning, unwitnessed: true})
}

func TestANodeComesBackWithAnImageWhileItsWatchersAreCutOff(t *testing.T) {
	comeBack(t, oldDisk{image: imageWhileRunning, watchersCutOff: true})
}

func comeBack(t *testing.T, disk oldDisk) {
	t.Parallel()
	s := newDiskStage(t)
	load := startLoad(t, s.Cluster, 30*time.Second+*cutFlag)
	diaries := 0
	for _, keeperCutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("keeper cut off: ", keeperCutOff), func(t *testing.T) {
			force(t, func(t *testing.T) error {
				diaries++
				r := &relapse{diary: s.newDiary(t, fmt.Sprint("diary-", diaries), 3), oldDisk: disk, keeperCutOff: keeperCutOff}
				return r.run()
			})
		})
		if t.Failed() {
			return
		}
	}
	load.finish()
	awaitCleanAudits(t, s.Client())
}

// relapse is a node's return to an earlier disk. The victim and the keeper have acknowledged commits that the laggard
// has never heard of. So once the victim forgets them, it and the laggard are a majority without them.
type relapse struct {
	*diary
	oldDisk
	keeperCutOff bool

	victim, keeper, laggard seat
	// lacked are the shards that the victim took after its image.
	lacked []harness.Shard
}

func (r *relapse) run() (missed error) {
	finish := r.interrogate()
	seats := r.awaitSeats()
	// The leader is the one to forget, since it has promised the most.
	r.victim, r.keeper, r.laggard = seats[0], seats[1], seats[2]
	incarnation, began := r.incarnation(r.t, r.victim.node), time.Now()
	r.t.Logf("the victim is %s, the keeper %s, and the laggard %s", r.victim.node, r.keeper.node, r.laggard.node)

	missed = r.forget()
	r.t.Logf("all links are back after %v", since(began))
	if !r.unwitnessed {
		await(r.t, "the victim to be a new incarnation", func() error {
			return unless(r.incarnation(r.t, r.victim.node) > incarnation, "it is still %d", incarnation)
		})
	}
	r.write("replicated", 100)
	finish()
	r.awaitSeated(r.t)
	r.awaitLackedRebuilt()
	awaitHealed(r.t, r.Cluster)
	r.awaitSoundShards()
	r.awaitSeats()
	r.wantAll()
	r.t.Logf("%d commits and %d forgotten shards are safe after %v", len(r.all()), len(r.lacked), since(began))
	if r.unwitnessed && r.incarnation(r.t, r.victim.node) != incarnation {
		missed = errors.Join(missed, errors.New("the watchers knew that the image was old"))
	}
	return missed
}

// forget returns with the victim running on its old disk, and every link whole again.
func (r *relapse) forget() (missed error) {
	victim := r.victim.node
	counters := r.Hold(r.t, harness.Requests, func(m harness.Message) bool { return r.unwitnessed && isWitness(m) && m.From == victim })
	defer counters.Drop()
	var image harness.Image
	if r.image != nil {
		image = r.image(r.stage, r.t, victim)
	}
	r.awaitSeats()
	rejoinLaggard := func() {}
	if r.keeperCutOff {
		rejoinLaggard = r.Sever(r.t, []string{r.laggard.node}, []string{victim, r.keeper.node})
	}
	newest := r.writeToVictim()
	if seats, err := r.seats(); err != nil || !slices.Contains(seats, r.victim) || !slices.Contains(seats, r.keeper) || !slices.Contains(seats, r.laggard) {
		missed = fmt.Errorf("the replicas have moved to %v (%v)", seats, err)
	}
	if r.watchersCutOff {
		defer r.cutOffWatchers()()
	}
	if r.keeperCutOff {
		defer r.Sever(r.t, []string{r.keeper.node}, r.Names(r.keeper.node))()
	}
	r.Kill(victim)
	if r.Wipe(victim); r.image != nil {
		r.Restore(image)
	}
	counters.Drop()
	rejoinLaggard()
	if r.keeperCutOff && missed == nil {
		missed = r.lags(newest)
	}
	r.Restart(victim)
	if r.keeperCutOff || r.watchersCutOff {
		time.Sleep(*cutFlag) // The fault is that so much time passes.
	}
	if r.keeperCutOff && missed == nil && r.has(r.t.Context(), r.laggard, newest) == nil {
		missed = errors.New("the newest commits reached the laggard during the cut")
	}
	return missed
}

func isWitness(m harness.Message) bool {
	return m.Kind >= transport.KindWitness && m.Kind < transport.KindReplicas
}

// lags says why the laggard is not known to lack the newest commits. It must answer for an older one, or its silence
// would prove nothing.
func (r *relapse) lags(newest page) error {
	if err := r.has(r.t.Context(), r.laggard, r.all()[0]); err != nil {
		return err
	}
	return unless(r.has(r.t.Context(), r.laggard, newest) != nil, "the laggard has %v", newest)
}

// writeToVictim commits until the victim has new shards, small and large, and its watchers know what they are to know.
func (r *relapse) writeToVictim() (newest page) {
	victim := r.victim.node
	// One more count may have been on its way to the disk.
	counter := r.NodeMetric(victim, "varve_disk_counter") + 1
	for _, size := range []int{3000, 40_000, 2 << 20} {
		await(r.t, "the victim to take a shard", func() error {
			newest = r.write("erasure", size)
			shards := r.peer.Layout(r.ns.ID, "", newest.path)
			at := slices.Index(nodesOf(shards), victim)
			if at < 0 {
				return fmt.Errorf("%v went to %v", newest, nodesOf(shards))
			}
			r.lacked = append(r.lacked, shards[at])
			return nil
		})
	}
	if r.image != nil && !r.unwitnessed {
		await(r.t, "the watchers to hear of the victim's writes", func() error {
			witnessed := r.NodeMetric(victim, "varve_disk_counter_witnessed")
			return unless(witnessed > counter, "they have %v, and the image may have %v", witnessed, counter)
		})
	}
	return newest
}

// cutOffWatchers leaves the victim its links to the other replicas, without which it could do no harm. If these are
// watchers too, they only cannot say what they know.
func (r *relapse) cutOffWatchers() (heal func()) {
	victim := r.victim.node
	var watchers []string
	await(r.t, "the map", func() error {
		m, err := r.peer.Map(r.t.Context())
		watchers = nil
		for _, node := range membership.Watchers(m, m.NodeNamed(victim).Id) {
			if node.Name != r.keeper.node && node.Name != r.laggard.node {
				watchers = append(watchers, node.Name)
			}
		}
		return err
	})
	r.t.Logf("the victim is cut off from %v", watchers)
	words := r.Hold(r.t, harness.Requests, func(m harness.Message) bool { return isWitness(m) && (m.From == victim || m.To == victim) })
	rejoin := r.Sever(r.t, watchers, []string{victim})
	return func() { words.Drop(); rejoin() }
}

// awaitLackedRebuilt looks only at rows, since a read would itself report what is missing.
func (r *relapse) awaitLackedRebuilt() {
	await(r.t, "the shards that the disk lacks to be rebuilt", func() error {
		for _, p := range r.written() {
			for _, shard := range r.peer.Layout(r.ns.ID, "", p.path) {
				if slices.Contains(r.lacked, shard) {
					return fmt.Errorf("%v still counts on %v", p, shard)
				}
			}
		}
		return nil
	})
}

func TestAWipedFirstNodeFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	s := &stage{Cluster: cluster, peer: cluster.Peer()}
	load := startLoad(t, cluster, 15*time.Second)
	d := s.newDiary(t, "diary", 3)
	status, err := d.c.Status(t.Context())
	must(t, err)
	first := cluster.Names()[0]
	alone := cluster.ClientWith(client.Config{Endpoints: cluster.Endpoints(first), Transport: harness.HTTP().Transport, RetryBudget: 2 * time.Second})
	// A boot script may well run init after every start.
	wantNoOther := func() {
		if id, err := alone.Init(t.Context(), client.InitOptions{}); err == nil && id != status.ClusterID {
			t.Fatalf("init has founded %s beside %s", id, status.ClusterID)
		}
	}
	wantSame := func() {
		s.awaitSeated(t)
		awaitHealed(t, cluster)
		wantNoOther()
		if now, err := alone.Status(t.Context()); err != nil || now.ClusterID != status.ClusterID {
			t.Fatalf("%s was of cluster %s, and now says %+v (%v)", first, status.ClusterID, now, err)
		}
		d.write("replicated", 100)
		d.wantAll()
	}

	finish := d.interrogate()
	// First with all that its --join names, then with none of them.
	for _, away := range [][]string{nil, cluster.Names()[1:3]} {
		cluster.Stop(away...)
		cluster.Kill(first)
		cluster.Wipe(first)
		cluster.Restart(first)
		wantNoOther()
		cluster.Restart(away...)
		wantSame()
	}
	finish()
	load.finish()

	// Last with nobody at all, as when it is the first to boot after a loss of power.
	cluster.Kill(cluster.Names()...)
	cluster.Wipe(first)
	cluster.Restart(first)
	wantNoOther()
	cluster.Restart(cluster.Names(first)...)
	wantSame()
}
