package admit

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/admission"
)

func TestAnEndingIsTakenWhileItsFlowsCommitsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, flow := NewLimits(0, 0), admission.Flow{Namespace: 1}
		leader, end := make(chan struct{}, 1), time.Now().Add(5*time.Second)
		var jobs sync.WaitGroup
		for range 500 {
			jobs.Go(func() {
				for time.Now().Before(end) {
					ticket, err := limits.Admit(flow, Commit)
					if err != nil {
						if _, err := limits.Admit(flow, Ending); err != nil {
							t.Errorf("an ending is refused: %v", err)
							return
						}
						time.Sleep(time.Second)
						continue
					}
					turn := ticket.Await()
					leader <- struct{}{}
					time.Sleep(5 * time.Millisecond)
					<-leader
					turn.End(nil)
				}
			})
		}
		jobs.Wait()
		if limits.Refusals()["commit_queue"] == 0 {
			t.Error("no commit was refused, so the endings met no queue")
		}
	})
}
