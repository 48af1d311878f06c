package s3

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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
	send(withBody(request, body))
	knownbug.Expect(u.t, "s3-resend-applies-twice", bytes.Equal(u.ok("GET /resent/a", nil).body, body),
		"the very same request of the SDK for C++ is applied again, over a later write")
}

func aBucketInAnUnknownHostsNameIsRefused(u user, c *harness.Cluster) {
	r := u.unsigned("PUT /june/a", nil)
	r.Host = "misspelt.gateway.example"
	a := send(signer.SignV4(*r, u.accessKey, u.secretKey, "", "us-east-1"))
	if a.code() != "InvalidRequest" || head(u.t, c, "june") != 0 {
		u.t.Errorf("got %v", a)
	}
}
