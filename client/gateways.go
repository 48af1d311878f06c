package client

import (
	"hash/fnv"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A gateway that fails is avoided for twice as long each time, until it answers again.
const (
	minAvoid = 5 * time.Second
	maxAvoid = time.Minute
	// One that was only late is left for less at first, or every stall would send its clients elsewhere for seconds.
	minAvoidLate = 200 * time.Millisecond
)

// gateways chooses where each attempt goes. A gateway is known by its index.
type gateways struct {
	// The first `listed` gateways are the config's. Others that replies name are added, if mayAdd is set.
	listed int
	mayAdd bool
	// salt sets this client apart from others that have the same choice.
	salt uint64
	// probe, if set, reports whether a gateway is worth going back to.
	probe func(url string) bool
	// inFlight counts the brief attempts under way.
	inFlight atomic.Int64

	mu      sync.Mutex
	urls    []string
	hashes  []uint64
	avoided exceptions[avoidance]
	// late is the last avoidance for lateness, which outlives the gateway's next answer.
	late        avoidance
	lateGateway int
	lags        exceptions[*lag]
	homes       byNamespace[home]
	// scouting is set while a gateway that is not listed is being probed.
	scouting bool
}

type avoidance struct {
	until time.Time
	span  time.Duration
	// mute says that it gave no answer at all. To try it again with a real request could cost that one a whole time-out.
	mute bool
}

// list takes those of the config.
func (g *gateways) list(endpoints []string) error {
	if len(endpoints) == 0 {
		return errs.New(Invalid, "no endpoint was given")
	}
	g.salt = rand.Uint64()
	for _, endpoint := range endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = "http://" + endpoint
		}
		endpoint = strings.TrimSuffix(endpoint, "/")
		u, err := url.Parse(endpoint)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(endpoint, "?#") {
			return errs.New(Invalid, "%.80q is not an endpoint: write HOST:PORT or http://HOST:PORT", endpoint)
		}
		if hash := hashString(endpoint); !slices.Contains(g.hashes, hash) {
			g.urls, g.hashes = append(g.urls, unique.Make(endpoint).Value()), append(g.hashes, hash)
		}
	}
	g.listed = len(g.urls)
	return nil
}

func (g *gateways) url(i int) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.urls[i]
}

// pick returns a listed gateway that is not in `tried`, or -1. It prefers those that are not avoided.
func (g *gateways) pick(key uint64, tried []int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.pickListed(key, 0, tried)
}

func (g *gateways) pickListed(key uint64, rank int, tried []int) int {
	g.probeMute()
	if i := g.ranked(key, rank, g.listed, func(i int) bool { return g.usable(i, tried) }); i >= 0 {
		return i
	}
	return g.ranked(key, rank, g.listed, func(i int) bool { return !slices.Contains(tried, i) })
}

func (g *gateways) usable(i int, tried []int) bool {
	old, avoided := g.avoided[i]
	return !slices.Contains(tried, i) && (!avoided || !old.mute && !time.Now().Before(old.until))
}

// ranked puts the eligible ones of the first `count` gateways in an order that depends only on the key (rendezvous
// hashing). It returns the one at that rank, or the last if they are fewer, or -1.
func (g *gateways) ranked(key uint64, rank, count int, eligible func(int) bool) int {
	chosen, ceiling := -1, uint64(0)
	for range rank + 1 {
		best, bestScore := -1, uint64(0)
		for i, hash := range g.hashes[:count] {
			score := mix(hash ^ key)
			if score >= bestScore && (chosen < 0 || score < ceiling) && eligible(i) {
				best, bestScore = i, score
			}
		}
		if best < 0 {
			break
		}
		chosen, ceiling = best, bestScore
	}
	return chosen
}

// probeMute goes on avoiding the mute, listed gateways whose time is up, until a probe in the background has had an answer.
func (g *gateways) probeMute() {
	for i, old := range g.avoided {
		if now := time.Now(); old.mute && i < g.listed && g.probe != nil && !now.Before(old.until) {
			g.extend(i, now, true)
			go func() {
				if g.probe(g.url(i)) {
					g.trust(i)
				}
			}()
		}
	}
}

func (g *gateways) avoid(i int) { g.avoidAs(i, false) }

func (g *gateways) avoidAs(i int, mute bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// Operations that fail together count once.
	if now := time.Now(); !now.Before(g.avoided[i].until) {
		g.extend(i, now, mute)
	}
}

// avoidLate is for a gateway that another has overtaken. A probe ends it, so a paused one gets no more requests.
// One that said it was waiting answers probes whatever its trouble, so if that happens twice in a row it is avoided as if it had failed.
func (g *gateways) avoidLate(i int, waiting bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, span := time.Now(), minAvoidLate
	if now.Before(g.avoided[i].until) {
		return
	}
	if now.Sub(g.late.until) < g.late.span+time.Second {
		span = min(2*g.late.span, maxAvoid)
		if waiting && i == g.lateGateway {
			span = max(span, minAvoid)
		}
	}
	g.lateGateway = i
	g.late = avoidance{until: now.Add(span + rand.N(span/2)), span: span, mute: true}
	g.avoided.set(i, g.late)
}

func (g *gateways) extend(i int, now time.Time, mute bool) {
	old := g.avoided[i]
	span := min(max(2*old.span, minAvoid), maxAvoid)
	g.avoided.set(i, avoidance{until: now.Add(span + rand.N(span/2)), span: span, mute: mute})
}

func (g *gateways) trust(i int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.avoided.remove(i)
}

func hashString(s string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(s))
	return mix(h.Sum64())
}

// mix is the finalizer of SplitMix64. FNV alone leaves names that differ in their last byte too alike.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
