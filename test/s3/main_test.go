package s3

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

const mib = 1 << 20

const (
	coresPerTest   = 2
	maxTestsAtOnce = 8
)

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func randomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

// start runs a cluster whose transactions outlast a slow machine's pauses.
func start(t *testing.T, serveArgs ...string) *harness.Cluster {
	return harness.Start(t, harness.Options{ServeArgs: append(serveArgs, "--txn-ttl", "5m")})
}

// user makes single requests, which it signs with another library than the door's. Without a key it signs nothing.
type user struct {
	t                              *testing.T
	endpoint, accessKey, secretKey string
}

func admin(t *testing.T, c *harness.Cluster) user {
	return user{t, c.Endpoints()[0], c.Config().AccessKey, c.Config().SecretKey}
}

func (u user) with(key client.Key) user {
	u.accessKey, u.secretKey = key.AccessKey, key.SecretKey
	return u
}

// unsigned returns a request, such as "PUT /bucket/key", with headers and their values by turns.
func (u user) unsigned(line string, body []byte, headers ...string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	r, err := http.NewRequestWithContext(u.t.Context(), method, u.endpoint+target, bytes.NewReader(body))
	must(u.t, err)
	r.Header.Set("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(body)))
	for i := 1; i < len(headers); i += 2 {
		r.Header.Set(headers[i-1], headers[i])
	}
	return r
}

func (u user) signed(line string, body []byte, headers ...string) *http.Request {
	return signer.SignV4(*u.unsigned(line, body, headers...), u.accessKey, u.secretKey, "", "eu-north-1")
}

func (u user) do(line string, body []byte, headers ...string) answer {
	return send(u.signed(line, body, headers...))
}

// ok is do for what has to succeed.
func (u user) ok(line string, body []byte, headers ...string) answer {
	u.t.Helper()
	a := u.do(line, body, headers...)
	if a.status/100 != 2 {
		u.t.Fatalf("%s: %v", line, a)
	}
	return a
}

func (u user) want(code, line string, body []byte, headers ...string) {
	u.t.Helper()
	if a := u.do(line, body, headers...); a.code() != code {
		u.t.Errorf("%s %q: got %v, want %s", line, headers, a, code)
	}
}

// answer has no status if the request failed.
type answer struct {
	status int
	header http.Header
	body   []byte
}

func send(r *http.Request) answer {
	response, err := harness.Keyless().RoundTrip(r)
	if err != nil {
		return answer{body: []byte(err.Error())}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{body: []byte(err.Error())}
	}
	return answer{response.StatusCode, response.Header, body}
}

func (a answer) String() string { return fmt.Sprintf("%d %.400s", a.status, a.body) }

func (a answer) all(element string) (texts []string) {
	for _, match := range regexp.MustCompile("<"+element+">([^<]*)<").FindAllSubmatch(a.body, -1) {
		texts = append(texts, string(match[1]))
	}
	return texts
}

func (a answer) text(element string) string { return strings.Join(a.all(element), " ") }

func (a answer) code() string { return a.text("Code") }

// beginUpload returns the upload's path and query, and the document that completes it with the parts.
func (u user) beginUpload(path string, parts ...[]byte) (target string, complete []byte) {
	u.t.Helper()
	target = path + "?uploadId=" + u.ok("POST "+path+"?uploads", nil).text("UploadId")
	complete = []byte("<CompleteMultipartUpload>")
	for i, part := range parts {
		etag := u.ok(fmt.Sprintf("PUT %s&partNumber=%d", target, i+1), part).header.Get("Etag")
		complete = fmt.Appendf(complete, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, etag)
	}
	return target, append(complete, "</CompleteMultipartUpload>"...)
}

func head(t *testing.T, c *harness.Cluster, namespace string) uint64 {
	t.Helper()
	described, err := c.Client().GetNamespace(t.Context(), namespace)
	must(t, err)
	return described.Head
}

func wantCleanAudit(t *testing.T, c *harness.Cluster, namespace string) {
	t.Helper()
	if audit, err := c.Client().Audit(t.Context(), namespace); err != nil || !audit.Clean {
		t.Errorf("the audit of %s: %+v, %v", namespace, audit, err)
	}
}
