package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// slowRoot is one that has to be found, or is holding an election.
type slowRoot struct{ *farRoot }

func (r slowRoot) Refresh(ctx context.Context) (uint32, error) {
	time.Sleep(time.Second)
	return r.farRoot.Refresh(ctx)
}

func TestAGatewayThatStartsOnAnOldMapTakesNoRevokedKeyWhileTheRootAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(writerOf("tiles"))
		root.gateway.Merge(root.truth.Map().Since(0))
		root.put(&clusterpb.Key{AccessKey: "K", Name: "lab", Revoked: true})
		time.Sleep(24 * time.Hour)
		_, err = New(authority, root.gateway, slowRoot{root}).Caller(t.Context(), "K")
		wantCode(t, err, errs.Denied)
	})
}

// goneRoot never answers.
type goneRoot struct{ *farRoot }

func (goneRoot) Refresh(ctx context.Context) (uint32, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestAGatewayThatStartsAloneOpensNoNamespaceUntilItHasHeardFromAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(writerOf("tiles"))
		root.put(&clusterpb.Key{AccessKey: trust.FirstAccessKey, Name: "admin", Admin: true})
		root.gateway.Merge(root.truth.Map().Since(0))
		root.put(&clusterpb.Key{AccessKey: "K", Name: "lab", Revoked: true})
		guard := New(authority, root.gateway, goneRoot{root})
		guard.TrustFor(time.Hour)
		guard.AfterRestart(func() bool { return root.gateway.Map().Epoch() == root.truth.Map().Epoch() })

		_, err = guard.Caller(t.Context(), "K")
		wantCode(t, err, errs.Unavailable)
		admin, err := guard.Caller(t.Context(), trust.FirstAccessKey)
		wantCode(t, err, "")
		wantCode(t, admin.MayOperate(), "")
		wantCode(t, admin.May(t.Context(), Read, "tiles"), errs.Unavailable)

		time.AfterFunc(time.Second, func() { root.gateway.Merge(root.truth.Map().Since(0)) })
		wantCode(t, admin.May(t.Context(), Read, "tiles"), "")
		_, err = guard.Caller(t.Context(), "K")
		wantCode(t, err, errs.Denied)
	})
}
