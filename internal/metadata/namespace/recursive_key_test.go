package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A fingerprint leaves `recursive` out, so the path must decide it.
func TestNoPathServesBothAChangeToAFileAndOneToAFolder(t *testing.T) {
	for _, path := range []string{"", "/", "a", "a/", "a/b", "a//"} {
		deletion := &varvepb.Change_Delete{Delete: &varvepb.Delete{}}
		if CheckChange(&varvepb.Change{Path: path, Op: deletion}) == nil && CheckChange(&varvepb.Change{Path: path, Op: deletion, Recursive: true}) == nil {
			t.Errorf("an idempotency key cannot tell the two deletions of %q apart", path)
		}
	}
}
