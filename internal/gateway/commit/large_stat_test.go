package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestTheDescriptionOfALargeFileWaitsForRoom(t *testing.T) {
	t.Parallel()
	const blockBytes, blocks = 4096, 1500
	r := newRig(t, &varvepb.Settings{Protection: new(block.Replicated), BlockSize: new(uint32(blockBytes))}, 0)
	r.put(Destination{}, "large", random(blocks*blockBytes))
	r.put(Destination{}, "small", random(blockBytes))
	stat := func(path string) (*varvepb.StatResponse, error) {
		return r.Stat(t.Context(), &varvepb.StatRequest{Namespace: tiles, Path: path})
	}
	shares, other := r.limits.Descriptions, admission.Flow{Key: "another"}
	all := shares.Room(other) * 4 / 3
	must(t, shares.Take(t.Context(), other, all, 0))
	_, err := stat("large")
	r.wantCode("the large file's description", err, errs.Overloaded)
	_, err = stat("small")
	must(t, err)

	shares.Give(other, all)
	described, err := stat("large")
	if must(t, err); len(described.Blocks) != blocks {
		t.Errorf("it has %d blocks", len(described.Blocks))
	}
	must(t, shares.Take(t.Context(), other, all, 0))
}
