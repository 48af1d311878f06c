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

	mu sync.Mutex
	// opened, unless nil, has the paths so far. firstOpens has the number of the first open of each, in order.
	opened     map[string]bool
	firstOpens []int64
}

// beginCount forgets all opens, and holds up those beyond a number from now on.
func (g *gatedShards) beginCount(allowed int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.opened = map[string]bool{}
	g.opens.Store(0)
	g.allowed.Store(allowed)
}

func (g *gatedShards) count(path string) (opens int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	opens = g.opens.Add(1)
	if g.opened != nil && !g.opened[path] {
		g.opened[path], g.firstOpens = true, append(g.firstOpens, opens)
	}
	return opens
}

// opensToReach returns how many opens it took to get to so many shards.
func (g *gatedShards) opensToReach(t *testing.T, shards int) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.firstOpens) < shards {
		t.Fatalf("only %d of %d shards were opened", len(g.firstOpens), shards)
	}
	return g.firstOpens[shards-1]
}

type gatedShardsFS struct {
	vfs.FS
	*gatedShards
}

func (f gatedShardsFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(path, "/store/large/") {
		opens := f.count(path)
		if opens > f.allowed.Load() {
			<-f.open
		}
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
	gate.beginCount(2 * (files - 20))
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
	// Only the new leader gets to the last shards. What follows is not counted: if the commit's turn is late, or the leader
	// changes once more, the second question rightly has everything read again.
	opens := gate.opensToReach(t, files)
	if opens > 2*files+files/2 {
		t.Errorf("it took %d opens to get to the last of %d shards", opens, files)
	}
}
