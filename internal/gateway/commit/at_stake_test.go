package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *rig) keepNoHistory() {
	_, err := r.UpdateNamespace(r.t.Context(), &varvepb.UpdateNamespaceRequest{Name: tiles, Settings: &varvepb.Settings{KeepVersions: new(uint64(1))}})
	must(r.t, err)
}

// largeWrite names too many packs for one short question, of which that of the data is the last. harm comes just before its
// last step. atStake says that the data was uploaded for it, or replaces bytes that nothing else keeps.
type largeWrite struct {
	atStake bool
	run     func(r *rig, data []byte, harm func()) error
}

func largeWrites() map[string]largeWrite {
	copyTo := func(to func(*rig) string) func(*rig, []byte, func()) error {
		return func(r *rig, _ []byte, harm func()) error {
			ref := to(r)
			harm()
			return r.change(ref, copyOf("d/", "e/", true))
		}
	}
	written := func(r *rig, ref string) string {
		r.put(Destination{Transaction: ref}, "e/z", random(100))
		return ref
	}
	commit := func(name string, uploads bool) func(*rig, []byte, func()) error {
		return func(r *rig, data []byte, harm func()) error {
			ref := r.beginRef(name)
			if uploads {
				r.put(Destination{Transaction: ref}, "d/z", data)
			}
			r.mustChange(ref, copyOf("d/", "e/", true))
			harm()
			return r.merge(ref, "")
		}
	}
	return map[string]largeWrite{
		"a move":                      {false, copyTo(func(r *rig) string { return written(r, "") })},
		"a move with no history":      {false, copyTo(func(r *rig) string { r.keepNoHistory(); return "" })},
		"a move over the only bytes":  {true, copyTo(func(r *rig) string { r.keepNoHistory(); return written(r, "") })},
		"a move on a branch":          {false, copyTo(func(r *rig) string { written(r, ""); return r.beginRef("branch") })},
		"a move over a branch's file": {true, copyTo(func(r *rig) string { return written(r, r.beginRef("branch")) })},
		"a transaction of copies":     {false, commit("", false)},
		"a transaction's upload":      {true, commit("", true)},
		"a merge of an upload":        {true, commit("branch", true)},
		"a rollback": {false, func(r *rig, _ []byte, harm func()) error {
			r.mustChange("", copyOf("d/", "e/", true))
			harm()
			return r.change("", restoreOf("d/", "~1"))
		}},
	}
}

func TestALargeWriteIsRefusedForAnyPackThatIsMissingOrRotten(t *testing.T) {
	t.Parallel()
	for name, write := range largeWrites() {
		for _, harm := range []string{"none", "loss", "early rot", "late rot"} {
			t.Run(name+" "+harm, func(t *testing.T) {
				t.Parallel()
				r, early, data := newCopiesRig(t), random(wholeBlock), random(wholeBlock)
				r.put(Destination{}, "d/!", early)
				r.manyPacks("d/")
				r.put(Destination{}, "d/z", data)
				err := write.run(r, data, func() {
					switch harm {
					case "loss":
						r.rotCopies(data[:100]) // A store takes a shard that begins unsoundly for missing.
					case "early rot":
						r.rotCopies(early[wholeBlock-100:])
					case "late rot":
						r.rotCopies(data[wholeBlock-100:])
					}
				})
				switch {
				case harm == "none":
					must(t, err)
				case harm == "late rot" && !write.atStake:
					knownbug.Expect(t, "copy-names-rot", err == nil, "a large write is acknowledged though every copy of its last file has rotted")
				case !errs.Is(err, errs.Damaged):
					t.Fatalf("got %v", err)
				}
			})
		}
	}
}
