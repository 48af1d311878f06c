package s3

import (
	"net/url"
	"testing"
)

func TestAListingDoesNotGoOnInItsBucketsSuccessor(t *testing.T) {
	t.Parallel()
	c := start(t, "--name-rest", "400ms")
	u := admin(t, c)
	fill := func(keys ...string) {
		u.okOnceRested("PUT /tiles")
		for _, key := range keys {
			u.ok("PUT /tiles/"+key, nil)
		}
	}
	fill("a-old", "b-old")
	next := "GET /tiles?list-type=2&continuation-token=" + url.QueryEscape(u.ok("GET /tiles?list-type=2&max-keys=1", nil).text("NextContinuationToken"))
	if keys := u.ok(next, nil).text("Key"); keys != "b-old" {
		t.Fatalf("the second page has %q", keys)
	}
	must(t, c.Client().DeleteNamespace(t.Context(), "tiles"))
	fill("a-new", "c-new")
	u.want("NoSuchBucket", next, nil)
}
