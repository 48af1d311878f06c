package access

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The root of this test takes no command, so one that reached it would panic.
func TestNothingThatAnOlderGatewayWouldMisreadIsMadeBelowLevelThree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.truth.Merge(&clusterpb.Delta{Epoch: 1, Level: level.Two, Keys: []*clusterpb.Key{writerOf("tiles")}})
		guard, ctx := New(authority, root.gateway, root), t.Context()
		refused := func(_ any, err error) {
			t.Helper()
			if !errs.Is(err, errs.Invalid) || errs.From(err, "").Message != errs.From(errNeedsUpgrade(), "").Message {
				t.Errorf("got %v", err)
			}
		}
		for _, grant := range []*varvepb.Grant{{Namespace: "lab7-*", Right: Read}, {Namespace: "other", Folder: "raw/", Right: Read}, {Namespace: "other", Snapshot: "paper", Right: Read}} {
			refused(guard.CreateKey(ctx, &varvepb.CreateKeyRequest{Name: "new", Grants: []*varvepb.Grant{grant}}))
			refused(guard.UpdateKey(ctx, &varvepb.UpdateKeyRequest{Name: "lab", Grants: []*varvepb.Grant{grant}}))
		}
		refused(guard.CreateKey(ctx, &varvepb.CreateKeyRequest{Name: "new", LifeSeconds: 60}))
		refused(guard.RotateKey(ctx, &varvepb.RotateKeyRequest{Name: "lab"}))
		refused(guard.RotateToken(ctx, &varvepb.RotateTokenRequest{}))
		refused(Caller{guard, &holder{accessKey: "K"}}.CreateShare(ctx, &varvepb.CreateShareRequest{Namespace: "tiles", Snapshot: "paper", LifeSeconds: 60}))
	})
}
