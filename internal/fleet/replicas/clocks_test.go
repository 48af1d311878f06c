package replicas

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestANodeIsAwayOrSteadyOnlyAfterAnUnbrokenSpell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, c := newPaper(t, "a"), newClocks(time.Second, time.Minute)
		for i, at := range []struct {
			down         bool
			lasts        time.Duration
			away, steady bool
		}{
			{false, time.Minute - 1, false, false}, {false, 1, false, true}, {true, time.Minute - 1, false, false},
			{false, 1, false, false}, {true, time.Minute - 1, false, false}, {true, 1, true, false},
		} {
			p.mark(1, at.down, false)
			c.see(p.m())
			time.Sleep(at.lasts)
			if f := c.facts(); f.away[1] != at.away || f.steady[1] != at.steady || c.steady(1) != at.steady {
				t.Fatalf("at step %d: %+v", i, f)
			}
		}
	})
}

func TestANodeThatFailsAgainIsPassedOverForLongerButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClocks(time.Second, time.Minute)
		c.see(newPaper(t, "a").m())
		for _, seconds := range []time.Duration{10, 20, 40, 80, 160, 320, 320} {
			c.shun(1)
			time.Sleep(seconds*time.Second - 1)
			before := c.facts().shunned[1]
			if time.Sleep(time.Nanosecond); !before || c.facts().shunned[1] {
				t.Fatalf("it was not passed over for just %d s", seconds)
			}
		}
	})
}

func TestALearnerIsGivenUpOnlyOnceItHasStoppedTakingIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, c := newReconciler(&Manager{Config: Config{DownAfter: time.Second}}), &charge{}
		waiting, status := step{action: await, replica: 7}, consensus.Status{Term: 2}
		for range 100 {
			status.Fed++
			for _, wait := range []time.Duration{stallDowns * time.Second, 1} {
				if next := u.checkProgress(c, status, waiting); next != waiting {
					t.Fatalf("after %d pieces: %v", status.Fed, next)
				}
				time.Sleep(wait)
			}
		}
		if next := u.checkProgress(c, status, waiting); next.act != clusterpb.Act_ACT_LOSE {
			t.Fatalf("got %v", next)
		}
	})
}
