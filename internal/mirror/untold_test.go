package mirror_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/doors/api"
)

// The source answers as one does whose disks are full.
func TestAMirrorThatGetsNoPlaceFromItsSourceIsRefused(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	_, err := once(t.Context(), from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method != "BeginTransaction" {
			return send()
		}
		reply := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/"+method, nil)
		request.Header.Set("Accept", "application/protobuf")
		api.WriteError(reply, request, &client.Error{Code: client.Full, Message: "no room"})
		return reply.Result(), nil
	}), to)
	wantError(t, err, client.Full, "at the source")
}

func TestAMirrorsLogHasADeletionThatItsSourceExpiresBeforeTheEnd(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("kept", "1"), put("z", "1"))
	from.commit(put("kept", "2"))
	deleted := from.commit(client.Delete("z"))
	if from.keep(1); len(from.log("", "z")) != 1 {
		t.Fatalf("the source's log is %v", from.log("", "z"))
	}
	var moveOn sync.Once
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if method == "AbortTransaction" {
			if ns, _ := to.GetNamespace(t.Context(), "tiles"); ns.Head == deleted {
				moveOn.Do(func() { from.commit(put("kept", "3")); from.keep(1) })
			}
		}
		return response, err
	}))
	listed := false
	for entry, err := range to.Log(t.Context(), at("", "z"), client.LogOptions{}) {
		if client.Code(err) != client.NotFound {
			must(t, err)
		}
		listed = listed || entry.Version == deleted
	}
	knownbug.Expect(t, "mirror-log-lacks-a-deletion", to.describe().Oldest == deleted && !listed, "the mirror has the version that deleted a file, and the file's log lacks it")
}
