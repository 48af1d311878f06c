package node_test

import (
	"context"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

func recordIn(file string) fuzztest.Message {
	return map[string]fuzztest.Message{
		"identity": &membershippb.Identity{}, "identity.spare": &membershippb.Identity{}, "map": &clusterpb.Delta{},
		"ledger": &witnesspb.Ledger{},
	}[path.Base(file)]
}

// FuzzNodeDirectories starts a lone node on a directory in which any files have been damaged or removed, or small records
// edited under good checksums. It may refuse to start or to answer. But it must not panic, nor give a wrong byte; nor,
// after mere damage, show an older head than the one that it confirmed.
func FuzzNodeDirectories(f *testing.F) {
	first := &yard{}
	first.build(f, client.Stripe{}, "n1").close()
	image := fuzztest.TakeImage(f, first.nodes[0].FS, "/node")
	maps.DeleteFunc(image, func(_ string, data []byte) bool { return len(data) > 1<<20 }) // The ballast is never read.
	records := slices.DeleteFunc(image.Files(), func(file string) bool { return recordIn(file) == nil })
	if len(records) != 4 {
		f.Fatalf("the records are %q, among %q", records, image.Files())
	}
	f.Add([]byte{}, []byte{})
	f.Add([]byte{2, 1, 1, 0}, []byte{0, 0, 0, 9, 9, 9})
	closeSoon := yardCloser(f)
	f.Fuzz(func(t *testing.T, edits, damage []byte) {
		files := maps.Clone(image)
		for s := fuzztest.NewScript(edits, 16); s.More(); {
			file := fuzztest.Pick(s, records...)
			m := recordIn(file)
			check(t, m.UnmarshalVT(files[file][1:len(files[file])-4]))
			fuzztest.Edit(s, m)
			t.Log(file, m)
			files[file] = record(files[file][0], fuzztest.Encode(m))
		}
		y, wait := &yard{}, 500*time.Millisecond
		if len(edits)+len(damage) == 0 {
			wait = timeout
		}
		defer closeSoon(y)
		config := yardConfig(files.Damaged(fuzztest.NewScript(damage, 18)).Restore(t), "n1")
		config.SingleVoter = true
		p := y.start(t, config)
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		go func() { <-p.ended; cancel() }()
		if err := y.read(ctx, t, ""); wait == timeout {
			check(t, err)
		}
		if ns, err := y.client.GetNamespace(ctx, "tiles"); err == nil && len(edits) == 0 && (ns.Head != yardHead || ns.Snapshots != 2) {
			t.Fatalf("the namespace has gone back to %+v", ns)
		}
		y.checkCalm(t)
	})
}
