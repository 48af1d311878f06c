package healing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAJobGoesRoundItsHomesPausedGatewayAndEachCommitAppliesOnce(t *testing.T) {
	s := newSeatScene(t, 9, 3)
	var home client.Home
	harness.Eventually(t, "a home with two gateways", func() error {
		status, err := s.c.Status(t.Context())
		i := slices.IndexFunc(status.Homes, func(h client.Home) bool { return slices.Contains(h.Nodes, s.namespaces[0].Replicas[0]) })
		if err != nil || i < 0 || len(status.Homes[i].Gateways) != 2 {
			return fmt.Errorf("the homes are %v: %w", status.Homes, err)
		}
		home = status.Homes[i]
		return nil
	})
	// Only a hedge can end the wait. Of so many jobs, some use each gateway.
	var jobs []*client.Client
	for range 12 {
		s.c = s.ClientWith(client.Config{HedgeAfter: 50 * time.Millisecond, SilenceTimeout: time.Hour, AnswerTimeout: time.Hour})
		jobs = append(jobs, s.c)
		s.must(s.commit(0))
	}
	s.Pause(home.Gateways[0])
	resume := time.AfterFunc(time.Minute, func() { s.Resume(home.Gateways[0]) })
	for _, s.c = range slices.Concat(jobs, jobs) {
		s.must(s.commit(0))
	}
	if !resume.Stop() {
		t.Fatal("a job waited for the paused gateway")
	}
	// The attempts that it had been sent reach the log only now.
	s.Resume(home.Gateways[0])
	s.AwaitMap()
	s.must(s.commit(0))
}
