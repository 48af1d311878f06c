package rollback

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestWhatAStrictSetBearsGoesByTheMachines(t *testing.T) {
	type silence = quorum.Silence
	for _, c := range []struct {
		zones             string
		machines, running int
		restart           silence
	}{
		{"abcd", 4, 1, silence{}}, {"abc", 5, 2, silence{}}, {"abc", 6, 3, silence{}}, {"abc", 7, 4, silence{}},
		{"abcd", 8, 4, silence{Nodes: 1}}, {"abc", 9, 4, silence{Nodes: 2}}, {"abc", 10, 4, silence{Nodes: 3}},
		{"abc", 11, 4, silence{Nodes: 3, Zone: true}}, {"abcd", 11, 4, quorum.WidestSilence()}, {"abcd", 400, 5, quorum.WidestSilence()},
		{"abc", 14, 5, silence{Nodes: 3, Zone: true}}, {"abc", 15, 6, quorum.WidestSilence()}, {"a", 20, 6, silence{Nodes: 3}},
		{"abcdaaaaaaaa", 12, 4, silence{}},
	} {
		for _, voters := range [][]transport.Peer{nodes(1, 2), nodes(1, 2, 3), nodes(1, 2, 3, 4, 5)[:min(5, c.machines)]} {
			pool := poolOf(strings.Repeat(c.zones, c.machines)[:c.machines], asItIs)
			set, _ := pool.better(voters, nil)
			if running := set.Spare(func(transport.Peer) bool { return true }); !set.Strict() || running != c.running || set.Bears() != c.restart {
				t.Errorf("%+v, %d voters: it bears %d losses, and at a restart %+v", c, len(voters), running, set.Bears())
			}
			if _, due := pool.better(voters, set); due {
				t.Errorf("%+v: %v would be named again", c, set)
			}
		}
	}
}

func TestAStrictSetHasTheMachinesThatCanHoldACommit(t *testing.T) {
	for _, c := range []struct {
		how, zones string
		adjust     func(*clusterpb.Node)
		want       []transport.Peer
	}{
		{"three machines", "abc", asItIs, nil},
		{"three machines with two nodes each", "abcabc", func(n *clusterpb.Node) { n.Machine = n.Zone }, nil},
		{"a fourth beside those", "abcabcd", func(n *clusterpb.Node) { n.Machine = n.Zone }, nodes(1, 2, 3, 7)},
		{"a voter is down", "abcab", func(n *clusterpb.Node) { n.Down = n.Id == 1 }, nodes(2, 3, 4, 5)},
		{"only three are up", "abcab", func(n *clusterpb.Node) { n.Down = n.Zone == "a" }, nodes(1, 2, 3, 4, 5)},
		{"one of seven drains", "abcabca", func(n *clusterpb.Node) { n.Draining = n.Id == 4 }, nodes(1, 2, 3, 5, 6, 7)},
		{"one of five drains", "abcab", func(n *clusterpb.Node) { n.Draining = n.Id == 4 }, nodes(1, 2, 3, 4, 5)},
	} {
		set, _ := poolOf(c.zones, c.adjust).better(nodes(1, 2, 3), nil)
		if got := convert(set, consensus.ReplicaID.Peer); !slices.Equal(got, c.want) {
			t.Errorf("%s: the set is %v, want %v", c.how, got, c.want)
		}
	}
}

func TestASetOfLevel1GivesWayToAStrictOneOrOnThreeMachinesToNone(t *testing.T) {
	for zones, wantsStrict := range map[string]bool{"abc": false, "abcd": true, "abcdabcdabcd": true} {
		set, due := poolOf(zones, asItIs).better(nodes(1, 2, 3), quorum.PlainNotaries(nodes(3)))
		if !due || set.Strict() != wantsStrict || !wantsStrict && len(set) > 0 {
			t.Errorf("%s: the set becomes %v (%v)", zones, set, due)
		}
	}
}
