package s3

import "testing"

// This signer makes a space of a tab, as botocore does.
func TestATabInMetadataMayBeSignedAsASpace(t *testing.T) {
	t.Parallel()
	u := admin(t, start(t))
	u.ok("PUT /tabs", nil)
	u.ok("PUT /tabs/a.tsv", []byte("north"), "X-Amz-Meta-Columns", "site\tdepth")
}
