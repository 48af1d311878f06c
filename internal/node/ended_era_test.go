package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/internal/storage/store"
)

func TestAfterARecoveryStoresRefuseOldLeasesAndGatewaysTakeNewOnes(t *testing.T) {
	s := newSalvaging(t, "abcdefg", 3, func(s *site) { s.adjustFounded = func(c *node.Config) { c.LeaseLife = time.Hour } })
	replicas := s.replicasAt(s.nodes[0])
	via := door{site: s.site, node: without(s.nodes, replicas...)[0]}
	writeOnce := func() {
		if got := via.ask("PUT /v1/files/tiles/b", time.Now().String()); got.status != http.StatusOK {
			t.Fatalf("a write gives %s", got.body)
		}
	}
	writeOnce()
	s.cite(via.node, "paper")
	s.strike(via.node, replicas...)
	s.recoverAt(via.node)
	writeOnce()

	m := s.mapAt(via.node)
	oldGateway := transport.New(transport.Config{
		ClusterID: s.id, Self: transport.Peer{Node: 9, Incarnation: 1}, Dial: s.dialler(tester),
		Address: func(node uint32) (string, bool) { return m.Node(node).GetAddress(), true },
	})
	defer oldGateway.Close()
	ns, outcome := m.Namespace("tiles"), make(chan error, 1)
	for _, member := range m.Members() {
		for _, size := range []int{1, store.SmallBytes + 1} {
			if member.Down {
				continue
			}
			name := block.ShardName{Namespace: ns.Id, Lease: era.Start(ns.Era) - 1, Writer: uint64(size)}
			store.NewClient(oldGateway).Start(t.Context(), cluster.Peer(member), name, make([]byte, size), time.Minute, func(err error) { outcome <- err })
			if err := <-outcome; err == nil || !strings.Contains(err.Error(), "has been recovered") {
				t.Errorf("%s answers %d bytes under a lease of the old era with %v", member.Name, size, err)
			}
		}
	}
}
