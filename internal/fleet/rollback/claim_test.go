package rollback

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// claims is a map, and processes of one node that go by it.
type claims struct {
	rig
	groups uint64
}

func newClaims() *claims {
	c := &claims{rig: rig{maps: cluster.NewCache()}, groups: cluster.RootGroup}
	c.maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Nodes: []*clusterpb.Node{{Id: subject, Incarnation: 1, Epoch: 1}}})
	return c
}

func (c *claims) process(newborn bool) *Witness {
	return &Witness{Config: Config{Maps: c.maps}, self: voter(subject).Peer(), host: &consensus.Host{}, claim: claim{unmade: !newborn}}
}

func (c *claims) report(w *Witness) {
	w.noteClaim(c.maps.Map().Node(subject).Crashes)
	c.change(subject, func(node *clusterpb.Node) { node.Crashes++ })
	w.reviewClaim()
}

func (c *claims) create() (group uint64) {
	epoch := c.maps.Map().Epoch() + 1
	c.groups++
	set := &clusterpb.ReplicaSet{Replicas: []*clusterpb.Replica{{Id: uint64(voter(subject)), ListedEpoch: epoch}}}
	c.maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: epoch, Namespaces: []*clusterpb.Namespace{{Id: c.groups, Name: fmt.Sprint("ns", epoch), Epoch: epoch, ReplicaSet: set}}})
	return c.groups
}

func TestOnlyTheProcessThatHadLastClaimedItsNodeFoundsAReplicaWithoutRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClaims()
		original, copied := c.process(true), c.process(false)
		expect := func(group uint64, founder *Witness) {
			t.Helper()
			for _, w := range []*Witness{original, copied} {
				if doubts := w.MayHaveHad(group, voter(subject)); doubts == (w == founder) {
					t.Errorf("of group %d, the process (original: %v) doubts: %v", group, w == original, doubts)
				}
			}
		}
		first := c.create()
		expect(first, original)
		c.report(copied)
		second := c.create()
		expect(first, nil)
		expect(second, copied)
		c.report(copied) // Its store has lost a file.
		expect(second, copied)
		if !original.reviewClaim() || copied.reviewClaim() {
			t.Fatal("just the one that was overtaken should claim again")
		}
		c.report(original)
		expect(second, nil)
		expect(c.create(), original)
		soon := copied.reviewClaim()
		if time.Sleep(2 * claimAgainAfter); soon || !copied.reviewClaim() {
			t.Fatal("the other should claim again, but not at once")
		}
	})
}

func TestAFirstRunDoubtsNewReplicasOnceAnotherProcessHasReportedAStart(t *testing.T) {
	r := newRig(t, 4)
	r.change(subject, func(node *clusterpb.Node) { node.Crashes++ })
	if !r.lives[subject].MayHaveHad(99, voter(subject)) {
		t.Fatal("it would found a replica that a copy of its disk may have founded")
	}
}
