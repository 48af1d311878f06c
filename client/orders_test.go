package client

import (
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The first attempt may only be held up, and find the node down when it arrives.
func TestAnOrderThatIsRefusedAfterALostAttemptIsUnknown(t *testing.T) {
	lost := func(*script, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	refused := func(_ *script, w http.ResponseWriter, _ *http.Request) {
		body, _ := (&varvepb.Failure{Error: errs.New(Conflict, "node n6 is running")}).MarshalVT()
		w.Header().Set("Content-Type", varvepb.ContentType)
		w.WriteHeader(http.StatusConflict)
		_, _ = w.Write(body)
	}
	c := newScript(t, map[string][]step{
		"ListNodes":  {answer(&varvepb.ListNodesResponse{Nodes: []*varvepb.Node{{Name: "n6", Incarnation: 1}}})},
		"RemoveNode": {lost, refused},
		"DrainNode":  {lost, refused},
	}).client(Config{})
	for _, want := range []string{Unknown, Conflict} {
		if _, err := c.RemoveNode(t.Context(), "n6", RemoveOptions{}); Code(err) != want {
			t.Errorf("a removal gives %v, want %s", err, want)
		}
		if err := c.DrainNode(t.Context(), "n6"); Code(err) != want {
			t.Errorf("a drain gives %v, want %s", err, want)
		}
	}
}
