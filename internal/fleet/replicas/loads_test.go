package replicas

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestLoadsAddUpOverGatewaysAndFadeWhenTheyFallSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLoads()
		after := func(seconds int, gateways ...uint32) (now load) {
			for range seconds {
				for _, node := range gateways {
					data, _ := (&clusterpb.LoadReport{Rates: []*clusterpb.Rate{{Namespace: 7, PerSecond: 1000}}}).MarshalVT()
					l.hear(transport.Peer{Node: node}, data, nil)
				}
				time.Sleep(time.Second)
				now = l.update(cluster.NewMap(nil))[7]
			}
			return now
		}
		if now := after(1, 1, 2, 3); now.peak != 3000 || now.mean > 300 {
			t.Fatalf("at first it is %+v", now)
		}
		if now := after(100, 1, 2, 3); now.peak != 3000 || now.mean < 2900 {
			t.Fatalf("in time it is %+v", now)
		}
		if now := after(15); now.peak < 1500 || now.peak > 2500 {
			t.Fatalf("after a lull it is %+v", now)
		}
		if after(200); len(l.known)+len(l.reports) > 0 {
			t.Fatalf("%v and %v are kept", l.known, l.reports)
		}
	})
}

func TestNamespacesThatAreBusyInTurnDoNotAddUp(t *testing.T) {
	l, sum := newLoads(), 0.0
	for id := range uint64(50) {
		data, _ := (&clusterpb.LoadReport{Rates: []*clusterpb.Rate{{Namespace: 7 + id, PerSecond: 1000}}}).MarshalVT()
		l.hear(transport.Peer{Node: 1}, data, nil)
		l.update(cluster.NewMap(nil))
	}
	for _, each := range l.known {
		sum += each.peak
	}
	if sum > 1000 {
		t.Fatalf("their home's peak is %v", sum)
	}
}
