package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// As a rule the notaries have notes of the era that a survivor has missed. Here that has one old machine and a new one, and both are lost, so only the map tells of it.
func TestAReplicaDoesNotSayThatNothingIsLostThoughItsNotariesHaveMissedTheSameEra(t *testing.T) {
	s := newSalvaging(t, "abcd", 3, withoutBackup)
	s.awaitNamings(s.nodes)
	heir := s.replicasAt(s.nodes[0])[0]
	old := without(s.nodes, heir)
	config := blank("gateway", "a", heir.Advertise)
	config.Roles = []string{"gateway"}
	gateway := s.start(config)
	s.awaitSettled(append(slices.Clone(s.nodes), gateway))
	recoverRoot := func(via *process) {
		s.await("the root is recovered", func() bool {
			_, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
			return err == nil
		})
	}
	isOld := func(address string) bool {
		return slices.ContainsFunc(old, func(p *process) bool { return p.Advertise == address })
	}

	s.partition(func(from, to string) bool { return from != tester && isOld(from) != isOld(to) })
	recoverRoot(heir)
	config = blank("newcomer", "e", heir.Advertise)
	config.NoBackup = true
	newcomer := s.start(config)
	s.await("the newcomer has joined", func() bool { return s.mapAt(heir).NodeNamed(newcomer.Name) != nil })
	s.recoverWith(heir, client.RecoverNamespaceOptions{Force: true})
	_, err := s.client(gateway).Publish(t.Context(), "tiles", []client.Change{client.Put("b", client.Bytes(nil))}, client.PublishOptions{})
	must(t, err)
	s.lose(heir, newcomer)
	s.heal()
	s.await("the old machines have heard of the era", func() bool {
		return !slices.ContainsFunc(old, func(p *process) bool { return s.mapAt(p).Namespace("tiles").GetEra() == 0 })
	})
	recoverRoot(old[0])
	if recovery := s.recoverWith(old[0], client.RecoverNamespaceOptions{Force: true}); recovery.Complete || recovery.LastVersion != 1 {
		t.Fatalf("the second recovery is %+v", recovery)
	}
}
