package s3

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestNoVersionIsSaidToBeDeletedWhileItStillReads(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"leaked": func(u user, c *harness.Cluster) {
		u.ok("PUT /leaked/only", []byte("secret"))
		u.ok("PUT /leaked/twice", []byte("1"))
		u.ok("PUT /leaked/twice", []byte("2"))
		for _, version := range []string{"only?versionId=v1", "twice?versionId=v2", "twice?versionId=v3", "only?versionId=null"} {
			if a := u.do("DELETE /leaked/"+version, nil); a.code() != "AccessDenied" || !strings.Contains(a.text("Message"), "object key") {
				u.t.Errorf("deleting %s gets %v", version, a)
			}
		}
		if newest := head(u.t, c, "leaked"); newest != 3 {
			u.t.Errorf("the refusals have made version %d", newest)
		}

		batch := u.ok("POST /leaked?delete", deletionOf(
			"twice</Key><VersionId>v3</VersionId><Key>twice", "twice</Key><VersionId>v2</VersionId><Key>twice", "only"))
		if batch.code() != "AccessDenied AccessDenied" || batch.text("DeleteMarkerVersionId") != "v4" {
			u.t.Errorf("a batch gets %v", batch)
		}
		u.wantObject("/leaked/twice", "2")
		u.want("NoSuchKey", "GET /leaked/only", nil)
	}})
}
