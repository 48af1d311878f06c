package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A gateway that may have restarted on an old disk, and cannot reach the root, must learn of revocations from other nodes. No one
// node will do, not even a gateway, which may have been removed while it was cut off. But every answered change has been deposited.

const (
	wordFile    = "word"
	wordTimeout = time.Second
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

// Hearsay is what other nodes have told a gateway in the root's place.
type Hearsay struct {
	// LastWord is the latest time at which another gateway had word from the root, or zero.
	LastWord time.Time
	// Compared says that the map has been compared with those of gateways on so many machines that one of the disks is sound.
	Compared bool
	// Whole says that so many nodes have given their maps that one of them had each deposit.
	Whole bool
}

// AskAround brings the map up to those of all other nodes that answer.
func AskAround(ctx context.Context, net *transport.Net, maps *cluster.Cache) (said Hearsay) {
	ctx, cancel := context.WithTimeout(ctx, wordTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	heard, gateways := map[transport.Peer]bool{}, []*clusterpb.Node{maps.Map().Node(net.Self().Node)}
	for _, node := range slices.DeleteFunc(maps.Map().Members(), func(node *clusterpb.Node) bool { return node.Id == net.Self().Node }) {
		calls.Go(func() {
			asked, word := time.Now(), &membershippb.Word{}
			if node.Gateway {
				if response, err := net.Call(ctx, cluster.Peer(node), transport.Calls, kindWord, transport.Raw(nil)); err != nil || word.UnmarshalVT(response) != nil {
					word.Reset()
				}
			}
			if FetchMap(ctx, net, maps, cluster.Peer(node)) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			sameMachine := func(other *clusterpb.Node) bool { return other == nil || cluster.SameMachine(node, other) }
			heard[cluster.Peer(node)] = true
			if node.Gateway && !slices.ContainsFunc(gateways, sameMachine) {
				gateways = append(gateways, node)
			}
			at := asked.Add(-time.Duration(max(word.AgeMs, 0)) * time.Millisecond)
			if word.Epoch != 0 && maps.Map().Epoch() >= word.Epoch && at.After(said.LastWord) {
				said.LastWord = at
			}
		})
	}
	calls.Wait()
	said.Compared = len(gateways) > quorum.FaultyDisks
	outside := depositaries(maps.Map(), net.Suspect)
	needed := depositsNeeded(len(outside))
	said.Whole = len(slices.DeleteFunc(outside, func(node *clusterpb.Node) bool { return heard[cluster.Peer(node)] })) < needed
	return said
}
