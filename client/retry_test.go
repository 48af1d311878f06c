package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestSlowRefusalsAreTriedAgainUntilTheBudgetIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget, refusal = 30 * time.Second, 11 * time.Second
		c := newClient(t, Config{Endpoints: []string{"a:1"}, RetryBudget: budget})
		for backAfter, want := range map[time.Duration]string{2 * refusal: "", time.Hour: Unavailable} {
			start := time.Now()
			err := c.anywhere().read(t.Context(), func(route) *failure {
				if time.Since(start) >= backAfter {
					return nil
				}
				time.Sleep(refusal)
				return &failure{err: errs.New(Unavailable, "no leader"), answered: true}
			})
			if took := time.Since(start); Code(err) != want || took > budget+refusal {
				t.Errorf("with the cluster back after %v, the call ended after %v with %v", backAfter, took, err)
			}
		}
	})
}
