package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestWhatABucketDoes(t *testing.T) {
	t.Parallel()
	c := start(t)
	for bucket, test := range map[string]func(user, *harness.Cluster){
		"one-winner": onlyOneConditionalWriteWins, "one-commit": manyDeletionsAreOneCommit, "frozen": versionsAndSnapshotsNeverChange,
		"pages": pagesAreOfOneVersion, "markers": foldersCanBeMarked, "unsupported": whatIsNotSupportedIsRefused, "emptied": onlyAnEmptyBucketIsDeleted,
		"idle": anUploadLivesWhileItsPartsCome, "expiring": aVersionIsReadWhileAnyRetainedTreeHasIt, "copies": copiesGoBetweenBuckets,
		"metrics": bucketsMayHaveTheNamesOfTheNodesOwnPaths, "branched": aBranchIsABucket, "moving": aListingOfABranchIsOfOneState,
		"tagged": tagsBelongToAVersionAndGoWithItsCopies, "mistagged": badTagsChangeNothing, "classes": aClassThatStandardMeetsIsStoredAsThat,
	} {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			u := admin(t, c)
			u.ok("PUT /"+bucket, nil)
			test(u, c)
			wantCleanAudit(t, c, bucket)
		})
	}
}

func begin(u user, c *harness.Cluster, namespace string, life time.Duration) (*client.Transaction, string) {
	txn, err := c.Client().Begin(u.t.Context(), namespace, client.BeginOptions{TTL: life})
	must(u.t, err)
	return txn, "/" + namespace + "--" + txn.Ref
}

func onlyOneConditionalWriteWins(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "one-winner", 0)
	for _, path := range []string{"/one-winner/lock", inTransaction + "/lock"} {
		condition := []string{"If-None-Match", "*"}
		for round := range 5 {
			answers := make([]answer, len(c.Endpoints()))
			var racers sync.WaitGroup
			for i, endpoint := range c.Endpoints() {
				racer := user{u.t, endpoint, u.accessKey, u.secretKey}
				racers.Go(func() { answers[i] = racer.do("PUT "+path, fmt.Append(nil, round, i), condition...) })
			}
			racers.Wait()
			won := slices.DeleteFunc(answers, func(a answer) bool { return a.status == http.StatusPreconditionFailed })
			etag := u.ok("HEAD "+path, nil).header.Get("Etag")
			if len(won) != 1 || won[0].header.Get("Etag") != etag {
				u.t.Fatalf("%s on %q: not refused were %v", path, condition, won)
			}
			condition = []string{"If-Match", etag}
		}
		u.want("PreconditionFailed", "DELETE "+path, nil, "If-Match", `"other"`)
		u.ok("DELETE "+path, nil, condition...)
		u.want("NoSuchKey", "PUT "+path, nil, condition...)
		u.want("PreconditionFailed", "DELETE "+path, nil, condition...)
	}
}

func deletionOf(keys ...string) []byte {
	return []byte("<Delete><Object><Key>" + strings.Join(keys, "</Key></Object><Object><Key>") + "</Key></Object></Delete>")
}

func publishEmpty(u user, c *harness.Cluster, namespace string, paths ...string) {
	var changes []client.Change
	for _, path := range paths {
		changes = append(changes, client.Put(path, client.Source{}))
	}
	_, err := c.Client().Publish(u.t.Context(), namespace, changes, client.PublishOptions{})
	must(u.t, err)
}

func manyDeletionsAreOneCommit(u user, c *harness.Cluster) {
	var keys []string
	for i := range 1000 {
		keys = append(keys, fmt.Sprint(strings.Repeat("k", 1000), i))
	}
	publishEmpty(u, c, "one-commit", keys...)
	for range 2 {
		deleted := u.ok("POST /one-commit?delete", deletionOf(keys...)).all("Key")
		if left := u.ok("GET /one-commit", nil).all("Key"); len(deleted) != 1000 || len(left) != 0 || head(u.t, c, "one-commit") != 2 {
			u.t.Errorf("%d were deleted and %d are left, at version %d", len(deleted), len(left), head(u.t, c, "one-commit"))
		}
	}
}

func versionsAndSnapshotsNeverChange(u user, c *harness.Cluster) {
	u.ok("PUT /frozen/a", []byte("cited"))
	c.Varve("snapshot", "create", "varve://frozen", "paper").OK(u.t)
	u.ok("PUT /frozen/a", []byte("newer"))
	for _, bucket := range []string{"/frozen--v1", "/frozen--paper"} {
		for _, line := range []string{"PUT %s/a", "DELETE %s/a", "POST %s/a?uploads", "POST %s?delete", "DELETE %s"} {
			u.want("AccessDenied", fmt.Sprintf(line, bucket), nil)
		}
		if got := u.ok("GET "+bucket+"/a", nil); string(got.body) != "cited" {
			u.t.Errorf("%s has %v", bucket, got)
		}
		u.want("NoSuchKey", "GET "+bucket+"/b", nil)
		u.ok("GET "+bucket+"/a?versionId=v1", nil)
		u.want("NoSuchVersion", "GET "+bucket+"/a?versionId=v2", nil)
	}
	for bucket, code := range map[string]string{
		"frozen--v3": "Gone", "frozen--other": "Gone", "frozen--txn-00000000": "Gone", "frozen--": "NoSuchBucket", "thawed": "NoSuchBucket",
	} {
		u.want(code, "GET /"+bucket+"/a", nil)
		u.want(code, "GET /"+bucket+"/a?versionId=v1", nil)
	}
	txn, ended := begin(u, c, "frozen", 0)
	u.ok("GET "+ended+"/a?versionId=v2", nil)
	must(u.t, txn.Abort(u.t.Context()))
	u.want("Gone", "PUT "+ended+"/a", []byte("late"))
	u.want("Gone", "DELETE "+ended+"/a", nil)
}

func aListingOfABranchIsOfOneState(u user, c *harness.Cluster) {
	c.Varve("branch", "create", "varve://moving", "work").OK(u.t)
	for _, key := range []string{"a", "b", "c"} {
		u.ok("PUT /moving--work/"+key, nil)
	}
	next := "GET /moving--work?list-type=2&continuation-token=" + u.ok("GET /moving--work?list-type=2&max-keys=1", nil).text("NextContinuationToken")
	byMarker := "GET /moving--work?marker=" + u.ok("GET /moving--work?max-keys=1", nil).text("NextMarker")
	u.ok("DELETE /moving--work/a", nil)
	if rest := u.ok(next, nil).text("Key"); rest != "b c" {
		u.t.Errorf("the second page has %q", rest)
	}
	u.ok("PUT /moving--work/d", nil)
	u.want("OperationAborted", next, nil)
	u.want("OperationAborted", byMarker, nil)
}

func aBranchIsABucket(u user, c *harness.Cluster) {
	u.ok("PUT /branched/a", []byte("base"))
	u.want("Gone", "PUT /branched--work/a", nil)
	c.Varve("branch", "create", "varve://branched", "work").OK(u.t)
	u.ok("PUT /branched--work", nil)
	u.ok("PUT /branched--work/b", nil, "X-Amz-Copy-Source", "branched--work/a")
	u.ok("DELETE /branched--work/a", nil)
	upload, complete := u.beginUpload("/branched--work/c", []byte("part"))
	u.ok("POST "+upload, complete)
	u.ok("PUT /branched/picked", nil, "X-Amz-Copy-Source", "branched--work/c")
	if there, here := u.ok("GET /branched--work", nil).text("Key"), u.ok("GET /branched", nil).text("Key"); there != "b c" || here != "a picked" {
		u.t.Errorf("the branch has %q, and the head %q", there, here)
	}
	c.Varve("branch", "merge", "varve://branched@work").OK(u.t)
	if keys, got := u.ok("GET /branched", nil).text("Key"), u.ok("GET /branched/c", nil); keys != "b c picked" || string(got.body) != "part" {
		u.t.Errorf("after the merge there are %q, and c is %v", keys, got)
	}
	u.want("Gone", "PUT /branched--work/a", nil)
}

func pagesAreOfOneVersion(u user, c *harness.Cluster) {
	publishEmpty(u, c, "pages", "a", "b", "c")
	first := u.ok("GET /pages?list-type=2&max-keys=1", nil)
	publishEmpty(u, c, "pages", "0", "d")
	if rest := u.ok("GET /pages?list-type=2&continuation-token="+first.text("NextContinuationToken"), nil).text("Key"); rest != "b c" {
		u.t.Errorf("after %s came %s", first.text("Key"), rest)
	}
}

func foldersCanBeMarked(u user, c *harness.Cluster) {
	u.ok("PUT /markers/dir/", nil)
	u.ok("HEAD /markers/dir/", nil)
	u.want("InvalidArgument", "PUT /markers/full/", []byte("no other door would show this"))
	u.want("InvalidArgument", "PUT /markers/a/../b", nil)
	if keys := u.ok("GET /markers?prefix=dir/&delimiter=/", nil).text("Key"); keys != "dir/" {
		u.t.Errorf("the folder has %q", keys)
	}
	u.ok("PUT /markers/dir/file", []byte("x"))
	local := u.t.TempDir()
	c.Varve("get", "-r", "varve://markers/", local).OK(u.t)
	wantTree(u.t, local, map[string][]byte{"dir/file": []byte("x")})
}

func whatIsNotSupportedIsRefused(u user, c *harness.Cluster) {
	for _, line := range []string{
		"PUT /a?acl", "PUT ?acl", "PUT ?tagging", "PUT /a?retention", "PUT /a?legal-hold", "POST /a?restore", "POST /a?select", "DELETE ?tagging",
		"PUT ?policy", "PUT ?lifecycle", "PUT ?cors", "PUT ?encryption", "GET ?website", "GET ?policy=true", "GET ?unheard-of", "GET ?versionId=v1", "PUT /a?append=true",
		"GET /a?VersionId=v1", "GET /a?version-id=v1", "GET ?list-type=2&startAfter=a",
		"DELETE ?policy", "POST ", "OPTIONS /a", "PATCH /a",
	} {
		u.want("NotImplemented", strings.Replace(line, " ", " /unsupported", 1), nil)
	}
	for name, value := range map[string]string{
		"X-Amz-Acl": "public-read", "X-Amz-Server-Side-Encryption": "AES256", "X-Amz-Object-Lock-Mode": "COMPLIANCE",
		"X-Amz-Storage-Class": "GLACIER", "X-Amz-Write-Offset-Bytes": "3", "Content-Range": "bytes 0-0/2", "If-Unmodified-Since": "Mon, 04 Jan 2027 00:00:00 GMT",
	} {
		u.want("NotImplemented", "PUT /unsupported/a", []byte("x"), name, value)
	}
	if head(u.t, c, "unsupported") != 0 {
		u.t.Error("something was published")
	}
}

func onlyAnEmptyBucketIsDeleted(u user, c *harness.Cluster) {
	u.ok("PUT /emptied/a", []byte("1"))
	u.ok("PUT /emptied/a", []byte("2"))
	u.beginUpload("/emptied/b", []byte("part"))
	u.want("BucketNotEmpty", "DELETE /emptied", nil)
	u.ok("DELETE /emptied/a", nil)
	u.want("BucketNotEmpty", "DELETE /emptied", nil)
	u.wantObject("/emptied--v1/a", "1")
	forgetHistory(u, c, "emptied")
	u.ok("DELETE /emptied", nil)
	u.want("NoSuchBucket", "GET /emptied", nil)
	u.want("OperationAborted", "PUT /emptied", nil)
	u.reuse(c, "/emptied")
}

func anUploadLivesWhileItsPartsCome(u user, c *harness.Cluster) {
	const life = 4 * time.Second
	_, bucket := begin(u, c, "idle", life)
	upload, _ := u.beginUpload(bucket + "/a")
	for began := time.Now(); time.Since(began) < life*3/2; time.Sleep(life / 20) {
		u.ok("PUT "+upload+"&partNumber=1", []byte("again"))
	}
	if keys := u.ok("GET "+bucket+"?uploads", nil).text("Key") + u.ok("GET /idle?uploads", nil).text("Key"); keys != "a" {
		u.t.Errorf("the uploads are %q", keys)
	}
	wantCleanAudit(u.t, c, "idle")
	harness.Eventually(u.t, "the parts to be let go", func() error {
		if described, err := c.Client().GetNamespace(u.t.Context(), "idle"); err != nil || described.Transactions+described.StoredBytes > 0 {
			return fmt.Errorf("%+v, %v", described, err)
		}
		return nil
	})
	u.want("Gone", "PUT "+upload+"&partNumber=1", []byte("late"))
}

func aVersionIsReadWhileAnyRetainedTreeHasIt(u user, c *harness.Cluster) {
	for _, key := range []string{"gone", "dead", "living", "gone", "other", "dead"} {
		u.ok("PUT /expiring/"+key, []byte(key))
	}
	_, err := c.Client().UpdateNamespace(u.t.Context(), "expiring", client.Settings{KeepVersions: new(uint64(2))})
	must(u.t, err)
	harness.Eventually(u.t, "expiry", func() error {
		if a := u.do("GET /expiring--v4", nil); a.code() != "Gone" {
			return fmt.Errorf("%v", a)
		}
		return nil
	})
	u.ok("GET /expiring/dead?versionId=v2", nil)
	u.ok("GET /expiring/living?versionId=v3", nil)
	u.want("Gone", "GET /expiring/gone?versionId=v1", nil)
	u.want("NoSuchVersion", "GET /expiring/living?versionId=v5", nil)
	if ids := u.ok("GET /expiring?versions", nil).text("VersionId"); ids != "v6 v2 v4 v3 v5" {
		u.t.Errorf("the versions are %s", ids)
	}
}

func copiesGoBetweenBuckets(u user, c *harness.Cluster) {
	data := randomBytes(1, 3*mib)
	u.ok("PUT /copies-too", nil)
	u.ok("PUT /copies-too/a", data)
	txn, inTransaction := begin(u, c, "copies", 0)
	u.ok("PUT "+inTransaction+"/b", nil, "X-Amz-Copy-Source", "copies-too--v1/a")
	u.ok("PUT /copies/c", nil, "X-Amz-Copy-Source", inTransaction+"/b")
	must(u.t, txn.Abort(u.t.Context()))
	if got := u.ok("GET /copies/c", nil); !bytes.Equal(got.body, data) {
		u.t.Error("the copy differs")
	}
}

func bucketsMayHaveTheNamesOfTheNodesOwnPaths(u user, _ *harness.Cluster) {
	u.ok("PUT /peer", nil)
	for _, bucket := range []string{"/metrics", "/peer"} {
		u.ok("PUT "+bucket+"/link", []byte("x"))
		if keys := u.ok("GET "+bucket, nil).text("Key"); keys != "link" {
			u.t.Errorf("%s has %q", bucket, keys)
		}
	}
}

// An hour would pass before repair came by itself.
func TestAnUploadThatLostAShardIsMendedBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	c := start(t, "--repair-after", "1h")
	u, parts := admin(t, c), [][]byte{randomBytes(1, 5*mib), randomBytes(2, 2*mib)}
	u.ok("PUT /tiles", nil)
	upload, complete := u.beginUpload("/tiles/big", parts...)
	// A file with a part's bytes shows where they lie, and adds no pack.
	u.ok("PUT /tiles/twin", parts[0])
	nodesOf := func(path string) []string {
		stat, err := c.Client().Stat(t.Context(), client.Address{Namespace: "tiles", Path: path})
		must(t, err)
		return stat.Blocks[0].Nodes
	}
	dead := slices.DeleteFunc(nodesOf("twin"), func(name string) bool { return name == c.Names()[0] })[0]
	c.Kill(dead)
	harness.Eventually(t, "the namespace to hear of the death", func() error {
		status, err := c.Client(c.Names()[0]).Status(t.Context())
		if a := u.do("PUT /tiles/probe", []byte("x")); err != nil || status.PacksDegraded == 0 || a.status != http.StatusOK {
			return fmt.Errorf("%+v, %v, %v", status, err, a)
		}
		return nil
	})
	first, again := u.ok("POST "+upload, complete), u.ok("POST "+upload, complete)
	if first.text("ETag") != again.text("ETag") || first.header.Get("X-Amz-Version-Id") != again.header.Get("X-Amz-Version-Id") {
		t.Errorf("%v, and then %v", first, again)
	}
	if nodes := nodesOf("big"); slices.Contains(nodes, dead) || !bytes.Equal(u.ok("GET /tiles/big", nil).body, bytes.Join(parts, nil)) {
		t.Errorf("it differs, or lies on %v though %s is dead", nodes, dead)
	}
}
