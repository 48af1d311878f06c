package quorum

import (
	"math/bits"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func peersOf(count int) (peers []transport.Peer) {
	for node := range uint32(count) {
		peers = append(peers, transport.Peer{Node: node + 1, Incarnation: 1})
	}
	return peers
}

// zonesOf takes a letter for each node.
func zonesOf(zones string) func(transport.Peer) string {
	return func(peer transport.Peer) string { return zones[peer.Node-1 : peer.Node] }
}

func strictSet(zones string, bears Silence) Notaries {
	return StrictNotaries(peersOf(len(zones)), bears, zonesOf(zones))
}

func wideSet(zones string, oldDisks int) Notaries {
	return ruledNotaries(peersOf(len(zones)), oldDisks<<(oldDisksField*fieldBits), zonesOf(zones))
}

func TestAFenceHoldsOnlyIfItWouldAnswerARestartInEveryStrictSet(t *testing.T) {
	allBut1 := func(peer transport.Peer) bool { return peer.Node != 1 }
	bearsOne, bearsNone := strictSet("abcdef", Silence{Nodes: 1}), strictSet("abcd", Silence{})
	if !FenceHolds([]Notaries{bearsOne}, allBut1) {
		t.Error("a set that does without one node escapes by one")
	}
	for _, sets := range [][]Notaries{nil, {bearsOne, bearsNone}, {wideSet("abcdefghi", 1)}} {
		if FenceHolds(sets, allBut1) {
			t.Errorf("the fence holds for %v", sets)
		}
	}
}

// Node 1 restarts on an old disk. Any of the others may be old too, as far as the set bears that.
func TestARestartHearsOfEveryNoteThatCounts(t *testing.T) {
	among := func(nodes uint) func(transport.Peer) bool {
		return func(peer transport.Peer) bool { return nodes>>(peer.Node-1)&1 == 1 }
	}
	for _, set := range []Notaries{
		wideSet("abcdabcdabcd", 1), wideSet("abcabcabcabc", 2), wideSet("abcdefghi", 1), PlainNotaries(peersOf(4)),
		strictSet("abcab", Silence{}), strictSet("abcabcabc", Silence{Nodes: 2}), strictSet("abcabcabcab", Silence{Nodes: 3, Zone: true}), strictSet("abcdabcdabc", WidestSilence()),
	} {
		for answering := range uint(1) << len(set) {
			if !set.CanAnswer(peersOf(1)[0], among(answering)) {
				continue
			}
			for noting := range uint(1) << len(set) {
				if bits.OnesCount(noting&answering&^1) < max(1, set.field(oldDisksField)) && set.CanNote(among(noting)) {
					t.Fatalf("of %v, %b answer for a note that %b have", set, answering, noting)
				}
			}
		}
	}
}
