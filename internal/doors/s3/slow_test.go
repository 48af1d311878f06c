package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestASlowReplyKeepsItsClientWaitingAndEndsInOneDocument(t *testing.T) {
	t.Parallel()
	for want, failure := range map[string]error{"CopyObjectResult": nil, "Error": errs.New(errs.Damaged, "it has rotted")} {
		heard := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			r := &request{Request: req, w: newSlowReply(w, time.Millisecond)}
			if <-heard; failure != nil {
				WriteError(r.w, req, failure)
			} else {
				_ = r.reply(struct{ XMLName xml.Name }{xml.Name{Local: want}})
			}
		}))
		defer server.Close()
		reply, err := server.Client().Post(server.URL, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		front := make([]byte, len(xml.Header)+3)
		_, err = io.ReadFull(reply.Body, front)
		close(heard)
		rest, _ := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		var document struct{ XMLName xml.Name }
		body := string(front) + string(rest)
		if err != nil || xml.Unmarshal([]byte(body), &document) != nil || document.XMLName.Local != want || strings.LastIndex(body, "<?xml") != 0 {
			t.Fatalf("got %v and %q, want one %s", err, body, want)
		}
	}
}
