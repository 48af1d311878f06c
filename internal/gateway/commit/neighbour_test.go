package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/storage/store"
)

// These files are too long for the short question, and so go the way of those for which it has timed out.
func TestACopyThatAsksAllStoresIsNotRefusedForAnotherFilesUnseenRot(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	files := r.putTogether(block.Replicated, 3, store.SmallBytes+1000)
	r.rotEverywhere(files[2][store.SmallBytes:])
	must(t, r.change("", copyOf("0", "sound", false)))
	r.wantFile("sound", files[0])
	if err := r.change("", copyOf("2", "rotten", false)); !errs.Is(err, errs.Damaged) {
		t.Fatalf("got %v", err)
	}
}

func TestACopyIsNotRefusedForAnotherFilesKnownRot(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	files := r.putTogether(block.Replicated, 8, 100_000)
	r.rotEverywhere(files[5][100_000-32:])
	if err := r.change("", copyOf("5", "rotten", false)); !errs.Is(err, errs.Damaged) {
		t.Fatalf("got %v", err)
	}
	r.wantFile("2", files[2])
	err := r.change("", copyOf("2", "sound", false))
	knownbug.Expect(t, "copy-damaged-by-a-neighbour", errs.Is(err, errs.Damaged), "the copy of a file that reads is refused as damaged")
}
