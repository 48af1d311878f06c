package rollback

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// poolOf has a node in each of the zones, numbered from 1, and a root on the first three.
func poolOf(zones string, adjust func(*clusterpb.Node)) *notaryPool {
	delta := &clusterpb.Delta{Epoch: 1}
	for i, zone := range zones {
		node := &clusterpb.Node{Id: uint32(i + 1), Incarnation: 1, Epoch: 1, Zone: string(zone), Meta: true, Store: true}
		if adjust(node); i < 3 {
			delta.Root = append(delta.Root, uint64(cluster.Replica(node, 1)))
		}
		delta.Nodes = append(delta.Nodes, node)
	}
	return (*notaryPool)(nil).follow(cluster.NewMap(delta), nil)
}

func asItIs(*clusterpb.Node) {}

func nodes(ids ...uint32) []transport.Peer {
	return convert(ids, func(id uint32) transport.Peer { return transport.Peer{Node: id, Incarnation: 1} })
}

func TestANotaryThatIsUnfitIsReplaced(t *testing.T) {
	const zones = "abcabcabcabcabcabc"
	voters := nodes(16, 17, 18)
	named, _ := poolOf(zones, asItIs).better(voters, nil)
	had := convert(named, consensus.ReplicaID.Peer)
	if slices.ContainsFunc(had, func(peer transport.Peer) bool { return peer.Node <= 3 }) {
		t.Errorf("the notaries %v would be down with the root", had)
	}
	for how, spoil := range map[string]func(*clusterpb.Node){
		"down":         func(n *clusterpb.Node) { n.Down = true },
		"draining":     func(n *clusterpb.Node) { n.Draining = true },
		"a new disk":   func(n *clusterpb.Node) { n.Incarnation++ },
		"jammed":       asItIs,
		"only gateway": func(n *clusterpb.Node) { n.Meta, n.Store, n.Gateway = false, false, true },
	} {
		pool := poolOf(zones, func(n *clusterpb.Node) {
			if n.Id == had[0].Node {
				spoil(n)
			}
		})
		if how == "jammed" {
			pool = pool.follow(pool.m, had[:1])
		}
		if next, due := pool.better(voters, named); !due || len(next) != len(had) || slices.Contains(convert(next, consensus.ReplicaID.Peer), had[0]) {
			t.Errorf("%v is %s, and the notaries become %v (%v)", had[0], how, next, due)
		}
	}
}

// Else a leader would name notaries for ever.
func TestNoChoiceOfNotariesIsDueForChangeAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(35, 1))
	for range 10000 {
		zones := make([]byte, 5+random.IntN(6)+random.IntN(2)*random.IntN(12))
		for i := range zones {
			zones[i] = "abcd"[random.IntN(1+random.IntN(4))]
		}
		pool := poolOf(string(zones), func(n *clusterpb.Node) {
			n.Down, n.Draining, n.Machine = random.IntN(6) == 0, random.IntN(10) == 0, fmt.Sprint(n.Zone, random.IntN(max(4, 4*(len(zones)-9))))
		})
		voters := nodes(1, 2, 3, 4, 5)[:3+random.IntN(3)]
		chosen, _ := pool.better(voters, nil)
		stops := func(zone rune) bool {
			left := func(peer transport.Peer) bool { return pool.up(peer) && pool.zone(peer) != string(zone) }
			countLeft := func(peers []transport.Peer) int {
				return len(slices.DeleteFunc(slices.Clone(peers), func(peer transport.Peer) bool { return !left(peer) }))
			}
			couldGoOn := 2*countLeft(voters) > len(voters) && countLeft(pool.machinesAmong(pool.able, voters)) >= leastHolders
			return couldGoOn && !chosen.CanNote(left)
		}
		if _, due := pool.better(voters, chosen); due || slices.ContainsFunc([]rune("abcd"), stops) {
			t.Fatalf("%s: for %v, the notaries %v would be named again (%v), or not outlast a zone", zones, voters, chosen, due)
		}
	}
}

func TestOfTwelveNodesTheLargerSideOfEveryCutDecidesAndARestartBearsThreeOrAZoneAndOne(t *testing.T) {
	zones := strings.Repeat("abcd", 3)
	for _, voters := range [][]transport.Peer{nodes(5, 6, 7), nodes(1, 2, 3, 4, 5)} {
		set, _ := poolOf(zones, asItIs).better(voters, nil)
		var sides, deciding [13]int
		for side := range uint(1) << len(zones) {
			has := func(peer transport.Peer) bool { return side>>(peer.Node-1)&1 == 1 }
			size, away := bits.OnesCount(side), ^side&0xfff
			besideAZone := min(bits.OnesCount(away&^0x111), bits.OnesCount(away&^0x222), bits.OnesCount(away&^0x444), bits.OnesCount(away&^0x888))
			if (size >= 9 || besideAZone <= 1) && !set.CanAnswer(transport.Peer{}, has) || size >= 7 && !set.CanNote(has) {
				t.Errorf("%d voters stop with the nodes %012b", len(voters), side)
			}
			if lacking := len(slices.DeleteFunc(slices.Clone(voters), has)); lacking > 0 && 2*lacking < len(voters) {
				if sides[size]++; set.CanNote(has) {
					deciding[size]++
				}
			}
		}
		t.Logf("%d voters, by the size of a side that has most and not all: %v of %v decide", len(voters), deciding, sides)
	}
}

// Else `status` would call it degraded until this node restarted.
func TestAGroupThatHasLeftAfterAFailedNamingIsLookedAtThoughThePoolHasChanged(t *testing.T) {
	w := &Witness{unnamed: map[uint64]bool{}}
	w.Leads(7)
	if got := w.takeUnnamed(new(consensus.Host), true); !slices.Equal(got, []uint64{7}) {
		t.Fatalf("it looks at the groups %v", got)
	}
}
