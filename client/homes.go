package client

import (
	"cmp"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// maxAdded bounds the gateways beyond its config that a client remembers.
	maxAdded = 1024
	// A client uses one of a home's gateways for each so many operations that it has under way.
	inFlightPerGateway = 16
	// A small change of a home's gateways is taken up at some time within moveSpread, so that not all its jobs connect at once.
	moveSpread = 4 * time.Second
)

// home is the gateways that a reply has named for a namespace. They are few, so that batches form.
type home struct {
	// header is the hash of the text that named them.
	header uint64
	// count is how many were named, and named holds those that this client may use, in its own order of preference.
	count int
	named []int
	// standby takes the place of one that fails, or is -1.
	standby int
	// leaveAt is set once replies have begun to name others.
	leaveAt time.Time
}

func (g *gateways) hear(namespace, header string) {
	hash := hashString(header)
	g.mu.Lock()
	defer g.mu.Unlock()
	old := g.homes.get(namespace)
	if old != nil && (old.header == hash || time.Now().Before(old.leaveAt)) {
		return
	}
	h := home{header: hash, standby: -1}
	for address := range strings.FieldsSeq(header) {
		if address, is := strings.CutPrefix(address, varvepb.StandbyMark); is {
			h.standby = g.find(address)
			continue
		}
		if i := g.find(address); i >= 0 {
			h.named = append(h.named, i)
		}
		h.count++
	}
	dropsSlow := func(i int) bool { return g.lags[i] != nil && i != h.standby && !slices.Contains(h.named, i) }
	if old != nil && old.leaveAt.IsZero() && h.resembles(old) && !slices.ContainsFunc(old.named, dropsSlow) {
		old.leaveAt = time.Now().Add(rand.N(moveSpread))
		return
	}
	// With one order for all its namespaces a client needs few connections, and few clients move when a list changes.
	slices.SortFunc(h.named, func(a, b int) int { return cmp.Compare(mix(g.hashes[b]^g.salt), mix(g.hashes[a]^g.salt)) })
	g.homes.set(namespace, h)
}

// resembles is false of a home that has moved, or has twice the gateways, which its load will need.
func (h *home) resembles(old *home) bool {
	return h.count < 2*old.count && slices.ContainsFunc(h.named, func(i int) bool { return i == old.standby || slices.Contains(old.named, i) })
}

// find returns the gateway at an address, or -1. One that it adds counts as mute until a probe has reached it, since
// it may be behind a NAT or a proxy, or have a certificate for another name.
func (g *gateways) find(address string) int {
	for _, scheme := range []string{"https://", "http://"} {
		if i := slices.Index(g.hashes, hashString(scheme+address)); i >= 0 {
			return i
		}
	}
	if u, err := url.Parse("https://" + address); err != nil || u.Host != address || !g.mayAdd || len(g.urls) >= g.listed+maxAdded {
		return -1
	}
	g.urls, g.hashes = append(g.urls, "https://"+address), append(g.hashes, hashString("https://"+address))
	g.avoided.set(len(g.urls)-1, avoidance{mute: true})
	return len(g.urls) - 1
}

// pickFor is pick for a namespace's small operations.
func (g *gateways) pickFor(namespace string, tried []int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	h := g.homes.get(namespace)
	if h == nil {
		// Any gateway can name the home, and the last one's spares a connection.
		if last := g.homes.last.named; len(last) > 0 && g.usable(last[0], tried) {
			return last[0]
		}
		return g.pickListed(g.salt, 0, tried)
	}
	g.probeMute()
	if len(h.named) > 0 {
		if own := h.named[rand.IntN(min(1+int(g.inFlight.Load())/inFlightPerGateway, len(h.named)))]; g.reachable(own, tried) {
			return g.unlessSlow(own, h, tried)
		}
	}
	return g.pickOther(h, tried)
}

// reachable is usable for a gateway that a reply has named, and has it probed if that is due.
func (g *gateways) reachable(i int, tried []int) bool {
	g.scout(i)
	return i >= 0 && g.usable(i, tried)
}

// pickOther is for a client that cannot use its own gateway.
func (g *gateways) pickOther(h *home, tried []int) int {
	usable := func(i int) bool { return g.reachable(i, tried) }
	if usable(h.standby) {
		return h.standby
	}
	if i := slices.IndexFunc(h.named, usable); i >= 0 {
		return h.named[i]
	}
	// Clients that cannot use the home's gateways agree on as many of their own.
	return g.pickListed(h.header, int(g.salt%uint64(max(min(h.count, g.listed), 1))), tried)
}

// scout probes, in the background, a gateway that is not listed and is due. It does one at a time.
func (g *gateways) scout(i int) {
	if old, now := g.avoided[i], time.Now(); i >= g.listed && old.mute && !g.scouting && !now.Before(old.until) {
		g.scouting = true
		g.extend(i, now, true)
		go func() {
			if g.probe(g.url(i)) {
				g.trust(i)
			}
			g.mu.Lock()
			defer g.mu.Unlock()
			g.scouting = false
		}()
	}
}
