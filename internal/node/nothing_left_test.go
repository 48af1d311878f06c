package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

func namesOfAll(nodes []*process) (names []string) {
	for _, p := range nodes {
		names = append(names, p.Name)
	}
	return names
}

func (s salvaging) removeByForce(via *process, nodes ...*process) {
	s.await("the nodes are removed", func() bool {
		_, err := s.client(via).RemoveNodes(s.t.Context(), namesOfAll(nodes), client.RemoveOptions{Force: true})
		return err == nil
	})
}

func TestANamespaceWithNoReplicaIsNotDeletedWhileAStoreMayHaveItsBackup(t *testing.T) {
	s, stores := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.cite(via, "paper")
	s.strike(via, slices.Concat(replicas, stores)...)
	s.removeByForce(via, replicas...)
	s.expectConflict(s.client(via).DeleteNamespace(t.Context(), "tiles"), "which may have its backup")

	s.heal()
	for i, store := range stores {
		stores[i] = s.start(store.Config)
	}
	s.awaitSettled(slices.Concat(without(s.nodes[:6], replicas...), stores))
	s.expectConflict(s.client(via).DeleteNamespace(t.Context(), "tiles"), "varve ns recover tiles")
	s.recoverAt(via)
	s.expectSnapshots(via, "paper")
}

func TestAClusterThatHasLostEveryMetaNodeIsRecoveredOnAStore(t *testing.T) {
	s := newSalvaging(t, "abcdef", 3, func(s *site) {
		s.adjustFounded = func(c *node.Config) {
			if c.Roles = []string{"gateway", "meta"}; c.Zone >= "d" {
				c.Roles = []string{"gateway", "store"}
			}
		}
	})
	store := s.nodes[5]
	s.cite(store, "paper")
	promoted := store.Config
	promoted.Roles = []string{"gateway", "store", "meta"}
	s.lose(store)
	s.expectEnd(s.start(promoted), "cannot change while the root answers")

	s.lose(s.nodes[:3]...)
	_, err := s.client(s.nodes[3]).RecoverRoot(t.Context(), client.RecoverRootOptions{})
	s.expectConflict(err, "meta added to its --roles")
	store = s.start(promoted)
	s.await("the store is back", func() bool { return s.mapAt(store).Epoch() > 0 })
	_, err = s.client(store).RecoverRoot(t.Context(), client.RecoverRootOptions{})
	s.expectConflict(err, "may only be cut off")
	_, err = s.client(store).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	must(t, err)
	left := []*process{s.nodes[3], s.nodes[4], store, s.start(blank("n7", "a", store.Advertise)), s.start(blank("n8", "b", store.Advertise))}
	s.awaitSettled(left)
	s.recoverWith(store, client.RecoverNamespaceOptions{Force: true})
	s.expectSnapshots(store, "paper")

	s.lose(store)
	promoted.Roles = nil // The directory knows them by now.
	left[2] = s.start(promoted)
	s.awaitSettled(left)
	s.expectFile(s.client(left[2]))
}
