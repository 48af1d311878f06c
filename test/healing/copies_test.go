package healing

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

// tamperAlike gives two nodes the same wrong row, as if the second had taken a snapshot of the first's replica.
func (v *vandal) tamperAlike(origin consensus.ReplicaID, source, copied string) {
	v.t.Helper()
	v.Stop(source, copied)
	for _, name := range []string{source, copied} {
		db, err := tables.Open(tables.Options{Dir: filepath.Join(v.Node(name).Dir, "meta", "tables")})
		v.must(err)
		batch := db.Batch(v.group)
		if batch.Put([]byte("ffile/tampered"), &pb.File{Birth: 1}); name == copied {
			batch.Put([]byte("\x00copied"), &consensuspb.Copied{Origin: uint64(origin)})
		}
		v.must(batch.Commit())
		batch.Close()
		v.must(db.Flush(v.t.Context()))
		v.must(db.Close())
	}
	v.Restart(source, copied)
}

func TestOnlyItsRemovalSidesWithWrongRowsAndTheirCopyAgainstADeadReplica(t *testing.T) {
	v := newVandal(t, 3)
	source, origin := v.victim(true)
	copied, right := v.Names(source)[0], v.Names(source)[1]
	v.tamperAlike(origin, source, copied)
	v.AwaitMap()
	v.awaitProblem("REPLICAS_DIFFER", "tiles on "+source)
	v.awaitProblem("REPLICAS_DIFFER", "tiles on "+copied)
	harness.Eventually(t, "the two to recover", func() error {
		if left := v.NodeMetric(source, "varve_replicas_recovering") + v.NodeMetric(copied, "varve_replicas_recovering"); left > 0 {
			return fmt.Errorf("%v replicas have not", left)
		}
		return nil
	})
	v.Kill(right)
	v.api = v.Client(source)
	v.awaitProblem("NODE_DOWN", right)
	if stat, err := v.api.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "file/tampered"}); err == nil {
		t.Errorf("the row that was planted is served: %+v", stat)
	}
	status, err := v.api.Status(t.Context())
	if v.must(err); !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == "REPLICAS_DIFFER" }) {
		t.Errorf("the problems are only %v", status.Problems)
	}

	harness.Eventually(t, "its removal", func() error {
		_, err := v.api.RemoveNode(t.Context(), right, client.RemoveOptions{})
		return err
	})
	harness.Eventually(t, "a read", func() error { return v.check("", "file/0", v.content("file/0", 100)) })
}
