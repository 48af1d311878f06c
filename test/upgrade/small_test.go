package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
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

func TestAClusterOfOneNodeGrowsOnceItIsNoSingleVoterAnyMore(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 1)
	k := s.stock("tiles", oneCopy())
	s.crashInto(thisBuild)
	s.Join("b")
	s.Join("c")
	s.AwaitMap()
	s.Stop(s.Names()...)
	for _, name := range s.Names() {
		s.RestartWith(name, "--single-voter=false")
	}
	k.wantWholeOnThreeVoters()
}

// Its folders may as well be images from before a cluster grew.
func TestAClusterOfTwoNodesWithoutThatSettingServesOnceItHasThree(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 2)
	k := s.stock("tiles", oneCopy())
	s.KillDev()
	s.launch(thisBuild, "--single-voter=false")
	harness.Eventually(t, "the node to say why it does not serve", func() error {
		status, reply, err := s.send(s.admin(), http.MethodGet, "files/tiles/contested", nil)
		if status == http.StatusOK {
			t.Fatalf("it serves %s", reply)
		} else if !strings.Contains(string(reply), "--single-voter") {
			return fmt.Errorf("it answers %s, %v", reply, err)
		}
		return nil
	})
	s.Join("c")
	k.wantWholeOnThreeVoters()
}

func (k *stock) wantWholeOnThreeVoters() {
	k.wantFacts()
	harness.Eventually(k.t, "the namespace to have three voters", func() error {
		if replicas := k.call("GetNamespace", object{"name": k.name})["replicas"].([]any); len(replicas) != 3 {
			return fmt.Errorf("it has %v", replicas)
		}
		return nil
	})
	k.finish()
	k.wantSound()
}
