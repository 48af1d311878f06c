package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

// Two children of one process that has used pyarrow send the same IDs, and within a second the very same bytes.
func TestTheWritesOfForkedProcessesAreNotTakenForRetries(t *testing.T) {
	t.Parallel()
	from := func(agent string) func(user, *harness.Cluster) {
		return func(u user, _ *harness.Cluster) {
			path, id := "/"+agent+"/status", "B1F25393-0000-4000-9148-770C00000000"
			userAgent := "aws-sdk-" + agent + "/1.11.920 ua/2.1 api/S3 os/Linux"
			// A sibling's request is in the same second the very same as libcurl's or a proxy's resending. Only then may it be
			// told "perhaps", and it is sent again in the next.
			dates := map[string]string{}
			sibling := func(line string, body []byte, headers []string) answer {
				request := u.signed(line, body, headers...)
				a, date, earlier := send(request), request.Header.Get("X-Amz-Date"), dates[line]
				if dates[line] = date; date != earlier {
					return a
				} else if a.code() != "InternalError" {
					u.t.Errorf("%s got %v in the second of its like", line, a)
				}
				awaitNextSecond()
				return u.do(line, body, headers...)
			}
			for child := range 2 {
				if a := sibling("PUT "+path, []byte("running"), asAttempt(id, 1, "User-Agent", userAgent)); a.status != http.StatusOK {
					u.t.Errorf("the PUT of child %d got %v", child, a)
				}
				if got := u.do("GET "+path, nil); string(got.body) != "running" {
					u.t.Errorf("the PUT of child %d left %v", child, got)
				}
				u.ok("PUT "+path, []byte("done"))
				if a := sibling("DELETE "+path, nil, asAttempt(id, 1, "User-Agent", userAgent)); a.status != http.StatusNoContent {
					u.t.Errorf("the DELETE of child %d got %v", child, a)
				}
				if got := u.do("GET "+path, nil); got.status != http.StatusNotFound {
					u.t.Errorf("the DELETE of child %d left %v", child, got)
				}
			}
			lock := func(attempt int) []string {
				return asAttempt(id, attempt, "User-Agent", userAgent, "If-None-Match", "*")
			}
			for _, want := range []int{http.StatusOK, http.StatusPreconditionFailed} {
				if a := sibling("PUT "+path+"-empty-lock", nil, lock(1)); a.status != want {
					u.t.Errorf("an empty lock got %v, want %d", a, want)
				}
				if a := sibling("PUT "+path+"-lock", []byte("held"), lock(1)); a.status != want {
					u.t.Errorf("a lock got %v, want %d", a, want)
				}
			}
			// This may be the winner's retry or a loser's, so neither 200 nor 412 is sure to be true.
			u.want("InternalError", "PUT "+path+"-lock", []byte("held"), lock(2)...)
		}
	}
	inBuckets(t, map[string]func(user, *harness.Cluster){"cpp": from("cpp"), "rust": from("rust")})
}

func TestARetryThatMayBeAForkedProcessesIsNeitherAppliedAgainNorDropped(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"retries": func(u user, c *harness.Cluster) {
		_, inTransaction := begin(u, c, "retries", 0)
		u.ok("PUT /retries/source", []byte("copied"))
		for _, path := range []string{"/retries/a", inTransaction + "/b"} {
			for id, write := range map[string]func(user, []string) answer{
				"put": func(u user, h []string) answer { return u.do("PUT "+path, []byte("mine"), h...) },
				"copy": func(u user, h []string) answer {
					return u.do("PUT "+path, nil, append(h, "X-Amz-Copy-Source", "/retries/source")...)
				},
				"delete": func(u user, h []string) answer { return u.do("DELETE "+path, nil, h...) },
			} {
				// Either attempt may be the first to arrive.
				for _, attempts := range [][]string{{"attempt=1", "ttl=20270105T120000Z; attempt=2; max=3"}, {"attempt=2; max=3", "attempt=1"}} {
					attempt := func(i int) answer {
						return write(u, []string{"User-Agent", "aws-sdk-cpp/1.11.920", "Amz-Sdk-Invocation-Id", id + attempts[0], "Amz-Sdk-Request", attempts[i]})
					}
					u.ok("PUT "+path, nil)
					first, before := attempt(0), head(t, c, "retries")
					if again := attempt(1); first.status/100 != 2 || again.status != first.status || head(t, c, "retries") != before {
						u.t.Errorf("%s of %s, %q: got %v, and then %v in %q", id, path, attempts, first, again, again.version())
					}
					u.ok("PUT "+path, []byte("another's"))
					if again, got := attempt(1), u.do("GET "+path, nil); again.code() != "InternalError" || string(got.body) != "another's" {
						u.t.Errorf("%s of %s, %q: after another's write it got %v, and left %v", id, path, attempts, again, got)
					}
				}
			}
		}
	}})
}

func awaitNextSecond() {
	for began := time.Now().Unix(); time.Now().Unix() == began; {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAFirstAttemptThatLibcurlSendsAgainIsAppliedOnce(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"resent": func(u user, c *harness.Cluster) {
		for line, headers := range map[string][]string{"PUT /resent/a": {"X-Amz-Copy-Source", "/resent/source"}, "DELETE /resent/a": nil} {
			u.ok("PUT /resent/source", []byte("copied"))
			u.ok("PUT /resent/a", nil)
			headers = asAttempt("id", 1, append(headers, "User-Agent", "aws-sdk-cpp/1.11.920")...)
			request := u.signed(line, nil, headers...)
			first, before := send(request), head(t, c, "resent")
			if again := send(request); first.status/100 != 2 || again.status != first.status || head(t, c, "resent") != before {
				u.t.Errorf("%s got %v, and then %v in %q", line, first, again, again.version())
			}
			u.ok("PUT /resent/a", []byte("another's"))
			u.ok("DELETE /resent/source", nil)
			if again, got := send(request), u.do("GET /resent/a", nil); again.code() != "InternalError" || string(got.body) != "another's" {
				u.t.Errorf("%s: after another's write it got %v, and left %v", line, again, got)
			}
			// With another date it is a forked process's.
			awaitNextSecond()
			u.ok("PUT /resent/source", []byte("copied"))
			if u.ok(line, nil, headers...); string(u.do("GET /resent/a", nil).body) == "another's" {
				u.t.Errorf("%s was dropped", line)
			}
		}
	}})
}
