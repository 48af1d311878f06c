package transport

import (
	"errors"
	"testing"
	"time"
)

func TestOnceOneAttemptHasMetSilenceTheYoungerOnesStopWaiting(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const timeout = 1500 * time.Millisecond
		p.connect()
		p.silent.Store(true)
		began, ended := time.Now(), make(chan error, 2)
		for range cap(ended) {
			p.caller.Attempt(p.server.Self(), Calls, kindEcho, nil, timeout, func(_ []byte, err error) { ended <- err })
			time.Sleep(timeout / 3)
		}
		pending, err := p.caller.Begin(p.server.Self(), Calls, kindEcho, nil)
		if err == nil {
			_, err = pending.Wait(t.Context(), timeout)
		}
		for range cap(ended) {
			if _, open := errors.AsType[*Pending](<-ended); !open {
				t.Error("an attempt has not stayed open")
			}
		}
		if took := time.Since(began); !errors.Is(err, ErrPending) || took < timeout || took > timeout+100*time.Millisecond {
			t.Errorf("all had ended after %v, the wait with %v", took, err)
		}
	})
}
