package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func refusals(s *scene.Scene, reason string) float64 {
	return s.NodeMetric(s.Gateway, fmt.Sprintf("varve_refusals_total{reason=%q}", reason))
}

// wantTaken publishes once over plain HTTP, so that no retry hides a refusal.
func wantTaken(s *scene.Scene, namespace, path string) {
	s.T.Helper()
	if reply := scene.Send(s.T, http.MethodPut, s.Endpoint()+"/v1/files/"+namespace+"/"+path, scene.Content(path, 2*kib)); reply.Failure() != nil {
		s.T.Fatalf("a small publish to %s: %v", namespace, reply.Failure())
	}
}

// surge is one key's jobs, which write to tiles as fast as they can.
type surge struct {
	c         *client.Client
	jobs      sync.WaitGroup
	committed atomic.Uint64
}

func (u *surge) run(ctx context.Context, t *testing.T, jobs int, do func(path string) error) {
	for job := range jobs {
		u.jobs.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if err := do(fmt.Sprint(job, "/", i)); err != nil && client.Code(err) != client.Overloaded {
					t.Errorf("a job of the surge got %v", err)
					return
				}
			}
		})
	}
}

func (u *surge) commit(path string) error {
	put := client.Put(path, client.Bytes(scene.Content(path, 100))).IfAbsent()
	_, err := u.c.Publish(context.Background(), "tiles", []client.Change{put}, client.PublishOptions{})
	if err == nil {
		u.committed.Add(1)
	}
	return err
}

func (u *surge) abandon(path string) error {
	txn, err := u.c.Begin(context.Background(), "tiles", client.BeginOptions{TTL: scene.LongTTL})
	if err == nil {
		_, err = txn.Publish(context.Background(), []client.Change{client.Put("big", client.Bytes(scene.Content(path, 4*mib)))}, client.PublishOptions{})
	}
	return err
}

// jobsTooMany is how many jobs must meet refusals: the 48 that may be in flight, and twice the tenth of a second's commits that makes a line long.
func jobsTooMany(commitsPerSecond float64) int { return 48 + 2*int(commitsPerSecond/10) }

// The brief's third failure, to scale: the cap is 64 MiB, and the gateway lets a queue stand for 2 ms where it would for 30.
// 300 jobs are then too many at up to 1,260 commits a second. A faster machine gets more, as its speed calls for, and never for want of refusals.
func TestAHotNamespaceIsRefusedEarlyAndSlowsOnlyItself(t *testing.T) {
	const limit = 64 * mib
	s := scene.New(t, 4, client.Settings{MaxStagedBytes: limit}, "--queue-delay", "2ms")
	scene.Create(t, s.C, "quiet", client.CreateOptions{})
	key, err := s.C.CreateKey(t.Context(), "greedy", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.WriteRight}})
	must(t, err)
	s.AwaitMap()
	wantTaken(s, "quiet", "first")
	elections := s.Metric("varve_elections_total") - s.Metric("varve_hand_overs_total")

	config := s.Config()
	config.Endpoints, config.AccessKey, config.SecretKey, config.RetryBudget = s.Endpoints(s.Gateway), key.AccessKey, key.SecretKey, 3*time.Second
	ctx, stop := context.WithCancel(t.Context())
	u := &surge{c: s.ClientWith(config)}
	defer u.jobs.Wait()
	defer stop()
	u.run(ctx, t, 300, u.commit)
	u.run(ctx, t, 4, u.abandon)

	polite := uint64(0)
	await := func(what string, reached func() bool) {
		harness.Eventually(t, what, func() error {
			polite++
			wantTaken(s, "quiet", fmt.Sprint(polite))
			wantTaken(s, "tiles", fmt.Sprint("polite/", polite))
			if staged := s.Show().StagedBytes; staged > limit {
				t.Fatalf("%d bytes are staged", staged)
			}
			return unless(reached(), "%d commits so far, %v refused for the queue and %v for staging", u.committed.Load(), refusals(s, "commit_queue"), refusals(s, "staging"))
		})
	}
	jobs, counted, countedAt := 300, uint64(0), time.Now()
	await("refusals of both kinds", func() bool {
		if took := time.Since(countedAt); took > time.Second {
			committed := u.committed.Load()
			if more := jobsTooMany(float64(committed-counted)/took.Seconds()) - jobs; more > 0 {
				folder := fmt.Sprint("after", jobs, "/")
				u.run(ctx, t, more, func(path string) error { return u.commit(folder + path) })
				jobs += more
			}
			counted, countedAt = committed, time.Now()
		}
		return refusals(s, "commit_queue") > 100 && refusals(s, "staging") > 8
	})
	t.Logf("%d jobs were too many", jobs)
	before := u.committed.Load()
	await("commits to go on beside the full staging", func() bool { return u.committed.Load() > before+1000 })
	stop()
	u.jobs.Wait()

	if head := s.Show().Head; head != u.committed.Load()+polite {
		t.Errorf("the head is %d after %d commits were acknowledged, so a refused one was applied", head, u.committed.Load()+polite)
	}
	if more := s.Metric("varve_elections_total") - s.Metric("varve_hand_overs_total") - elections; more > 0 {
		t.Errorf("%v elections", more)
	}
	refused := refusals(s, "commit_queue")
	for i := range 20 {
		must(t, u.commit(fmt.Sprint("after/", i)))
	}
	if more := refusals(s, "commit_queue") - refused; more > 0 {
		t.Errorf("%v refusals after the surge", more)
	}
}

// Sixteen of the connections announce all the staging room that large uploads have, and hold all of their key's memory for them.
func TestUploadsThatStallLoseTheirShare(t *testing.T) {
	const limit, announced = 256 * mib, 15 * mib
	s := scene.New(t, 4, client.Settings{MaxStagedBytes: limit})
	for i := range 52 {
		conn := scene.SendRaw(t, s.Node(s.Gateway), fmt.Appendf(nil, "PUT /v1/files/tiles/%d HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\nx", i, announced))
		defer conn.Close()
	}
	harness.Eventually(t, "staging to fill", func() error { return unless(s.Show().StagedBytes > limit-3*announced, "it has room") })
	wantTaken(s, "tiles", "small")

	// Through another gateway it needs their staging room, and through theirs their memory too. Its client tries for 15 s.
	var uploads sync.WaitGroup
	for _, gateway := range []string{s.Names(s.Gateway)[0], s.Gateway} {
		put := client.Put(gateway, client.Bytes(scene.Content(gateway, 50*mib)))
		c := s.Client(gateway)
		uploads.Go(func() {
			if _, err := c.Publish(t.Context(), "tiles", []client.Change{put}, client.PublishOptions{}); err != nil {
				t.Errorf("a large upload through %s: %v", gateway, err)
			}
		})
	}
	uploads.Wait()
	if refusals(s, "stalled") == 0 || s.Show().Head != 3 {
		t.Errorf("%v uploads were dropped, and the head is %d", refusals(s, "stalled"), s.Show().Head)
	}
}

func TestARefusalSaysWhenToRetryAndKeepsTheConnection(t *testing.T) {
	s := scene.New(t, 3, client.Settings{MaxStagedBytes: 64 * mib})
	s.Varve("txn", "begin", "tiles", "--size", "60MiB", "--ttl", "1h").OK(t)
	web := harness.HTTP()
	for attempt := range 3 {
		reused := false
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused = c.Reused }})
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, s.Endpoint()+"/v1/files/tiles/a", bytes.NewReader(make([]byte, mib)))
		must(t, err)
		reply, err := web.Do(request)
		must(t, err)
		_, err = io.Copy(io.Discard, reply.Body)
		must(t, errors.Join(err, reply.Body.Close()))
		if reply.StatusCode != http.StatusTooManyRequests || reply.Header.Get("Retry-After") == "" || attempt > 0 && !reused {
			t.Fatalf("attempt %d got %s with %v, and reused is %v", attempt, reply.Status, reply.Header, reused)
		}
	}
}
