package s3

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestACopyInPartsStoresOnlyWhatIsLeftOfABlock(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m"}})
	u := admin(t, c)
	for name, test := range map[string]struct {
		ranges    [][2]int
		newBlocks int
	}{
		"whole":    {[][2]int{{0, 5 * mib}, {5 * mib, 10 * mib}, {10 * mib, 15 * mib}, {15 * mib, 17 * mib}}, 0},
		"trimmed":  {[][2]int{{1, 6 * mib}, {6 * mib, 17*mib - 1}}, 2},
		"reversed": {[][2]int{{10 * mib, 17 * mib}, {0, 10 * mib}}, 2},
		"one-byte": {[][2]int{{7, 8}}, 1},
	} {
		scene.Create(t, c.Client(), name, client.CreateOptions{Settings: client.Settings{BlockSize: 8 * mib, KeepVersions: new(uint64(1))}})
		source := randomBytes(1, 17*mib)
		u.ok("PUT /"+name+"/source", source)
		blocks := map[string]bool{}
		countNew := func(path string) int {
			stat, err := c.Client().Stat(t.Context(), client.Address{Namespace: name, Path: path})
			must(t, err)
			before := len(blocks)
			for _, b := range stat.Blocks {
				blocks[b.SHA256] = true
			}
			return len(blocks) - before
		}
		countNew("source")

		upload, _ := u.beginUpload("/" + name + "/copy")
		var want, complete []byte
		var sizes []string
		for i, r := range test.ranges {
			part := source[r[0]:r[1]]
			etag := u.ok(fmt.Sprint("PUT ", upload, "&partNumber=", i+1), nil,
				"X-Amz-Copy-Source", name+"/source", "X-Amz-Copy-Source-Range", fmt.Sprintf("bytes=%d-%d", r[0], r[1]-1)).text("ETag")
			if !strings.Contains(etag, fmt.Sprintf("%x", md5.Sum(part))) {
				t.Errorf("%s: the ETag of part %d is %s", name, i+1, etag)
			}
			complete = fmt.Appendf(complete, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, etag)
			want, sizes = append(want, part...), append(sizes, fmt.Sprint(len(part)))
		}
		if listed := u.ok("GET "+upload, nil).text("Size"); listed != strings.Join(sizes, " ") {
			t.Errorf("%s: the parts are listed with %s bytes, and have %s", name, listed, sizes)
		}
		// Only the upload holds the blocks from here on.
		u.ok("DELETE /"+name+"/source", nil)
		harness.Eventually(t, "the source to expire", func() error {
			if ns := scene.Describe(t, c.Client(), name); ns.HistoricalBytes > 0 {
				return fmt.Errorf("%d bytes are kept for old versions", ns.HistoricalBytes)
			}
			return nil
		})
		u.ok("POST "+upload, fmt.Appendf(nil, "<CompleteMultipartUpload>%s</CompleteMultipartUpload>", complete))
		if got := u.ok("GET /"+name+"/copy", nil).body; !bytes.Equal(got, want) {
			t.Errorf("%s: the copy has %d bytes, which are not the %d that were asked for", name, len(got), len(want))
		}
		if stored := countNew("copy"); stored != test.newBlocks {
			t.Errorf("%s: the copy has %d blocks of its own, want %d", name, stored, test.newBlocks)
		}
		wantCleanAudit(t, c, name)
	}
}
