package ordeal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

// death kills a node at one step of a race's work. It returns an error if the work was not at that step.
type death struct {
	when string
	kill func(*race) (missed error)
}

func workerDeaths() []death {
	return []death{
		{"before it reads", workerDiesBeforeReading},
		{"while it reads or writes", workerDiesAtWork},
		{"once it has written, and its receipts are lost", workerDiesWithItsReceipts},
		{"once it has written, and its receipts arrive", workerDiesAndItsReceiptsArrive},
		{"after the entry", workerDiesAfterTheEntry},
	}
}

func leaderDeaths() []death {
	return []death{
		{"before the worker reads", leaderDiesBeforeTheReading},
		{"once the shards are written, before the entry", leaderDiesBeforeTheEntry},
		{"after the entry", leaderDiesAfterTheEntry},
	}
}

func TestTheRepairingNodeDiesAtEachStep(t *testing.T) {
	t.Parallel()
	dieAtEachStep(t, repairOfAWipedDisk(), workerDeaths())
}

func TestTheLeaderDiesAtEachStepOfARepair(t *testing.T) {
	t.Parallel()
	dieAtEachStep(t, repairOfAWipedDisk(), leaderDeaths())
}

func TestTheRecodingNodeDiesAtEachStep(t *testing.T) {
	t.Parallel()
	dieAtEachStep(t, recoding(), workerDeaths())
}

func TestTheLeaderDiesAtEachStepOfARecoding(t *testing.T) {
	t.Parallel()
	dieAtEachStep(t, recoding(), leaderDeaths())
}

// The node stays dead until the others have finished its work and made up for its shards. Then it returns with its disk.
func dieAtEachStep(t *testing.T, w work, deaths []death) {
	stage := newStage(t)
	load := startLoad(t, stage.Cluster, time.Duration(len(deaths))*13*time.Second)
	for _, d := range deaths {
		passed := t.Run(d.when, func(t *testing.T) {
			force(t, func(t *testing.T) error {
				r, missed := stage.newScene(t, w.protection).prepare(w)
				if missed == nil {
					missed = d.kill(r)
				}
				r.orders.Release()
				r.settle(r.isNew)
				stage.awaitSeated(t)
				stage.Restart(stage.Names(stage.Running()...)...)
				stage.AwaitMap()
				stage.awaitSeated(t)
				r.settle(noShard)
				return missed
			})
		})
		if !passed {
			t.FailNow() // A node may still be dead.
		}
	}
	load.finish()
	awaitHealed(t, stage.Cluster)
}

func workerDiesBeforeReading(r *race) error {
	r.Kill(r.worker)
	r.orders.Drop()
	return nil
}

// What it had asked of other stores reaches them after its death.
func workerDiesAtWork(r *race) error {
	namespace := binary.BigEndian.AppendUint64(nil, r.ns.ID)
	calls := r.Hold(r.t, harness.Requests, func(m harness.Message) bool {
		return m.From == r.worker && (m.Kind == kindGet || m.Kind == kindGetMany || m.Kind == kindPut) && bytes.Contains(m.Request, namespace)
	})
	defer calls.Release()
	r.orders.Release()
	if missed := r.catch(calls); missed != nil {
		return missed
	}
	r.Kill(r.worker)
	return nil
}

func workerDiesWithItsReceipts(r *race) error {
	receipts, missed := r.untilWritten()
	defer receipts.Drop()
	if missed == nil {
		r.Kill(r.worker)
	}
	return missed
}

// The entry may name a shard on the dead node, which no log has heard is down.
func workerDiesAndItsReceiptsArrive(r *race) error {
	receipts, missed := r.untilWritten()
	defer receipts.Release()
	if missed != nil {
		return missed
	}
	r.Kill(r.worker)
	return r.propose(receipts)
}

func workerDiesAfterTheEntry(r *race) error {
	r.orders.Release()
	now := r.awaitReplaced(subject, r.before[:1])
	r.Kill(r.worker)
	return unless(slices.ContainsFunc(now, r.isNew), "another order's shards were taken")
}

// The order reaches the worker all the same, which writes for nobody. A repair draws its sources at random, and must
// draw the dead leader, so that it has to go round that with single reads.
func leaderDiesBeforeTheReading(r *race) error {
	namespace := binary.BigEndian.AppendUint64(nil, r.ns.ID)
	calls := r.Watch(r.t, harness.Requests, func(m harness.Message) bool {
		return m.From == r.worker && (m.Kind == kindGet || m.Kind == kindPut) && bytes.Contains(m.Request, namespace)
	})
	r.Kill(r.leader)
	// A worker that saw the link break just after the order would suspect the leader, and never draw it.
	hangUp := r.orders.ReleaseKeepingLinks()
	defer hangUp()
	wrote := false
	for began := time.Now(); time.Since(began) <= stretched(entryTimeout); time.Sleep(20 * time.Millisecond) {
		if len(calls.Caught()) > 0 {
			return nil
		}
		// The collector may take the shard again, so it is looked for all along.
		wrote = wrote || slices.ContainsFunc(slices.Collect(maps.Keys(r.peer.Shards(r.ns.ID, r.worker))), r.isNew)
	}
	if wrote && r.protection == "erasure" {
		return errOtherDraw // The held order was carried out with batched reads alone, so none was from the dead leader.
	}
	return errors.New("the worker did not begin")
}

func leaderDiesBeforeTheEntry(r *race) error {
	receipts, missed := r.untilWritten()
	defer receipts.Drop()
	if missed == nil {
		r.Kill(r.leader)
	}
	return missed
}

// The followers get the entry once the leader is dead, so it is applied by a leader that knows nothing of the order.
func leaderDiesAfterTheEntry(r *race) error {
	entries := r.Hold(r.t, harness.Requests, r.isEntry())
	defer entries.Release()
	r.orders.Release()
	if missed := sprung(entries, "the leader proposed no entry"); missed != nil {
		return missed
	}
	r.Kill(r.leader)
	entries.Release()
	return unless(slices.ContainsFunc(r.awaitReplaced(subject, r.before[:1]), r.isNew), "the entry did not outlive its leader")
}
