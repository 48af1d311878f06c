package node_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestReplicasOnADiskWhoseSyncFailedMoveElsewhereAndNothingIsSetAside(t *testing.T) {
	s := newSite(t)
	var nodes []*process
	for i, zone := range "abca" {
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1")
		config.FS = disktest.New()
		nodes = append(nodes, s.start(config))
		s.await("the node listens", func() bool { return s.greet(nodes[i], "") != nil })
	}
	c := s.client(nodes[0])
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	_, err := c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	must(t, err)
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)

	failing := nodes[slices.IndexFunc(nodes, func(p *process) bool { return p.Name == ns.Leader })]
	failing.FS.(*disktest.FS).SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.Contains(path, "/meta/") {
			return syscall.EIO
		}
		return nil
	})
	s.await("the namespace has three replicas on the other nodes", func() bool {
		_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("empty", client.Bytes(nil))}, client.PublishOptions{})
		ns, _ := c.GetNamespace(t.Context(), "tiles")
		return err == nil && len(ns.Replicas) == 3 && !slices.Contains(ns.Replicas, failing.Name)
	})
	s.await("the status names the disk", func() bool {
		status, _ := c.Status(t.Context())
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return p.Code == "META_DISK_FAILED" && strings.Contains(p.Message, failing.Name)
		})
	})
	names, err := failing.FS.List("/node/meta")
	if slices.Sort(names); err != nil || !slices.Equal(names, []string{"log", "tables"}) {
		t.Fatal(names, err)
	}
}
