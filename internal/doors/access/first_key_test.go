package access

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestBesideARemovedNodeTheFirstKeyHasEndedOnlyOnceAllWordFromBeforeAnotherAdminHasLapsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		root := &farRoot{truth: cluster.NewCache(), gateway: cluster.NewCache()}
		root.put(&clusterpb.Key{AccessKey: trust.FirstAccessKey, Name: "admin", Admin: true})
		guard := New(authority, root.gateway, root)
		guard.TrustFor(time.Hour)
		var saved atomic.Pointer[time.Time]
		guard.Among(Gateways{SaveWord: func(at time.Time) { saved.Store(&at) }})
		go guard.KeepWord(ctx)
		after := func(wait time.Duration, key *clusterpb.Key) {
			time.Sleep(wait)
			root.put(key)
			guard.CatchUp(ctx)
		}

		after(time.Hour, &clusterpb.Key{AccessKey: "B", Name: "brief", Admin: true})
		after(2*time.Hour, &clusterpb.Key{AccessKey: "B", Name: "brief", Revoked: true})
		wantCode(t, guard.CheckEnded(&varvepb.Key{AccessKey: "B"}), "")
		after(time.Second, &clusterpb.Key{AccessKey: "S", Name: "successor", Admin: true})
		made := time.Now()
		after(59*time.Minute, &clusterpb.Key{AccessKey: trust.FirstAccessKey, Name: "admin", Revoked: true})
		first := &varvepb.Key{AccessKey: trust.FirstAccessKey}
		wantCode(t, guard.CheckEnded(first), "")
		epoch := root.truth.Map().Epoch() + 1
		root.truth.Merge(&clusterpb.Delta{Epoch: epoch, Nodes: []*clusterpb.Node{{Id: 1, Incarnation: 2, Removed: true, Epoch: epoch}}})
		guard.CatchUp(ctx)
		wantCode(t, guard.CheckEnded(first), errs.Unknown)
		time.Sleep(time.Minute + time.Hour/trust.RenewalsPerLapse + time.Second)
		wantCode(t, guard.CheckEnded(first), "")
		if saved.Load().After(made) {
			t.Error("later word is saved, which could outlast a map that is not")
		}
	})
}
