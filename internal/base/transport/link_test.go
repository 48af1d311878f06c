package transport

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheNamedPeerOfTheSameClusterIsReached(t *testing.T) {
	impostors := map[string]struct {
		cluster, wire string
		self          Peer
	}{
		"another cluster":     {"other", wireVersion, Peer{2, 1}},
		"another node":        {"c", wireVersion, Peer{3, 1}},
		"another incarnation": {"c", wireVersion, Peer{2, 2}},
		"another wire format": {"c", wireVersion + "0", Peer{2, 1}},
		"format 2.10":         {"c", "1", Peer{2, 1}},
		"format 3.10":         {"c", "2", Peer{2, 1}},
		"format 4.10":         {"c", "3", Peer{2, 1}},
	}
	for name, c := range impostors {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				impostor := p.newNet(c.cluster, c.self)
				impostor.Handle(kindTest, func(Peer, []byte, Reply) { t.Error("a message got through") })
				impostor.HandleStream(kindTest, func(context.Context, Peer, []byte, io.Reader, io.Writer) error {
					t.Error("a stream got through")
					return nil
				})
				p.listen(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					r.Header.Set(wireHeader, c.wire)
					impostor.ServeHTTP(w, r)
				}))
				p.caller.Send(Peer{2, 1}, Control, kindTest, nil)
				_, err := p.call(kindTest, nil)
				wantNotSent(t, err)
				_, err = p.stream(nil, endless{})
				wantNotSent(t, err)
			})
		})
	}
}

func TestCallerChecksAServerThatDoesNotCheck(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		lax := p.newNet("c", Peer{2, 2})
		lax.Handle(kindTest, func(Peer, []byte, Reply) { t.Error("a message got through") })
		lax.HandleStream(kindTest, func(context.Context, Peer, []byte, io.Reader, io.Writer) error { return nil })
		p.listen(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set(toHeader, "2.0")
			lax.ServeHTTP(w, r)
		}))
		_, err := p.call(kindTest, nil)
		wantNotSent(t, err)
		_, err = p.stream(nil, nil)
		wantInDoubt(t, err)
	})
}

func TestNewIncarnationAnswersForAnyAndIsNoSuspect(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.listen(p.newNet("c", Peer{2, 2}))
		_, err := p.call(kindEcho, nil)
		wantNotSent(t, err)
		if p.caller.Suspect(2) {
			t.Fatal("a node that answered is a suspect")
		}
		if _, err := p.caller.Call(t.Context(), Peer{Node: 2}, Calls, kindEcho, nil); err != nil {
			t.Fatal(err)
		}
		_, err = p.call(kindEcho, nil)
		wantNotSent(t, err)
		if p.dials.Load() != 2 {
			t.Fatal("hearing the new incarnation cleared the old one's backoff")
		}
	})
}

func TestBlankNodeSeesWhichClusterCalls(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		callers := make(chan string, 1)
		p.listen(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cluster, ok := Greeting(r); ok {
				callers <- cluster
			}
			http.Error(w, "not part of a cluster yet", http.StatusServiceUnavailable)
		}))
		_, err := p.call(kindEcho, nil)
		wantNotSent(t, err)
		if _, ok := Greeting(&http.Request{}); ok || <-callers != "c" {
			t.Fatal("the greeting was misread")
		}
	})
}

func TestFailedDialsBackOffUntilThePeerIsHeard(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		listener := p.listener.Swap(nil)
		for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(time.Millisecond) {
			wantNotSent(t, <-p.start(kindEcho, nil, time.Minute))
		}
		// At 0, 50, 150, 350, 750, 1550, 2550, 3550 and 4550 ms.
		if p.dials.Load() != 9 || p.broken.Load() != 9 {
			t.Fatalf("%d dials, and %d reports", p.dials.Load(), p.broken.Load())
		}
		p.listener.Store(listener)
		wantNotSent(t, <-p.start(kindEcho, nil, time.Minute))
		p.server.Send(p.caller.Self(), Control, kindTest, nil)
		synctest.Wait()
		if p.caller.Suspect(2) {
			t.Fatal("a node that was heard is still a suspect")
		}
		p.connect()
	})
}

func TestPeerThatAcceptsButNeverGreetsGetsNothing(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.listen(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		start := time.Now()
		_, err := p.call(kindEcho, nil)
		wantNotSent(t, err)
		if time.Since(start) > 3*time.Second {
			t.Fatalf("it took %v", time.Since(start))
		}
	})
}

func TestSilentPeerIsNoticedInFourSeconds(t *testing.T) {
	faults := map[string]func(p *pair){
		"one send into a black hole": func(p *pair) {
			p.silent.Store(true)
			p.caller.Send(p.server.Self(), Calls, kindTest, nil)
		},
		"bytes that cannot be written": func(p *pair) {
			p.stuck.Store(true)
			p.caller.Send(p.server.Self(), Calls, kindTest, nil)
		},
		"a call that was already delivered": func(p *pair) {
			p.start(kindTest, nil, time.Hour)
			time.Sleep(time.Minute)
			p.silent.Store(true)
		},
		"answers that are lost": func(p *pair) {
			p.deaf.Store(true)
			p.start(kindEcho, nil, time.Hour)
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				p.server.Handle(kindTest, neverReply)
				p.connect()
				fault(p)
				if p.broken.Load() != 0 {
					t.Fatal("the link broke before the fault")
				}
				within(t, 4*time.Second, "noticing", func() bool { return p.broken.Load() == 1 && p.caller.Suspect(2) })
			})
		})
	}
}

func TestLongPartitionHealsInThreeSeconds(t *testing.T) {
	for extra := range 12 {
		withPair(t, func(t *testing.T, p *pair) {
			var arrived atomic.Bool
			p.server.Handle(kindTest, func(Peer, []byte, Reply) { arrived.Store(true) })
			send := func() bool {
				p.caller.Send(p.server.Self(), Calls, kindTest, nil)
				return arrived.Load()
			}
			p.connect()
			p.silent.Store(true)
			for start := time.Now(); time.Since(start) < time.Minute+time.Duration(extra)*tick; time.Sleep(100 * time.Millisecond) {
				send()
			}
			p.silent.Store(false)
			// This network never repeats a lost dial, as TCP does each second, so this is the worst case.
			within(t, connectTimeout+maxBackoff+20*time.Millisecond, "healing", send)
		})
	}
}

func TestSlowNetworkIsNotTakenForSilence(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.connect()
		p.bytesPerSecond.Store(10 << 10)
		if _, err := p.call(kindEcho, make(Raw, 1<<20)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestIdleLinkIsKeptWarmAndThenClosesQuietly(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.connect()
		time.Sleep(2 * time.Second)
		p.expectWarm(100 * time.Second)
		within(t, time.Minute, "closing", func() bool { return p.server.serving.Load() == 0 })
		if p.broken.Load() != 0 || p.caller.Suspect(2) {
			t.Fatal("closing an idle link cast blame")
		}
		p.connect()
	})
}

func TestServerLetsGoOfACallerThatVanished(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		conn, err := p.dial(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := p.caller.upgrade(t.Context(), conn, route{to: p.server.Self()}); err != nil {
			t.Fatal(err)
		}
		within(t, 11*time.Minute, "letting go", func() bool { return p.server.serving.Load() == 0 })
	})
}

func TestSuspectIsProbedOnlyWhileSomebodyAsks(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.connect()
		p.silent.Store(true)
		wantInDoubt(t, <-p.start(kindEcho, nil, 100*time.Millisecond))
		if !p.caller.Suspect(2) {
			t.Fatal("a time-out in silence raised no suspicion")
		}
		time.Sleep(15 * time.Second)
		dials := p.dials.Load()
		time.Sleep(time.Minute)
		if p.dials.Load() != dials || !p.caller.Suspect(2) {
			t.Fatal("probing went on with nobody asking, or the suspicion lapsed")
		}
		p.silent.Store(false)
		time.Sleep(4 * time.Second)
		if p.caller.Suspect(2) {
			t.Fatal("no probe in the background found the node again")
		}
	})
}

func TestDamagedFrameBreaksTheLinkAndReachesNoHandler(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.server.Handle(kindTest, func(Peer, []byte, Reply) { t.Error("a damaged frame got through") })
		p.connect()
		p.flip.Store(true)
		_, err := p.call(kindTest, Raw("payload"))
		wantInDoubt(t, err)
		p.flip.Store(false)
		p.connect()
	})
}
