package consensus

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func wideSet(zones string, oldDisks int) Notaries {
	var peers []transport.Peer
	for i := range zones {
		peers = append(peers, id(i+1).Peer())
	}
	return WideNotaries(peers, oldDisks, func(peer transport.Peer) string { return fmt.Sprint(zones[peer.Node-1]) })
}

// Node 1 restarts on an old disk. Any of the others may be old too, as far as the set bears that.
func TestARestartHearsOfEveryNoteThatCounts(t *testing.T) {
	among := func(nodes uint) func(transport.Peer) bool {
		return func(peer transport.Peer) bool { return nodes>>(peer.Node-1)&1 == 1 }
	}
	for _, set := range []Notaries{
		wideSet("abcdabcdabcd", 1), wideSet("abcabcabcabc", 2), wideSet("abcdefghi", 1), PlainNotaries(peersOf([]int{1, 2, 3, 4})),
		strictSet("abcab", Silence{}), strictSet("abcabcabc", Silence{Nodes: 2}), strictSet("abcabcabcab", Silence{Nodes: 3, Zone: true}), strictSet("abcdabcdabc", WidestSilence()),
	} {
		for answering := range uint(1) << len(set) {
			if !set.CanAnswer(id(1).Peer(), among(answering)) {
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

func TestTwoVotersAndAnyThreeNotariesOfAWideSetCommitAndAnOldDiskThenWaits(t *testing.T) {
	const zones = "abcdefghi"
	s := newStage(t, len(zones), Config{}, 1, 2, 3)
	offices := map[int]*office{}
	for n := 1; n <= len(zones); n++ {
		offices[n] = s.openOffice(n)
	}
	s.eventually("the notaries are named", func() bool { return s.host(s.leader(1)).NameNotaries(t.Context(), 1, wideSet(zones, 1)) == nil })
	s.commit(1, 1, 0)
	s.verify(1, 1, 2, 3)
	s.stop(3)
	image := s.image(2)
	for n := range 3 {
		offices[4+n].hold(1, 2)
	}
	s.commit(1, 3, 0)
	for n := range 3 {
		offices[4+n].hold()
		offices[7+n].hold(1, 2)
	}
	s.commit(1, 3, 0)
	for n := range 3 {
		offices[7+n].hold()
	}
	s.stop(1)
	s.stop(4)
	s.stop(5)
	s.rollBack(2, image, true)
	s.restart(3, true)
	s.openOffice(3)
	offices[6].awaitAsked(2)
	s.staysInRecovery(2)
	s.restart(1, true)
	s.openOffice(1)
	s.verify(1, 1, 2, 3)
}
