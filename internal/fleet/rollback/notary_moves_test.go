package rollback

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// layouts returns each way to put so many nodes in three zones, where three nodes outlast any zone. With fewer no choice can
// bear both that zone's loss and a silent voter (journal 123).
func layouts(count int) []string {
	all := []string{""}
	for range count {
		var longer []string
		for _, zones := range all {
			longer = append(longer, zones+"a", zones+"b", zones+"c")
		}
		all = longer
	}
	return slices.DeleteFunc(all, func(zones string) bool {
		return strings.ContainsFunc(zones, func(zone rune) bool { return count-strings.Count(zones, string(zone)) < 3 })
	})
}

// stoppedBy names a fault that the voters bear and the notaries do not, or returns "".
func stoppedBy(zones string, voters []transport.Peer, set consensus.Notaries) string {
	for _, lost := range voters {
		for _, self := range voters {
			if !set.CanAnswer(self, func(peer transport.Peer) bool { return peer != lost }) {
				return fmt.Sprintf("a restart of %d without %d", self.Node, lost.Node)
			}
		}
		left := func(peer transport.Peer) bool { return zones[peer.Node-1] != zones[lost.Node-1] }
		if 2*len(slices.DeleteFunc(slices.Clone(voters), left)) < len(voters) && !set.CanNote(left) {
			return fmt.Sprintf("the loss of zone %c", zones[lost.Node-1])
		}
	}
	return ""
}

// The replica moves from node 1 to node 4. A fault does not wait for a naming, so each step is tried before its own too.
func TestNoSilentVoterOrLostZoneStopsAGroupThatGainsAFourthVoter(t *testing.T) {
	ids := consensus.PlainNotaries
	for _, zones := range slices.Concat(layouts(5), layouts(6), layouts(7), []string{"aaaaa", "abcde"}) {
		for _, draining := range []bool{false, true} {
			pool := poolOf(zones, func(n *clusterpb.Node) { n.Draining = draining && n.Id == 1 })
			named, _ := pool.better(nodes(1, 2, 3), nil)
			for _, step := range []struct{ voters, learners []transport.Peer }{{nodes(1, 2, 3), nodes(4)}, {nodes(1, 2, 3, 4), nil}} {
				status := consensus.Status{Voters: ids(step.voters), Learners: ids(step.learners), Notaries: named}
				if set, due := pool.betterFor(status); due {
					named = set
				}
				for _, set := range []consensus.Notaries{status.Notaries, named} {
					if fault := stoppedBy(zones, step.voters, set); fault != "" {
						t.Errorf("%s, draining %v: %s stops the voters %v with the notaries %v", zones, draining, fault, step.voters, set)
					}
				}
				status.Notaries = named
				if _, due := pool.betterFor(status); due {
					t.Errorf("%s: %v would be named again", zones, named)
				}
			}
		}
	}
}

// Each of these sets was the best while other nodes were down.
func TestFourVotersGiveUpNotariesThatOneFaultWouldStopThemWith(t *testing.T) {
	const zones = "abcba"
	voters := nodes(1, 2, 3, 4)
	for _, had := range [][]transport.Peer{nodes(2, 3, 4), nodes(2, 3, 5), nodes(5), nodes(4, 5)} {
		if set, due := poolOf(zones, asItIs).better(voters, consensus.PlainNotaries(had)); !due || stoppedBy(zones, voters, set) != "" {
			t.Errorf("the notaries %v become %v (%v)", had, set, due)
		}
	}
	if set, due := poolOf("abcb", asItIs).betterPlain(voters, nodes(2, 3, 4)); due {
		t.Errorf("with no fifth node, three notaries give way to %v", set)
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
