package rollback

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
	return (*notaryPool)(nil).follow(cluster.NewMap(delta))
}

func asItIs(*clusterpb.Node) {}

func nodes(ids ...uint32) []transport.Peer {
	return convert(ids, func(id uint32) transport.Peer { return transport.Peer{Node: id, Incarnation: 1} })
}

func TestNotariesAreNoVotersAndOutlastAZone(t *testing.T) {
	for zones, want := range map[string]int{"abc": 0, "abcd": 1, "aaaa": 1, "abcab": 2, "abcabc": 3, "abcabca": 3, "aaaaaaa": 4, "abcabcab": 5, "abcdabcdabcdabcd": 5} {
		pool, voters := poolOf(zones, asItIs), nodes(1, 2, 3)
		chosen, _ := pool.better(voters, nil)
		if len(chosen) != want || slices.ContainsFunc(chosen, func(peer transport.Peer) bool { return slices.Contains(voters, peer) }) {
			t.Errorf("%s: the notaries are %v, and should be %d other nodes", zones, chosen, want)
		}
		if want >= 3 && zones[1] != 'a' && want-pool.mostInAZone(chosen) < consensus.NotariesToAsk(want) {
			t.Errorf("%s: one zone has too many of %v", zones, chosen)
		}
		if _, due := pool.better(voters, chosen); due {
			t.Errorf("%s: %v would be named again", zones, chosen)
		}
	}
}

func TestFiveVotersWithLittleBesideThemAreTheirOwnNotaries(t *testing.T) {
	voters := nodes(1, 2, 3, 4, 5)
	for zones, want := range map[string][]transport.Peer{"abcab": voters, "abcabc": voters, "abcabca": nodes(6, 7)} {
		chosen, _ := poolOf(zones, asItIs).better(voters, nil)
		if len(chosen) != len(want) || slices.ContainsFunc(chosen, func(peer transport.Peer) bool { return !slices.Contains(want, peer) }) {
			t.Errorf("%s: the notaries are %v, want %v", zones, chosen, want)
		}
	}
}

func TestANotaryThatIsUnfitIsReplaced(t *testing.T) {
	const zones = "abcabcabcabc"
	voters := nodes(4, 5, 6)
	had, _ := poolOf(zones, asItIs).better(voters, nil)
	if slices.ContainsFunc(had, func(peer transport.Peer) bool { return peer.Node <= 3 }) {
		t.Errorf("the notaries %v would be down with the root", had)
	}
	for how, spoil := range map[string]func(*clusterpb.Node){
		"down":         func(n *clusterpb.Node) { n.Down = true },
		"draining":     func(n *clusterpb.Node) { n.Draining = true },
		"a new disk":   func(n *clusterpb.Node) { n.Incarnation++ },
		"only gateway": func(n *clusterpb.Node) { n.Meta, n.Store, n.Gateway = false, false, true },
	} {
		pool := poolOf(zones, func(n *clusterpb.Node) {
			if n.Id == had[0].Node {
				spoil(n)
			}
		})
		if next, due := pool.better(voters, had); !due || len(next) != len(had) || slices.Contains(next, had[0]) {
			t.Errorf("%v is %s, and the notaries become %v (%v)", had[0], how, next, due)
		}
	}
}

func TestNotariesNeverMakeAZoneCostMoreThanItsVoters(t *testing.T) {
	for zones, voters := range map[string]int{"abca": 3, "abcaaaa": 3, "abcaab": 3, "abcabababab": 3, "abcdaa": 4, "abcbcaa": 5, "abcbcaab": 5} {
		pool := poolOf(zones, asItIs)
		chosen, _ := pool.better(nodes(1, 2, 3, 4, 5)[:voters], nil)
		for _, zone := range []byte("abcd") {
			left := slices.DeleteFunc(slices.Clone(chosen), func(peer transport.Peer) bool { return zones[peer.Node-1] == zone })
			if len(chosen) == 0 || len(left) < consensus.NotariesToNote(len(chosen)) {
				t.Errorf("%s: without zone %c, %v are left of the notaries %v", zones, zone, left, chosen)
			}
		}
	}
}

// The other zone cannot be spared any more, and the notary in it lets a second voter restart.
func TestBesideAVoterThatIsDownTheNotariesMayShareAZone(t *testing.T) {
	pool := poolOf("abca", func(n *clusterpb.Node) { n.Down = n.Id == 2 })
	if chosen, due := pool.better(nodes(1, 2, 3), nodes(2, 3, 4)); !due || !slices.Equal(chosen, nodes(4)) {
		t.Errorf("the notaries become %v (%v)", chosen, due)
	}
}

func TestNoNotaryCanGoBackWithAVotersMachine(t *testing.T) {
	byZone := func(n *clusterpb.Node) { n.Machine = n.Zone }
	if chosen, due := poolOf("abcabcd", byZone).better(nodes(1, 2, 3), nodes(4)); !due || !slices.Equal(chosen, nodes(7)) {
		t.Errorf("the notaries become %v (%v)", chosen, due)
	}
	if chosen, _ := poolOf("abcab", byZone).better(nodes(1, 2, 3, 4, 5), nil); len(chosen) > 0 {
		t.Errorf("five voters on three machines have the notaries %v", chosen)
	}
}

// A root stays at four when one of five meta nodes is retired. Any other group has four only while a replica moves.
func TestFourVotersKeepTheirNotariesUnlessOneIsUnfit(t *testing.T) {
	voters, had := nodes(1, 2, 3, 4), nodes(4, 5)
	if _, due := poolOf("abcdabcd", asItIs).better(voters, had); due {
		t.Error("they are named anew in the middle of a move")
	}
	pool := poolOf("abcdabcd", func(n *clusterpb.Node) { n.Removed = n.Id == 5 })
	if next, due := pool.better(voters, had); !due || len(next) != 3 {
		t.Errorf("one is removed, and the notaries become %v (%v)", next, due)
	}
}

// Else a leader would name notaries for ever.
func TestNoChoiceOfNotariesIsDueForChangeAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(35, 1))
	for range 5000 {
		zones := make([]byte, 5+random.IntN(6))
		for i := range zones {
			zones[i] = "abcd"[random.IntN(1+random.IntN(4))]
		}
		pool := poolOf(string(zones), func(n *clusterpb.Node) {
			n.Down, n.Draining, n.Machine = random.IntN(6) == 0, random.IntN(10) == 0, fmt.Sprint(n.Zone, random.IntN(4))
		})
		voters := nodes(1, 2, 3, 4, 5)[:3+random.IntN(3)]
		chosen, _ := pool.better(voters, nil)
		if _, due := pool.better(voters, chosen); due || !pool.bearZoneLoss(voters, chosen) {
			t.Fatalf("%s: for %v, the notaries %v would be named again (%v), or not outlast a zone", zones, voters, chosen, due)
		}
	}
}
