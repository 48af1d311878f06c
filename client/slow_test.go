package client

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowGatewayIsLeftWithinSecondsThoughNothingIsHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 +g5:1")
		c := s.client(t, Config{})
		s.change(func() { s.delays["g1:1"] = 35 * time.Millisecond })
		for began := time.Now(); time.Since(began) < 5*time.Second; {
			s.publish(t, c, 1)
		}
		if asked, _ := s.publish(t, c, 6000); asked["g1:1"] > 2*2*stageAnswers || len(s.bodies) != 6000 {
			t.Fatalf("it asked %v", asked)
		}
		s.change(func() { clear(s.delays) })
		time.Sleep(2 * maxAvoid)
		if asked, _ := s.publish(t, c, 20); only(t, asked) != "g1:1" {
			t.Fatalf("it is prompt again, and %v are asked", asked)
		}
	})
}

func TestAGatewayIsKeptIfOthersAreAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 +g5:1")
		c := s.client(t, Config{})
		s.change(func() { s.delays["g1:1"], s.delays["g5:1"] = 35*time.Millisecond, 25*time.Millisecond })
		if asked, _ := s.publish(t, c, 2000); asked["g5:1"] > 4*stageAnswers {
			t.Fatalf("it asked %v", asked)
		}
	})
}

func TestABriefSlownessSendsNothingElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 +g5:1")
		c := s.client(t, Config{})
		s.change(func() { s.delays["g1:1"] = 35 * time.Millisecond })
		during, _ := s.publish(t, c, 20)
		s.change(func() { clear(s.delays) })
		if after, _ := s.publish(t, c, 500); only(t, during) != only(t, after) {
			t.Fatalf("it asked %v, and then %v", during, after)
		}
	})
}

func TestAGatewayThatHasAQueueIsNotHedgedUntilItsAnswerIsLongOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 +g5:1")
		c := s.client(t, Config{})
		s.change(func() {
			s.processing, s.busy, s.delays["g1:1"], s.delays["g5:1"] = true, true, time.Second, time.Second
		})
		if asked, _ := s.publish(t, c, 30); len(s.bodies) != 30 {
			t.Fatalf("it asked %v", asked)
		}
		s.change(func() { s.delays["g1:1"], s.delays["g5:1"] = time.Hour, 0 })
		c.pace.typical = 10 * time.Millisecond
		clear(c.gateways.lags) // A trial of the other gateway begins at random, and would go round the pause.
		if _, slowest := s.publish(t, c, 2); slowest != busyTimeout+10*time.Millisecond {
			t.Fatalf("a gateway that paused cost %v", slowest)
		}
	})
}

func TestAJobWhoseGatewayAndStandbyAreBothCutOffGoesToAThirdUnderOneID(t *testing.T) {
	for processing, limit := range map[bool]time.Duration{false: 350 * time.Millisecond, true: 1800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite("g1:1 +g5:1")
			c := s.client(t, Config{})
			s.change(func() { s.processing, s.delays["g1:1"], s.delays["g5:1"] = processing, time.Hour, time.Hour })
			asked, took := s.publish(t, c, 1)
			if len(asked) != 3 || took > limit || !bytes.Equal(s.bodies[0], s.bodies[2]) {
				t.Fatalf("it asked %v, and took %v", asked, took)
			}
			if asked, _ := s.publish(t, c, 100); asked["g1:1"]+asked["g5:1"] > 0 {
				t.Fatalf("it then asked %v", asked)
			}
		})
	}
}

func TestASlowGatewayThatRepliesNoLongerNameIsLeftAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 +g5:1")
		c := s.client(t, Config{})
		s.change(func() { s.delays["g1:1"] = 35 * time.Millisecond })
		s.publish(t, c, 2)
		s.change(func() { s.named = "g5:1 +g6:1" })
		if asked, _ := s.publish(t, c, 10); asked["g1:1"] != 1 {
			t.Fatalf("it asked %v", asked)
		}
	})
}
