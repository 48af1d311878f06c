package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
)

const passengerWait = 10 * time.Millisecond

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

func TestAPassengerLeavesWithTheNextWriteOrElseAfterItsWait(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		<-p.timeOfCall(kindEcho, nil)
		for range 2 {
			before := p.caller.Messages()
			passenger := p.timeOfCall(kindEcho, Passenger{Raw("read"), passengerWait})
			time.Sleep(passengerWait / 2)
			if took := <-p.timeOfCall(kindEcho, Raw("commit")); took != 0 {
				t.Errorf("a call behind a passenger took %v", took)
			}
			if took, writes := <-passenger, p.caller.Messages()-before; took != passengerWait/2 || writes != 1 {
				t.Errorf("a passenger with company took %v, and the two %d writes", took, writes)
			}

			first := p.timeOfCall(kindEcho, Passenger{Raw("read"), passengerWait})
			time.Sleep(passengerWait / 2)
			second := p.timeOfCall(kindEcho, Passenger{Raw("read"), passengerWait})
			if took := <-first; took != passengerWait {
				t.Errorf("a passenger with only another for company took %v", took)
			}
			if took := <-second; took != passengerWait/2 {
				t.Errorf("the passenger that left with it took %v", took)
			}
		}
	})
}

func TestAnAnswerIsAPassengerOnlyWhileItsLinkHasOtherCallsToAnswer(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		held := make(chan Reply, 1)
		p.server.Handle(kindTest, func(_ Peer, request []byte, reply Reply) {
			if len(request) == 0 {
				held <- reply
			} else {
				reply(Passenger{Raw(request), passengerWait}, nil)
			}
		})
		commit := p.timeOfCall(kindTest, nil)
		if took := <-p.timeOfCall(kindTest, Raw("read")); took != passengerWait {
			t.Errorf("beside a call that stays open, an answer took %v", took)
		}
		read := p.timeOfCall(kindTest, Raw("read"))
		time.Sleep(passengerWait / 2)
		(<-held)(nil, nil)
		if took := <-read; took != passengerWait/2 {
			t.Errorf("beside a call that was answered, an answer took %v", took)
		}
		<-commit
		if took := <-p.timeOfCall(kindTest, Raw("read")); took != 0 {
			t.Errorf("an answer that was alone took %v", took)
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
