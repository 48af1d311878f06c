package ordeal

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	mostRawPerByte = 1.6

	smallCommits, smallWriters = 4000, 8
	// One commit in so many has its first file watched.
	watchedEvery = 16
	watchers     = 4
)

// There are two lots of small files. The test's own stop arriving while the load goes on, and are watched throughout.
// The workload's stop when it ends, and then the files of all the stores are measured.
func TestSmallFilesShrinkToStripesAndAreNeverLessProtectedOnTheWay(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	c, peer := cluster.Client(), cluster.Peer()
	load := startLoad(t, cluster, 25*time.Second)
	ns, err := c.CreateNamespace(t.Context(), "small", client.CreateOptions{})
	must(t, err)
	peer.Namespace(ns.ID)

	w := startWatch(t, cluster, peer, ns.ID)
	files, size := putSmallFiles(t, c, w)
	stopped := time.Now()
	await(t, "the shards of the small files to shrink", func() error {
		raw, err := peer.ShardBytes(t.Context(), ns.ID)
		return unless(err == nil && float64(raw) <= mostRawPerByte*float64(size), "%d bytes have %d of shards (%v)", size, raw, err)
	})
	t.Logf("%d bytes in %d files were within bounds %v after the last came", size, len(files), since(stopped))

	load.finish()
	stopped = time.Now()
	await(t, "the stores' files to shrink", func() error {
		stored, raw, err := storedBytes(t, c)
		onDisk := allocatedBytes(cluster, "store/segments", "store/large")
		figures := fmt.Sprintf("%d bytes of blocks have %.3f times that in shards, %.3f in the stores' files, and %.3f with their indexes",
			stored, float64(raw)/float64(stored), float64(onDisk)/float64(stored), float64(allocatedBytes(cluster, "store"))/float64(stored))
		if err != nil || float64(onDisk) > mostRawPerByte*float64(stored) || onDisk < raw {
			return fmt.Errorf("%s (%v)", figures, err)
		}
		t.Logf("%v after the load, %s", since(stopped), figures)
		return nil
	})
	w.finish()
	must(t, files.each(func(file client.Address, want []byte) error { return reads(t.Context(), c, file, want) }))
	awaitHealed(t, cluster)
}

// putSmallFiles commits one to three files at a time, of 1 to 16 KiB. A commit that is to be watched goes alone,
// since in a large batch it would be a stripe from the start.
func putSmallFiles(t *testing.T, c *client.Client, w *watch) (files history, size int) {
	files = history{}
	var commits errgroup.Group
	var turns sync.RWMutex
	commits.SetLimit(smallWriters)
	for i := range smallCommits {
		var changes []client.Change
		for j := range 1 + i%3 {
			path, data := fmt.Sprint(i, "/", j), randomBytes(1024+(i*7919+j*104_729)%(15<<10))
			changes = append(changes, client.Put(path, client.Bytes(data)))
			files[client.Address{Namespace: "small", Path: path}], size = data, size+len(data)
		}
		commits.Go(func() error {
			turn := turns.RLocker()
			if i%watchedEvery == 0 {
				turn = &turns
			}
			turn.Lock()
			defer turn.Unlock()
			_, err := c.Publish(t.Context(), "small", changes, client.PublishOptions{})
			if err == nil && i%watchedEvery == 0 {
				w.add(changes[0].Path())
			}
			return err
		})
	}
	must(t, commits.Wait())
	return files, size
}

func storedBytes(t *testing.T, c *client.Client) (stored, raw int64, err error) {
	var storedSum, rawSum atomic.Int64
	err = eachNamespace(t, c, func(name string) error {
		ns, err := c.GetNamespace(t.Context(), name)
		storedSum.Add(int64(ns.StoredBytes))
		rawSum.Add(int64(ns.RawBytes))
		return err
	})
	return storedSum.Load(), rawSum.Load(), err
}

// allocatedBytes returns the disk blocks of the files in some folders of every node.
func allocatedBytes(cluster *harness.Cluster, folders ...string) (sum int64) {
	for _, node := range cluster.Nodes() {
		for _, folder := range folders {
			// A file that goes meanwhile takes no space.
			_ = filepath.WalkDir(filepath.Join(node.Dir, folder), func(path string, entry fs.DirEntry, err error) error {
				var stat syscall.Stat_t
				if err == nil && !entry.IsDir() && syscall.Stat(path, &stat) == nil {
					sum += stat.Blocks * 512
				}
				return nil
			})
		}
	}
	return sum
}

// watch looks at some files over and over, without a pause. Each must have every shard that its row names on a disk,
// spread as promised, and must survive no fewer losses than when it was last seen.
type watch struct {
	t         *testing.T
	peer      *harness.Peer
	namespace uint64
	zones     map[string]string
	stop      context.CancelFunc
	running   sync.WaitGroup
	looks     atomic.Int64

	mu    sync.Mutex
	files []*watched
}

type watched struct {
	path string
	// first and last are the losses that it was seen to survive. Only its own watcher touches them.
	first, last uint32
}

func startWatch(t *testing.T, cluster *harness.Cluster, peer *harness.Peer, namespace uint64) *watch {
	ctx, stop := context.WithCancel(t.Context())
	w := &watch{t: t, peer: peer, namespace: namespace, zones: runningZones(t, cluster), stop: stop}
	t.Cleanup(w.running.Wait)
	for watcher := range watchers {
		w.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				w.mu.Lock()
				files := w.files
				w.mu.Unlock()
				for i := watcher; i < len(files); i += watchers {
					if err := w.look(ctx, files[i]); err != nil {
						t.Errorf("%s: %v", files[i].path, err)
						return
					}
				}
			}
		})
	}
	return w
}

func (w *watch) add(path string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.files = append(w.files, &watched{path: path})
}

// look returns only breaches. A question that gets no answer is a look less.
func (w *watch) look(ctx context.Context, file *watched) error {
	pack := w.packOf(ctx, file.path)
	if pack == nil {
		return nil
	}
	var nodes []string
	for _, shard := range pack.Shards {
		name := w.peer.ShardOf(w.namespace, pack, shard)
		nodes = append(nodes, name.Node)
		held, err := w.peer.Holds(ctx, w.namespace, pack, shard)
		if err != nil {
			return nil
		}
		if !held {
			// The block may have moved since it was looked up. No name comes back, so a row that has it now had it then.
			return unless(!proto.Equal(pack, w.packOf(ctx, file.path)), "its row names %v, which is gone or in the trash", name)
		}
	}
	losses := pack.Scheme.Parity
	if losses < file.last {
		return fmt.Errorf("it survived %d losses, and now survives %d", file.last, losses)
	}
	if file.last = losses; file.first == 0 {
		file.first = losses
	}
	w.looks.Add(1)
	return spread(block.FormatScheme(pack.Scheme), nodes, w.zones, true)
}

func (w *watch) packOf(ctx context.Context, path string) *blockpb.Pack {
	places, err := w.peer.Places(ctx, w.namespace, path)
	if err != nil {
		return nil
	}
	return places[0].Pack
}

// finish fails the test unless the watch saw the files change from copies to stripes.
func (w *watch) finish() {
	w.t.Helper()
	w.stop()
	w.running.Wait()
	changed := 0
	for _, file := range w.files {
		if file.first == 2 && file.last == 3 {
			changed++
		}
	}
	w.t.Logf("%d looks at %d files, of which %d were seen both as copies and in a stripe", w.looks.Load(), len(w.files), changed)
	if changed < len(w.files)/2 {
		w.t.Error("the watch missed most of the re-coding")
	}
}
