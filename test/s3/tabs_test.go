package s3

import (
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"
)

// This signer makes a space of a tab, as botocore does.
func TestATabInMetadataMayBeSignedAsASpace(t *testing.T) {
	t.Parallel()
	u := admin(t, start(t))
	u.ok("PUT /tabs", nil)
	u.ok("PUT /tabs/a.tsv", []byte("north"), "X-Amz-Meta-Columns", "site\tdepth")
	r := u.unsigned("PUT /tabs/presigned.tsv", nil, "X-Amz-Meta-Columns", "site\tdepth")
	r.Header.Del("X-Amz-Content-Sha256")
	if a := send(signer.PreSignV4(*r, u.accessKey, u.secretKey, "", "us-east-1", 600)); a.status != http.StatusOK {
		t.Errorf("a presigned PUT got %v", a)
	}
}
