package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func emptyFiles(nonce byte, paths ...string) *pb.Command {
	commit := &pb.Commit{}
	for _, path := range paths {
		commit.Changes = append(commit.Changes, &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}})
	}
	return &pb.Command{Request: &varvepb.RequestId{Nonce: append(make([]byte, namespace.NonceBytes-1), nonce)}, Op: &pb.Command_Commit{Commit: commit}}
}

// withRowsThatDiffer gives every replica the file "same", and one that is named for its node. No majority can be had of that.
func withRowsThatDiffer(t *testing.T, compareEvery time.Duration, test func(g *trio)) {
	withPreparedTrio(t, func(g *trio) {
		g.compareEvery, g.seed = compareEvery, func(node uint32, batch *tables.Batch) {
			machine, err := namespace.Open(&batch.Reader)
			entry := &pb.Entry{Format: namespace.EntryFormat, Command: encode(emptyFiles(0, "same", fmt.Sprint(node)))}
			if err != nil || machine.Apply(batch, 1, encode(entry)).Error != nil {
				g.t.Fatalf("the files were not made: %v", err)
			}
			machine.Finish(batch)
		}
	}, test)
}

func locating(ref, path string) *pb.Query {
	return &pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path}}}
}

func TestWhileReplicasDifferOnlyWhatTheyAgreeOnIsRead(t *testing.T) {
	withRowsThatDiffer(t, time.Minute, func(g *trio) {
		ctx := g.t.Context()
		time.Sleep(2 * g.compareEvery)
		for _, path := range []string{"1", "2", "3"} {
			if _, _, err := g.client.Query(ctx, g.ns, locating("", path)); !errs.Is(err, errs.Unavailable) {
				g.t.Errorf("a file that only one replica has gave %v", err)
			}
			if answer := g.client.QueryStale(ctx, g.ns, locating("v1", path), false); answer != nil {
				g.t.Errorf("as in an outage, it gave %v", answer)
			}
		}
		if err := g.list(false); !errs.Is(err, errs.Unavailable) {
			g.t.Errorf("a listing gave %v", err)
		}
		for i := range byte(5) {
			if result, err := g.client.Propose(ctx, g.ns, emptyFiles(i+1, "new"), new(Doubt)); err != nil || result.Error != nil {
				g.t.Fatal(result, err)
			}
			for path, want := range map[string]string{"same": "", "new": "", "never": errs.NotFound} {
				if _, _, err := g.client.Query(ctx, g.ns, locating("", path)); errs.Code(err) != want {
					g.t.Errorf("%q, on which all agree, gave %v", path, err)
				}
			}
		}
		if g.client.QueryStale(ctx, g.ns, locating("v1", "same"), false) == nil {
			g.t.Error("as in an outage, a file on which all agree is not read")
		}
	})
}

func TestRowsThatHaveGoneWrongSinceTheLastComparisonAreNotRead(t *testing.T) {
	withRowsThatDiffer(t, 0, func(g *trio) {
		knownbug.Expect(g.t, "wrong-rows", g.list(false) == nil, "a listing is answered from rows that no other replica has")
	})
}
