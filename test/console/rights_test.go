package console_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestASessionHasItsKeysRightsAndNoOtherSiteHasThem(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "June", put("a", "private"))
	// It returns a reply's status and header, and follows no redirect.
	ask := func(node int, session *http.Cookie, path string, form url.Values, header ...string) (int, http.Header) {
		t.Helper()
		method := http.MethodGet
		if form != nil {
			method = http.MethodPost
		}
		request, err := http.NewRequest(method, c.Endpoints()[node]+path, strings.NewReader(form.Encode()))
		must(t, err)
		header = append(header, "Content-Type", "application/x-www-form-urlencoded", "Cookie", session.String())
		for i := 0; i < len(header); i += 2 {
			request.Header.Set(header[i], header[i+1])
		}
		transport := harness.Keyless()
		defer transport.CloseIdleConnections()
		reply, err := transport.RoundTrip(request)
		must(t, err)
		defer reply.Body.Close()
		_, err = io.Copy(io.Discard, reply.Body)
		must(t, err)
		return reply.StatusCode, reply.Header
	}
	want := func(status int, session *http.Cookie, path string, form url.Values, header ...string) {
		t.Helper()
		var got int
		harness.Eventually(t, "the second node has heard of the key", func() error {
			if got, _ = ask(1, session, path, form, header...); got == http.StatusServiceUnavailable {
				return errors.New(path + " is unavailable")
			}
			return nil
		})
		if got != status {
			t.Errorf("%s %v %v with %v gave %d, not %d", path, form, header, session, got, status)
		}
	}
	signIn := func(name string, right client.Right) *http.Cookie {
		key, err := admin.CreateKey(t.Context(), name, client.KeyOptions{Rights: map[string]client.Right{"tiles": right}})
		must(t, err)
		_, header := ask(0, nil, "/_console/sign-in", url.Values{"access_key": {key.AccessKey}, "secret_key": {key.SecretKey}, "next": {`/_console/../\elsewhere.example`}})
		session, err := http.ParseSetCookie(header.Get("Set-Cookie"))
		if must(t, err); !session.HttpOnly || !session.Secure || strings.Contains(session.Value, key.SecretKey) || header.Get("Location") != "/_console/" {
			t.Errorf("signing in gave %v", header)
		}
		return &http.Cookie{Name: session.Name, Value: session.Value}
	}
	reader, writer := signIn("reader", client.ReadRight), signIn("writer", client.WriteRight)

	const pin, download = "/_console/ns/tiles/pin", "/_console/ns/tiles/download?path=a"
	paper := url.Values{"name": {"paper"}}
	want(http.StatusForbidden, reader, pin, paper)
	want(http.StatusForbidden, writer, pin, paper, "Sec-Fetch-Site", "cross-site")
	want(http.StatusForbidden, writer, pin, paper, "Sec-Fetch-Site", "same-site")
	want(http.StatusForbidden, writer, pin, paper, "Origin", "null")
	want(http.StatusNotFound, writer, pin+"?name=paper", nil)
	want(http.StatusSeeOther, writer, pin, paper, "Sec-Fetch-Site", "same-origin")
	want(http.StatusConflict, writer, pin, url.Values{"name": {"paper"}, "at": {"v0"}})

	for _, page := range []string{"files", "file?path=a", "download?path=a", "log", "diff?from=v0", "snapshots", "cite?at=paper", "manifest?at=paper"} {
		want(http.StatusOK, reader, "/_console/ns/tiles/"+page, nil)
		want(http.StatusForbidden, reader, "/_console/ns/other/"+page, nil)
		want(http.StatusForbidden, nil, "/_console/ns/tiles/"+page, nil)
	}
	want(http.StatusForbidden, writer, "/_console/cluster", nil)
	want(http.StatusForbidden, writer, "/v1/files/tiles/a", nil)
	want(http.StatusForbidden, &http.Cookie{Name: reader.Name, Value: "9" + reader.Value}, download, nil)
	want(http.StatusFound, nil, "/", nil, "Accept", "text/html")

	must(t, admin.RevokeKey(t.Context(), "reader"))
	harness.Eventually(t, "a session ends with its key", func() error {
		if status, _ := ask(1, reader, download, nil); status != http.StatusForbidden {
			return fmt.Errorf("a download gave %d", status)
		}
		return nil
	})
}
