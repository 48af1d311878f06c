package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// As a rule the notaries have notes of the era that a survivor has missed. Here its two machines are both lost, so only the map tells of it.
func TestAReplicaDoesNotSayThatNothingIsLostThoughItsNotariesHaveMissedTheSameEra(t *testing.T) {
	s := newSalvaging(t, "abcd", 3, withoutBackup)
	s.awaitNamings(s.nodes)
	old := s.replicasAt(s.nodes[0])[:2]
	heirs := without(s.nodes, old...)
	config := blank("gateway", "a", heirs[0].Advertise)
	config.Roles = []string{"gateway"}
	gateway := s.start(config)
	s.awaitSettled(append(slices.Clone(s.nodes), gateway))
	recoverAll := func(via *process) *client.Recovery {
		s.await("the root is recovered", func() bool {
			_, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
			return err == nil
		})
		return s.recoverWith(via, client.RecoverNamespaceOptions{Force: true})
	}
	isOld := func(address string) bool { return address == old[0].Advertise || address == old[1].Advertise }

	s.partition(func(from, to string) bool { return from != tester && isOld(from) != isOld(to) })
	recoverAll(heirs[0])
	_, err := s.client(gateway).Publish(t.Context(), "tiles", []client.Change{client.Put("b", client.Bytes(nil))}, client.PublishOptions{})
	must(t, err)
	s.lose(heirs...)
	s.heal()
	s.await("the old replicas have heard of the era", func() bool {
		return !slices.ContainsFunc(old, func(p *process) bool { return s.mapAt(p).Namespace("tiles").GetEra() == 0 })
	})
	if recovery := recoverAll(old[0]); recovery.Complete || recovery.LastVersion != 1 {
		t.Fatalf("the second recovery is %+v", recovery)
	}
}
