package node_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestLostNamesTheFilesOfSilentStoresWhileTheRootIsDown(t *testing.T) {
	w, ctx := newWatcher(t, "a", "b"), t.Context()
	w.add("m4", "m4", "meta", nil)
	w.add("m5", "m5", "meta", nil)
	w.until("the root has five voters", func(s client.Status) bool { return len(s.RootReplicas) == 5 && s.Health == "ok" })
	// These are the notaries with which two of the namespace's voters go on.
	spares := []string{"m6", "m7", "m8", "m9"}
	for _, name := range spares {
		w.add(name, name, "meta", nil)
	}
	(&outage{site: w.site, nodes: w.nodes}).awaitNotaries("m1", spares)
	var ns client.Namespace
	w.await("the namespace has three voters", func() bool { ns, _ = w.c.GetNamespace(ctx, "tiles"); return len(ns.Replicas) == 3 })
	w.await("a listing finds that nothing is lost", func() bool {
		page, answered := w.lostFrom(nil)
		return answered && len(page.Files) == 0
	})
	for i := range 5 {
		if name := fmt.Sprint("m", i+1); !slices.Contains(ns.Replicas[1:], name) {
			w.stop(name)
		}
	}
	w.stop("s1", "s2")
	w.sees("ROOT_UNAVAILABLE", "PACKS_LOST tiles")
	t.Log("A later page comes to a gateway that did not serve the first, and whose own last listing had a root.")
	var page *varvepb.ListLostResponse
	w.await("the namespace answers", func() (answered bool) { page, answered = w.lostFrom([]byte("f4")); return answered })
	if len(page.Files) != 4 {
		t.Errorf("of the last 4 files these are lost: %v", page.Files)
	}

	var files []client.LostFile
	w.await("the namespace answers", func() bool {
		files = nil
		for file, err := range w.c.ListLost(ctx, "tiles") {
			if err != nil {
				return false
			}
			files = append(files, file)
		}
		return true
	})
	if len(files) != 8 || slices.ContainsFunc(files, func(f client.LostFile) bool { return !f.MayReturn }) {
		t.Fatalf("with all stores silent, of 8 files these are lost: %+v", files)
	}
}

func (w watcher) lostFrom(from []byte) (page *varvepb.ListLostResponse, answered bool) {
	body, err := (&varvepb.ListLostRequest{Namespace: "tiles", From: from}).MarshalVT()
	must(w.t, err)
	request, err := http.NewRequestWithContext(w.t.Context(), http.MethodPost, "http://"+w.nodes["g"].Advertise+"/v1/ListLost", bytes.NewReader(body))
	must(w.t, err)
	request.Header.Set("Content-Type", varvepb.ContentType)
	response, err := w.transport().RoundTrip(request)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	page = new(varvepb.ListLostResponse)
	body, err = io.ReadAll(response.Body)
	return page, err == nil && response.StatusCode == http.StatusOK && page.UnmarshalVT(body) == nil
}
