package cluster_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// churn writes the rows that so many creations and deletions leave, which would take long to apply.
func (r *root) churn(count int) {
	batch, head := r.db.Batch(cluster.RootGroup), &clusterpb.Delta{}
	defer batch.Close()
	batch.Get([]byte("h"), head)
	for i := range uint64(count) {
		head.Epoch += 2
		ns := &clusterpb.Namespace{Id: 1000 + i, Name: fmt.Sprint("scratch-", i), Tombstone: &clusterpb.Tombstone{SealIndex: 1}, Epoch: head.Epoch}
		batch.Put(binary.BigEndian.AppendUint64([]byte("s"), ns.Id), ns)
	}
	batch.Put([]byte("h"), head)
	must(r.t, batch.Commit())
	r.reopen()
}

func TestDeletedNamespacesDoNotUseUpTheCluster(t *testing.T) {
	const most = 15_000
	r := newRoot(t)
	for id, name := range []string{"kept", "cited", "gone"} {
		r.expect("", create(100+uint64(id), name, 0))
	}
	away, near := cluster.NewCache(), cluster.NewCache()
	away.Merge(r.cache.Map().Since(0))
	r.expect("", bury(101, 7, true))
	r.expect("", bury(102, 7, false))
	r.churn(most - 3)
	near.Merge(r.cache.Map().Since(0))
	r.expect("", create(103, "tiles", 0))
	r.expect("", create(104, "models", 0))

	whole := r.cache.Map().Since(0)
	away.Merge(r.cache.Map().Since(away.Map().Epoch()))
	near.Merge(r.cache.Map().Since(near.Map().Epoch()))
	r.reopen()
	for who, m := range map[string]*cluster.Map{"one that was away": away.Map(), "one that kept up": near.Map(), "the root, reopened": r.cache.Map()} {
		if !proto.Equal(m.Since(0), whole) || len(m.Namespaces()) > most || m.Namespace("gone") != nil || m.Namespace("kept") == nil {
			t.Errorf("the map of %s differs, or is wrong, with %d namespaces", who, len(m.Namespaces()))
		}
	}

	t.Log("What has left the map is still remembered.")
	r.expect(errs.Conflict, reuse(105, "cited"))
	r.expect(errs.Conflict, reuse(102, "gone"))
	r.expect("", bury(102, 7, false))
	r.expect("", reuse(105, "gone"))
}
