package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// One term takes two syncs, so there is time for two of them.
func TestVotersWhoseSyncsTakeSecondsElectALeaderInThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, transporttest.InMemory(t, 5), 5, Config{Tick: defaultTick})
		c.found(1, 1, 2, 3, 4, 5)
		c.verify(1, 1, 2, 3, 4, 5)
		old := c.leader(1)
		c.stop(old)
		for _, n := range c.nodes[1:] {
			n.fs.SetHook(slowSyncs("/log/", 6*time.Second))
			defer n.fs.SetHook(nil)
		}
		elected := false
		for began := time.Now(); !elected && time.Since(began) < 30*time.Second; time.Sleep(defaultTick) {
			leader := c.status(old%5+1, 1).Leader
			elected = leader != 0 && leader != id(old)
		}
		if !elected {
			t.Error("four voters of five, whose syncs take 6 s, have no leader for 30 s")
		}
	})
}

// The votes take two syncs, and their note two or three more.
func TestAnElectionWhoseNotariesSyncSlowlyWastesNoTerm(t *testing.T) {
	for _, voters := range []int{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			s := strictStage{stageOn(newClusterOn(t, transporttest.InMemory(t, 9), 9, Config{Tick: defaultTick}), upTo(voters)...), map[int]*office{}}
			for _, n := range upTo(9) {
				s.offices[n] = s.openOffice(n)
			}
			set := strictSet("abcdefghi", quorum.Silence{Nodes: 2})
			s.eventually("the notaries are named", func() bool { return s.host(s.leader(1)).NameNotaries(t.Context(), 1, set) == nil })
			s.letNode1Lead(voters)
			time.Sleep(time.Second)
			for n, o := range s.offices {
				for _, disk := range []*disktest.FS{o.fs, s.nodes[n].fs} {
					disk.SetHook(slowSyncs("/", time.Second))
					defer disk.SetHook(nil)
				}
			}
			term, began := s.status(1, 1).Term, time.Now()
			s.stop(1)
			s.host(2).Suspect(1)
			s.host(3).Suspect(1)
			s.eventually("a new leader", func() bool { return s.status(2, 1).Leader > id(1) })
			// Four that are left may split the vote once.
			if terms := s.status(2, 1).Term - term; terms > uint64(voters/2) {
				t.Errorf("%d voters have a leader after %d terms and %v", voters, terms, time.Since(began))
			}
		})
	}
}
