package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestAnEarlierIncarnationsFolderIsNotDeletedOnTheMapsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, maps, self := &node{}, cluster.NewCache(), transport.Peer{Node: 1, Incarnation: 2}
		n.FS, n.Dir = vfs.NewMem(), "data"
		folder := n.FS.PathJoin(n.Dir, formerMeta+"1")
		if err := n.FS.MkdirAll(folder, 0o700); err != nil {
			t.Fatal(err)
		}
		maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Nodes: []*clusterpb.Node{{Id: self.Node, Incarnation: self.Incarnation}}})
		if listsFormer(maps.Map(), self) {
			t.Fatal("the map itself keeps the folder")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		n.discardFormer(ctx, route.NewClient(nil, maps), maps, self)
		if _, err := n.FS.Stat(folder); err != nil {
			t.Errorf("no replica of the root was heard, and the folder is gone: %v", err)
		}
	})
}
