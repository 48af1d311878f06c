package scenarios

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// datedSigner signs a GET of tiles/a as if at another time, which S3's libraries do not.
type datedSigner struct {
	*testing.T
	accessKey, secretKey, host string
}

func (s datedSigner) request(query url.Values) *http.Request {
	r, err := http.NewRequestWithContext(s.Context(), http.MethodGet, "http://"+s.host+"/tiles/a?"+query.Encode(), nil)
	must(s.T, err)
	return r
}

func (s datedSigner) version2(until time.Time) *http.Request {
	expires, mac := fmt.Sprint(until.Unix()), hmac.New(sha1.New, []byte(s.secretKey))
	mac.Write([]byte("GET\n\n\n" + expires + "\n/tiles/a"))
	return s.request(url.Values{"AWSAccessKeyId": {s.accessKey}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}})
}

func (s datedSigner) sign(date, query, headers, names string) string {
	scope := date[:8] + "/us-east-1/s3/aws4_request"
	sum := sha256.Sum256([]byte(strings.Join([]string{"GET", "/tiles/a", query, headers, names, "UNSIGNED-PAYLOAD"}, "\n")))
	key := []byte("AWS4" + s.secretKey)
	for _, text := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", date, scope, sum)) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(text))
		key = mac.Sum(nil)
	}
	return hex.EncodeToString(key)
}

func (s datedSigner) dated(at time.Time) (date, credential string) {
	date = at.UTC().Format("20060102T150405Z")
	return date, s.accessKey + "/" + date[:8] + "/us-east-1/s3/aws4_request"
}

func (s datedSigner) version4(at time.Time, life time.Duration) *http.Request {
	date, credential := s.dated(at)
	query := url.Values{
		"X-Amz-Algorithm": {"AWS4-HMAC-SHA256"}, "X-Amz-Credential": {credential}, "X-Amz-Date": {date},
		"X-Amz-Expires": {fmt.Sprint(life.Seconds())}, "X-Amz-SignedHeaders": {"host"},
	}
	query.Set("X-Amz-Signature", s.sign(date, query.Encode(), "host:"+s.host+"\n", "host"))
	return s.request(query)
}

func (s datedSigner) inHeaders(at time.Time) *http.Request {
	const names = "host;x-amz-content-sha256;x-amz-date"
	date, credential := s.dated(at)
	r, signature := s.request(nil), s.sign(date, "", "host:"+s.host+"\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:"+date+"\n", names)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	r.Header.Set("X-Amz-Date", date)
	r.Header.Set("Authorization", "AWS4-HMAC-SHA256 Credential="+credential+", SignedHeaders="+names+", Signature="+signature)
	return r
}

// status tries again while the gateway says to, unless that is what is expected.
func (s datedSigner) status(what string, r *http.Request, expected int) (status int) {
	s.Helper()
	harness.Eventually(s.T, "an answer to "+what, func() error {
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if status = response.StatusCode; status != expected && status >= http.StatusInternalServerError {
			return fmt.Errorf("it says %d", status)
		}
		return nil
	})
	return status
}

func (s datedSigner) want(status int, what string, r *http.Request) {
	s.Helper()
	if got := s.status(what, r, status); got != status {
		s.Errorf("%s gave %d, not %d", what, got, status)
	}
}

func TestAGatewayWhoseClockIsBehindTakesNoSignatureThatHasExpired(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 4, Binary: harness.BuildWithShiftableClock(t)})
	s, config := scene.On(t, cluster, client.CreateOptions{}), cluster.Config()
	_, err := s.C.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)
	signer, then := datedSigner{t, config.AccessKey, config.SecretKey, cluster.Node(s.Gateway).Address()}, time.Now().Add(-2*time.Hour)
	check := func(when string) {
		signer.want(http.StatusForbidden, "an expired URL of version 2 "+when, signer.version2(then.Add(time.Hour)))
		signer.want(http.StatusForbidden, "an expired URL of version 4 "+when, signer.version4(then, time.Hour))
		signer.want(http.StatusServiceUnavailable, "old signed headers "+when, signer.inHeaders(then))
		signer.want(http.StatusOK, "a good URL of version 2 "+when, signer.version2(then.Add(4*time.Hour)))
		signer.want(http.StatusOK, "a good URL of version 4 "+when, signer.version4(then, 4*time.Hour))
	}
	check("with true clocks")
	signer.want(http.StatusOK, "new signed headers", signer.inHeaders(time.Now()))
	cluster.ShiftClock(s.Gateway, -2*time.Hour)
	check("at a gateway that is behind")
	s.RestartAll()
	check("at one that has started so")

	for _, name := range cluster.Names() {
		cluster.ShiftClock(name, -2*time.Hour)
	}
	s.RestartAll()
	signer.want(http.StatusOK, "a good URL with all clocks behind", signer.version2(then.Add(4*time.Hour)))
	expired := signer.status("an expired URL with all clocks behind", signer.version2(then.Add(time.Hour)), http.StatusOK)
	// The guarantees end here (docs/guarantees.md).
	if expired != http.StatusOK {
		t.Errorf("a URL that has not expired by any clock of the cluster gave %d", expired)
	}
}
