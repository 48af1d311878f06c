package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestLostNamesTheFilesOfSilentStoresWhileTheRootIsDown(t *testing.T) {
	w, ctx := newWatcher(t, "a", "b"), t.Context()
	w.add("m4", "m4", "meta", nil)
	w.add("m5", "m5", "meta", nil)
	w.until("the root has five voters", func(s client.Status) bool { return len(s.RootReplicas) == 5 && s.Health == "ok" })
	var ns client.Namespace
	w.await("the namespace has three voters", func() bool { ns, _ = w.c.GetNamespace(ctx, "tiles"); return len(ns.Replicas) == 3 })
	for i := range 5 {
		if name := fmt.Sprint("m", i+1); !slices.Contains(ns.Replicas[1:], name) {
			w.stop(name)
		}
	}
	w.stop("s1", "s2")
	w.sees("ROOT_UNAVAILABLE", "PACKS_LOST tiles")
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
