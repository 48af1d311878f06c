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
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// poolOf has a node in each of the zones, numbered from 1, and a root on the first three.
func poolOf(zones string, adjust func(*clusterpb.Node)) *notaryPool {
	return poolAt(level.One, zones, adjust)
}

func poolAt(clusterLevel uint32, zones string, adjust func(*clusterpb.Node)) *notaryPool {
	delta := &clusterpb.Delta{Epoch: 1, Level: clusterLevel}
	for i, zone := range zones {
		node := &clusterpb.Node{Id: uint32(i + 1), Incarnation: 1, Epoch: 1, Zone: string(zone), Meta: true, Store: true}
		if adjust(node); i < 3 {
			delta.Root = append(delta.Root, uint64(cluster.Replica(node, 1)))
		}
		delta.Nodes = append(delta.Nodes, node)
	}
	return (*notaryPool)(nil).follow(cluster.NewMap(delta), nil)
}

// betterPlain is better, for clusters that are too small for a wide set.
func (p *notaryPool) betterPlain(voters, has []transport.Peer) ([]transport.Peer, bool) {
	set, due := p.better(voters, consensus.PlainNotaries(has))
	return convert(set, consensus.ReplicaID.Peer), due
}

func asItIs(*clusterpb.Node) {}

func nodes(ids ...uint32) []transport.Peer {
	return convert(ids, func(id uint32) transport.Peer { return transport.Peer{Node: id, Incarnation: 1} })
}

func TestNotariesAreNoVotersAndOutlastAZone(t *testing.T) {
	for zones, want := range map[string]int{"abc": 0, "abcd": 1, "aaaa": 1, "abcab": 2, "abcabc": 3, "abcabca": 3, "aaaaaaa": 4, "abcabcab": 5, "abcdabcd": 5} {
		pool, voters := poolOf(zones, asItIs), nodes(1, 2, 3)
		chosen, _ := pool.betterPlain(voters, nil)
		if len(chosen) != want || slices.ContainsFunc(chosen, func(peer transport.Peer) bool { return slices.Contains(voters, peer) }) {
			t.Errorf("%s: the notaries are %v, and should be %d other nodes", zones, chosen, want)
		}
		if want >= 3 && zones[1] != 'a' && 2*pool.mostInAZone(chosen) >= want {
			t.Errorf("%s: one zone has too many of %v", zones, chosen)
		}
		if _, due := pool.betterPlain(voters, chosen); due {
			t.Errorf("%s: %v would be named again", zones, chosen)
		}
	}
}

func TestFiveVotersWithLittleBesideThemAreTheirOwnNotaries(t *testing.T) {
	voters := nodes(1, 2, 3, 4, 5)
	for zones, want := range map[string][]transport.Peer{"abcab": voters, "abcabc": voters, "abcabca": nodes(6, 7)} {
		chosen, _ := poolOf(zones, asItIs).betterPlain(voters, nil)
		if len(chosen) != len(want) || slices.ContainsFunc(chosen, func(peer transport.Peer) bool { return !slices.Contains(want, peer) }) {
			t.Errorf("%s: the notaries are %v, want %v", zones, chosen, want)
		}
	}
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

func TestNotariesNeverMakeAZoneCostMoreThanItsVoters(t *testing.T) {
	for zones, voters := range map[string]int{"abca": 3, "abcaaaa": 3, "abcaab": 3, "abcabababab": 3, "abcdaa": 4, "abcbcaa": 5, "abcbcaab": 5} {
		pool := poolOf(zones, asItIs)
		chosen, _ := pool.betterPlain(nodes(1, 2, 3, 4, 5)[:voters], nil)
		for _, zone := range []byte("abcd") {
			left := slices.DeleteFunc(slices.Clone(chosen), func(peer transport.Peer) bool { return zones[peer.Node-1] == zone })
			if len(chosen) == 0 || 2*len(left) < len(chosen) {
				t.Errorf("%s: without zone %c, %v are left of the notaries %v", zones, zone, left, chosen)
			}
		}
	}
}

// The other zone cannot be spared any more, and the notary in it lets a second voter restart.
func TestBesideAVoterThatIsDownTheNotariesMayShareAZone(t *testing.T) {
	pool := poolOf("abca", func(n *clusterpb.Node) { n.Down = n.Id == 2 })
	if chosen, due := pool.betterPlain(nodes(1, 2, 3), nodes(2, 3, 4)); !due || !slices.Equal(chosen, nodes(4)) {
		t.Errorf("the notaries become %v (%v)", chosen, due)
	}
}

func TestNoNotaryCanGoBackWithAVotersMachine(t *testing.T) {
	byZone := func(n *clusterpb.Node) { n.Machine = n.Zone }
	if chosen, due := poolOf("abcabcd", byZone).betterPlain(nodes(1, 2, 3), nodes(4)); !due || !slices.Equal(chosen, nodes(7)) {
		t.Errorf("the notaries become %v (%v)", chosen, due)
	}
	if chosen, _ := poolOf("abcab", byZone).betterPlain(nodes(1, 2, 3, 4, 5), nil); len(chosen) > 0 {
		t.Errorf("five voters on three machines have the notaries %v", chosen)
	}
}

// A root stays at four when one of five meta nodes is retired. Any other group has four only while a replica moves.
func TestFourVotersKeepTheirNotariesUnlessOneIsUnfit(t *testing.T) {
	voters, had := nodes(1, 2, 3, 4), nodes(4, 5, 6)
	if _, due := poolOf("abcdabcd", asItIs).betterPlain(voters, had); due {
		t.Error("they are named anew in the middle of a move")
	}
	pool := poolOf("abcdabcd", func(n *clusterpb.Node) { n.Removed = n.Id == 5 })
	if next, due := pool.betterPlain(voters, had); !due || len(next) != 3 {
		t.Errorf("one is removed, and the notaries become %v (%v)", next, due)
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
			working := len(slices.DeleteFunc(slices.Clone(voters), func(peer transport.Peer) bool { return !left(peer) }))
			return 2*working > len(voters) && working < len(voters) && !chosen.CanNote(left)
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

func TestALargeClusterHasWideSetsOfNotaries(t *testing.T) {
	for _, zones := range []string{"a", "abc", "abcd", "abcdefghij"} {
		for _, voters := range [][]transport.Peer{nodes(1, 2, 3), nodes(1, 2, 3, 4, 5)} {
			if set, _ := poolOf(strings.Repeat(zones, 20), asItIs).better(voters, nil); !set.Wide() || len(set) < len(voters)+maxWide {
				t.Errorf("in the zones %s, %d voters have the notaries %v", zones, len(voters), set)
			}
		}
	}
}

func TestALearnerCeasesToBeOneOfFewNotariesBeforeItVotes(t *testing.T) {
	for _, c := range []struct {
		zones     string
		down      uint32
		has, want []transport.Peer
	}{
		{"aaaaa", 0, nodes(4, 5), nodes(1, 2, 3, 4, 5)}, {"abcd", 3, nodes(4), nodes(1, 2, 4)},
		{"abcd", 0, nodes(4), nodes(4)}, {"abcabc", 0, nodes(4, 5, 6), nodes(4, 5, 6)},
	} {
		pool, ids := poolOf(c.zones, func(n *clusterpb.Node) { n.Down = n.Id == c.down }), consensus.PlainNotaries
		status := consensus.Status{Voters: ids(nodes(1, 2, 3)), Learners: ids(nodes(4)), Notaries: ids(c.has)}
		set, due := pool.betterFor(status)
		if status.Notaries = set; !slices.Equal(set, ids(c.want)) || due == slices.Equal(c.has, c.want) {
			t.Errorf("%s: the notaries become %v (%v), want %v", c.zones, set, due, c.want)
		}
		if _, due := pool.betterFor(status); due {
			t.Errorf("%s: %v would be named again", c.zones, set)
		}
	}
}
