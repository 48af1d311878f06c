package upgrade

import (
	"fmt"
	"testing"
)

func oneCopy() object { return object{"copies": scheme(1, 0), "stripe": scheme(1, 0)} }

// `varve dev` sets --single-voter for them.
func TestAClusterOfOneOrTwoNodesOpensWholeAsASingleVoter(t *testing.T) {
	t.Parallel()
	for nodes := 1; nodes <= 2; nodes++ {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			s := start(t, lastRelease, nodes)
			k := s.stock("tiles", oneCopy())
			s.expiring("scratch")
			s.noteDirectory()
			s.crashInto(thisBuild)
			s.wantWhole(k)
		})
	}
}
