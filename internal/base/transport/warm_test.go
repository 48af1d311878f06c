package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// expectWarm checks that the caller's one link stays open, is never silent for 20 seconds, and costs little.
func (p *pair) expectWarm(length time.Duration) {
	p.t.Helper()
	for range length / (20 * time.Second) {
		before := p.writes.Load()
		time.Sleep(20 * time.Second)
		if writes := p.writes.Load() - before; writes < 1 || writes > 2 || p.caller.Links() != 1 || p.server.serving.Load() != 1 {
			p.t.Fatalf("in 20 s there were %d writes, and there are %d links", writes, p.caller.Links())
		}
	}
}

func TestAWantedLinkIsDialledUnusedAndClosesOnlyWhenNoLongerWanted(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		if p.caller.KeepWarm([]Path{{Peer{2, 1}, Calls}}); !p.caller.Cold(2) {
			t.Fatal("it is warm before it has been dialled")
		}
		within(t, time.Second, "dialling", func() bool { return !p.caller.Cold(2) })
		if p.expectWarm(10 * time.Minute); p.dials.Load() != 1 {
			t.Fatalf("it was dialled %d times", p.dials.Load())
		}
		p.reset()
		within(t, 10*time.Second, "dialling again", func() bool { return p.dials.Load() == 2 && p.caller.Links() == 1 })
		p.caller.KeepWarm(nil)
		within(t, 3*time.Minute, "closing", func() bool { return p.server.serving.Load() == 0 })
	})
}

func TestAnIdleLinkToANodeThatHasVanishedIsGivenUpBeforeItIsNeeded(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.connect()
		time.Sleep(2 * time.Second)
		p.silent.Store(true)
		within(t, 20*time.Second, "giving up", func() bool { return p.broken.Load() == 1 })
	})
}

func TestAWantedLinkThatIsUnusedBesideABusyOneIsNotTakenForAbandoned(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.caller.KeepWarm([]Path{{p.server.Self(), Control}})
		for range 600 {
			p.connect()
			time.Sleep(time.Second)
		}
		if p.broken.Load() != 0 || p.dials.Load() != 2 {
			t.Fatalf("%d links broke, and %d were dialled", p.broken.Load(), p.dials.Load())
		}
	})
}

func TestCallsThatAreAnsweredCostNoSignsOfLife(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		for range 20 {
			p.connect()
			time.Sleep(3 * time.Second)
			synctest.Wait() // A sweep is due too. One that comes between an answer's bytes and its call's end costs a ping.
		}
		if asked, answered := p.caller.Messages(), p.server.Messages(); asked != 20 || answered != 20 {
			t.Errorf("20 calls took %d messages, and their answers %d", asked, answered)
		}
	})
}
