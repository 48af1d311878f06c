package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// With two fenced nodes back on old images, three replicas would have enough holders among eight machines, and not among ten.
func TestReplicasThatRunOnBehindACutAcknowledgeNothingAfterAnUnforcedRecovery(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abcdefgh", "abcdefghij"} {
		t.Run(zones, func(t *testing.T) {
			s := newSalvaging(t, zones, 3)
			old := s.replicasAt(s.nodes[0])
			via := without(s.nodes, old...)[0]
			s.cite(via, "paper")
			isOld := func(address string) bool {
				return slices.ContainsFunc(old, func(p *process) bool { return p.Advertise == address })
			}
			s.partition(func(from, to string) bool { return from != tester && isOld(from) != isOld(to) })
			if _, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true}); client.Code(err) != client.Conflict {
				must(t, err)
			}
			var refusal error
			s.await("the recovery is made, or refused for the cut", func() bool {
				_, refusal = s.client(via).RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{})
				return refusal == nil || strings.Contains(refusal.Error(), "may only be cut off")
			})
			if (refusal != nil) != (len(zones) == 8) {
				t.Fatalf("the recovery gave %v", refusal)
			}
			if refusal != nil {
				s.recoverWith(via, client.RecoverNamespaceOptions{Force: true})
			}

			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			outcome, err := s.client(old[0]).Publish(ctx, "tiles", []client.Change{client.Put("b", client.Bytes(nil))}, client.PublishOptions{})
			if err == nil && outcome.Version == 2 {
				t.Error("the old replicas acknowledge a commit in the era that has ended")
			}
		})
	}
}

// Three of the root's five voters are enough holders among seven machines. Among ten they are not, even beside two on old images.
func TestARootThatRunsOnBehindACutAcknowledgesNothingAfterAnUnforcedRecovery(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abcdefg", "abcdefghij"} {
		t.Run(zones, func(t *testing.T) {
			s := newSalvaging(t, zones, 3)
			voters, others := s.byRoot(s.nodes)
			s.awaitRootNotaries(voters[0], others)
			isOld := func(address string) bool {
				return slices.ContainsFunc(voters[:3], func(p *process) bool { return p.Advertise == address })
			}
			s.partition(func(from, to string) bool { return from != tester && isOld(from) != isOld(to) })
			var refusal error
			s.await("the root is out of reach", func() bool {
				_, refusal = s.client(others[0]).RecoverRoot(t.Context(), client.RecoverRootOptions{})
				return refusal == nil || !strings.Contains(refusal.Error(), "needs no recovery")
			})
			if len(zones) == 7 {
				s.expectConflict(refusal, "may only be cut off")
				return
			}
			must(t, refusal)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := s.client(voters[0]).CreateNamespace(ctx, "late", copiesOn(2))
			if err == nil || s.mapAt(voters[0]).Namespace("late") != nil {
				t.Errorf("the old root has made a namespace in the era that has ended: %v", err)
			}
		})
	}
}

// The image's --join names only n2, whose disk is new.
func TestAnImageOfALoneNodeDoesNotGrowIntoASecondCluster(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	image := o.outgrow()
	o.end(true, "n2")
	o.cutOff("n3")
	o.run(image)
	for name, zone := range map[string]string{"n2": "b", "n4": "c"} {
		config := blank(name, zone, "n1:1")
		config.SmallCluster = 1
		o.run(config)
	}
	o.await("an empty node is told why it cannot join", func() bool {
		if o.mapAt(o.nodes["n1"]).NodeNamed("n4") != nil {
			t.Fatal("the image has admitted a node")
		}
		_, body := o.request("GET", o.nodes["n4"], "/readyz")
		return strings.Contains(body, "an empty disk that it has not seen before")
	})
	o.wantRefusedAsLone("n1")
}
