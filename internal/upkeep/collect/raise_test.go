package collect

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *rig) raiseToFourCopies(ns *clusterpb.Namespace) {
	r.t.Helper()
	settings := &varvepb.Settings{Protection: new(block.Replicated), Copies: &block.Scheme{Data: 1, Parity: 3}}
	id := &varvepb.RequestId{NamespaceId: ns.Id, Nonce: random(16)}
	_, err := r.gateway.UpdateNamespace(r.t.Context(), &varvepb.UpdateNamespaceRequest{Name: ns.Name, Settings: settings, RequestId: id})
	must(r.t, err)
	r.eventually("the raise is noted", func() bool { return r.progress(ns).Raising })
}

func TestARaiseReachesEveryBlockOfAPackThatOutlastsASurveyAndEndsOnlyWithTheLast(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", block.MaxBytes), files{}
	r.commit(ns, files{"lost": random(100)})
	for i := range 2500 {
		want[fmt.Sprint(i)] = random(16)
	}
	r.commit(ns, want)
	r.erase(ns, r.packOf(ns, "", "lost"))
	r.raiseToFourCopies(ns)
	r.run(firstMeta, gatewayNode, nil)
	for path := range want {
		r.eventually(path+" has four copies", func() bool { return r.packOf(ns, "", path).Scheme.Parity == 3 })
	}
	if r.wantFiles(ns, want); !r.progress(ns).Raising {
		t.Fatal("the raise is over, though a block could not be read")
	}
	r.commit(ns, files{"lost": nil})
	r.eventually("the raise is over", func() bool { return !r.progress(ns).Raising })
}
