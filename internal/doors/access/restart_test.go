package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

func TestAGatewayThatRestartsWhileTheRootIsDownGoesOnTakingKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(writerOf("tiles"))
		startAndRead := func() error {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			guard := New(authority, root.gateway, root)
			guard.TrustFor(time.Hour)
			go guard.KeepWord(ctx)
			time.Sleep(time.Minute)
			caller, err := guard.Caller(ctx, "K")
			if err != nil {
				return err
			}
			return caller.May(ctx, Read, "tiles")
		}
		wantCode(t, startAndRead(), "")
		root.setDown(true)
		knownbug.Expect(t, "restart-in-an-outage", errs.Is(startAndRead(), errs.Unavailable), "it refuses an access key that the root confirmed two minutes before")
	})
}
