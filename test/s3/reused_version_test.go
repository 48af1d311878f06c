package s3

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestAVersionIDOfADeletedBucketFindsNothingInItsSuccessor(t *testing.T) {
	t.Parallel()
	c := start(t, "--name-rest", "400ms")
	u := admin(t, c)
	u.ok("PUT /other", nil)
	var ids, uploads []string
	for _, data := range []string{"first", "second", "third"} {
		u.okOnceRested("PUT /tiles")
		id := u.ok("PUT /tiles/a", []byte(data)).version()
		upload, _ := u.beginUpload("/tiles/b")
		for i, old := range ids {
			for _, read := range []string{"GET /tiles/a?", "GET /tiles--" + id + "/a?", "GET /tiles/a?partNumber=1&", "GET /tiles/a?tagging&"} {
				u.want("Gone", read+"versionId="+old, nil)
			}
			u.want("Gone", "PUT /other/a", nil, "X-Amz-Copy-Source", "/tiles/a?versionId="+old)
			u.want("Gone", "GET /tiles--"+old+"/a", nil)
			u.want("AccessDenied", "DELETE /tiles/a?versionId="+old, nil)
			u.want("NoSuchUpload", "PUT "+uploads[i]+"&partNumber=1", nil)
		}
		ids, uploads = append(ids, id), append(uploads, upload)

		// Its own IDs work everywhere, and are refs too.
		copied := u.ok("PUT /other/a", nil, "X-Amz-Copy-Source", "/tiles/a?versionId="+id)
		read, listed := u.ok("GET /tiles/a?versionId="+id, nil), u.ok("GET /tiles?versions", nil).text("VersionId")
		if string(read.body) != data || read.version() != id || listed != id || copied.header.Get("X-Amz-Copy-Source-Version-Id") != id || strings.Contains(id, "_") {
			t.Errorf("%s is read as %v in %s, listed as %s, and copied as %v", id, read, read.version(), listed, copied.header)
		}
		if got := u.ok("GET /tiles--"+id+"/a", nil); string(got.body) != data {
			t.Errorf("the bucket of %s has %v", id, got)
		}
		address, err := client.ParseAddress("varve://tiles@" + id + "/a")
		must(t, err)
		_, err = c.Client().Stat(t.Context(), address)
		must(t, err)
		u.ok("DELETE /tiles/a", nil)
		u.ok("DELETE "+upload, nil)
		must(t, c.Client().DeleteNamespace(t.Context(), "tiles"))
	}
	u.okOnceRested("PUT /tiles")
	u.ok("PUT /tiles/a", nil)
	u.want("Gone", "GET /tiles--"+ids[1]+"/a", nil)
}
