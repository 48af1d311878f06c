package s3

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestACopyByTheCommandLineKeepsAnObjectsHeaders(t *testing.T) {
	t.Parallel()
	c := start(t)
	u := admin(t, c)
	u.ok("PUT /from", nil)
	u.ok("PUT /into", nil)
	u.ok("PUT /from/a", []byte("zipped"), "Content-Encoding", "gzip", "Cache-Control", "no-store")
	c.Varve("cp", "varve://from/a", "varve://into/a")
	got := u.ok("HEAD /into/a", nil).header
	if got.Get("Content-Encoding") != "gzip" || got.Get("Cache-Control") != "no-store" || len(got.Get("ETag")) < 32 {
		t.Errorf("the copy has the headers %v", got)
	}
	for path, headers := range map[string]map[string]string{
		"other": {"Set-Cookie": "a"}, "split": {"Expires": "0\r\nSet-Cookie: a"}, "marker/": {"Expires": "0"},
	} {
		put := client.Put(path, client.Bytes(nil)).WithS3Headers(headers)
		if _, err := c.Client().Publish(t.Context(), "into", []client.Change{put}, client.PublishOptions{}); client.Code(err) != client.Invalid {
			t.Errorf("a put of %q with %q gave %v", path, headers, err)
		}
	}
}
