package admission

import (
	"fmt"
	"testing"
	"time"
)

// Jobs that would make the line twice as long as docs/design/commit.md#admission calls long are refused within two seconds, however fast the server.
func TestRefusalsComeAsEarlyAtAnySpeed(t *testing.T) {
	for _, perSecond := range []int{500, 1260, 5500, 20_000} {
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := newWorld(perSecond, 2*ms)
				y := w.offer(Flow{}, max(300, 48+2*perSecond/10), 10*perSecond, &tally{until: 2 * time.Second})
				if w.jobs.Wait(); y.refusals <= 100 {
					t.Errorf("%d refusals", y.refusals)
				}
			})
		})
	}
}
