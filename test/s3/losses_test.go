package s3

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// findCopies returns the files of the stores that hold the start of some data.
func findCopies(t *testing.T, c *harness.Cluster, data []byte) (paths []string) {
	for _, node := range c.Nodes() {
		must(t, filepath.WalkDir(filepath.Join(node.Dir, "store", "large"), func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, data[:64]) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

// removeCopies deletes the files in which the stores keep copies of a large block. They all go at once, or repair may
// replace the first from those that are still being looked for.
func removeCopies(t *testing.T, c *harness.Cluster, data []byte) {
	removeAll(t, findCopies(t, c, data))
}

func removeAll(t *testing.T, paths []string) {
	for _, path := range paths {
		must(t, os.RemoveAll(path))
	}
}

func TestNeitherACopyNorAnUploadInPartsPublishesBytesThatWereLostUnseen(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m"}})
	scene.Create(t, c.Client(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	u, source, part := admin(t, c), randomBytes(1, 5*mib), randomBytes(2, 5*mib)
	u.ok("PUT /tiles/source", source)
	uploaded, completeUploaded := u.beginUpload("/tiles/uploaded", part, []byte("end"))
	copied, _ := u.beginUpload("/tiles/copied")
	etag := u.ok("PUT "+copied+"&partNumber=1", nil, "X-Amz-Copy-Source", "/tiles/source").text("ETag")
	completeCopied := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", etag)
	removeCopies(t, c, source)
	removeCopies(t, c, part)

	for what, a := range map[string]answer{
		"a copy":                     u.do("PUT /tiles/copy", nil, "X-Amz-Copy-Source", "/tiles/source"),
		"an upload in parts":         u.do("POST "+uploaded, completeUploaded),
		"an upload of a copied part": u.do("POST "+copied, completeCopied),
	} {
		if a.code() != "ObjectDamaged" {
			t.Errorf("%s got %v", what, a)
		}
	}
	if got := head(t, c, "tiles"); got != 1 {
		t.Fatalf("the head is %d, and so names bytes that are gone", got)
	}
	u.ok("PUT /tiles/again", source)
	if !bytes.Equal(u.ok("GET /tiles/source", nil).body, source) {
		t.Fatal("uploading the bytes again has not healed the first object")
	}
}
