package cluster_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestSpentKeysMakeRoomAndNoLateCommandBringsOneBack(t *testing.T) {
	r, made := newRoot(t), 0
	next := func(nowUnix int64) *clusterpb.Command {
		made++
		folder := &varvepb.Grant{Namespace: "tiles", Folder: fmt.Sprintf("%01000d/", made), Right: varvepb.Right_READ}
		command := putKey(cluster.Granted(&clusterpb.Key{AccessKey: fmt.Sprint("K", made), Name: fmt.Sprint("k", made), ExpiresUnix: int64(1000 + made)}, folder))
		command.SeenEpoch, command.NowUnix = r.cache.Map().Epoch(), nowUnix
		return command
	}
	first := next(0)
	r.expect("", first.CloneVT())
	behind := cluster.NewCache()
	behind.Merge(r.cache.Map().Since(0))
	for made < 1000 && r.apply(next(1000)).Error == nil {
	}
	r.expect(errs.Full, next(1000))

	r.expect("", r.revoking("K20"))
	r.expect("", next(1000)) // It takes the room that those rights have left.
	r.expect("", next(1010))
	m := r.cache.Map()
	if m.Key("K1") != nil || m.Key("K10") != nil || m.Key("K20") != nil || m.Key("K11") == nil || m.Key(cluster.Anonymous) == nil {
		t.Error("the keys that have left the map are not just the spent ones")
	}
	r.expect(errs.Conflict, first)

	behind.Merge(m.Since(behind.Map().Epoch()))
	r.reopen()
	if !proto.Equal(behind.Map().Since(0), m.Since(0)) || !proto.Equal(r.cache.Map().Since(0), m.Since(0)) {
		t.Error("a node that was behind, or the root's rows, have another map")
	}
}

func TestADeletionTakesTheRightsInItsFoldersButLeavesAPattern(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", create(7, "tiles", 0))
	r.expect("", putKey(cluster.Granted(&clusterpb.Key{AccessKey: "K", Name: "lab"},
		&varvepb.Grant{Namespace: "tiles", Folder: "raw/", Right: varvepb.Right_WRITE}, &varvepb.Grant{Namespace: "til*", Right: varvepb.Right_READ})))
	r.expect("", bury(7, 1, false))
	if left := cluster.GrantsOf(r.cache.Map().Key("K")); len(left) != 1 || left[0].Namespace != "til*" {
		t.Errorf("the key is left with %v", left)
	}
}
