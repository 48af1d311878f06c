package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestWhatHasGone(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"racing": oneOfSeveralConditionalDeletesWins, "absent": noConditionHoldsOfAnAbsentObject, "native": oneNativeDeleteOrMoveWins,
		"ended": aRefThatHasGoneIsNeverA404,
	})
}

// forgetHistory waits until only the newest version is kept.
func forgetHistory(u user, c *harness.Cluster, namespace string) {
	keepVersions(u, c, namespace, 1)
	harness.Eventually(u.t, "expiry", func() error {
		if described, err := c.Client().GetNamespace(u.t.Context(), namespace); err != nil || described.Oldest < described.Head {
			return fmt.Errorf("%+v, %v", described, err)
		}
		return nil
	})
}

// writableBuckets returns a namespace's own, a transaction's and a branch's.
func writableBuckets(u user, c *harness.Cluster, namespace string) []string {
	_, inTransaction := begin(u, c, namespace, 0)
	c.Varve("branch", "create", "varve://"+namespace, "work").OK(u.t)
	return []string{"/" + namespace, inTransaction, "/" + namespace + "--work"}
}

func oneOfSeveralConditionalDeletesWins(u user, c *harness.Cluster) {
	etag := u.ok("PUT /racing/lock", []byte("held")).header.Get("Etag")
	for _, bucket := range writableBuckets(u, c, "racing") {
		alone := func(u user) answer { return u.do("DELETE "+bucket+"/lock", nil, "If-Match", etag) }
		listed := func(u user) answer {
			return u.do("POST "+bucket+"?delete", deletionOf("lock</Key><ETag>"+etag+"</ETag><Key>lock"))
		}
		// The first round deletes what the base has, and the others what the bucket has written itself.
		for range 5 {
			won := slices.DeleteFunc(together(u, c, alone, listed, alone, listed), func(a answer) bool { return a.code() == "PreconditionFailed" })
			if len(won) != 1 || won[0].status/100 != 2 || won[0].code() != "" {
				u.t.Fatalf("in %s, not refused were %v", bucket, won)
			}
			u.ok("PUT "+bucket+"/lock", []byte("held"), "If-None-Match", "*")
		}
	}
}

func noConditionHoldsOfAnAbsentObject(u user, c *harness.Cluster) {
	for _, bucket := range writableBuckets(u, c, "absent") {
		for _, key := range []string{"/a", "/no//key"} {
			u.want("PreconditionFailed", "DELETE "+bucket+key, nil, "If-Match", "*")
			u.want("PreconditionFailed", "DELETE "+bucket+key, nil, "X-Amz-If-Match-Size", "0")
			u.want("PreconditionFailed", "DELETE "+bucket+key, nil, "X-Amz-If-Match-Last-Modified-Time", "Mon, 04 Jan 2027 00:00:00 GMT")
			u.ok("DELETE "+bucket+key, nil)
		}
		u.ok("PUT "+bucket+"/b", nil)
		u.want("PreconditionFailed", "POST "+bucket+"?delete", deletionOf("a</Key><Size>0</Size><Key>a", "b"))
		u.want("NoSuchKey", "GET "+bucket+"/b", nil)
	}
}

func oneNativeDeleteOrMoveWins(u user, c *harness.Cluster) {
	ctx, none := u.t.Context(), client.PublishOptions{}
	for name, take := range map[string]func(version uint64) client.Change{
		"a delete":           func(version uint64) client.Change { return client.Delete("d/lock").IfVersion(version) },
		"a recursive delete": func(version uint64) client.Change { return client.Delete("d/").Recursive().IfVersion(version) },
		"a move": func(version uint64) client.Change {
			return client.Move("d/lock", fmt.Sprint("taken", version)).IfVersion(0)
		},
	} {
		u.ok("PUT /native/d/lock", nil)
		changes := []client.Change{take(head(u.t, c, "native"))}
		txn, _ := begin(u, c, "native", 0)
		_, err := txn.Publish(ctx, changes, none)
		must(u.t, err)
		_, err = c.Client().Publish(ctx, "native", changes, none)
		must(u.t, err)

		_, again := c.Client().Publish(ctx, "native", changes, none)
		_, inTransaction := txn.Publish(ctx, changes, none)
		_, committed := txn.Commit(ctx, none)
		_, forced := txn.Commit(ctx, client.PublishOptions{OnConflict: client.Ours})
		for i, err := range []error{again, inTransaction, committed, forced} {
			if client.Code(err) != client.Conflict {
				u.t.Errorf("after %s, rival %d gave %v", name, i, err)
			}
		}
	}
}

func aRefThatHasGoneIsNeverA404(u user, c *harness.Cluster) {
	ctx := u.t.Context()
	u.ok("PUT /ended/a", []byte("old"))
	u.ok("PUT /ended-too", nil)
	committed, _ := begin(u, c, "ended", 0)
	aborted, _ := begin(u, c, "ended", 0)
	c.Varve("snapshot", "create", "varve://ended", "removed").OK(u.t)
	c.Varve("branch", "create", "varve://ended", "merged").OK(u.t)
	c.Varve("branch", "create", "varve://ended", "dropped").OK(u.t)
	u.ok("PUT /ended--merged/a", []byte("new"))
	u.ok("PUT /ended--"+committed.Ref+"/b", nil)
	upload, _ := u.beginUpload("/ended-too/copy")

	_, err := committed.Commit(ctx, client.PublishOptions{})
	must(u.t, err)
	must(u.t, aborted.Abort(ctx))
	must(u.t, c.Client().DeleteSnapshot(ctx, "ended", "removed"))
	c.Varve("branch", "merge", "varve://ended@merged").OK(u.t)
	c.Varve("branch", "rm", "varve://ended@dropped").OK(u.t)
	forgetHistory(u, c, "ended")

	wantGone := func(line string, body []byte, headers ...string) {
		if a := u.do(line, body, headers...); a.status != http.StatusGone {
			u.t.Errorf("%s %q: got %v", line, headers, a)
		}
	}
	reads := func(object string) {
		wantGone("GET /"+object, nil)
		wantGone("HEAD /"+object, nil)
		wantGone("PUT /ended-too/copy", nil, "X-Amz-Copy-Source", object)
		wantGone("PUT "+upload+"&partNumber=1", nil, "X-Amz-Copy-Source", object)
	}
	reads("ended/a?versionId=v1")
	for _, ref := range []string{"v1", "removed", "merged", "dropped", committed.Ref, aborted.Ref} {
		reads("ended--" + ref + "/a")
		for _, line := range []string{
			"HEAD %", "GET %", "GET %?list-type=2", "GET %?location", "GET %/a?versionId=v1", "GET %/a?tagging",
			"GET %/a?partNumber=1", "GET %/no//key",
		} {
			wantGone(strings.Replace(line, "%", "/ended--"+ref, 1), nil)
		}
	}
	for _, bucket := range []string{"/ended--merged", "/ended--" + aborted.Ref} {
		for _, line := range []string{"PUT %s/a", "DELETE %s/a", "POST %s/a?uploads"} {
			wantGone(fmt.Sprintf(line, bucket), nil)
		}
		wantGone("POST "+bucket+"?delete", deletionOf("a"))
	}

	// The source's absence is not blamed on the destination.
	_, open := begin(u, c, "ended", 0)
	u.want("NoSuchBucket", "PUT "+open+"/copy", nil, "X-Amz-Copy-Source", "never-made/a")
	u.want("NoSuchKey", "PUT "+open+"/copy", nil, "X-Amz-Copy-Source", "ended/never")
	must(u.t, c.Client().DeleteNamespace(ctx, "ended-too"))
	wantGone("GET /ended-too--v1/a", nil)
}
