package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A revocation succeeds once every gateway has heard of it. So a gateway that may have restarted on an old disk, and cannot reach
// the root, can learn of it from another gateway, though from no other node.

const (
	wordFile      = "word"
	gatewaysAsked = 16
	wordPatience  = time.Second
)

// SaveWord records when a gateway had word from the root, so that a restart does not begin its time of trust anew.
func SaveWord(c Config, at time.Time) {
	if err := SaveRecord(c.FS, c.Dir, wordFile, &membershippb.Ping{UnixMs: at.UnixMilli()}); err != nil {
		c.Log.Debug("cannot record the root's word, so a restart will trust it for less long", "error", err)
	}
}

// LoadWord returns zero if there is no sound record.
func LoadWord(c Config) time.Time {
	saved := &membershippb.Ping{}
	if LoadRecord(c.FS, c.Dir, wordFile, saved) != nil {
		return time.Time{}
	}
	return time.UnixMilli(saved.UnixMs)
}

// ServeWord tells other gateways when this node last had word from the root. `last` gives the zero time if it has had none since its start.
func ServeWord(net *transport.Net, maps *cluster.Cache, last func() time.Time) {
	net.Handle(kindWord, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		if at := last(); reply != nil && at.IsZero() {
			reply(&membershippb.Word{}, nil) // No epoch means no word.
		} else if reply != nil {
			ageMs := max(time.Since(at).Milliseconds(), time.Now().UnixMilli()-at.UnixMilli())
			reply(&membershippb.Word{Epoch: maps.Map().Epoch(), AgeMs: ageMs}, nil)
		}
	})
}

// AskGateways brings the map up to those of some other gateways, and reports whether any has answered. It returns the latest time
// at which one of them had word from the root, or zero.
func AskGateways(ctx context.Context, net *transport.Net, maps *cluster.Cache) (lastWord time.Time, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, wordPatience)
	defer cancel()
	others := slices.DeleteFunc(maps.Map().Members(), func(node *clusterpb.Node) bool { return !node.Gateway || node.Id == net.Self().Node })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range others[:min(len(others), gatewaysAsked)] {
		calls.Go(func() {
			asked, word := time.Now(), &membershippb.Word{}
			response, err := net.Call(ctx, cluster.Peer(node), transport.Calls, kindWord, transport.Raw(nil))
			if FetchMap(ctx, net, maps, cluster.Peer(node)) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if answered = true; err != nil || word.UnmarshalVT(response) != nil || word.Epoch == 0 || maps.Map().Epoch() < word.Epoch {
				return
			}
			if at := asked.Add(-time.Duration(max(word.AgeMs, 0)) * time.Millisecond); at.After(lastWord) {
				lastWord = at
			}
		})
	}
	calls.Wait()
	return lastWord, answered
}
