package s3

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestPastAQuotaOnlyNewBytesAreRefused(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"limited": func(u user, c *harness.Cluster) {
		u.ok("PUT /limited/a", randomBytes(1, 2<<20))
		target, complete := u.beginUpload("/limited/parts", randomBytes(2, 1000))
		c.Varve("ns", "set", "limited", "--quota", "1MiB").OK(u.t)
		for _, size := range []int{1, 100_000, 2 << 20} {
			if a := u.do("PUT /limited/b", randomBytes(3, size)); a.code() != "InsufficientStorage" || !strings.Contains(a.text("Message"), "quota") {
				u.t.Errorf("%d bytes gave %v", size, a)
			}
		}
		u.want("InsufficientStorage", "PUT "+target+"&partNumber=2", randomBytes(4, 1000))
		u.ok("POST "+target, complete)
		u.ok("PUT /limited/copy", nil, "X-Amz-Copy-Source", "/limited/a")
		u.ok("PUT /limited/summed", nil, "X-Amz-Copy-Source", "/limited/parts", "X-Amz-Checksum-Algorithm", "SHA256")
		u.ok("DELETE /limited/a", nil)
		u.ok("GET /limited/copy", nil)
		wantCleanAudit(u.t, c, "limited")
	}})
}

func TestAnObjectMayBeLargerThanTheCapOnStagedBytes(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"capped": func(u user, c *harness.Cluster) {
		c.Varve("ns", "set", "capped", "--max-staged", "4MiB", "--hard-cap=false").OK(u.t)
		parts := [][]byte{randomBytes(1, 5<<20), randomBytes(2, 5<<20), randomBytes(3, 1000)}
		target, complete := u.beginUpload("/capped/parts", parts...)
		u.ok("PUT /capped/whole", randomBytes(4, 6<<20))
		u.ok("POST "+target, complete)
		if !bytes.Equal(u.ok("GET /capped/parts", nil).body, bytes.Join(parts, nil)) {
			u.t.Error("it does not read back")
		}
		wantCleanAudit(u.t, c, "capped")
	}})
}
