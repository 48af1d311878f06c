package node_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// gatedShards counts the opens of large shards, on all stores together, and holds up those beyond a number.
type gatedShards struct {
	opens, allowed atomic.Int64
	open           chan struct{}
}

type gatedShardsFS struct {
	vfs.FS
	*gatedShards
}

func (f gatedShardsFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(path, "/store/large/") && f.opens.Add(1) > f.allowed.Load() {
		<-f.open
	}
	return f.FS.Open(path, options...)
}

func TestALargeMoveShowsItsReadingAndGoesOnUnderANewLeader(t *testing.T) {
	const files, copies = 260, 1
	s, gate := newSite(t), &gatedShards{open: make(chan struct{})}
	gate.allowed.Store(1 << 40)
	letGo := sync.OnceFunc(func() { close(gate.open) })
	defer letGo()
	s.adjustFounded = func(config *node.Config) { config.Roles = []string{"gateway", "meta"} }
	nodes := s.found("abc")
	config := blank("store", "d", "n1:1")
	config.Roles, config.FS = []string{"store"}, gatedShardsFS{config.FS, gate}
	s.awaitSettled(append(slices.Clone(nodes), s.start(config)))
	c := s.client(nodes[0])
	_, err := c.CreateNamespace(t.Context(), "tiles", copiesOn(copies))
	must(t, err)
	for file := range files {
		data := make([]byte, 260<<10)
		_, _ = rand.Read(data) // It never fails.
		must(t, s.change(c, client.Put(fmt.Sprint("old/", file), client.Bytes(data))))
	}
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	leader := slices.IndexFunc(nodes, func(p *process) bool { return p.Name == ns.Leader })
	c = s.client(nodes[(leader+1)%len(nodes)])

	// To read a shard opens it twice: for its front, and for the rest.
	gate.opens.Store(0)
	gate.allowed.Store(2 * (files - 20))
	moved := make(chan error, 1)
	go func() { moved <- s.change(c, client.Move("old/", "new/").Recursive()) }()
	s.await("the status shows the reading, which is nearly done", func() bool {
		status, err := c.Status(t.Context())
		_, shown := status.ReadForCommits["tiles"]
		return err == nil && shown && gate.opens.Load() > gate.allowed.Load()
	})
	must(t, nodes[leader].stop())
	letGo()
	must(t, <-moved)
	// The last question opens each shard once more, and reads the first 128.
	if opens := gate.opens.Load(); opens > 2*files+files+128+files/2 {
		t.Errorf("%d shards were opened %d times", files, opens)
	}
}
