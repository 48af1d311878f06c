package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func neverReply(Peer, []byte, Reply) {}

func TestMessagesOfEverySizeComeBackWhole(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		for _, size := range []int{0, 1, chunkBytes - headerBytes, chunkBytes - headerBytes + 1, 1 << 20, MaxMessageBytes} {
			request := bytes.Repeat([]byte("0123456"), size/7+1)[:size]
			if response, err := p.call(kindEcho, Raw(request)); err != nil || !bytes.Equal(response, request) {
				t.Fatalf("%d bytes came back as %d: %v", size, len(response), err)
			}
		}
		_, err := p.call(kindEcho, make(Raw, MaxMessageBytes+1))
		wantNotSent(t, err)
	})
}

func TestSendsArriveInOrderAndThoseThatWaitShareAWrite(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		var next atomic.Uint64
		p.server.Handle(kindTest, func(from Peer, request []byte, reply Reply) {
			if got := binary.BigEndian.Uint64(request); got != next.Add(1) || from != p.caller.Self() || reply != nil {
				t.Errorf("message %d from %v came as number %d", got, from, next.Load())
			}
		})
		p.connect()
		p.stuck.Store(true)
		before := p.writes.Load()
		buffer := make(Raw, 8)
		for i := range uint64(1000) {
			binary.BigEndian.PutUint64(buffer, i+1)
			p.caller.Send(p.server.Self(), Calls, kindTest, buffer)
		}
		p.stuck.Store(false)
		within(t, time.Second, "delivery", func() bool { return next.Load() == 1000 })
		if writes := p.writes.Load() - before; writes > 2 {
			t.Fatalf("they took %d writes", writes)
		}
	})
}

func TestHandlersErrorKeepsItsCode(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		for code, sent := range map[string]error{errs.Full: errs.New(errs.Full, "why"), errs.Unavailable: ErrNotSent} {
			p.server.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) { reply(nil, sent) })
			if _, err := p.call(kindTest, nil); !errs.Is(err, code) || errors.Is(err, ErrNotSent) {
				t.Fatalf("%v came back as %v", sent, err)
			}
		}
	})
}

func TestCallWithNoHandlerIsNotSent(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		_, err := p.call(kindTest, nil)
		wantNotSent(t, err)
	})
}

func TestCallToSelfDialsNobodyAndRunsOnAnotherGoroutine(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		returned, ended := make(chan struct{}), make(chan error)
		p.caller.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) {
			<-returned
			reply(nil, nil)
		})
		p.caller.Go(p.caller.Self(), Calls, kindTest, nil, time.Second, func(_ []byte, err error) { ended <- err })
		close(returned)
		if err := <-ended; err != nil || p.dials.Load() != 0 {
			t.Fatalf("%v after %d dials", err, p.dials.Load())
		}
		_, err := p.caller.Call(t.Context(), Peer{1, 2}, Calls, kindTest, nil)
		wantNotSent(t, err)
	})
}

func TestControlDoesNotQueueBehindCalls(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.bytesPerSecond.Store(100 << 10)
		p.start(kindEcho, make(Raw, 1<<20), time.Minute)
		start := time.Now()
		if _, err := p.caller.Call(t.Context(), p.server.Self(), Control, kindEcho, nil); err != nil || time.Since(start) > time.Second {
			t.Fatalf("%v after %v", err, time.Since(start))
		}
	})
}

func TestEachCallTimesOutOnceAtItsOwnTime(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		replies := make(chan Reply, 3)
		p.server.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) { replies <- reply })
		start := time.Now()
		long, short, middle := p.start(kindTest, nil, 9*time.Second), p.start(kindTest, nil, time.Second), p.start(kindTest, nil, 5*time.Second)
		for i, ended := range []chan error{short, middle, long} {
			wantInDoubt(t, <-ended)
			if late := time.Since(start) - time.Duration(1+4*i)*time.Second; late < 0 || late > expiryGrain {
				t.Fatalf("call %d ended %v late", i, late)
			}
		}
		for range 3 {
			(<-replies)(nil, nil)
		}
		p.connect()
		if len(short)+len(middle)+len(long) > 0 || p.dials.Load() != 1 {
			t.Fatal("a late answer ended a call again, or a slow handler cost the link")
		}
	})
}

func TestCallEndsWithItsContext(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		ctx, cancel := context.WithCancel(t.Context())
		p.server.Handle(kindTest, func(Peer, []byte, Reply) { cancel() })
		_, err := p.caller.Call(ctx, p.server.Self(), Calls, kindTest, nil)
		wantInDoubt(t, err)
		if !errors.Is(err, context.Canceled) || p.caller.Suspect(2) {
			t.Fatalf("%v; suspect: %v", err, p.caller.Suspect(2))
		}
		_, err = p.caller.Call(ctx, p.server.Self(), Calls, kindTest, nil)
		wantNotSent(t, err)
	})
}

func TestBrokenLinkLeavesWrittenCallsInDoubtAndTheRestNotSent(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.server.Handle(kindTest, neverReply)
		delivered := p.start(kindTest, nil, time.Minute)
		synctest.Wait()
		p.stuck.Store(true)
		beingWritten := p.start(kindTest, nil, time.Minute)
		synctest.Wait()
		queued := p.start(kindTest, nil, time.Minute)
		p.reset()
		wantInDoubt(t, <-delivered)
		wantInDoubt(t, <-beingWritten)
		wantNotSent(t, <-queued)
	})
}

func TestOutcomesStayTrueWhileLinksKeepBreaking(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const callers, each = 8, 2000
		var handled, ended [callers * each]atomic.Int32
		var outcomes [callers * each]error
		p.server.Handle(kindTest, func(_ Peer, request []byte, reply Reply) {
			id := binary.BigEndian.Uint32(request)
			if handled[id].Add(1); id%41 == 0 {
				p.reset()
			}
			reply(Raw(request), nil)
		})
		var all sync.WaitGroup
		all.Add(len(outcomes))
		for caller := range callers {
			go func() {
				for id := caller * each; id < (caller+1)*each; id++ {
					request := binary.BigEndian.AppendUint32(nil, uint32(id))
					p.caller.Go(p.server.Self(), Calls, kindTest, Raw(request), time.Minute, func(response []byte, err error) {
						if outcomes[id] = err; ended[id].Add(1) != 1 || (err == nil && !bytes.Equal(response, request)) {
							t.Errorf("call %d ended twice, or got another's answer", id)
						}
						all.Done()
					})
					time.Sleep(time.Duration(id%7/6) * time.Millisecond)
				}
			}()
		}
		all.Wait()
		time.Sleep(time.Minute)
		for id, err := range outcomes {
			if n := handled[id].Load(); n > 1 || (err == nil && n != 1) || (errors.Is(err, ErrNotSent) && n != 0) {
				t.Fatalf("call %d was handled %d times, and ended with %v", id, n, err)
			}
		}
		if p.broken.Load() < 10 {
			t.Fatalf("only %d links broke", p.broken.Load())
		}
	})
}

func TestFullQueueRefusesAndThenDrains(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		var handled atomic.Int64
		p.server.Handle(kindTest, func(Peer, []byte, Reply) { handled.Add(1) })
		p.connect()
		p.stuck.Store(true)
		message, queued := make(Raw, 1<<20), int64(0)
		for p.caller.Send(p.server.Self(), Calls, kindTest, message) {
			if queued++; queued<<20 > 2*maxQueuedBytes {
				t.Fatal("the queue has passed its bound")
			}
			synctest.Wait()
		}
		wantNotSent(t, <-p.start(kindTest, message, time.Minute))
		p.stuck.Store(false)
		within(t, time.Second, "draining", func() bool { return handled.Load() == queued })
		p.connect()
	})
}

func TestAnswersBeyondTheBoundAreDroppedAndTheCallerIsTold(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const calls = 3 * maxQueuedBytes >> 20
		answer := make(Raw, 1<<20)
		answered := make(chan struct{}, calls)
		p.connect()
		p.server.Handle(kindTest, func(_ Peer, _ []byte, reply Reply) {
			reply(answer, nil)
			answered <- struct{}{}
		})
		p.deaf.Store(true)
		var started []chan error
		for range calls {
			started = append(started, p.start(kindTest, nil, time.Hour))
		}
		// So many calls wait for the beat, and the caller must stay deaf until they have all been answered.
		for range calls {
			<-answered
		}
		synctest.Wait()
		p.deaf.Store(false)
		start, dropped := time.Now(), 0
		for _, ended := range started {
			if err := <-ended; err != nil {
				wantInDoubt(t, err)
				dropped++
			}
		}
		if dropped < calls/3 || dropped == calls || time.Since(start) > time.Second || p.broken.Load() != 0 {
			t.Fatalf("%d of %d were dropped, in %v, and %d links broke", dropped, calls, time.Since(start), p.broken.Load())
		}
	})
}

func TestCloseEndsCallsAndBlamesNobody(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.server.Handle(kindTest, neverReply)
		ended := p.start(kindTest, nil, time.Hour)
		synctest.Wait()
		p.caller.Close()
		if len(ended) != 1 || p.broken.Load() != 0 {
			t.Fatalf("%d calls ended, and %d links broke", len(ended), p.broken.Load())
		}
		wantInDoubt(t, <-ended)
		wantNotSent(t, <-p.start(kindEcho, nil, time.Hour))
	})
}
