package s3

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

// A paused gateway carries out a first attempt after its retry has been answered. Here it is simply sent then.
func TestALateAttemptChangesNothingOnceItsCallHasBeenAnswered(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"absent": aDeleteThatFoundNothingDeletesNothingLater, "refused": aRefusedWriteIsNotAppliedLater, "parts": aRefusedCompletionIsNotAppliedLater,
		"lost": aLostRefusalDoesNotBindTheNextAttempt, "doubt": aRetryThatCannotSpeakForItsCallSaysPerhaps,
		"gone": aLateBucketCallTouchesNoOtherNamespace, "kept": aRefusedDeleteBucketErasesNothingLater, "heir": aLateWriteStaysOutOfASuccessor,
		"again": aRetryGoesOnInASuccessor, "forks": forkedJobsMakeAndDeleteOneBucketInTurn, "forks-late": aLateAttemptIsNotTakenForAForks,
		"copied": aProxysCopyGoesOnInASuccessor, "crowd": aLateWriteOutlastsTheListOfRetriedCalls, "resent": aResentDeleteBucketSparesTheSuccessor,
		"left": aLateCreationLeavesSomethingEmpty,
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

func aLateBucketCallTouchesNoOtherNamespace(u user, _ *harness.Cluster) {
	var kept string
	for bucket, code := range map[string]string{"/gone-deleted": "", "/gone-never": "NoSuchBucket"} {
		if code == "" {
			u.ok("PUT "+bucket, nil)
		}
		u.overtake(2, code, "DELETE "+bucket, nil, func() { u.ok("PUT "+bucket, nil); kept = u.keepVersion(bucket) })
		u.wantObject(kept, "kept")
	}

	// Here it is the retry that is late.
	for bucket, agent := range map[string][]string{"/gone-boto": {"Boto3/1.44", ""}, "/gone-cpp": {"aws-sdk-cpp/1.11.920", "InternalError"}} {
		u.ok("PUT "+bucket, nil)
		u.ok("DELETE "+bucket, nil, asAttempt("id", 1, "User-Agent", agent[0])...)
		u.ok("PUT "+bucket, nil)
		kept = u.keepVersion(bucket)
		u.want(agent[1], "DELETE "+bucket, nil, asAttempt("id", 2, "User-Agent", agent[0])...)
		u.wantObject(kept, "kept")
	}

	u.ok("PUT /gone-there", nil)
	for _, bucket := range []string{"/gone-made", "/gone-there"} {
		u.overtake(2, "", "PUT "+bucket, nil, func() { u.ok("DELETE "+bucket, nil) })
		u.want("NoSuchBucket", "GET "+bucket, nil)
	}
}

func aRefusedDeleteBucketErasesNothingLater(u user, _ *harness.Cluster) {
	for _, attempt := range []int{2, 1} {
		var kept string
		u.ok("PUT /kept/a", nil)
		u.overtake(attempt, "BucketNotEmpty", "DELETE /kept", nil, func() { kept = u.keepVersion("/kept") })
		u.wantObject(kept, "kept")
	}
}

func aLateWriteStaysOutOfASuccessor(u user, c *harness.Cluster) {
	for _, line := range []string{"DELETE /heir/a", "PUT /heir/a"} {
		u.overtake(2, "", line, nil, func() {
			u.ok("DELETE /heir/a", nil)
			forgetHistory(u, c, "heir")
			for range 2 {
				u.ok("DELETE /heir", nil)
				u.ok("PUT /heir", nil)
			}
			u.ok("PUT /heir/a", []byte("the successor's"))
		})
		u.wantObject("/heir/a", "the successor's")
	}
}

func aRetryGoesOnInASuccessor(u user, c *harness.Cluster) {
	u.ok("PUT /again/a", nil, asAttempt("id", 1)...)
	u.ok("DELETE /again/a", nil)
	forgetHistory(u, c, "again")
	u.makeAgain("/again")
	u.ok("PUT /again/a", nil, asAttempt("id", 2)...)
	knownbug.Expect(u.t, "s3-attempt-in-a-successor", u.do("GET /again/a", nil).status == http.StatusOK, "a write that was applied is applied again in its bucket's successor")
}

// asFork is an attempt by the SDK for C++, whose forked processes all have the same IDs.
func asFork(attempt int) []string {
	return asAttempt("id", attempt, "User-Agent", "aws-sdk-cpp/1.11.920")
}

func forkedJobsMakeAndDeleteOneBucketInTurn(u user, c *harness.Cluster) {
	call := func(line string) answer {
		if a := u.do(line, nil, asFork(1)...); a.code() != "InternalError" {
			return a
		}
		return u.do(line, nil, asFork(2)...)
	}
	for job := range 4 {
		if made := call("PUT /forks-scratch"); made.status != http.StatusOK {
			u.t.Fatalf("job %d got %v", job, made)
		}
		u.keepVersion("/forks-scratch")
		forgetHistory(u, c, "forks-scratch")
		deleted := call("DELETE /forks-scratch")
		if job > 0 {
			knownbug.Expect(u.t, "s3-forks-delete-a-bucket", deleted.code() == "InternalError", "a forked job cannot delete a bucket of a name that a sibling has deleted")
			u.ok("DELETE /forks-scratch", nil)
		}
		u.want("NoSuchBucket", "GET /forks-scratch", nil)
	}
}

func aLateAttemptIsNotTakenForAForks(u user, _ *harness.Cluster) {
	// The first of each is answered, and the others come late. A second 1 is libcurl's own copy.
	for i, attempts := range [][]int{{1, 1}, {2, 1}, {3, 1, 2}, {3, 2, 1}, {2, 1, 3}} {
		bucket := "/forks-late-" + strconv.Itoa(i)
		late := func(method string) {
			for _, attempt := range attempts[1:] {
				u.want("InternalError", method+bucket, nil, asFork(attempt)...)
			}
		}
		u.ok("PUT "+bucket, nil, asFork(attempts[0])...)
		u.ok("DELETE "+bucket, nil, asFork(attempts[0])...)
		late("PUT ")
		u.want("NoSuchBucket", "GET "+bucket, nil)
		u.ok("PUT "+bucket, nil)
		kept := u.keepVersion(bucket)
		late("DELETE ")
		u.wantObject(kept, "kept")
	}
}

func (u user) makeAgain(bucket string) {
	u.ok("DELETE "+bucket, nil)
	u.ok("PUT "+bucket, nil)
}

func aResentDeleteBucketSparesTheSuccessor(u user, _ *harness.Cluster) {
	u.ok("PUT /resent-twice", nil)
	u.ok("DELETE /resent-twice", nil, asFork(1)...) // Its reply is lost, and libcurl sends it again.
	u.ok("PUT /resent-twice", nil)
	u.want("InternalError", "DELETE /resent-twice", nil, asFork(1)...)
	u.want("InternalError", "DELETE /resent-twice", nil, asFork(2)...)
	u.ok("GET /resent-twice", nil)
}

func aProxysCopyGoesOnInASuccessor(u user, _ *harness.Cluster) {
	u.ok("DELETE /copied/a", nil, asAttempt("id", 1)...)
	u.makeAgain("/copied")
	u.ok("PUT /copied/a", []byte("the successor's"))
	u.ok("DELETE /copied/a", nil, asAttempt("id", 1)...)
	knownbug.Expect(u.t, "s3-attempt-in-a-successor", u.do("GET /copied/a", nil).code() == "NoSuchKey", "a late copy of a first attempt deletes an object of its bucket's successor")
}

func aLateWriteOutlastsTheListOfRetriedCalls(u user, _ *harness.Cluster) {
	const calls = 513 // One more than a successor is told of.
	for i := range calls {
		u.ok("DELETE /crowd/a", nil, asAttempt(strconv.Itoa(i), 2)...)
	}
	u.makeAgain("/crowd")
	u.ok("PUT /crowd/a", []byte("the successor's"))
	passed := 0
	for i := range calls {
		if u.do("DELETE /crowd/a", nil, asAttempt(strconv.Itoa(i), 1)...).status == http.StatusNoContent {
			passed++
		}
	}
	if passed > 1 {
		u.t.Errorf("%d late attempts passed", passed)
	}
	knownbug.Expect(u.t, "s3-attempt-in-a-successor", u.do("GET /crowd/a", nil).code() == "NoSuchKey", "a late first attempt deletes an object of its bucket's successor")
}

func aLateCreationLeavesSomethingEmpty(u user, _ *harness.Cluster) {
	upload := u.ok("POST /left/a?uploads", nil, asAttempt("id", 2)...).text("UploadId")
	u.ok("DELETE /left/a?uploadId="+upload, nil)
	late := u.ok("POST /left/a?uploads", nil, asAttempt("id", 1)...).text("UploadId")
	knownbug.Expect(u.t, "s3-late-creation", u.ok("GET /left?uploads", nil).text("UploadId") == late, "a late CreateMultipartUpload leaves an upload")
	u.ok("DELETE /left/a?uploadId="+late, nil)

	u.ok("PUT /left-there", nil)
	u.overtake(1, "", "PUT /left-there", nil, func() { u.ok("DELETE /left-there", nil) })
	knownbug.Expect(u.t, "s3-late-creation", u.do("GET /left-there", nil).status == http.StatusOK, "a late copy of a CreateBucket brings a deleted bucket back")
}
