package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// loseAnAppendedFile makes tiles/log of two versions, which are both lost.
func loseAnAppendedFile(t *testing.T) (c *harness.Cluster, first, whole []byte) {
	c = harness.Start(t, harness.Options{Nodes: 1})
	api, first, added := c.Client(), randomBytes(1, mib+1), randomBytes(2, 100)
	whole = slices.Concat(first, added)
	scene.Create(t, api, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1}})
	scene.Put(t, api, "tiles/log", first)
	stat, err := api.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "log"})
	must(t, err)
	known := &varvepb.PublishPart{Part: &varvepb.PublishPart_Known{Known: &varvepb.Block{Sha256: stat.Blocks[0].SHA256, Size: uint64(len(first))}}}
	publish := func(appends bool) error {
		change := &varvepb.Change{Path: "log", Op: &varvepb.Change_Put{Put: &varvepb.Put{Appends: appends}}}
		body := scene.PublishBody{}.Change(change).Part(known).Data(added).End(added).Commit()
		return scene.Send(t, http.MethodPost, c.Endpoints()[0]+"/v1/publish/tiles", body).Failure()
	}
	scene.WantCode(t, "uneven blocks in a file that is no append", publish(false), client.Invalid)
	must(t, publish(true))
	if got := admin(t, c).ok("GET /tiles/log", nil).body; !slices.Equal([]byte(got), whole) {
		t.Fatalf("S3 gives %d other bytes", len(got))
	}

	removeCopies(t, c, first)
	harness.Eventually(t, "the loss to be listed", func() error {
		_, _, _ = api.Read(t.Context(), client.Address{Namespace: "tiles", Path: "log"}, client.ReadOptions{}) // That reports it.
		var lost []client.LostFile
		c.Varve("lost", "tiles").JSON(t, &lost)
		if len(lost) != 2 {
			return fmt.Errorf("they are %v", lost)
		}
		return nil
	})
	return c, first, whole
}

func TestASmallFileThatGrewByAnAppendReadsThroughS3AndHealsThroughPut(t *testing.T) {
	t.Parallel()
	c, first, whole := loseAnAppendedFile(t)
	api := c.Client()
	local := filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(local, whole, 0o600))
	c.Varve("put", local, "varve://tiles/elsewhere").OK(t)
	scene.WantFile(t, api, "tiles@v1/log", first)
	scene.WantFile(t, api, "tiles@v2/log", whole)
}

func TestASmallFileThatGrewByAnAppendHealsThroughAnyUpload(t *testing.T) {
	t.Parallel()
	ways := map[string]func(*testing.T, *harness.Cluster, []byte){
		"S3": func(t *testing.T, c *harness.Cluster, whole []byte) { admin(t, c).ok("PUT /tiles/again", whole) },
		"after another write": func(t *testing.T, c *harness.Cluster, whole []byte) {
			scene.Put(t, c.Client(), "tiles/other", randomBytes(3, len(whole)))
			scene.Put(t, c.Client(), "tiles/again", whole)
		},
		"a branch": func(t *testing.T, c *harness.Cluster, whole []byte) {
			c.Varve("branch", "create", "varve://tiles", "try").OK(t)
			c.Run(harness.Command{Args: []string{"put", "-", "varve://tiles@try/again"}, Stdin: bytes.NewReader(whole)}).OK(t)
		},
		"among many files": func(t *testing.T, c *harness.Cluster, whole []byte) {
			var changes []client.Change
			for i := range 10_010 {
				changes = append(changes, client.Put(fmt.Sprintf("many/%05d", i), client.Bytes([]byte("x"))))
			}
			_, err := c.Client().Publish(t.Context(), "tiles", append(changes, client.Put("many/z/again", client.Bytes(whole))), client.PublishOptions{})
			must(t, err)
		},
	}
	for name, upload := range ways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, first, whole := loseAnAppendedFile(t)
			upload(t, c, whole)
			harness.Eventually(t, "the file to heal", func() error {
				_, _, err := c.Client().Read(t.Context(), client.Address{Namespace: "tiles", Ref: "v2", Path: "log"}, client.ReadOptions{})
				return err
			})
			scene.WantFile(t, c.Client(), "tiles@v1/log", first)
			scene.WantFile(t, c.Client(), "tiles@v2/log", whole)
		})
	}
}
