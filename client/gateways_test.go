package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// shuffledGateways is one client's view of the same twelve gateways.
func shuffledGateways(t *testing.T) *gateways {
	var endpoints []string
	for _, i := range rand.Perm(12) {
		endpoints = append(endpoints, fmt.Sprintf("10.0.0.%d:9400", i))
	}
	g := new(gateways)
	wantCode(t, g.list(endpoints), "")
	return g
}

func TestAnAvoidedGatewayIsPickedOnlyWhenNoOtherIsLeft(t *testing.T) {
	g, key := shuffledGateways(t), hashString("tiles")
	usual := g.pick(key, nil)
	g.avoid(usual)
	var tried []int
	for range g.urls {
		tried = append(tried, g.pick(key, tried))
	}
	if tried[len(tried)-1] != usual {
		t.Fatalf("the order was %v, with %d avoided", tried, usual)
	}
	if g.trust(usual); g.pick(key, nil) != usual {
		t.Fatal("a gateway that answers again is not used again")
	}
}

func TestAMuteGatewayGetsNoRequestUntilAProbeHasHadAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(gateways)
		if err := g.list([]string{"a:1", "b:1"}); err != nil {
			t.Fatal(err)
		}
		alive, usual := false, g.pick(7, nil)
		g.probe = func(string) bool { return alive }
		g.avoidAs(usual, true)
		for range 3 {
			time.Sleep(2 * maxAvoid)
			if g.pick(7, nil) == usual {
				t.Fatal("a request went to a gateway that is still mute")
			}
			synctest.Wait()
		}
		alive = true
		time.Sleep(2 * maxAvoid)
		g.pick(7, nil)
		if synctest.Wait(); g.pick(7, nil) != usual {
			t.Fatal("the gateway is back, and still avoided")
		}
	})
}

func TestAClientWithNoTimeToRetryLeavesAGatewayThatRefuses(t *testing.T) {
	c, err := New(Config{Endpoints: []string{"a:1", "b:1"}, RetryBudget: time.Nanosecond})
	if err != nil {
		t.Fatal(err)
	}
	var asked []string
	for range 2 {
		_ = c.near("tiles").read(t.Context(), func(gateway route) *failure {
			asked = append(asked, gateway.url)
			return &failure{err: &Error{Code: Unavailable}, answered: true}
		})
	}
	if len(asked) != 2 || asked[0] == asked[1] {
		t.Fatalf("it asked %v", asked)
	}
}
