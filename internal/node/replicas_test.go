package node_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestANamespaceMadeOnOneNodeGrowsToThreeReplicasAndOutlivesItsFounder(t *testing.T) {
	s := newSite(t)
	nodes := s.found("a")
	_, err := s.client(nodes[0]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	_, err = s.client(nodes[0]).Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)
	nodes = append(nodes, s.start(blank("n2", "b", "n1:1")), s.start(blank("n3", "c", "n1:1")))
	s.await("the namespace has three voters", func() bool { return len(s.mapAt(nodes[1]).Namespace("tiles").GetReplicas()) == 3 })
	must(t, nodes[0].stop())
	ns, err := s.client(nodes[1]).GetNamespace(t.Context(), "tiles")
	if err != nil || ns.Head != 1 {
		t.Fatalf("got %+v, %v", ns, err)
	}
}
