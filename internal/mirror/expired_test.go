package mirror_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAMirrorKnowsOfFilesThatCameAndWentInExpiredVersions(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("kept", "1"))
	from.branch("meets", put("a", "mine"))
	from.branch("passes", put("c", "mine"))
	from.branch("answers", put("b", "mine"))
	from.commit(put("a", "1"), put("b", "1"), put("z", "1"))
	from.commit(client.Delete("a"), client.Delete("b"))
	from.merge("answers", client.PublishOptions{})
	from.write("answers", put("b", "mine, all the same"))
	from.commit(client.Delete("z"))
	from.keep(1)
	to.bring(from)
	to.wantClean()
	wantEqual(t, "the log of z", from, to, func(s site) []client.LogEntry { return s.log("", "z") })
	for branch, want := range map[string]string{"meets": client.Conflict, "passes": "", "answers": ""} {
		if code := to.merge(branch, client.PublishOptions{}); code != want {
			t.Errorf("the merge of %s gives %q", branch, code)
		}
	}
}

func TestAMirrorGoesOnAtThePlaceThatItsSourceHasGivenIt(t *testing.T) {
	from, to := newPair(t)
	var given []uint32
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if (method == "BeginTransaction" || method == "Settle") && err == nil {
			var reply []byte
			reply, err = io.ReadAll(response.Body)
			_ = response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(reply))
			if outcome := (&varvepb.Outcome{}); outcome.UnmarshalVT(reply) == nil && outcome.MirrorPlace != nil {
				given = append(given, *outcome.MirrorPlace)
			}
		}
		return response, err
	}))
	if first := to.commit(put("a", "1")); len(given) == 0 || first != era.AfterMirror(0, uint64(given[len(given)-1])) {
		t.Errorf("the source gave %v, and the mirror went on at %d", given, first)
	}
}
