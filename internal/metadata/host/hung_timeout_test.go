package host

import (
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
)

// Its node is up, and its workers never come to the queries that wait, so it would seem to be at work on each for ever.
func TestAReplicaWhoseDiskHasHungIsNotWaitedForEverLonger(t *testing.T) {
	withTrio(t, func(g *trio) {
		const hangs = 2 * time.Hour
		upkeep, replica := g.client.ForUpkeep(), g.ns.Replicas[0]
		g.takes.Store(int64(hangs))
		var callers sync.WaitGroup
		for range queryWorkers {
			callers.Go(func() { _, _ = g.client.QueryReplica(g.t.Context(), g.ns, replica, aCensus()) })
		}
		callers.Wait()
		time.AfterFunc(time.Minute, func() { g.hosts[consensus.ReplicaID(replica).Peer().Node].Hung() })
		_, longest, err := triesUntilAnswered(func() error {
			_, err := upkeep.QueryReplica(g.t.Context(), g.ns, replica, aCensus())
			return err
		})
		if err == nil || longest > time.Minute {
			g.t.Errorf("a try took %v, and the last gave %v", longest, err)
		}
	})
}

func TestALongerWaitEndsOnceNoReplicaIsAtWork(t *testing.T) {
	withTrio(t, func(g *trio) {
		upkeep := g.client.ForUpkeep()
		upkeep.Outlasted(g.ns.Id, aCensus(), route.LongestUpkeep)
		g.takes.Store(int64(time.Minute))
		time.AfterFunc(20*time.Second, func() {
			for _, n := range g.nets[1:4] {
				n.Close()
			}
		})
		began := time.Now()
		if _, _, err := upkeep.Query(g.t.Context(), g.ns, aCensus()); err == nil || time.Since(began) > 30*time.Second {
			g.t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
	})
}
