package node_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestTheRepeatOfAFinishedRecoveryTellsOfItsLoss(t *testing.T) {
	s, _ := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.cite(via, "paper")
	s.strike(via, replicas...)
	if s.recoverWith(via, client.RecoverNamespaceOptions{Force: true}).Complete {
		t.Fatal("a recovery from the backup says that it has lost nothing")
	}
	_, err := s.client(via).RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{})
	s.expectConflict(err, "may have lost")
}
