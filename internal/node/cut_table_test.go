package node_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// cutFS can cut short all the tables of the meta role, until their folder is set aside.
type cutFS struct {
	vfs.FS
	cut, setAside atomic.Bool
	// open counts the tables that are open, and leftOpen those that were when the folder was set aside.
	open, leftOpen atomic.Int64
}

func (c *cutFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	if err != nil || !strings.HasPrefix(name, "/node/meta/tables/") || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	c.open.Add(1)
	return cutFile{f, c}, nil
}

func (c *cutFS) Rename(from, to string) error {
	if from == "/node/meta/tables" {
		c.cut.Store(false)
		c.leftOpen.Store(c.open.Load())
		c.setAside.Store(true)
	}
	return c.FS.Rename(from, to)
}

type cutFile struct {
	vfs.File
	fs *cutFS
}

func (f cutFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.cut.Load() {
		return 0, io.EOF
	}
	return f.File.ReadAt(p, offset)
}

func (f cutFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func TestATableThatIsCutUnderALargeEntryIsClosedAndSetAside(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	nodes := s.found("abc")
	c := s.client(nodes[0])
	s.publishCopies(c, 0)
	var puts, deletes []client.Change
	for i := range 400 {
		path := fmt.Sprint(i, strings.Repeat("x", 100))
		puts, deletes = append(puts, client.Put(path, client.Bytes(nil))), append(deletes, client.Delete(path).MissingOK())
	}
	_, err := c.Publish(ctx, "tiles", puts, client.PublishOptions{})
	must(t, err)

	// A stop puts the rows of both groups in one table, and the next start has none of it in its cache.
	victim := s.leaderOfTiles(c, nodes)
	others := without(nodes, victim)
	c = s.client(others[0])
	s.await("the leader has applied the files", func() bool {
		_, err := c.Stat(ctx, client.Address{Namespace: "tiles", Path: "0" + strings.Repeat("x", 100)})
		return err == nil
	})
	must(t, victim.stop())
	disk := &cutFS{FS: victim.FS}
	config := victim.Config
	config.FS = disk
	victim = s.start(config)
	s.awaitSettled(append(others, victim))
	s.await("its replicas run", func() bool {
		verdict, err := c.OkToStop(ctx, others[1].Name)
		return err == nil && !strings.Contains(fmt.Sprint(verdict.Reasons), "group")
	})
	disk.cut.Store(true)
	_, err = c.Commit(ctx, "tiles", deletes, client.PublishOptions{})
	must(t, err)

	s.await("the tables are set aside", disk.setAside.Load)
	if n := disk.leftOpen.Load(); n != 0 {
		t.Errorf("Pebble was not closed: it still had %d tables open", n)
	}
	s.await("the node has sound replicas again", func() bool {
		select {
		case <-victim.ended:
			t.Fatalf("the node has ended: %v", victim.err)
		default:
		}
		// What was set aside is deleted once its groups are whole.
		names, err := disk.List("/node/meta")
		return err == nil && !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged-") })
	})
}
