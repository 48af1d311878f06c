package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestNodesOnOneMachineShareNoPackAndCannotChangeTheirMachine(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	nodes := s.found("ab")
	for _, name := range []string{"d1", "d2", "d3"} {
		config := blank(name, "c", "n1:1")
		config.Machine, config.Roles = "shelf", []string{"store"}
		nodes = append(nodes, s.start(config))
	}
	s.awaitSettled(nodes)
	c := s.client(nodes[0])
	if _, err := c.CreateNamespace(ctx, "tiles", copiesOn(4)); client.Code(err) != client.Invalid {
		t.Fatalf("four copies on three machines: %v", err)
	}
	_, err := c.CreateNamespace(ctx, "tiles", copiesOn(3))
	must(t, err)
	for i := range 20 {
		file := client.Address{Namespace: "tiles", Path: fmt.Sprint(i)}
		_, err := c.Publish(ctx, "tiles", []client.Change{client.Put(file.Path, client.Bytes([]byte(file.Path)))}, client.PublishOptions{})
		must(t, err)
		stat, err := c.Stat(ctx, file)
		must(t, err)
		if on := stat.Blocks[0].Nodes; !slices.Contains(on, "n1") || !slices.Contains(on, "n2") {
			t.Fatalf("a pack lies on %v", on)
		}
	}
	moved := nodes[2].Config
	must(t, nodes[2].stop())
	moved.Machine = "another"
	s.expectEnd(s.start(moved), "cannot change")
}
