package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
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
		guard := New(authority, root.gateway, slowRoot{root})
		_, err = guard.Caller(t.Context(), guard.proofsOf("K")[0])
		wantCode(t, err, errs.Denied)
	})
}

// goneRoot never answers.
type goneRoot struct{ *farRoot }

func (goneRoot) Refresh(ctx context.Context) (uint32, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestAfterARestartWithoutTheRootTheFirstKeyOpensANamespaceOnlyOnAnotherGatewaysWord(t *testing.T) {
	for name, c := range map[string]struct {
		compared, otherAdmin bool
		wordAge              time.Duration
		opensFor             time.Duration
	}{
		"too few gateways answer":                     {},
		"one has had word lately":                     {false, false, 20 * time.Minute, 40 * time.Minute},
		"one has had word, but may have been removed": {true, true, 20 * time.Minute, 0},
		"one has had word too long ago":               {true, false, 2 * time.Hour, 0},
		"all have restarted, and it may be revoked":   {true, true, 0, 0},
		"all have restarted, and it is the only one":  {true, false, 0, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				authority, err := trust.NewAuthority(trust.NewToken())
				wantCode(t, err, "")
				root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
				root.put(&clusterpb.Key{AccessKey: "K", Name: "other", Admin: c.otherAdmin})
				root.put(&clusterpb.Key{AccessKey: trust.FirstAccessKey, Name: "admin", Admin: true})
				root.gateway.Merge(root.truth.Map().Since(0))
				guard := New(authority, root.gateway, goneRoot{root})
				guard.TrustFor(time.Hour)
				guard.Among(Gateways{SavedWord: time.Now().Add(-50 * time.Minute), Ask: func(context.Context) membership.Hearsay {
					said := membership.Hearsay{Compared: c.compared}
					if c.wordAge > 0 {
						said.LastWord = time.Now().Add(-c.wordAge)
					}
					return said
				}})
				go guard.KeepWord(ctx)

				_, err = guard.Caller(ctx, guard.proofsOf("K")[0])
				wantCode(t, err, errs.Unavailable)
				admin, err := guard.Caller(ctx, guard.proofsOf(trust.FirstAccessKey)[0])
				if wantCode(t, err, ""); c.opensFor > 0 {
					time.Sleep(c.opensFor - time.Minute)
					wantCode(t, admin.May(ctx, Read, "tiles"), "")
					time.Sleep(time.Minute)
				}
				wantCode(t, admin.May(ctx, Read, "tiles"), errs.Unavailable)
				wantCode(t, admin.MayOperate(), "")
			})
		})
	}
}
