package s3

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// rotEnds spoils the last bytes of every copy of a large block, where only a whole read finds it.
func rotEnds(t *testing.T, c *harness.Cluster, data []byte) {
	for _, node := range c.Nodes() {
		must(t, filepath.WalkDir(filepath.Join(node.Dir, "store", "large"), func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			at := bytes.Index(content, data[len(data)-64:])
			if at < 0 {
				return nil
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte("rot!rot!"), int64(at))
			return errors.Join(err, file.Close())
		}))
	}
}

func TestAnObjectThatIsReadBackInTheLogIsCompletedOnceAndCopiedOnlyWhileItIsSound(t *testing.T) {
	t.Parallel()
	t.Run("rot in its first 64 MiB", func(t *testing.T) { copyRotten(t, client.Settings{Protection: "replicated"}, 0, "rotten") })
	t.Run("later rot", func(t *testing.T) { copyRotten(t, client.Settings{Protection: "replicated"}, 1, "rotten") })
	t.Run("later rot, over bytes that nothing else keeps", func(t *testing.T) {
		copyRotten(t, client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}, 1, "copy")
	})
}

func copyRotten(t *testing.T, settings client.Settings, rottenPart int, to string) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m", "--scrub-every", "1000h"}})
	scene.Create(t, c.Client(), "tiles", client.CreateOptions{Settings: settings})
	u, first, last := admin(t, c), randomBytes(1, 64*mib), randomBytes(2, 5*mib)
	upload, complete := u.beginUpload("/tiles/large", first, last)
	u.ok("POST "+upload, complete)
	u.ok("POST "+upload, complete)
	u.ok("PUT /tiles/copy", nil, "X-Amz-Copy-Source", "/tiles/large")
	if a := u.do("PUT /tiles/copy", nil, "X-Amz-Copy-Source", "/tiles/large", "If-None-Match", "*"); a.code() != "PreconditionFailed" {
		t.Fatalf("a copy whose condition is false got %v", a)
	}
	if got := u.ok("GET /tiles/copy", nil).body; !bytes.Equal(got, append(first, last...)) {
		t.Fatalf("the copy reads as %d other bytes", len(got))
	}
	rotEnds(t, c, [][]byte{first, last}[rottenPart])
	if a := u.do("PUT /tiles/"+to, nil, "X-Amz-Copy-Source", "/tiles/large"); a.code() != "ObjectDamaged" || head(t, c, "tiles") != 2 {
		t.Fatalf("got %v, and the head is %d", a, head(t, c, "tiles"))
	}
}
