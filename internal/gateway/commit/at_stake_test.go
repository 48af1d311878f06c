package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *rig) keepNoHistory() {
	_, err := r.UpdateNamespace(r.t.Context(), &varvepb.UpdateNamespaceRequest{Name: tiles, Settings: &varvepb.Settings{KeepVersions: new(uint64(1))}})
	must(r.t, err)
}

// largeWrite names too many packs for one short question, of which that of the data is the last. harm comes just before its
// last step.
type largeWrite func(r *rig, data []byte, harm func()) error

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
		"a move":                      copyTo(func(r *rig) string { return written(r, "") }),
		"a move with no history":      copyTo(func(r *rig) string { r.keepNoHistory(); return "" }),
		"a move over the only bytes":  copyTo(func(r *rig) string { r.keepNoHistory(); return written(r, "") }),
		"a move on a branch":          copyTo(func(r *rig) string { written(r, ""); return r.beginRef("branch") }),
		"a move over a branch's file": copyTo(func(r *rig) string { return written(r, r.beginRef("branch")) }),
		"a transaction of copies":     commit("", false),
		"a transaction's upload":      commit("", true),
		"a merge of an upload":        commit("branch", true),
		"a rollback": func(r *rig, _ []byte, harm func()) error {
			r.mustChange("", copyOf("d/", "e/", true))
			harm()
			return r.change("", restoreOf("d/", "~1"))
		},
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
				err := write(r, data, func() {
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
				case !errs.Is(err, errs.Damaged):
					t.Fatalf("got %v", err)
				}
			})
		}
	}
}

func TestNoLargeCommitIsPublishedOnRotInItsLastFile(t *testing.T) {
	t.Parallel()
	r, data := newRig(t, &varvepb.Settings{Protection: new(block.Replicated)}, 0), random(wholeBlock)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", data)
	must(t, r.change("", copyOf("old/", "sound/", true)))
	r.wantFile("sound/z", data)
	ref, branch := r.beginRef(""), r.beginRef("branch")
	must(t, r.change(ref, copyOf("sound/", "staged/", false)))
	must(t, r.change(branch, copyOf("sound/", "merged/", false)))
	r.rotCopies(data[wholeBlock-100:])
	// Whichever comes first finds the rot, so each run tries them in another order.
	for name, commit := range map[string]func() error{
		"a move":             func() error { return r.change("", copyOf("sound/", "moved/", true)) },
		"a rollback":         func() error { return r.change("", restoreOf("old/", "v2")) },
		"a transaction":      func() error { return r.merge(ref, "") },
		"a copy on a branch": func() error { return r.change(branch, copyOf("sound/", "late/", false)) },
		"a merge":            func() error { return r.merge(branch, "ours") },
	} {
		if err := commit(); !errs.Is(err, errs.Damaged) || r.describe().Head != 3 {
			t.Fatalf("%s got %v, and the head is %d", name, err, r.describe().Head)
		}
	}
	r.put(Destination{}, "again", data)
	must(t, r.merge(ref, ""))
	r.wantFile("staged/z", data)
}

func TestALargeCopyIsRefusedIfItsLastFileHasRottedUnseen(t *testing.T) {
	t.Parallel()
	r, data := newRig(t, &varvepb.Settings{Protection: new(block.Replicated)}, 0), random(wholeBlock)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", data)
	r.rotCopies(data[wholeBlock-100:])
	if err := r.change("", copyOf("old/", "new/", false)); !errs.Is(err, errs.Damaged) || r.describe().Head != 2 {
		t.Fatalf("got %v and version %d", err, r.describe().Head)
	}
}
