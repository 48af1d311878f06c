package commit

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A date is looked up by halving, which needs this. A long commit takes longer from its stamp to the log than a short one.
func TestCommitsThatOverlapHaveTheirTimesInTheOrderOfTheirVersions(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	must(t, r.write("", 1000))
	ns := r.maps.Map().Namespace(tiles)
	var senders sync.WaitGroup
	for node := uint32(1); node <= stores; node++ {
		senders.Go(func() {
			client, commit := route.NewClient(r.mesh.Net(node), r.maps), &pb.Commit{}
			for i := range 1 + node%2*400 {
				commit.Changes = append(commit.Changes, &pb.Change{Change: putOf(fmt.Sprint(node, "/", i))})
			}
			for range 40 {
				id := &varvepb.RequestId{BirthMs: 1, Nonce: []byte(rand.Text()[:requests.NonceBytes])}
				// One that is refused makes no version.
				_, _ = client.Propose(t.Context(), ns, &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}}, new(route.Doubt))
			}
		})
	}
	senders.Wait()
	log, err := r.Log(t.Context(), &varvepb.LogRequest{Namespace: tiles, Limit: 1000})
	if must(t, err); len(log.Entries) < stores {
		t.Fatalf("only %d versions were made", len(log.Entries))
	}
	for i, earlier := range log.Entries[1:] {
		if later := log.Entries[i]; later.UnixMs < earlier.UnixMs {
			t.Errorf("version %d was made %d ms before version %d", later.Version, earlier.UnixMs-later.UnixMs, earlier.Version)
		}
	}
}
