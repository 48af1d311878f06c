package node_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

// newOutageOfTwoOldVoters also returns the first voter's disk from before it went back.
func newOutageOfTwoOldVoters(t *testing.T) (o *outage, newer node.Config) {
	o = newOutage(t, "abcab")
	o.awaitNotaries("n1", o.nonVoters())
	laggard := o.stopSeen(o.voters[2])
	o.commit(o.voters[0])
	images := []node.Config{o.image(o.voters[0]), o.image(o.voters[1])}
	o.commit(o.voters[0])
	newer = o.end(true, o.voters[:2]...)[0]
	for _, image := range images {
		must(t, image.FS.Remove("/node/ledger")) // Now no watcher can tell that it is old.
	}
	o.run(append(images, laggard)...)

	c := o.client(o.nodes[o.nonVoters()[0]])
	o.await("status says why the namespace waits, with every node up", func() bool {
		status, _ := c.Status(t.Context())
		return status.RootLeader != "" && status.NodesUp == 5 && o.hasProblem(c, "GROUP_WAITING", "`varve root recover`: tiles")
	})
	return o, newer
}

func TestTheNewerDiskOfOneOfTwoOldVotersIsNotSetAsideThoughItSeemsOld(t *testing.T) {
	o, newer := newOutageOfTwoOldVoters(t)
	o.stopSeen(newer.Name)
	must(t, membership.SaveRecord(newer.FS, newer.Dir, "ledger", &witnesspb.Ledger{Behind: "an image has counted further"}))
	o.run(newer)
	o.commit(o.voters[2])
	if o.mapAt(o.nodes[o.voters[2]]).NodeNamed(newer.Name).GetIncarnation() > 1 {
		t.Fatal("the only disk with the last commit has been replaced")
	}
}

// restartSeemingOld returns once the node has been refused as a new incarnation, or has nobody to ask.
func (s salvaging) restartSeemingOld(p *process, refusal string) *process {
	must(s.t, membership.SaveRecord(p.FS, p.Dir, "ledger", &witnesspb.Ledger{Behind: "an image has counted further"}))
	p = s.start(p.Config)
	s.await("it waits", func() bool {
		_, said, _ := s.tryRequest("GET", p, "/readyz")
		return strings.Contains(said, refusal)
	})
	return p
}

func TestAForcedRecoveryOfTheRootGoesOnFromALastDiskThatSeemsOld(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	s.lose(s.nodes...)
	c := s.client(s.restartSeemingOld(s.nodes[0], "not part of a cluster"))
	s.await("the root is recovered", func() bool {
		_, err := c.RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
		return err == nil
	})
}

func TestAForcedRecoveryOfANamespaceGoesOnFromALastReplicaThatSeemsOld(t *testing.T) {
	s := newSalvaging(t, "abcdefghijkl", 3, withoutBackup)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.lose(replicas...)
	if _, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true}); client.Code(err) != client.Conflict {
		must(t, err)
	}
	s.restartSeemingOld(replicas[0], "cannot join")
	s.recoverWith(via, client.RecoverNamespaceOptions{Force: true})
}

func TestANamespaceWithTwoOldVotersSaysWhyItWaitsAndIsRecoveredWithNoVersionGivenTwice(t *testing.T) {
	o, _ := newOutageOfTwoOldVoters(t)
	c := o.client(o.nodes[o.nonVoters()[0]])
	o.await("it is recovered", func() bool {
		_, err := c.RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{Force: true})
		return err == nil
	})
	outcome, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("after", client.Bytes(nil))}, client.PublishOptions{})
	if err != nil || outcome.Version <= o.head {
		t.Fatalf("after version %d a commit made version %d: %v", o.head, outcome.Version, err)
	}
}

func TestARootOfThreeGoesOnThoughTwoOfItsDisksSeemOld(t *testing.T) {
	s := newSalvaging(t, "abcd", 3)
	voters, _ := s.byRoot(s.nodes)
	s.lose(voters[:2]...)
	for _, p := range voters[:2] {
		must(t, membership.SaveRecord(p.FS, p.Dir, "ledger", &witnesspb.Ledger{Behind: "an image has counted further"}))
		s.start(p.Config)
	}
	s.await("the root serves what it had", func() bool {
		_, err := s.client(voters[2]).CreateNamespace(t.Context(), "tiles", copiesOn(2))
		if err == nil {
			t.Fatal("the root has forgotten a namespace")
		}
		return client.Code(err) == client.Conflict
	})
}

func TestASingleVoterGoesOnFromItsNewestDiskThoughThatSeemsOld(t *testing.T) {
	o := newSingleVoter(t, downAfter)
	o.joinUpTo(3)
	o.awaitSettled(slices.Collect(maps.Values(o.nodes)))
	o.awaitNamings(slices.Collect(maps.Values(o.nodes)))
	o.commit("n1")
	newest := o.end(true, "n1")[0]
	must(t, membership.SaveRecord(newest.FS, newest.Dir, "ledger", &witnesspb.Ledger{Behind: "an image has counted further"}))
	o.start(newest)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := o.client(o.nodes["n2"]).GetNamespace(ctx, "tiles")
	knownbug.Expect(t, "lone-voters-newer-disk-is-refused", err != nil, "the only disk with the last commit asks to join for ever")
}
