package collect

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// anImport is 2 MiB of small files.
func anImport() files {
	all := files{}
	for i := range 256 {
		all[fmt.Sprint("tile-", i)] = random(8 << 10)
	}
	return all
}

func (r *rig) countStriped(ns *clusterpb.Namespace, all files) (striped int) {
	for path := range all {
		if r.packOf(ns, "", path).Scheme.Data > 1 {
			striped++
		}
	}
	return striped
}

func TestAnImportIsMostlyStripesWithoutRecodingUnlessItAsksForCopies(t *testing.T) {
	r := newRig(t)
	for protection, want := range map[string][2]int{"auto": {128, 256}, "replicated": {0, 0}} {
		ns, all := r.create(protection, 32<<10), anImport()
		r.publish(commit.Destination{Namespace: ns.Name, Protection: protection}, all)
		if striped := r.countStriped(ns, all); striped < want[0] || striped > want[1] {
			t.Errorf("%s: %d of %d files lie in stripes", protection, striped, len(all))
		}
		r.wantFiles(ns, all)
	}
}

func TestAnImportCommitsThoughTooFewStoresAreLeftForItsStripesAndIsRecodedWhenTheyReturn(t *testing.T) {
	r := newRig(t)
	ns, all := r.create("tiles", 32<<10), anImport()
	r.run(firstMeta, gatewayNode, func(c *Config) { c.LeaseLife, c.RecodeAfter = time.Minute, 100*time.Millisecond })
	begun, err := r.gateway.Commits.BeginTransaction(t.Context(), &varvepb.BeginTransactionRequest{Namespace: ns.Name})
	must(t, err)
	r.publish(commit.Destination{Namespace: ns.Name, Transaction: begun.Transaction}, all)
	r.markTwoStores(true)
	_, err = r.gateway.Commits.CommitTransaction(t.Context(), &varvepb.CommitTransactionRequest{Namespace: ns.Name, Transaction: begun.Transaction})
	must(t, err)
	r.markTwoStores(false)
	r.eventually("every file lies in a stripe", func() bool { return r.countStriped(ns, all) == len(all) })
	r.wantFiles(ns, all)
}
