package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// placesOf is a listener without a socket, which has room for so many connections.
func placesOf(limit int64, keyed bool) *connections {
	l := limitConnections(nil, keyed)
	l.limit.Store(limit)
	return l
}

func requestAt(l *connections) *connection {
	c := &connection{of: l}
	c.beginRequest()
	return c
}

func TestRequestsThatRaceForTheLastPlaceDoNotBothGetIt(t *testing.T) {
	t.Parallel()
	l := placesOf(400, true)
	for i := 0; l.free() > 1; i++ {
		if err := requestAt(l).countFor(fmt.Sprint("key", i)); err != nil {
			t.Fatal(err)
		}
	}
	var racers sync.WaitGroup
	var beyond atomic.Int64
	for i := range 8 {
		key := fmt.Sprint("racer", i)
		racers.Go(func() {
			for range 20_000 {
				c := requestAt(l)
				if c.countFor(key) == nil && l.free() < 0 {
					beyond.Add(1)
				}
				c.endRequest()
			}
		})
	}
	racers.Wait()
	if beyond.Load() > 0 || l.free() != 1 {
		t.Errorf("%d requests were admitted beyond the bound, and %d places are left of 1", beyond.Load(), l.free())
	}
}

func TestAClusterWithoutKeysKeepsNoPlacesForThem(t *testing.T) {
	t.Parallel()
	l, admitted := placesOf(400, false), 0
	for admitted <= 400 && requestAt(l).countFor("") == nil {
		admitted++
	}
	if l.refused.Load() != 1 {
		t.Errorf("%d refusals were counted", l.refused.Load())
	}
	if admitted != 300 {
		t.Errorf("%d requests were admitted, not three quarters of 400", admitted)
	}
}

func TestARequestThatPanicsGivesBackItsPlace(t *testing.T) {
	t.Parallel()
	c := &connection{of: placesOf(400, true)}
	defer func() {
		if cause := recover(); cause != "counted" || c.of.free() != 300 || c.idleSince.Load() == inUse {
			t.Errorf("after a panic with %v, %d of 300 places are free, and the connection's mark is %d", cause, c.of.free(), c.idleSince.Load())
		}
	}()
	r := httptest.NewRequestWithContext(withConnection(context.Background(), c), http.MethodPost, "/v1/Stat", nil)
	useConnection(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if c.countFor("key") == nil {
			panic("counted")
		}
	})).ServeHTTP(httptest.NewRecorder(), r)
}

func TestOneKeysConnectionsLeaveANewOneTimeToSpeak(t *testing.T) {
	t.Parallel()
	l := placesOf(400, true)
	// It is in its handshake, and came just before all the others.
	newcomer := &connection{of: l}
	l.open[newcomer] = struct{}{}
	for len(l.open) < 400 {
		c := requestAt(l)
		if l.open[c] = struct{}{}; c.countFor("greedy") != nil {
			c.endRequest()
			c.idleSince.Add(1) // Even if the clock is coarse.
		}
	}
	l.began = time.Now().Add(time.Hour) // However slow the machine, none counts as forsaken.
	if chosen := l.surplus(); chosen == nil || chosen == newcomer {
		t.Error("a connection that has had no time to speak is closed, and those of a refused key are kept")
	}
}
