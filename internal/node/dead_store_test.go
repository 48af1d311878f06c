package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// publishCopies makes the namespace "tiles", with a pack of three copies for each file.
func (s *site) publishCopies(c *client.Client, files int) {
	_, err := c.CreateNamespace(s.t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	must(s.t, err)
	for i := range files {
		path := fmt.Sprint(i)
		_, err := c.Publish(s.t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes([]byte(path)))}, client.PublishOptions{})
		must(s.t, err)
	}
}

func (s *site) hasProblem(c *client.Client, code, culprit string) bool {
	status, _ := c.Status(s.t.Context())
	return slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == code && strings.Contains(p.Message, culprit) })
}

func TestAStoreWhoseVolumeGoesIsRepairedAroundAndItsNodeKeepsItsReplicas(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	nodes := s.found("abc")
	c := s.client(nodes[0])
	s.publishCopies(c, 5)
	dying := nodes[2]
	must(t, dying.FS.Rename("/node/store", "/node/unmounted"))
	s.await("the status names the disk", func() bool { return s.hasProblem(c, "STORE_DISK_FAILED", dying.Name) })
	if !s.hasProblem(c, "PACKS_DEGRADED", "tiles") {
		t.Error("its shards count as present")
	}
	verdict, err := c.OkToStop(ctx, "n1", "n2")
	if must(t, err); !strings.Contains(fmt.Sprint(verdict.Reasons), "would become unreadable") {
		t.Errorf("stopping the other two gets %v", verdict.Reasons)
	}

	if s.hasProblem(c, "GROUP_DEGRADED", "") {
		t.Error("a group is short of a replica")
	}

	spare := blank("n4", "c", "n1:1")
	spare.Roles = []string{"store"}
	s.start(spare)
	for i := range 5 {
		s.await("the copy is rebuilt", func() bool {
			stat, err := c.Stat(ctx, client.Address{Namespace: "tiles", Path: fmt.Sprint(i)})
			return err == nil && slices.Contains(stat.Blocks[0].Nodes, "n4") && !slices.Contains(stat.Blocks[0].Nodes, dying.Name)
		})
	}
	ns, err := c.GetNamespace(ctx, "tiles")
	if must(t, err); !slices.Contains(ns.Replicas, dying.Name) {
		t.Errorf("the node has lost a replica; the namespace's are %v", ns.Replicas)
	}
	s.await("the groups have named the fourth machine a notary, and lack no replica", func() bool { return !s.hasProblem(c, "GROUP_DEGRADED", "") })

	_ = dying.stop() // Its store cannot close well.
	must(t, dying.FS.Rename("/node/unmounted", "/node/store"))
	s.start(dying.Config)
	s.await("the store is back", func() bool { return !s.mapAt(nodes[0]).NodeNamed(dying.Name).GetStoreDead() })
	if node := s.mapAt(nodes[0]).NodeNamed(dying.Name); node.Incarnation != 1 || node.Crashes == 0 {
		t.Errorf("want the same disk, with its shards checked: %v", node)
	}
}
