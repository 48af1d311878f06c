package s3

import (
	"errors"
	"net/http"
	"strconv"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// A paused gateway carries out a first attempt after its retry has been answered. Here it is simply sent then.
func TestALateAttemptChangesNothingOnceItsCallHasBeenAnswered(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"absent": aDeleteThatFoundNothingDeletesNothingLater, "refused": aRefusedWriteIsNotAppliedLater, "parts": aRefusedCompletionIsNotAppliedLater,
		"lost": aLostRefusalDoesNotBindTheNextAttempt, "doubt": aRetryThatCannotSpeakForItsCallSaysPerhaps,
		"gone": aLateBucketCallTouchesNoOtherNamespace, "kept": aRefusedDeleteBucketErasesNothingLater, "heir": aLateWriteStaysOutOfASuccessor,
		"forks-late": aLateAttemptIsNotTakenForAForks, "left": aLateCreationLeavesNothing,
	})
}

// overtake sends an attempt, wants that code for it, and after the change sends the first.
func (u user) overtake(attempt int, code, line string, body []byte, change func(), headers ...string) {
	u.t.Helper()
	id := string(rune('a'+attempt)) + line
	u.want(code, line, body, asAttempt(id, attempt, headers...)...)
	change()
	u.do(line, body, asAttempt(id, 1, headers...)...)
}

func (u user) wantObject(path, data string) {
	u.t.Helper()
	if got := u.do("GET "+path, nil); got.status != http.StatusOK || string(got.body) != data {
		u.t.Errorf("%s has %.80v, want %q", path, got, data)
	}
}

func aDeleteThatFoundNothingDeletesNothingLater(u user, c *harness.Cluster) {
	const emptyEtag = "d41d8cd98f00b204e9800998ecf8427e"
	_, inTransaction := begin(u, c, "absent", 0)
	// If a first attempt is answered, the late one is a proxy's copy of it.
	for _, attempt := range []int{2, 1} {
		for _, bucket := range []string{"/absent", inTransaction} {
			path := bucket + "/a"
			write := func() { u.ok("PUT "+path, nil) }
			for _, call := range []func(){
				func() { u.overtake(attempt, "", "DELETE "+path, nil, write) },
				func() { u.overtake(attempt, "PreconditionFailed", "DELETE "+path, nil, write, "If-Match", emptyEtag) },
				func() {
					u.overtake(attempt, "", "POST "+bucket+"?delete", []byte("<Delete><Object><Key>a</Key></Object></Delete>"), write)
				},
			} {
				call()
				u.wantObject(path, "")
				u.ok("DELETE "+path, nil)
			}
		}
	}
}

func aRefusedWriteIsNotAppliedLater(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "refused", 0)
	for _, attempt := range []int{2, 1} {
		for _, path := range []string{"/refused/a", inTransaction + "/b"} {
			put := func(data string) func() { return func() { u.ok("PUT "+path, []byte(data)) } }
			for i, body := range [][]byte{nil, randomBytes(1, 5*mib)} {
				etag := u.ok("PUT "+path, []byte("held")).header.Get("Etag")
				line := "PUT " + path + []string{"", "?x-id=PutObject"}[i]
				put("other")()
				if i == 0 || attempt > 1 { // A first attempt's body would be cut off.
					u.overtake(attempt, "PreconditionFailed", line, body, put("held"), "If-Match", etag)
					u.wantObject(path, "held")
				}
				u.overtake(attempt, "PreconditionFailed", line, body[:min(len(body), mib)], func() { u.ok("DELETE "+path, nil) }, "If-None-Match", "*")
				u.want("NoSuchKey", "GET "+path, nil)
			}
			u.overtake(attempt, "NoSuchKey", "PUT "+path+"-copy", nil, put("source"), "X-Amz-Copy-Source", path)
			u.want("NoSuchKey", "GET "+path+"-copy", nil)

			etag := u.ok("PUT "+path, []byte("held")).header.Get("Etag")
			put("other")()
			u.overtake(attempt, "PreconditionFailed", "DELETE "+path, nil, put("held"), "If-Match", etag)
			u.wantObject(path, "held")
		}
	}
}

func aRefusedCompletionIsNotAppliedLater(u user, _ *harness.Cluster) {
	for _, agent := range []string{"Boto3/1.44", "aws-sdk-cpp/1.11.920"} {
		upload, document := u.beginUpload("/parts/a", []byte("part"))
		u.overtake(2, "NoSuchKey", "PUT "+upload+"&partNumber=1", nil, func() { u.ok("PUT /parts/a", []byte("held")) },
			"X-Amz-Copy-Source", "/parts/a", "User-Agent", agent)
		u.overtake(2, "PreconditionFailed", "POST "+upload, document, func() { u.ok("DELETE /parts/a", nil) }, "If-None-Match", "*", "User-Agent", agent)
		u.want("NoSuchKey", "GET /parts/a", nil)
		u.ok("POST "+upload, document)
		u.wantObject("/parts/a", "part")
		u.ok("DELETE /parts/a", nil)
	}
}

func aLostRefusalDoesNotBindTheNextAttempt(u user, _ *harness.Cluster) {
	u.ok("PUT /lost/a", nil)
	u.want("PreconditionFailed", "PUT /lost/a", []byte("mine"), asAttempt("id", 2, "If-None-Match", "*")...)
	u.ok("DELETE /lost/a", nil)
	u.ok("PUT /lost/a", []byte("mine"), asAttempt("id", 3, "If-None-Match", "*")...)
	u.wantObject("/lost/a", "mine")
}

func aRetryThatCannotSpeakForItsCallSaysPerhaps(u user, _ *harness.Cluster) {
	u.ok("PUT /doubt/a", nil, asAttempt("id", 1)...)
	u.want("InternalError", "PUT /doubt/a", nil, asAttempt("id", 2, "Content-Md5", "AAAAAAAAAAAAAAAAAAAAAA==")...)
	stranger := u
	stranger.secretKey = "wrong"
	for i, want := range [][]string{{"NoSuchBucket", "SignatureDoesNotMatch"}, {"InternalError", "InternalError"}} {
		u.want(want[0], "PUT /doubt-not-yet/a", nil, asAttempt("id", i+1)...)
		stranger.want(want[1], "PUT /doubt/b", nil, asAttempt("id", i+1)...)
	}
}

// keepVersion leaves a bucket with no object but some history, and returns the path that reads that.
func (u user) keepVersion(bucket string) string {
	version := u.ok("PUT "+bucket+"/a", []byte("kept")).version()
	u.ok("DELETE "+bucket+"/a", nil)
	return bucket + "/a?versionId=" + version
}

// reuse takes a name that still rests.
func (u user) reuse(c *harness.Cluster, bucket string) {
	u.t.Helper()
	_, err := c.Client().CreateNamespace(u.t.Context(), bucket[1:], client.CreateOptions{Reuse: true})
	must(u.t, err)
}

// The buckets that must stay are empty, since any other would refuse to be deleted anyway.
func aLateBucketCallTouchesNoOtherNamespace(u user, c *harness.Cluster) {
	for _, attempt := range []int{2, 1} {
		deleted, never := "/gone-deleted-"+strconv.Itoa(attempt), "/gone-never-"+strconv.Itoa(attempt)
		u.ok("PUT "+deleted, nil)
		u.overtake(attempt, "", "DELETE "+deleted, nil, func() { u.reuse(c, deleted) })
		u.ok("GET "+deleted, nil)
		u.overtake(attempt, "NoSuchBucket", "DELETE "+never, nil, func() { u.ok("PUT "+never, nil) })
		u.ok("GET "+never, nil)
	}

	// Here it is the retry that is late.
	for bucket, agent := range map[string][]string{"/gone-boto": {"Boto3/1.44", ""}, "/gone-cpp": {"aws-sdk-cpp/1.11.920", "InternalError"}} {
		u.ok("PUT "+bucket, nil)
		u.ok("DELETE "+bucket, nil, asAttempt("id", 1, "User-Agent", agent[0])...)
		u.reuse(c, bucket)
		u.want(agent[1], "DELETE "+bucket, nil, asAttempt("id", 2, "User-Agent", agent[0])...)
		u.ok("GET "+bucket, nil)
	}

	u.ok("PUT /gone-there", nil)
	for _, bucket := range []string{"/gone-made", "/gone-there"} {
		u.overtake(2, "", "PUT "+bucket, nil, func() { u.ok("DELETE "+bucket, nil) })
		u.want("NoSuchBucket", "GET "+bucket, nil)
	}
}

// The bucket loses its history too, or that alone would refuse the late attempt.
func aRefusedDeleteBucketErasesNothingLater(u user, c *harness.Cluster) {
	for _, attempt := range []int{2, 1} {
		u.ok("PUT /kept/a", nil)
		u.overtake(attempt, "BucketNotEmpty", "DELETE /kept", nil, func() { u.ok("DELETE /kept/a", nil); forgetHistory(u, c, "kept") })
		u.ok("GET /kept", nil)
	}
}

// Nothing tells a late copy of these from a new request, whether it has an ID or not.
func aLateWriteStaysOutOfASuccessor(u user, c *harness.Cluster) {
	ctx, api := u.t.Context(), c.Client()
	u.ok("PUT /heir/a", []byte("the predecessor's"))
	for range 2 {
		must(u.t, api.DeleteNamespace(ctx, "heir"))
		u.want("OperationAborted", "PUT /heir", nil)
		u.want("InternalError", "PUT /heir", nil, asAttempt("id", 2)...)
		u.reuse(c, "/heir")
	}
	u.want("AccessDenied", "DELETE /heir", nil)
	put := []client.Change{client.Put("a", client.Bytes([]byte("the successor's")))}
	written, err := api.Publish(ctx, "heir", put, client.PublishOptions{})
	must(u.t, err)
	_, err = api.Begin(ctx, "heir", client.BeginOptions{Branch: "fix"})
	must(u.t, err)
	for _, bucket := range []string{"/heir", "/heir--fix"} {
		for code, attempts := range map[string][][]string{
			"AccessDenied":  {nil, asAttempt("id", 1), asFork(1)},
			"InternalError": {asAttempt("id", 2), asFork(2)}, // An earlier attempt may have been applied in the predecessor.
		} {
			for _, attempt := range attempts {
				u.want(code, "PUT "+bucket+"/a", []byte("late"), attempt...)
				u.want(code, "PUT "+bucket+"/b", nil, append(attempt, "X-Amz-Copy-Source", "/heir/a")...)
				u.want(code, "DELETE "+bucket+"/a", nil, attempt...)
				u.want(code, "POST "+bucket+"?delete", []byte("<Delete><Object><Key>a</Key></Object></Delete>"), attempt...)
				u.want(code, "POST "+bucket+"/a?uploads", nil, attempt...)
			}
		}
		u.wantObject(bucket+"/a", "the successor's")
	}
	if now := head(u.t, c, "heir"); now != written.Version {
		u.t.Errorf("the head has moved from %d to %d", written.Version, now)
	}
	u.ok("PUT /heir-copy", nil)
	u.ok("PUT /heir-copy/a", nil, "X-Amz-Copy-Source", "/heir/a")
}

// asFork is an attempt by the SDK for C++, whose forked processes all have the same IDs.
func asFork(attempt int) []string {
	return asAttempt("id", attempt, "User-Agent", "aws-sdk-cpp/1.11.920")
}

// okOnceRested repeats a write until its bucket's name has rested.
func (u user) okOnceRested(line string, headers ...string) {
	u.t.Helper()
	harness.Eventually(u.t, line, func() error {
		if a := u.do(line, nil, headers...); a.status != http.StatusOK {
			return errors.New(a.String())
		}
		return nil
	})
}

func TestForkedJobsMakeAndDeleteOneBucketInTurn(t *testing.T) {
	t.Parallel()
	c := start(t, "--name-rest", "400ms")
	u := admin(t, c)
	for range 4 {
		u.okOnceRested("PUT /scratch", asFork(1)...)
		u.keepVersion("/scratch")
		forgetHistory(u, c, "scratch")
		u.ok("DELETE /scratch", nil, asFork(1)...)
		u.want("NoSuchBucket", "GET /scratch", nil)
	}
	u.reuse(c, "/scratch")
	u.okOnceRested("PUT /scratch/a")
	wantCleanAudit(t, c, "scratch")
}

func aLateAttemptIsNotTakenForAForks(u user, c *harness.Cluster) {
	// The first of each is answered, and the others come late. A second 1 is libcurl's own copy.
	for i, attempts := range [][]int{{1, 1}, {1, 1, 2}, {2, 1}, {3, 1, 2}, {3, 2, 1}, {2, 1, 3}} {
		bucket := "/forks-late-" + strconv.Itoa(i)
		u.ok("PUT "+bucket, nil, asFork(attempts[0])...)
		u.ok("DELETE "+bucket, nil, asFork(attempts[0])...)
		for _, attempt := range attempts[1:] {
			u.want(map[bool]string{true: "OperationAborted", false: "InternalError"}[attempt == 1], "PUT "+bucket, nil, asFork(attempt)...)
		}
		u.want("NoSuchBucket", "GET "+bucket, nil)
		u.reuse(c, bucket)
		for _, attempt := range attempts[1:] {
			u.want("InternalError", "DELETE "+bucket, nil, asFork(attempt)...)
		}
		u.ok("GET "+bucket, nil)
	}
}

func aLateCreationLeavesNothing(u user, _ *harness.Cluster) {
	for _, attempt := range []int{2, 1} {
		id := strconv.Itoa(attempt)
		u.ok("DELETE /left/a?uploadId="+u.ok("POST /left/a?uploads", nil, asAttempt(id, attempt)...).text("UploadId"), nil)
		u.want("ServiceUnavailable", "POST /left/a?uploads", nil, asAttempt(id, 1)...)
	}
	if left := u.ok("GET /left?uploads", nil).text("UploadId"); left != "" {
		u.t.Errorf("late attempts have left the uploads %s", left)
	}
	u.ok("POST /left/a?uploads", nil, asAttempt("1", 2)...) // The answer to the first may have been lost.
	for range 2 {
		u.ok("POST /left/a?uploads", nil, asFork(1)...)
	}

	u.ok("PUT /left-there", nil)
	u.overtake(1, "", "PUT /left-there", nil, func() { u.ok("DELETE /left-there", nil) })
	u.want("NoSuchBucket", "GET /left-there", nil)
}
