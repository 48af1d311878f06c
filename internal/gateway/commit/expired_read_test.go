package commit

import (
	"math"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAReadOfTheHeadOutlastsItsVersionUnlessItsFileIsOverwritten(t *testing.T) {
	t.Parallel()
	const blocks, blockBytes = 3000, 4096
	r := newRig(t, &varvepb.Settings{BlockSize: new(uint32(blockBytes)), KeepVersions: new(uint64(1))}, 0)
	r.put(Destination{}, "large", random(blocks*blockBytes))
	whole := read.Address{Namespace: tiles, Path: "large", Range: read.Range{Length: math.MaxUint64}}
	d, err := r.Peek(t.Context(), whole)
	must(t, err)
	whole.Ref = names.VersionRef(d.At)
	byNumber, err := r.Peek(t.Context(), whole)
	must(t, err)
	r.put(Destination{}, "other", random(10))
	r.eventually("a read of the version fails between its pages", func() bool {
		_, _, err := byNumber.Covering(t.Context())
		return errs.Is(err, errs.NotFound)
	})

	again, err := r.Peek(t.Context(), d.Again(whole.Range))
	must(t, err)
	for _, each := range []*read.Download{d, again} {
		if all, _, err := each.Covering(t.Context()); err != nil || len(all) != blocks {
			t.Fatalf("it has %d blocks, with %v", len(all), err)
		}
	}

	r.put(Destination{}, "large", random(10))
	if _, _, err := d.Covering(t.Context()); !errs.Is(err, errs.Unavailable) {
		t.Errorf("after an overwrite its pages give %v", err)
	}
	if _, err := r.Peek(t.Context(), d.Again(whole.Range)); !errs.Is(err, errs.NotFound) {
		t.Errorf("after an overwrite a second look gives %v", err)
	}
}
