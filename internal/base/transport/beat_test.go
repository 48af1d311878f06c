package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
)

// timeOfCall starts a call, and returns where it will say how long its answer took.
func (p *pair) timeOfCall(kind Kind, m Message) <-chan time.Duration {
	took, began := make(chan time.Duration, 1), time.Now()
	p.caller.Go(p.server.Self(), Calls, kind, m, time.Second, func(_ []byte, err error) {
		if err != nil {
			p.t.Error(err)
		}
		took <- time.Since(began)
	})
	synctest.Wait()
	return took
}

// holdOpen makes calls that stay unanswered until the function that it returns is called.
func (p *pair) holdOpen(calls int) (answer func()) {
	held := make(chan Reply, calls)
	p.server.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) { held <- reply })
	for range calls {
		p.caller.Go(p.server.Self(), Calls, kindTest, nil, time.Second, func([]byte, error) {})
	}
	time.Sleep(3 * longestBeat)
	return func() {
		for range calls {
			(<-held)(nil, nil)
		}
		time.Sleep(3 * longestBeat)
	}
}

const busyCalls = freeCalls + int(longestBeat/beatPerCall)

func TestCallsWaitForABeatOnlyWhileManyAreOpen(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		burst := func() (longest time.Duration, writes uint64) {
			before := p.caller.Messages()
			var calls []<-chan time.Duration
			for range 10 {
				calls = append(calls, p.timeOfCall(kindEcho, Raw("read")))
			}
			for _, took := range calls {
				longest = max(longest, <-took)
			}
			return longest, p.caller.Messages() - before
		}
		answer := p.holdOpen(busyCalls)
		if took, writes := burst(); took < longestBeat || took > 2*longestBeat || writes != 2 {
			t.Errorf("on a busy node the calls took %v and %d writes, where the first goes at once and the rest together", took, writes)
		}
		answer()
		defer p.holdOpen(freeCalls - 1)()
		if took, _ := burst(); took != 0 {
			t.Errorf("with few calls open one took %v", took)
		}
	})
}

func TestNeitherTogetherNorTheControlLaneWaitsForABeat(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		defer p.holdOpen(busyCalls)()
		arrived := make(chan struct{}, 1)
		p.server.Handle(kindEcho, func(Peer, []byte, Reply) { arrived <- struct{}{} })
		send := func(lane Lane) { p.caller.Send(p.server.Self(), lane, kindEcho, nil) }
		began := time.Now()
		send(Calls) // It starts the beat.
		<-arrived
		send(Control)
		<-arrived
		p.caller.Together(func() { send(Calls) })
		if <-arrived; time.Since(began) != 0 {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}

func TestCallsThatCameTogetherAreAnsweredTogetherUnlessOneIsStuck(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		held, answered := make(chan Reply, 3), make(chan struct{}, 3)
		p.server.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) { held <- reply })
		for prompt, want := range map[int]time.Duration{3: 0, 2: companyWait} {
			p.caller.Together(func() {
				for range 3 {
					p.caller.Go(p.server.Self(), Control, kindTest, nil, time.Second, func([]byte, error) { answered <- struct{}{} })
				}
			})
			began, before := time.Now(), p.server.Messages()
			for range prompt {
				(<-held)(nil, nil)
				synctest.Wait()
			}
			for range prompt {
				<-answered
			}
			if took, writes := time.Since(began), p.server.Messages()-before; took != want || writes != 1 {
				t.Errorf("%d answers of 3 took %v and %d writes", prompt, took, writes)
			}
			for range 3 - prompt {
				(<-held)(nil, nil)
				<-answered
			}
			time.Sleep(2 * companyWait)
		}
	})
}

func TestASlowAttemptStaysOpen(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		held, ended := make(chan Reply, 1), make(chan error, 1)
		p.server.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) { held <- reply })
		p.caller.Attempt(p.server.Self(), Calls, kindTest, nil, time.Second, func(_ []byte, err error) { ended <- err })
		pending, ok := errors.AsType[*Pending](<-ended)
		if !ok {
			t.Fatal("the attempt has ended")
		}
		(<-held)(Raw("late"), nil)
		if response, err := pending.Wait(t.Context(), time.Second); err != nil || string(response) != "late" {
			t.Errorf("got %q, %v", response, err)
		}
		if open := p.caller.beat.open.Load() + p.server.beat.open.Load(); open != 0 {
			t.Errorf("%d calls count as open", open)
		}
	})
}

func TestStreamsShareTheirContextsPaceWhileItIsNeeded(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const streams = 4
		data := bytes.Repeat([]byte("varve"), 1<<20/5)
		p.server.HandleStream(kindTest, func(_ context.Context, _ Peer, _ []byte, body io.Reader, _ io.Writer) error {
			got, err := io.ReadAll(body)
			if !bytes.Equal(got, data) {
				t.Errorf("%d bytes came of %d, or not the same", len(got), len(data))
			}
			return err
		})
		var needed atomic.Bool
		ctx := background.WithPace(t.Context(), &background.Pace{BytesPerSecond: streams << 20, Needed: needed.Load})
		sendAll := func() time.Duration {
			began, ended := time.Now(), make(chan error)
			for range streams {
				go func() {
					answer, err := p.caller.Stream(ctx, p.server.Self(), kindTest, nil, &net.Buffers{data})
					if err == nil {
						err = answer.Close()
					}
					ended <- err
				}()
			}
			for range streams {
				if err := <-ended; err != nil {
					t.Error(err)
				}
			}
			return time.Since(began)
		}
		if took := sendAll(); took != 0 {
			t.Errorf("with no need for a pace the streams took %v", took)
		}
		needed.Store(true)
		if took := sendAll(); took < 900*time.Millisecond || took > time.Second {
			t.Errorf("a second's worth of bytes took %v", took)
		}
	})
}

func TestWithCoresToSpareNoCallWaitsHoweverManyAreOpen(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.caller.beat.ease.Store(fullStrain)
		p.server.beat.ease.Store(fullStrain)
		defer p.holdOpen(busyCalls)()
		for range 3 {
			if took := <-p.timeOfCall(kindEcho, Raw("read")); took != 0 {
				t.Errorf("a call took %v", took)
			}
		}
	})
}
