package host

import (
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestOneKeysListingsHoldUpNoOthersInItsNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{shares: newWorkerShares(newWorkers())}
		for range queryWorkers {
			go s.shares.workers.work()
		}
		defer s.shares.workers.close()
		ask := func(asker uint64, work func()) {
			call{Request: &metapb.Request{Group: 7, Body: route.Encode(&pb.Query{Asker: asker})}, server: s}.enqueueQuery(work)
		}
		letGo, served := make(chan struct{}), false
		for range 100 {
			ask(1000, func() { <-letGo })
		}
		ask(2000, func() { served = true })
		if synctest.Wait(); !served {
			t.Error("the other key waits")
		}
		close(letGo)
		synctest.Wait()
	})
}

func TestTheListingsOfManyKeysHoldUpNoOtherNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{shares: newWorkerShares(newWorkers())}
		for range queryWorkers {
			go s.shares.workers.work()
		}
		defer s.shares.workers.close()
		ask := func(group, asker uint64, work func()) {
			call{Request: &metapb.Request{Group: group, Body: route.Encode(&pb.Query{Asker: asker})}, server: s}.enqueueQuery(work)
		}
		const keys = 300
		letGo, ended, served := make(chan struct{}), make(chan struct{}, keys), false
		for key := range uint64(keys) {
			ask(7, 1000+key, func() { ended <- <-letGo })
		}
		ask(8, 5000, func() { served = true })
		if synctest.Wait(); !served {
			t.Error("the other namespace waits")
		}
		close(letGo)
		if synctest.Wait(); len(ended) != keys || len(s.shares.groups) > 0 {
			t.Errorf("%d listings have ended, and %d shares are left", len(ended), len(s.shares.groups))
		}
	})
}
