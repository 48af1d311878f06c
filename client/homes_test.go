package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// site plays gateways in memory, so that a test's clock is exact. Each answers in 10 ms unless it is told otherwise.
type site struct {
	mu     sync.Mutex
	named  string
	delays map[string]time.Duration
	// refusals take the place of a gateway's success. The unreachable fail at once.
	refusals    map[string]*Error
	unreachable []string
	// processing has a late gateway say so, if it is asked to.
	processing bool
	// busy has it say so in every reply.
	busy   bool
	asked  map[string]int
	probed map[string]int
	bodies [][]byte
	// cutOff answers probes at once, and says that it is not ready if unready is set.
	cutOff  string
	unready bool
}

func newSite(named string) *site {
	return &site{named: named, delays: map[string]time.Duration{}, refusals: map[string]*Error{}, asked: map[string]int{}, probed: map[string]int{}}
}

func (s *site) change(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *site) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	host, w := r.URL.Host, httptest.NewRecorder()
	delay, refusal, unreachable := 10*time.Millisecond+s.delays[host], s.refusals[host], slices.Contains(s.unreachable, host)
	w.Header().Set(varvepb.HeaderGateways, s.named)
	if s.busy {
		w.Header().Set(varvepb.HeaderBusy, "1")
	}
	if s.processing && r.Header.Get("Prefer") == varvepb.PreferProcessing {
		_ = httptrace.ContextClientTrace(r.Context()).Got1xxResponse(http.StatusProcessing, textproto.MIMEHeader(w.Header()))
	}
	if r.Method == http.MethodHead && host == s.cutOff {
		delay = 0
		if s.unready && r.URL.Path == "/readyz" {
			refusal = &Error{Code: Unavailable}
		}
	}
	if r.Method == http.MethodHead {
		s.probed[host]++
	} else if s.asked[host]++; r.Body != nil {
		body, _ := io.ReadAll(r.Body)
		s.bodies = append(s.bodies, body)
	}
	s.mu.Unlock()
	switch {
	case unreachable || !sleep(r.Context(), delay):
		return nil, errors.New("no route")
	case refusal != nil:
		send(w, http.StatusServiceUnavailable, &varvepb.Failure{Error: refusal})
	case r.Method == http.MethodGet:
		maps.Copy(w.Header(), http.Header{varvepb.HeaderAt: {"1"}, varvepb.HeaderVersion: {"1"}, "Content-Length": {"2"}})
		_, _ = w.WriteString("ab")
	default:
		send(w, http.StatusOK, &varvepb.Outcome{Version: 7})
	}
	return w.Result(), nil
}

func (s *site) client(t *testing.T, config Config) *Client {
	if config.Transport = s; config.Endpoints == nil {
		for i := range 8 {
			config.Endpoints = append(config.Endpoints, fmt.Sprintf("https://g%d:1", i))
		}
	}
	config.HedgeAfter = 50 * time.Millisecond
	c, err := New(config)
	wantCode(t, err, "")
	c.clocks.hear("tiles", 77, 0)
	s.publish(t, c, 2)
	return c
}

// publish returns where some publishes went, and how long the slowest took.
func (s *site) publish(t *testing.T, c *Client, count int) (asked map[string]int, slowest time.Duration) {
	t.Helper()
	s.change(func() { s.asked, s.bodies = map[string]int{}, nil })
	for range count {
		began := time.Now()
		_, err := publishSmallFile(t.Context(), c)
		wantCode(t, err, "")
		slowest = max(slowest, time.Since(began))
	}
	synctest.Wait()
	return s.asked, slowest
}

func only(t *testing.T, asked map[string]int) string {
	t.Helper()
	if len(asked) != 1 {
		t.Fatalf("it asked %v", asked)
	}
	return slices.Collect(maps.Keys(asked))[0]
}

func TestEachClientKeepsToOneNamedGatewayAndFewMoveWhenAnotherIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts, moved := map[string]int{}, 0
		for range 400 {
			s := newSite("+g0:1 g1:1 g4:1 g6:1")
			c := s.client(t, Config{})
			asked, _ := s.publish(t, c, 3)
			before := only(t, asked)
			s.change(func() { s.named += " g7:1" })
			s.publish(t, c, 1)
			time.Sleep(moveSpread)
			s.publish(t, c, 1)
			asked, _ = s.publish(t, c, 3)
			if counts[only(t, asked)]++; only(t, asked) != before {
				moved++
			}
		}
		if len(counts) != 4 || slices.Min(slices.Collect(maps.Values(counts))) < 50 || moved != counts["g7:1"] {
			t.Fatalf("%d clients moved, and they use %v", moved, counts)
		}
	})
}

func TestABusyClientUsesAllTheNamedGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 g4:1 g6:1")
		c := s.client(t, Config{})
		clear(s.asked)
		var all sync.WaitGroup
		for range 200 {
			all.Go(func() { _, _ = publishSmallFile(t.Context(), c) })
		}
		if all.Wait(); len(s.asked) != 3 {
			t.Fatalf("it asked %v", s.asked)
		}
	})
}

func TestAGatewayThatIsNotListedIsUsedOnlyIfThatIsSafeAndAProbeHasReachedIt(t *testing.T) {
	for name, c := range map[string]struct {
		config            Config
		unreachable, used bool
		probes            int
	}{
		"reached":        {used: true, probes: 1},
		"behind a NAT":   {unreachable: true, probes: 1},
		"only endpoints": {config: Config{OnlyEndpoints: true}},
		"one endpoint":   {config: Config{Endpoints: []string{"https://g0:1"}}},
		"without TLS":    {config: Config{Endpoints: []string{"https://g0:1", "http://g1:1"}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite("inner:1")
			if c.unreachable {
				s.unreachable = []string{"inner:1"}
			}
			asked, slowest := s.publish(t, s.client(t, c.config), 100)
			if asked["inner:1"] >= 99 != c.used || !c.used && len(asked) > 1 || s.probed["inner:1"] != c.probes || slowest > 10*time.Millisecond {
				t.Errorf("%s: it asked %v and probed %v, and took up to %v", name, asked, s.probed, slowest)
			}
		})
	}
}

func TestWorkGoesRoundAPausedOrSlowGatewayInTensOfMillisecondsUnderOneID(t *testing.T) {
	// A slow one answers probes, so it is tried again, ever more seldom.
	for delay, tries := range map[time.Duration]int{100 * time.Millisecond: 6, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite("g1:1 +g5:1")
			writer, reader := s.client(t, Config{}), s.client(t, Config{})
			s.change(func() { s.delays["g1:1"] = delay })
			asked, slowest := s.publish(t, writer, 1000)
			if asked["g1:1"] > tries || asked["g5:1"] != 1000 || len(asked) != 2 || slowest > 60*time.Millisecond || !bytes.Equal(s.bodies[0], s.bodies[1]) {
				t.Fatalf("it asked %v, and took up to %v", asked, slowest)
			}
			began := time.Now()
			data, _, err := reader.Read(t.Context(), Address{Namespace: "tiles", Path: "a"}, ReadOptions{})
			if string(data) != "ab" || time.Since(began) > 60*time.Millisecond {
				t.Fatalf("it read %q in %v: %v", data, time.Since(began), err)
			}
			s.change(func() { clear(s.delays) })
			time.Sleep(2 * maxAvoid)
			s.publish(t, writer, 2)
			if asked, _ := s.publish(t, writer, 3); only(t, asked) != "g1:1" {
				t.Fatalf("it is back, and %v are asked", asked)
			}
		})
	}
}

func TestJobsDoNotKeepGoingBackToAGatewayThatIsCutOffFromItsCluster(t *testing.T) {
	for unready, tries := range map[bool]int{true: 1, false: 3} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite("g1:1 +g5:1")
			c := s.client(t, Config{})
			s.change(func() { s.delays["g1:1"], s.processing, s.cutOff, s.unready = time.Hour, true, "g1:1", unready })
			if asked, _ := s.publish(t, c, 1000); asked["g1:1"] > tries {
				t.Errorf("with unready %v it asked %v", unready, asked)
			}
			s.change(func() { clear(s.delays); s.unready = false })
			time.Sleep(2 * maxAvoid)
			s.publish(t, c, 3)
			if asked, _ := s.publish(t, c, 3); only(t, asked) != "g1:1" {
				t.Errorf("it is back, and %v are asked", asked)
			}
		})
	}
}

func TestOneStallCostsAGatewayItsClientForUnderHalfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 +g5:1")
		c := s.client(t, Config{})
		s.change(func() { s.delays["g1:1"] = time.Second })
		s.publish(t, c, 1)
		s.change(func() { clear(s.delays) })
		if asked, _ := s.publish(t, c, 100); asked["g1:1"] < 50 {
			t.Fatalf("it asked %v", asked)
		}
	})
}

func TestAGatewayThatSaysItIsAtWorkIsWaitedForLongerButNotForEver(t *testing.T) {
	for delay, attempts := range map[time.Duration]int{200 * time.Millisecond: 1, time.Hour: 2} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite("g1:1 +g5:1")
			c := s.client(t, Config{})
			s.change(func() { s.processing, s.delays["g1:1"] = true, delay })
			if asked, slowest := s.publish(t, c, 1); len(asked) != attempts || slowest > 260*time.Millisecond {
				t.Fatalf("it asked %v, and took %v", asked, slowest)
			}
		})
	}
}

func TestANamespaceThatIsSlowEverywhereGetsFewSecondAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite("g1:1 g2:1")
		c := s.client(t, Config{})
		s.processing = true
		for round := range 200 {
			s.change(func() {
				s.delays["g1:1"] = time.Duration(round%2) * time.Second
				s.delays["g2:1"] = s.delays["g1:1"]
			})
			_, err := publishSmallFile(t.Context(), c)
			wantCode(t, err, "")
		}
		if sent := len(s.bodies) - 2; sent > 200+200/hedgePrice+maxHedges || len(c.gateways.avoided) > 0 {
			t.Fatalf("it sent %d, and avoids %v", sent, c.gateways.avoided)
		}
		c.pace.debt, c.pace.typical = maxHedges*hedgePrice, 10*time.Millisecond
		s.change(func() { s.processing = false; clear(s.delays) })
		asked, _ := s.publish(t, c, 1)
		s.change(func() { s.delays[only(t, asked)] = time.Hour })
		if _, slowest := s.publish(t, c, 1); slowest > 260*time.Millisecond {
			t.Fatalf("with no hedges left, a paused gateway costs %v", slowest)
		}
	})
}

func TestOneGatewaysRefusalIsNoAnswerWhileTheOtherAttemptMayBeApplied(t *testing.T) {
	for _, refuses := range []int{0, 1} {
		for _, lost := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := newSite("g1:1 g2:1")
				c := s.client(t, Config{Endpoints: []string{"https://g1:1", "https://g2:1"}, RetryBudget: time.Second})
				asked, _ := s.publish(t, c, 1)
				order := []string{only(t, asked), strings.NewReplacer("g1", "g2", "g2", "g1").Replace(only(t, asked))}
				s.change(func() {
					s.refusals[order[refuses]], s.delays[order[refuses]], s.delays[order[1-refuses]] = &Error{Code: Denied}, 60*time.Millisecond, 200*time.Millisecond
					if lost {
						s.delays[order[1-refuses]] = time.Hour
					}
				})
				_, err := publishSmallFile(t.Context(), c)
				wantCode(t, err, map[bool]string{true: Unknown}[lost])
			})
		}
	}
}
