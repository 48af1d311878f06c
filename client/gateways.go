package client

import (
	"hash/fnv"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/errs"
)

// A gateway that fails is avoided for twice as long each time, until it answers again.
const (
	minAvoid = 5 * time.Second
	maxAvoid = time.Minute
)

// gateways chooses where each attempt goes. A gateway is known by its index.
type gateways struct {
	urls   []string
	hashes []uint64
	// rank is the place, in each namespace's order of gateways, that this client keeps to.
	rank int

	// probe, if set, reports whether a gateway shows a sign of life.
	probe func(url string) bool

	mu      sync.Mutex
	avoided map[int]avoidance
}

type avoidance struct {
	until time.Time
	span  time.Duration
	// mute says that it gave no answer at all. To try it again with a real request could cost that one a whole time-out.
	mute bool
}

func newGateways(endpoints []string, perNamespace int) (*gateways, error) {
	if len(endpoints) == 0 {
		return nil, errs.New(Invalid, "no endpoint was given")
	}
	g := &gateways{avoided: map[int]avoidance{}}
	for _, endpoint := range endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = "http://" + endpoint
		}
		endpoint = strings.TrimSuffix(endpoint, "/")
		u, err := url.Parse(endpoint)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(endpoint, "?#") {
			return nil, errs.New(Invalid, "%.80q is not an endpoint: write HOST:PORT or http://HOST:PORT", endpoint)
		}
		if hash := hashString(endpoint); !slices.Contains(g.hashes, hash) {
			g.urls, g.hashes = append(g.urls, endpoint), append(g.hashes, hash)
		}
	}
	g.rank = rand.IntN(min(perNamespace, len(g.urls)))
	return g, nil
}

// pick returns a gateway that is not in `tried`, which must leave one. It prefers those that are not
// avoided. With the same key every client draws from the same few (rendezvous hashing).
func (g *gateways) pick(key uint64, tried []int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	untried := func(i int) bool { return !slices.Contains(tried, i) }
	healthy := untried
	if len(g.avoided) > 0 {
		now := time.Now()
		g.probeMute(now)
		healthy = func(i int) bool { return untried(i) && !now.Before(g.avoided[i].until) }
	}
	if i := g.ranked(key, healthy); i >= 0 {
		return i
	}
	return g.ranked(key, untried)
}

// ranked returns the eligible gateway at this client's rank, or the last if they are fewer, or -1.
func (g *gateways) ranked(key uint64, eligible func(int) bool) int {
	chosen, ceiling := -1, uint64(0)
	for range g.rank + 1 {
		best, bestScore := -1, uint64(0)
		for i, hash := range g.hashes {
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

// probeMute goes on avoiding the mute gateways whose time is up, until a probe in the background has had an answer.
func (g *gateways) probeMute(now time.Time) {
	for i, old := range g.avoided {
		if old.mute && g.probe != nil && !now.Before(old.until) {
			g.extend(i, now, true)
			go func() {
				if g.probe(g.urls[i]) {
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

func (g *gateways) extend(i int, now time.Time, mute bool) {
	old := g.avoided[i]
	span := min(max(2*old.span, minAvoid), maxAvoid)
	g.avoided[i] = avoidance{until: now.Add(span + rand.N(span/2)), span: span, mute: mute}
}

func (g *gateways) trust(i int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.avoided, i)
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
