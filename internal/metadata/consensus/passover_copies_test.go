package consensus

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
)

// The leader has no ticks, as if it were paused too, and never hears of the copy.
func TestAPausedVoterConfirmsNoReadForTheLeaderThatItsCopyHasPassedOver(t *testing.T) {
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, o := newNotarisedStage(t, voters, Config{Tick: time.Hour})
				stale := []int{1, 4}[:voters/2]
				s.cutOff(stale...)
				for _, n := range stale {
					s.deafen(n, 2)
				}
				s.config.Tick = testTick
				original, disk := s.host(2), s.nodes[2].fs
				t.Cleanup(func() { _ = original.Close() })
				s.mesh.Stop(2)
				s.nodes[2].fs = s.image(2)
				s.restart(2, true)
				s.awaitRecovered(2)
				s.eventually("the copy leads", func() bool { s.campaign(2); s.passTicks(2, 5); return s.fresh(2, 1) == nil })
				s.commit(1, 3, 0, slices.Concat(stale, []int{3, 5})...)
				o.losePower()

				s.stop(2)
				s.mesh.Cut(2)
				net := s.mesh.Restart(2, 1)
				s.nodes[2].fs = disk
				s.nodes[2].host.Store(original)
				s.onLoop(2, func() { original.config.Net = net })
				s.cutOff(3, 5)
				for _, n := range append(stale, 2) {
					s.intercept(n)
				}
				s.deafen(2, 3)
				s.mesh.Heal(2)
				s.connect()
				read := make(chan error, 1)
				s.host(1).Fresh(1, func(err error) { read <- err })
				// A last message of the copy's may still be on its way, and depose the leader before any voter has answered.
				s.eventually("the leader hears of the copy", func() bool {
					s.inside(1, func(r *replica) { r.hurryIfWaiting() })
					return len(read) > 0 || s.host(1).StartOf(id(2).Peer()) > notary.FirstStart
				})
				s.inside(1, func(*replica) {})
				if len(read) > 0 && <-read == nil {
					t.Fatal("a fresh read lacks the commits of the copy")
				}
			})
		})
	}
}
