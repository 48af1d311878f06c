package access

import (
	"io"
	"sync"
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

func TestAnonymousReadersOfAPublicationShareOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 10 << 20
		authority, err := trust.NewAuthority(trust.NewToken())
		wantCode(t, err, "")
		maps := cluster.NewCache()
		maps.Merge(&clusterpb.Delta{Epoch: 1, Keys: []*clusterpb.Key{{Grants: []*varvepb.Grant{{Namespace: "public", Right: Read}}}}})
		guard := New(authority, maps, nil)
		guard.PaceReaders(rate)
		anyone, data := Caller{guard, &holder{}}, make([]byte, rate)

		var readers sync.WaitGroup
		began := time.Now()
		for range 10 {
			readers.Go(func() { _, _ = anyone.WritePaced(t.Context(), "tiles", io.Discard, data) })
		}
		synctest.Wait()
		_, _ = anyone.WritePaced(t.Context(), "public", io.Discard, data)
		_, _ = Caller{guard, &holder{accessKey: "K"}}.WritePaced(t.Context(), "tiles", io.Discard, data)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("those who are not paced waited %v", waited)
		}
		wantCode(t, anyone.AwaitTurn(t.Context(), "tiles"), "")
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("a page waited %v behind ten downloads", waited)
		}
		readers.Wait()
		if took := time.Since(began); took < 9*time.Second || took > 11*time.Second {
			t.Errorf("ten seconds' worth took %v", took)
		}

		var served atomic.Int64
		for range 10_000 {
			readers.Go(func() {
				if !errs.Is(anyone.AwaitTurn(t.Context(), "tiles"), errs.Overloaded) {
					served.Add(1)
				}
			})
		}
		readers.Wait()
		if most := int64(rate / requestBytes * 6); served.Load() < most/2 || served.Load() > most {
			t.Errorf("%d of a flood were served", served.Load())
		}
	})
}
