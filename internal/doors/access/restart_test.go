package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// Its disk could be from before a revocation, and here no other node can vouch for it.
func TestAGatewayThatRestartsWhileTheRootIsDownTakesKeysOnlyOnceThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(writerOf("tiles"))
		start := func() (read func() error, stop func()) {
			ctx, stop := context.WithCancel(t.Context())
			guard := New(authority, root.gateway, root)
			guard.TrustFor(time.Hour)
			go guard.KeepWord(ctx)
			return func() error {
				time.Sleep(time.Minute)
				caller, err := guard.Caller(ctx, guard.proofsOf("K")[0])
				if err != nil {
					return err
				}
				return caller.May(ctx, Read, "tiles")
			}, stop
		}
		read, stop := start()
		wantCode(t, read(), "")
		stop()

		root.setDown(true)
		read, stop = start()
		defer stop()
		wantCode(t, read(), errs.Unavailable)
		root.setDown(false)
		wantCode(t, read(), "")
	})
}
