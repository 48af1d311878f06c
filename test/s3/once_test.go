package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

// inBuckets gives each test a bucket of its name, in one cluster.
func inBuckets(t *testing.T, tests map[string]func(user, *harness.Cluster)) {
	c := start(t)
	for bucket, test := range tests {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			u := admin(t, c)
			u.ok("PUT /"+bucket, nil)
			test(u, c)
			wantCleanAudit(t, c, bucket)
		})
	}
}

func TestRequestsThatRaceOrAreRepeatedUndoNothing(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"twice": anUploadIsCompletedOnce, "either": anUploadIsCompletedOrAborted, "repeated": aRepeatedCompletionGetsItsOwnAnswer,
		"touched": aCopyOntoItselfUndoesNoWrite, "locks": aConditionalPutIsNotRefusedBecauseOfItself, "no-bucket": anUploadIsNoBucket,
		"plain": aRepeatedWriteUndoesNoOther, "shared": requestsThatShareAnIDAreNotTakenForEachOther, "moved-on": aRetryThatFindsOtherObjectsGetsTheFirstAnswer,
		"nameless": aRepeatThatNamesNoCallIsAppliedAgain,
	})
}

// together sends each request to a gateway of its own.
func together(u user, c *harness.Cluster, requests ...func(user) answer) []answer {
	answers := make([]answer, len(requests))
	var racers sync.WaitGroup
	for i, request := range requests {
		racers.Go(func() { answers[i] = request(user{u.t, c.Endpoints()[i], u.accessKey, u.secretKey}) })
	}
	racers.Wait()
	return answers
}

func sending(line string, body []byte, headers ...string) func(user) answer {
	return func(u user) answer { return u.do(line, body, headers...) }
}

func (a answer) version() string { return a.header.Get("X-Amz-Version-Id") }

func anUploadIsCompletedOnce(u user, c *harness.Cluster) {
	for round := range 15 {
		upload, document := u.beginUpload("/twice/a", []byte("part"))
		complete := sending("POST "+upload, document)
		for _, a := range together(u, c, complete, complete, complete, complete) {
			if want := fmt.Sprint("v", round+1); a.status != http.StatusOK || a.version() != want {
				u.t.Fatalf("want %s, and got %q in %v", want, a.version(), a)
			}
		}
	}
}

func anUploadIsCompletedOrAborted(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "either", 0)
	for round := range 30 {
		path := fmt.Sprint([]string{"/either", inTransaction}[round%2], "/", round)
		upload, document := u.beginUpload(path, []byte("part"))
		answers := together(u, c, sending("POST "+upload, document), sending("DELETE "+upload, nil))
		completed, aborted, there := answers[0].status == http.StatusOK, answers[1].status == http.StatusNoContent, u.do("GET "+path, nil)
		if completed == aborted || completed != (there.status == http.StatusOK) {
			u.t.Fatalf("%s: got %v, and then %v", path, answers, there)
		}
	}
}

func aRepeatedCompletionGetsItsOwnAnswer(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "repeated", 0)
	for _, path := range []string{"/repeated/a", inTransaction + "/b"} {
		upload, document := u.beginUpload(path, randomBytes(1, 5*mib), []byte("end"))
		first := u.ok("POST "+upload, document, "If-None-Match", "*")
		shorter := append(bytes.Clone(document[:bytes.LastIndex(document, []byte("<Part>"))]), "</CompleteMultipartUpload>"...)
		u.want("NoSuchUpload", "POST "+upload, shorter)
		u.ok("PUT "+path, []byte("newer"))
		if again := u.do("POST "+upload, document, "If-None-Match", "*"); again.text("ETag") != first.text("ETag") || again.version() != first.version() {
			u.t.Errorf("%v, and then %v", first, again)
		}
		for _, line := range []string{"GET " + upload, "DELETE " + upload, "PUT " + upload + "&partNumber=1"} {
			u.want("NoSuchUpload", line, nil)
		}
		if got := u.ok("GET "+path, nil); string(got.body) != "newer" {
			u.t.Errorf("the newer write was undone: %.20q", got.body)
		}
	}
}

// Tools change an object's time or type so. In either order, the bytes are then those of the PUT.
func aCopyOntoItselfUndoesNoWrite(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "touched", 0)
	for _, path := range []string{"/touched/a", inTransaction + "/b"} {
		u.ok("PUT "+path, nil)
		headers := []string{"X-Amz-Copy-Source", path, "X-Amz-Metadata-Directive", "REPLACE"}
		touch := sending("PUT "+path, nil, headers...)
		for round := range 20 {
			data := fmt.Append(nil, round)
			answers := together(u, c, sending("PUT "+path, data), touch, touch, touch)
			if got := u.ok("GET "+path, nil); answers[0].status == http.StatusOK && !bytes.Equal(got.body, data) {
				u.t.Fatalf("%s has %q after a PUT of %q", path, got.body, data)
			}
		}
		u.ok("PUT "+path, nil, append(headers, "If-Match", u.ok("HEAD "+path, nil).header.Get("Etag"))...)
		u.want("PreconditionFailed", "PUT "+path, nil, append(headers, "If-None-Match", "*")...)
	}
}

// asAttempt adds what AWS's SDKs send.
func asAttempt(id string, attempt int, headers ...string) []string {
	return append(headers, "Amz-Sdk-Invocation-Id", id, "Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=5", attempt))
}

func aConditionalPutIsNotRefusedBecauseOfItself(u user, c *harness.Cluster) {
	condition := []string{"If-None-Match", "*"}
	for _, id := range []string{"first", "second"} {
		won := u.ok("PUT /locks/a", []byte(id), asAttempt(id, 1, condition...)...)
		if again := u.do("PUT /locks/a", []byte(id), asAttempt(id, 2, condition...)...); again.status != http.StatusOK || again.version() != won.version() {
			u.t.Errorf("%q made %s, and then got %v", condition, won.version(), again)
		}
		for attempt := range 2 {
			u.want("PreconditionFailed", "PUT /locks/a", []byte(id), asAttempt("another's", attempt+1, condition...)...)
		}
		condition = []string{"If-Match", won.header.Get("Etag")}
	}
	u.ok("DELETE /locks/a", nil)
	u.ok("PUT /locks/a", []byte("first"), asAttempt("first", 3, "If-None-Match", "*")...)
	u.want("NoSuchKey", "PUT /locks/a", nil, asAttempt("third", 2, condition...)...)
	if head(u.t, c, "locks") != 3 {
		u.t.Error("a lock that had been given back was taken again")
	}
}

func aRepeatedWriteUndoesNoOther(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "plain", 0)
	u.ok("PUT /plain/source", []byte("copied"))
	for _, path := range []string{"/plain/a", inTransaction + "/b"} {
		u.ok("PUT "+path, nil)
		for id, write := range map[string]func(user, []string) answer{
			"small": func(u user, h []string) answer { return u.ok("PUT "+path, []byte("mine"), h...) },
			"large": func(u user, h []string) answer { return u.ok("PUT "+path, randomBytes(1, 5*mib), h...) },
			"copy": func(u user, h []string) answer {
				return u.ok("PUT "+path, nil, append(h, "X-Amz-Copy-Source", "/plain/source")...)
			},
			"delete": func(u user, h []string) answer { return u.ok("DELETE "+path, nil, h...) },
		} {
			first := write(u, asAttempt(id, 1))
			u.ok("PUT "+path, []byte("another's"))
			// A proxy repeats a request as it is, and the first attempt may be the last to arrive.
			for attempt := range 2 {
				again := write(user{u.t, c.Endpoints()[attempt], u.accessKey, u.secretKey}, asAttempt(id, attempt+1))
				if got := u.do("GET "+path, nil); again.version() != first.version() || string(got.body) != "another's" {
					u.t.Errorf("%s, %s: it made %q and then %q, and left %.20q", path, id, first.version(), again.version(), got.body)
				}
			}
		}
		for _, attempt := range []int{1, 2} {
			u.ok("PUT "+path+"-lock", nil, asAttempt("lock", attempt, "If-None-Match", "*")...)
		}
		for _, attempt := range []int{1, 2} {
			u.ok("PUT "+path+"-lock", []byte("held"), asAttempt("swap", attempt, "If-Match", "d41d8cd98f00b204e9800998ecf8427e")...)
		}
		u.want("PreconditionFailed", "PUT "+path+"-lock", []byte("held"), asAttempt("late", 2, "If-Match", "d41d8cd98f00b204e9800998ecf8427e")...)
	}
}

func requestsThatShareAnIDAreNotTakenForEachOther(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "shared", 0)
	for _, path := range []string{"/shared/a", "/shared/b", inTransaction + "/a"} {
		for _, data := range []string{"one", "two"} {
			for _, language := range []string{"en", "fr"} {
				u.ok("PUT "+path, []byte(data), asAttempt("id", 1, "Content-Language", language)...)
				if got := u.ok("GET "+path, nil); string(got.body) != data || got.header.Get("Content-Language") != language {
					u.t.Errorf("%s has %v after a PUT of %q in %s", path, got, data, language)
				}
			}
		}
		u.want("PreconditionFailed", "PUT "+path, []byte("two"), asAttempt("id", 1, "Content-Language", "fr", "If-None-Match", "*")...)
	}
}

// These work their changes out from what is there, so that a retry's are not the first attempt's.
func aRetryThatFindsOtherObjectsGetsTheFirstAnswer(u user, c *harness.Cluster) {
	_, inTransaction := begin(u, c, "moved-on", 0)
	u.ok("PUT /moved-on-source", nil)
	for _, folder := range []string{"/moved-on/", inTransaction + "/t-"} {
		for _, source := range []string{folder + "source", "/moved-on-source/a"} {
			upload, _ := u.beginUpload(folder + "a")
			for _, target := range []string{folder + "a", upload + "&partNumber=1"} {
				copying := func(attempt int) string {
					a := u.ok("PUT "+target, nil, asAttempt("copy", attempt, "X-Amz-Copy-Source", source)...)
					return fmt.Sprint(a.version(), a.header.Get("X-Amz-Copy-Source-Version-Id"), a.text("ETag"))
				}
				u.ok("PUT "+source, []byte("copied"))
				first := copying(1)
				u.ok("PUT "+folder+"a", []byte("another's"))
				for i, change := range []string{"PUT ", "DELETE "} {
					u.ok(change+source, nil)
					if again, got := copying(i+2), u.ok("GET "+folder+"a", nil); again != first || string(got.body) != "another's" {
						u.t.Errorf("a copy to %s got %s, and after a %s%s got %s and left %v", target, first, change, source, again, got)
					}
				}
			}
			u.want("NoSuchKey", "PUT "+folder+"b", nil, asAttempt("copy", 2, "X-Amz-Copy-Source", source)...)
			u.ok("DELETE "+upload, nil)
		}

		etag := u.ok("PUT "+folder+"a", []byte("mine")).header.Get("Etag")
		first := u.ok("DELETE "+folder+"a", nil, asAttempt("delete", 1, "If-Match", etag)...)
		for _, data := range []string{"mine", "another's"} {
			u.ok("PUT "+folder+"a", []byte(data))
			if again := u.ok("DELETE "+folder+"a", nil, asAttempt("delete", 2, "If-Match", etag)...); again.version() != first.version() {
				u.t.Errorf("a delete made %q, and then %q", first.version(), again.version())
			}
			u.ok("GET "+folder+"a", nil)
		}
		u.want("PreconditionFailed", "DELETE "+folder+"a", nil, asAttempt("late", 2, "If-Match", etag)...)

		// Of these the first is deleted and the second refused. By the retry it would be the other way round.
		bucket, prefix, _ := strings.Cut(folder[1:], "/")
		both := fmt.Appendf(nil, "<Delete><Object><Key>%[1]sx</Key><ETag>%[2]s</ETag></Object><Object><Key>%[1]sy</Key><ETag>%[2]s</ETag></Object></Delete>", prefix, etag)
		var answers []string
		for attempt, keys := range [][]string{{"x", "y"}, {"y", "x"}} {
			u.ok("PUT "+folder+keys[0], []byte("mine"))
			u.ok("PUT "+folder+keys[1], []byte("another's"))
			answers = append(answers, string(u.ok("POST /"+bucket+"?delete", both, asAttempt("both", attempt+1)...).body))
		}
		if u.ok("GET "+folder+"y", nil); answers[0] != answers[1] {
			u.t.Errorf("a delete of two keys got %q", answers)
		}
	}
}

func aRepeatThatNamesNoCallIsAppliedAgain(u user, _ *harness.Cluster) {
	first, again := u.ok("PUT /nameless/a", nil), u.ok("PUT /nameless/a", nil)
	// The guarantees end here (docs/guarantees.md).
	if first.version() == again.version() {
		u.t.Errorf("two requests with no ID made the one version %v", first.version())
	}
}

func anUploadIsNoBucket(u user, _ *harness.Cluster) {
	upload, _ := u.beginUpload("/no-bucket/a")
	_, id, _ := strings.Cut(upload, "=")
	u.want("InvalidArgument", "PUT /no-bucket--"+id+"/result", []byte("nobody could read this"))
}
