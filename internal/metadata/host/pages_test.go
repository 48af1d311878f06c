package host

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAListingOnASlowDiskComesInPagesThatEachEndInTime(t *testing.T) {
	withPreparedTrio(t, func(g *trio) { g.memoryBytes = 2 << 20 }, func(g *trio) {
		// Most of these leave memory.
		const commits, each = 80, 100
		for i := range commits {
			commit := &pb.Commit{}
			for j := range each {
				put := &varvepb.Put{Metadata: map[string]string{"a": ""}}
				for range 30 {
					put.Metadata["a"] += rand.Text()
				}
				commit.Changes = append(commit.Changes, &pb.Change{Change: &varvepb.Change{Path: fmt.Sprintf("%03d/%03d", i, j), Op: &varvepb.Change_Put{Put: put}}})
			}
			id := &varvepb.RequestId{BirthMs: 1, Nonce: []byte(rand.Text()[:16])}
			result, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}}, new(route.Doubt))
			if err != nil || result.Error != nil {
				g.t.Fatal(err, result.Error)
			}
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		g.reads.Store(int64(100 * time.Millisecond))
		defer g.reads.Store(0)
		start, files, list := time.Now(), 0, &pb.List{Recursive: true, Limit: commits * each}
		for more := true; more; more = len(list.From) > 0 {
			answer, _, err := g.client.Query(g.t.Context(), g.ns, &pb.Query{Op: &pb.Query_List{List: list}})
			if err != nil {
				g.t.Fatalf("after %d files: %v", files, err)
			}
			files, list.From = files+len(answer.Listing.Files), answer.Listing.Next
		}
		if took := time.Since(start); files != commits*each || took < 2*route.SlowTimeout {
			g.t.Errorf("%d files were listed in %v", files, took)
		}
	})
}
