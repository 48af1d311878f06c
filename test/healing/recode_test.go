package healing

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/test/harness"
)

// shelf is a cluster with one namespace, and what each of its files should hold.
type shelf struct {
	*harness.Cluster
	t     *testing.T
	c     *client.Client
	files map[string][]byte
	bytes int
}

func newShelf(t *testing.T, blockSize uint32, serveArgs ...string) *shelf {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 10, ServeArgs: serveArgs})
	s := &shelf{Cluster: cluster, t: t, c: cluster.Client(), files: map[string][]byte{}}
	_, err := s.c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{BlockSize: blockSize}})
	s.must(err)
	return s
}

func (s *shelf) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *shelf) publish(protection string, count int, size func() int) {
	var changes []client.Change
	for range count {
		path, data := fmt.Sprint(len(s.files)), make([]byte, size())
		for i := range data {
			data[i] = byte(rand.Uint32())
		}
		s.files[path], s.bytes = data, s.bytes+len(data)
		changes = append(changes, client.Put(path, client.Bytes(data)))
	}
	_, err := s.c.Publish(s.t.Context(), "tiles", changes, client.PublishOptions{Protection: protection})
	s.must(err)
}

// check reads one file in so many.
func (s *shelf) check(oneIn int) {
	s.t.Helper()
	for i := rand.IntN(oneIn); i < len(s.files); i += oneIn {
		got, _, err := s.c.Read(s.t.Context(), client.Address{Namespace: "tiles", Path: fmt.Sprint(i)}, client.ReadOptions{})
		if err != nil || !bytes.Equal(got, s.files[fmt.Sprint(i)]) {
			s.t.Fatalf("file %d reads as %d bytes and %v, which is not what was written", i, len(got), err)
		}
	}
}

// storeFiles returns the sizes of the files in a folder of a node's store.
func (s *shelf) storeFiles(name, folder string) map[string]int64 {
	sizes := map[string]int64{}
	// A file that goes meanwhile takes no space.
	_ = filepath.WalkDir(filepath.Join(s.Node(name).Dir, "store", folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

func TestSmallFilesEndUpTakingLittleMoreThanHalfTheirSizeAgainOnDisk(t *testing.T) {
	for _, blockSize := range []uint32{32 << 10, 64 << 20} {
		t.Run(fmt.Sprint(blockSize), func(t *testing.T) {
			s := newShelf(t, blockSize, "--recode-after", "2s", "--lease-life", "4s", "--trash-for", "1s")
			// Enough for the slack that each store allows itself not to count.
			for s.bytes < 40<<20 {
				s.publish("", 200, func() int { return min(16<<10, 16+int(2048*math.Exp(0.7*rand.NormFloat64()))) })
			}
			harness.Eventually(t, "the copies to go", func() error {
				s.check(500)
				if ratio := float64(s.StoreBytes()) / float64(s.bytes); ratio > 1.6 {
					return fmt.Errorf("the shards' files take %.3f times the size of the files", ratio)
				}
				return nil
			})
			s.check(20)
			if audit, err := s.c.Audit(t.Context(), "tiles"); err != nil || !audit.Clean || s.Metric("varve_recoded_bytes_total") == 0 {
				t.Errorf("the audit is %+v and %v, and re-coding must show in its metric", audit, err)
			}
		})
	}
}

// spoil flips bits all over each file of a folder, or cuts each short. One that has just gone needs no harm.
func (s *shelf) spoil(name, folder string, cut bool) {
	for path, size := range s.storeFiles(name, folder) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if os.IsNotExist(err) {
			continue
		}
		s.must(err)
		if cut {
			s.must(file.Truncate(min(size/2, 1000)))
		}
		for at, b := int64(20), []byte{0}; !cut && at < size; at += 9000 {
			if _, err := file.ReadAt(b, at); err == nil {
				_, err = file.WriteAt([]byte{b[0] ^ 4}, at)
				s.must(err)
			}
		}
		s.must(file.Close())
	}
}

// No client reads until all is mended, so only the store itself can have found the damage.
func TestAStoresDamagedFilesAreMendedUnasked(t *testing.T) {
	for _, how := range []struct{ stopped, cut bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", how), func(t *testing.T) {
			s := newShelf(t, 64<<20, "--scrub-every", "2s", "--recode-after", "1h", "--repair-after", "1h")
			for range 8 {
				s.publish("erasure", 4, func() int { return 20_000 })
				s.publish("", 4, func() int { return 3000 })
				s.publish("", 1, func() int { return 2 << 20 })
			}
			victim := slices.MaxFunc(s.Names(), func(a, b string) int { return len(s.storeFiles(a, "large")) - len(s.storeFiles(b, "large")) })
			peer := s.Peer()
			if how.stopped {
				s.Stop(victim)
			}
			if s.spoil(victim, "", how.cut); how.stopped {
				s.Restart(victim)
			}
			s.awaitMended(peer)
			s.check(1)
		})
	}
}

// awaitMended waits until every shard that a row names can be read in full from its store. Asking so reports nothing.
func (s *shelf) awaitMended(peer *harness.Peer) {
	ns, err := s.c.GetNamespace(s.t.Context(), "tiles")
	s.must(err)
	stores := store.NewClient(peer.Net)
	for path := range s.files {
		harness.Eventually(s.t, "the shards of file "+path+" to be sound", func() error {
			ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
			defer cancel()
			for _, shard := range peer.Layout(ns.ID, "", path) {
				listed, err := stores.List(ctx, peer.To(shard.Node), shard.Name, 1)
				if err != nil || len(listed) == 0 || listed[0].Name != shard.Name {
					return fmt.Errorf("%s does not list %v: %w", shard.Node, shard.Name, cmp.Or(err, fs.ErrNotExist))
				}
				if err := stores.Get(ctx, peer.To(shard.Node), shard.Name, 0, make([]byte, listed[0].Bytes)); err != nil {
					return err
				}
			}
			return nil
		})
	}
}
