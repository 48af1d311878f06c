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
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *farRoot) setDown(down bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.down = down
}

func TestAGatewayOpensNoNamespaceAfterAnHourWithoutTheRootOrARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(writerOf("tiles"))
		root.put(&clusterpb.Key{AccessKey: "A", Name: "operator", Admin: true})
		root.put(&clusterpb.Key{AccessKey: trust.FirstAccessKey, Name: "admin", Admin: true})
		root.put(&clusterpb.Key{AccessKey: cluster.Anonymous, Grants: []*varvepb.Grant{{Namespace: "tiles", Right: Read}}})
		start := func() *Guard {
			guard := New(authority, root.gateway, root)
			guard.TrustFor(time.Hour)
			go guard.KeepWord(ctx)
			return guard
		}
		read := func(guard *Guard, accessKey string) error {
			caller, err := guard.Caller(ctx, guard.proofsOf(accessKey)[0])
			if err != nil {
				return err
			}
			return caller.May(ctx, Read, "tiles")
		}
		expect := func(guard *Guard, code string) {
			t.Helper()
			for _, accessKey := range []string{"K", "A", cluster.Anonymous, trust.FirstAccessKey} {
				wantCode(t, read(guard, accessKey), code)
			}
			first, err := guard.Caller(ctx, guard.proofsOf(trust.FirstAccessKey)[0])
			wantCode(t, err, "")
			wantCode(t, first.MayOperate(), "")
		}

		guard := start()
		time.Sleep(5 * time.Hour) // It is idle.
		root.setDown(true)
		time.Sleep(54 * time.Minute)
		expect(guard, "")
		expect(start(), errs.Unavailable)
		downloading, err := guard.Caller(ctx, guard.proofsOf("K")[0])
		wantCode(t, err, "")

		time.Sleep(6 * time.Minute)
		expect(guard, errs.Unavailable)
		wantCode(t, downloading.May(ctx, Read, "tiles"), errs.Unavailable)
		root.setDown(false)
		time.Sleep(refusalTimeout)
		expect(guard, "")
	})
}

func TestOnceTheFirstKeyIsRevokedAnotherAdminCanMendARootThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(writerOf("tiles"))
		root.put(&clusterpb.Key{AccessKey: "A", Name: "operator", Admin: true})
		root.put(&clusterpb.Key{AccessKey: trust.FirstAccessKey, Name: "admin", Revoked: true})
		root.gateway.Merge(root.truth.Map().Since(0))
		root.setDown(true)
		guard := New(authority, root.gateway, root)
		guard.TrustFor(time.Hour)

		admin, err := guard.Caller(t.Context(), guard.proofsOf("A")[0])
		if err != nil {
			t.Fatal(err)
		}
		wantCode(t, admin.MayOperate(), "")
		wantCode(t, admin.May(t.Context(), Read, "tiles"), errs.Unavailable)
		_, err = guard.Caller(t.Context(), guard.proofsOf("K")[0])
		wantCode(t, err, errs.Unavailable)
	})
}
