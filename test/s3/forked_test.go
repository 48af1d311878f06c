package s3

import (
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

// Two children of one process that has used pyarrow send the same IDs, and within a second the very same bytes.
func TestTheWritesOfForkedProcessesAreNotTakenForRetries(t *testing.T) {
	t.Parallel()
	from := func(agent string) func(user, *harness.Cluster) {
		return func(u user, _ *harness.Cluster) {
			path, id := "/"+agent+"/status", "B1F25393-0000-4000-9148-770C00000000"
			userAgent := "aws-sdk-" + agent + "/1.11.920 ua/2.1 api/S3 os/Linux"
			for child := range 2 {
				u.ok("PUT "+path, []byte("running"), asAttempt(id, 1, "User-Agent", userAgent)...)
				if got := u.do("GET "+path, nil); string(got.body) != "running" {
					u.t.Errorf("the PUT of child %d left %v", child, got)
				}
				u.ok("PUT "+path, []byte("done"))
				u.ok("DELETE "+path, nil, asAttempt(id, 1, "User-Agent", userAgent)...)
				if got := u.do("GET "+path, nil); got.status != http.StatusNotFound {
					u.t.Errorf("the DELETE of child %d left %v", child, got)
				}
			}
			lock := func(attempt int) []string {
				return asAttempt(id, attempt, "User-Agent", userAgent, "If-None-Match", "*")
			}
			u.ok("PUT "+path+"-lock", nil, lock(1)...)
			u.want("PreconditionFailed", "PUT "+path+"-lock", nil, lock(1)...)
			again := u.do("PUT "+path+"-lock", nil, lock(2)...)
			knownbug.Expect(u.t, "s3-repeated-put", again.status == http.StatusPreconditionFailed, "an SDK whose IDs may be another process's has its retry refused because of itself")
		}
	}
	inBuckets(t, map[string]func(user, *harness.Cluster){"cpp": from("cpp"), "rust": from("rust")})
}
