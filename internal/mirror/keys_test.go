package mirror_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

func TestKeyedWritesAreReplayedInAMirrorAndInItsMirror(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 3)
	sites[0].create()
	jobs := func(s site) []client.Outcome {
		outcomes := make([]client.Outcome, 1100) // They take two pages.
		var running errgroup.Group
		running.SetLimit(32)
		for i := range outcomes {
			running.Go(func() (err error) {
				outcomes[i], err = s.Publish(t.Context(), "tiles", []client.Change{put("a", fmt.Sprint(i%2))}, client.PublishOptions{Key: fmt.Sprint("job-", i)})
				return err
			})
		}
		must(t, running.Wait())
		return outcomes
	}
	first := jobs(sites[0])
	sites[0].commit(put("a", "later"))
	for i, to := range sites[1:] {
		to.bring(sites[i])
		for job, again := range jobs(to) {
			if !again.Replayed || again.Version != first[job].Version {
				t.Fatalf("job %d gave %+v, and in mirror %d %+v", job, first[job], i+1, again)
			}
		}
		_, err := to.Publish(t.Context(), "tiles", []client.Change{put("a", "other")}, client.PublishOptions{Key: "job-0"})
		wantError(t, err, client.Invalid, "use a new key")
		to.wantClean()
	}
}

// The idempotency keys come last, so an unfinished mirror has versions without theirs.
func TestAMirrorOfAnUnfinishedMirrorNeedsForce(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 3)
	original, unfinished, to := sites[0], sites[1], sites[2]
	job := func(s site) (client.Outcome, error) {
		return s.Publish(t.Context(), "tiles", []client.Change{put("a", "1")}, client.PublishOptions{Key: "job"})
	}
	original.create()
	original.must(job(original))
	unfinished.leaveUnfinished(original)

	_, err := once(t.Context(), unfinished, to)
	if err == nil {
		again, err := job(to)
		t.Fatalf("the mirror is made, and the job's repeat there gives %+v, %v", again, err)
	}
	wantError(t, err, client.Conflict, "--force")
	_, err = to.GetNamespace(t.Context(), "tiles")
	wantError(t, err, client.NotFound, "")

	unfinished.bring(original)
	to.bring(unfinished)
	again, err := job(to)
	if err != nil || !again.Replayed {
		t.Errorf("once the source is finished, the job's repeat gives %+v, %v", again, err)
	}
}
