package collect

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// writeStripes commits files that have a stripe each.
func (r *rig) writeStripes(ns *clusterpb.Namespace, folder string, stripes, stripeBytes int) files {
	all := files{}
	for stripe := range stripes {
		path := fmt.Sprint(folder, "/", stripe)
		all[path] = random(stripeBytes)
		r.commit(ns, files{path: all[path]})
	}
	return all
}

func (r *rig) createStriped(name string, blockBytes uint32) *clusterpb.Namespace {
	settings := &varvepb.Settings{
		KeepVersions: new(uint64(1)), BlockSize: &blockBytes, Protection: new(block.Erasure), Stripe: &block.Scheme{Data: 2, Parity: 2},
	}
	_, err := r.gateway.CreateNamespace(r.t.Context(), &varvepb.CreateNamespaceRequest{Name: name, Settings: settings})
	must(r.t, err)
	return r.maps.Map().Namespace(name)
}

func (r *rig) awaitShards(count int) {
	r.t.Helper()
	r.eventually(fmt.Sprint("the stores have ", count, " shards"), func() bool { return len(r.shards()) == count })
}

func mergedBytes(nodes []*Upkeep) (sum uint64) {
	for _, u := range nodes {
		sum += u.Figures().MergedBytes
	}
	return sum
}

func mergeSoon(c *Config) { c.MergeAfter = 100 * time.Millisecond }

func TestOldSmallStripesMergeSoThatShardsFollowBytesAndTheRestWaitForMore(t *testing.T) {
	// With blocks of 1 MiB, a merged stripe is full at half of that.
	const stripeBytes, inAMerge, width = 64 << 10, 8, 4
	r := newRig(t)
	ns := r.createStriped("tiles", 1<<20)
	all := r.writeStripes(ns, "old", 2*inAMerge+3, stripeBytes)
	all["large"] = random(1 << 20)
	r.commit(ns, files{"large": all["large"]})
	if stripes := r.stripes(ns, all); stripes != 2*inAMerge+3+1 {
		t.Fatalf("the files lie in %d stripes at first", stripes)
	}

	nodes := r.run(firstMeta, gatewayNode, mergeSoon)
	r.awaitShards((2 + 3 + 1) * width)
	r.wantFiles(ns, all)

	maps.Copy(all, r.writeStripes(ns, "new", inAMerge-3, stripeBytes))
	r.awaitShards((3 + 1) * width)
	if stripes, merged := r.stripes(ns, all), mergedBytes(nodes); stripes != 3+1 || merged == 0 {
		t.Errorf("the files lie in %d stripes, and %d bytes were merged", stripes, merged)
	}

	// Compaction takes a merged stripe apart like any other.
	gone := files{}
	for path := range all {
		if path[len(path)-1] != '1' {
			gone[path] = nil
			delete(all, path)
		}
	}
	r.commit(ns, gone)
	r.eventually("the dead bytes have gone", func() bool { return r.shardBytes() == 2*len(all)*stripeBytes })
	r.wantFiles(ns, all)
}
