package s3

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestWhatATransactionHasDeletedIsNotListedAsTheLatestVersion(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"tiles": func(u user, c *harness.Cluster) {
		u.ok("PUT /tiles/a", nil)
		_, inTransaction := begin(u, c, "tiles", 0)
		_, err := c.Client().Begin(u.t.Context(), "tiles", client.BeginOptions{Branch: "work"})
		must(u.t, err)
		for _, bucket := range []string{inTransaction, "/tiles--work"} {
			u.ok("DELETE "+bucket+"/a", nil)
			u.want("NotImplemented", "GET "+bucket+"?versions", nil)
		}
		if latest := u.ok("GET /tiles--v1?versions", nil).text("IsLatest"); latest != "true" {
			u.t.Errorf("a version's bucket lists %q", latest)
		}
	}})
}

func TestWritesToATransactionsBucketAreUnseenUntilItsCommitPublishesThemAll(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"tiles": func(u user, c *harness.Cluster) {
		txn, inTransaction := begin(u, c, "tiles", 0)
		for _, name := range []string{"a", "b"} {
			u.ok("PUT "+inTransaction+"/"+name, []byte(name))
			u.wantObject(inTransaction+"/"+name, name)
			u.want("NoSuchKey", "GET /tiles/"+name, nil)
		}
		_, err := txn.Commit(u.t.Context(), client.PublishOptions{})
		must(u.t, err)
		u.wantObject("/tiles--v1/a", "a")
		u.wantObject("/tiles--v1/b", "b")
	}})
}
