package s3

import (
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestNoWriteIsAppliedTwiceOrToAnotherBucket(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"resent": aProxysCopyOfAPutUndoesNoWrite, "june": aBucketInAnUnknownHostsNameIsRefused})
}

func aProxysCopyOfAPutUndoesNoWrite(u user, _ *harness.Cluster) {
	body := []byte("mine")
	request := u.signed("PUT /resent/a", body, asFork(1)...)
	if a := send(withBody(request.Clone(u.t.Context()), body)); a.status != http.StatusOK {
		u.t.Fatal(a)
	}
	u.ok("PUT /resent/a", []byte("another's"))
	if a, got := send(withBody(request, body)), u.ok("GET /resent/a", nil); a.code() != "InternalError" || string(got.body) != "another's" {
		u.t.Errorf("the copy got %v, and left %v", a, got)
	}
}

func aBucketInAnUnknownHostsNameIsRefused(u user, c *harness.Cluster) {
	r := u.unsigned("PUT /june/a", nil)
	r.Host = "misspelt.gateway.example"
	a := send(signer.SignV4(*r, u.accessKey, u.secretKey, "", "us-east-1"))
	if a.code() != "InvalidRequest" || head(u.t, c, "june") != 0 {
		u.t.Errorf("got %v", a)
	}
}
