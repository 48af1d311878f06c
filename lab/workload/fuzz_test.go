package workload

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// FuzzWorkloads holds Parse to its promise that whoever runs a workload has nothing left to check: every draw lies
// within its bounds, and every path is a path that reads back.
func FuzzWorkloads(f *testing.F) {
	files, err := filepath.Glob("../../workloads/*.json")
	if err != nil || len(files) == 0 {
		f.Fatalf("no workloads: %v", err)
	}
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		tree, random := w.Tree(), rand.New(rand.NewPCG(1, 2))
		for _, g := range w.Groups {
			for _, a := range []*Amount{g.Files, g.Size, g.Range, g.VersionsBack, w.Preload.Size} {
				for i := 0; a != nil && i < 8; i++ {
					if drawn := a.Draw(random); drawn < a.Min() || drawn > a.Max() {
						t.Fatalf("%d was drawn from %+v", drawn, a)
					}
				}
			}
			// A Zipf pick takes memory for each choice.
			count := min(g.Path.Count, 1000)
			for _, index := range g.Path.Pick.Among(count, 0, 1).Distinct(nil, 3, random, g.Jobs-1, g.Jobs) {
				key := Key{Slot: tree.Slot(index), Serial: uint32(g.Limit)}
				path := tree.Path(key)
				if back, ok := tree.Key(path); index < 0 || index >= count || !ok || back != key || tree.Index(key.Slot) != index || len(path) > 1024 {
					t.Fatalf("path %d is %q, which reads back as %+v", index, path, back)
				}
			}
			g.Judged()
		}
	})
}
