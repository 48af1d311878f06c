package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

const (
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
)

// retrier leads one operation from gateway to gateway, and decides when it has tried for long enough.
type retrier struct {
	gateways *gateways
	// namespace is set for small work, which goes to its home's gateways. Other work goes by key.
	namespace string
	key       uint64
	// brief work is hedged. Any final answer will do for it if it only reads.
	brief, reads bool
	budget       time.Duration
	onRefusal    func(time.Duration)
	onAnswer     func(string)

	deadline time.Time
	failures int
	backoff  time.Duration
	tried    []int
	// untrusted are the listed gateways whose last attempt failed for their TLS.
	untrusted []int

	// The attempt in progress.
	gateway int
	started time.Time
}

// near returns a retrier for small work, which keeps to the namespace's own gateways so that batches form.
func (c *Client) near(namespace string) *retrier {
	prefetch.Object(c.own.last.Load())
	prefetch.Object(c.spare.Load())
	r := c.newRetrier(0)
	r.namespace = namespace
	return r
}

func (c *Client) briefRead(namespace string) *retrier {
	r := c.near(namespace)
	r.brief, r.reads = true, true
	return r
}

// anywhere returns a retrier for work that is best spread over all gateways.
func (c *Client) anywhere() *retrier { return c.newRetrier(rand.Uint64()) }

func (c *Client) newRetrier(key uint64) *retrier {
	r := &retrier{gateways: &c.gateways, key: key, budget: c.config.RetryBudget, onRefusal: c.config.OnRefusal, onAnswer: c.config.OnAnswer}
	r.progressed()
	return r
}

// progressed starts the budget afresh.
func (r *retrier) progressed() {
	r.started = time.Now()
	r.deadline, r.failures, r.backoff = r.started.Add(r.budget), 0, minBackoff
}

// route is where one attempt goes, and the operation that it belongs to.
type route struct {
	url string
	of  *retrier
}

// hear notes which gateways a reply names for the namespace.
func (to route) hear(a *incoming) {
	if a.namesGateways && to.of.namespace != "" {
		to.of.gateways.hear(to.of.namespace, a.gateways)
	}
}

// try makes an attempt. It is counted before its gateway is chosen, or a whole burst could choose as if each were alone.
func (r *retrier) try(attempt func(gateway route) *failure) *failure {
	if r.brief {
		r.gateways.inFlight.Add(1)
		defer r.gateways.inFlight.Add(-1)
	}
	return attempt(r.next())
}

// next begins an attempt.
func (r *retrier) next() route {
	r.gateway, r.started = r.pick(r.tried), time.Now()
	if r.gateway < 0 {
		r.tried = r.tried[:0]
		r.gateway = r.pick(nil)
	}
	return route{r.gateways.url(r.gateway), r}
}

// pick returns -1 if no gateway is left.
func (r *retrier) pick(tried []int) int {
	if r.namespace != "" {
		return r.gateways.pickFor(r.namespace, tried)
	}
	return r.gateways.pick(r.key, tried)
}

// record notes how the attempt ended; nil is success.
func (r *retrier) record(ctx context.Context, f *failure) {
	switch {
	case f == nil || f.answered && !f.passing():
		// Only now is it plain that earlier refusals were those gateways' own trouble, and not the namespace's.
		for _, i := range r.tried {
			r.gateways.avoid(i)
		}
		r.tried = r.tried[:0]
		r.gateways.trust(r.gateway)
		if r.onAnswer != nil {
			r.onAnswer(r.gateways.url(r.gateway))
		}
	case f.local:
	case f.working() || f.err.Code == Overloaded:
		// Overload is waited out where it was met. To take it to other gateways would spread it to their namespaces.
		r.gateways.trust(r.gateway)
		if r.onRefusal != nil && !f.working() {
			r.onRefusal(time.Since(r.started))
		}
	default:
		r.tried = append(r.tried, r.gateway)
		if !f.answered && ctx.Err() == nil {
			r.gateways.avoidAs(r.gateway, true)
		}
	}
}

// again waits until the next attempt is due. It returns false if there is to be none.
func (r *retrier) again(ctx context.Context, f *failure) bool {
	if r.trustsNone(f) {
		f.err.Code, f.err.RetryAfterMs = Invalid, 0
		return false
	}
	if f.working() {
		r.progressed()
	}
	r.failures++
	// However slowly the last refusal came, the next attempt may succeed at once, so all of the budget is used.
	pause := r.pause(f)
	end := time.Now().Add(pause)
	// One mute gateway may use up the whole budget, and must not fail the operation by itself.
	firstSilence := !f.answered && r.failures == 1
	deadline, limited := ctx.Deadline()
	if end.After(r.deadline) && !firstSilence || limited && time.Until(deadline) <= pause {
		// There was no time to learn whether the trouble is the gateway's own, so the next operation asks another.
		if r.failures == 1 && f.answered && f.err.Code == Unavailable {
			r.gateways.avoid(r.gateway)
		}
		return false
	}
	return sleep(ctx, pause)
}

func (r *retrier) pause(f *failure) time.Duration {
	if !f.answered && r.failures < r.gateways.listed {
		return 0 // Another gateway has no reason to wait for this one.
	}
	least := r.backoff
	if f.answered {
		least = max(least, time.Duration(f.err.RetryAfterMs)*time.Millisecond)
	}
	r.backoff = min(2*r.backoff, maxBackoff)
	return least + rand.N(least/2)
}

func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// run repeats an attempt that is safe to repeat until it succeeds, fails for good or is out of time.
// It returns the failure that tells most, and whether any attempt was left in doubt.
func (r *retrier) run(ctx context.Context, attempt func(gateway route) *failure) (last *failure, doubt bool) {
	for {
		f := r.try(attempt)
		r.record(ctx, f)
		if f == nil {
			return nil, false
		}
		last, doubt = telling(last, f), doubt || f.doubt
		if !f.passing() || f.err.Settled || f.err.StaleRequest || !r.again(ctx, f) {
			return last, doubt
		}
	}
}

// telling prefers a gateway's reason to the news that some other gateway is down.
func telling(earlier, later *failure) *failure {
	if earlier != nil && (earlier.answered || earlier.untrusted && !later.untrusted) && !later.answered && !later.local {
		return earlier
	}
	return later
}

// read runs an attempt that changes nothing, and so leaves nothing in doubt.
func (r *retrier) read(ctx context.Context, attempt func(gateway route) *failure) error {
	f, _ := r.run(ctx, attempt)
	if f == nil {
		return nil
	}
	if f.err.Code == Unknown {
		f.err.Code = Unavailable
	}
	return f.err
}
