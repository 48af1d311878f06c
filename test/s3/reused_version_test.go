package s3

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestAVersionIDOfADeletedBucketFindsNothingInItsSuccessor(t *testing.T) {
	t.Parallel()
	c := start(t)
	u := admin(t, c)
	u.ok("PUT /tiles", nil)
	read := "GET /tiles/a?versionId=" + u.ok("PUT /tiles/a", []byte("old")).header.Get("X-Amz-Version-Id")
	must(t, c.Client().DeleteNamespace(t.Context(), "tiles"))
	u.ok("PUT /tiles", nil)
	u.ok("PUT /tiles/a", []byte("new"))
	knownbug.Expect(t, "20-s3-version-id", string(u.do(read, nil).body) == "new", "a deleted bucket's version ID reads another object in a new bucket of that name")
}
