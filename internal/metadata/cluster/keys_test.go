package cluster_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func putKey(key *clusterpb.Key) *clusterpb.Command {
	return &clusterpb.Command{Op: &clusterpb.Command_PutKey{PutKey: key}}
}

func (r *root) granting(accessKey, namespace string, right varvepb.Right) *clusterpb.Command {
	return putKey(cluster.Granted(r.cache.Map().Key(accessKey), &varvepb.Grant{Namespace: namespace, Right: right}))
}

func (r *root) revoking(accessKey string) *clusterpb.Command {
	key := r.cache.Map().Key(accessKey)
	return putKey(&clusterpb.Key{AccessKey: accessKey, Name: key.Name, Revoked: true, Epoch: key.Epoch})
}

func TestALateCommandGivesBackNoRightAndNoKey(t *testing.T) {
	r, create := newRoot(t), putKey(&clusterpb.Key{AccessKey: "K", Name: "lab"})
	r.expect("", create)
	grant, open := r.granting("K", "tiles", varvepb.Right_WRITE), r.granting(cluster.Anonymous, "tiles", varvepb.Right_READ)
	r.expect("", grant)
	r.expect("", open)
	r.expect("", r.granting("K", "tiles", varvepb.Right_NONE))
	r.expect("", r.granting(cluster.Anonymous, "tiles", varvepb.Right_NONE))
	r.expect(errs.Conflict, grant)
	r.expect(errs.Conflict, open)
	r.expect("", r.revoking("K"))
	r.reopen()
	r.expect(errs.Conflict, create)
	r.expect(errs.Conflict, putKey(&clusterpb.Key{AccessKey: "K", Name: "lab", Epoch: r.cache.Map().Key("K").Epoch}))
	r.expect("", putKey(&clusterpb.Key{AccessKey: "L", Name: "lab"}))
}

func TestTheLastAdminStaysAndAnonymousCallersOnlyRead(t *testing.T) {
	r := newRoot(t)
	r.expect(errs.Invalid, r.granting(cluster.Anonymous, "tiles", varvepb.Right_WRITE))
	r.expect(errs.Conflict, r.revoking(trust.FirstAccessKey))
	r.expect("", putKey(&clusterpb.Key{AccessKey: "K", Name: "second", Admin: true}))
	r.expect("", r.revoking(trust.FirstAccessKey))
	r.expect(errs.Conflict, r.revoking("K"))
}

func TestWithNoRoomForMoreKeysOneCanStillBeRevoked(t *testing.T) {
	r, made := newRoot(t), 0
	key := func() *clusterpb.Command {
		return putKey(&clusterpb.Key{AccessKey: fmt.Sprintf("%020d", made), Name: fmt.Sprintf("%064d", made)})
	}
	for ; made < 10_000 && r.apply(key()).Error == nil; made++ {
	}
	r.expect(errs.Full, key())
	for i := range 100 {
		r.expect("", r.revoking(fmt.Sprintf("%020d", i)))
	}
}

func TestANamespaceIsNotPublicByTheWordOfItsNamesLastOwner(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", create(7, "tiles", 0))
	late := r.granting(cluster.Anonymous, "tiles", varvepb.Right_READ)
	r.expect("", bury(7, 1, false))
	r.expect(errs.Conflict, late)
	r.expect("", reuse(8, "tiles"))
	r.expect(errs.Conflict, late)
	if r.cache.Map().Public("tiles") {
		t.Error("the next owner's namespace is public")
	}
}
