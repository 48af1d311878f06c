package transport

import (
	"testing"
	"testing/synctest"
)

// When a process ends, the break of one connection can be seen before the last bytes of another are read.
func TestTheLastWordsOfADeadPeerDoNotClearIt(t *testing.T) {
	for name, dead := range map[string]bool{"dead": true, "alive": false} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				p.connect()
				speak := func() {
					p.server.Send(p.caller.Self(), Control, kindTest, Raw("word"))
					synctest.Wait()
				}
				speak()
				if dead {
					p.listener.Store(nil)
				}
				p.reset()
				synctest.Wait()
				speak()
				for _, l := range p.server.allLinks() {
					l.abort(errClosed)
				}
				synctest.Wait()
				if got := p.caller.Suspect(2); got != dead {
					t.Fatalf("it is a suspect: %v", got)
				}
			})
		})
	}
}
