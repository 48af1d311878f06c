package console_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// Under HTTP/1.0 a reply without a length ends with its connection, and so looks whole wherever it breaks off.
func TestAManifestSaysHowLongItIs(t *testing.T) {
	c, admin := start(t)
	var files []client.Change
	for i := range 200 {
		files = append(files, put(fmt.Sprint(i), "tile"))
	}
	publish(t, admin, "June", files...)
	transport := harness.Keyless()
	defer transport.CloseIdleConnections()
	var cookies []*http.Cookie
	ask := func(method, path string, form url.Values) (status int, length int64, _ []byte) {
		request, err := http.NewRequest(method, c.Endpoints()[0]+"/_console/"+path, strings.NewReader(form.Encode()))
		must(t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for _, cookie := range cookies {
			request.AddCookie(cookie)
		}
		reply, err := transport.RoundTrip(request)
		must(t, err)
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		must(t, err)
		cookies = append(cookies, reply.Cookies()...)
		return reply.StatusCode, reply.ContentLength, body
	}
	ask(http.MethodPost, "sign-in", url.Values{"access_key": {c.Config().AccessKey}, "secret_key": {c.Config().SecretKey}})
	ask(http.MethodPost, "ns/tiles/pin", url.Values{"name": {"paper"}})
	if status, length, body := ask(http.MethodGet, "ns/tiles/manifest?at=paper", nil); status != http.StatusOK || length != int64(len(body)) {
		t.Errorf("got %d, with %d bytes and a length of %d", status, len(body), length)
	}
}
