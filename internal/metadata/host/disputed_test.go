package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func emptyFiles(nonce byte, paths ...string) *pb.Command {
	commit := &pb.Commit{}
	for _, path := range paths {
		commit.Changes = append(commit.Changes, &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}})
	}
	return &pb.Command{Request: &varvepb.RequestId{Nonce: append(make([]byte, requests.NonceBytes-1), nonce)}, Op: &pb.Command_Commit{Commit: commit}}
}

// withRowsThatDiffer gives every replica the file "same", and one that is named for its node. No majority can be had of that.
func withRowsThatDiffer(t *testing.T, compareEvery time.Duration, test func(g *trio)) {
	withPreparedTrio(t, func(g *trio) {
		g.compareEvery, g.seed = compareEvery, func(node uint32, batch *tables.Batch) {
			machine, err := namespace.Open(&batch.Reader)
			entry := namespace.NewEntry(level.Newest, 0, route.Encode(emptyFiles(0, "same", fmt.Sprint(node))))
			if err != nil || machine.Apply(batch, 1, route.Encode(entry)).Error != nil {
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
		defer g.openNotaries()()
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
			if result, err := g.client.Propose(ctx, g.ns, emptyFiles(i+1, "new"), new(route.Doubt)); err != nil || result.Error != nil {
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

func (g *trio) answerAlways(node int, answer *pb.Answer) {
	g.nets[node].Handle(route.KindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		reply(&metapb.Reply{Body: route.Encode(answer)}, nil)
	})
}

// A file is put together from the list of its upload's parts.
func TestUploadsAndPartsThatReplicasDisputeAreNotListed(t *testing.T) {
	withTrio(t, func(g *trio) {
		for node := 1; node <= 3; node++ {
			g.answerAlways(node, &pb.Answer{Disputed: true, Objects: &pb.Listing{Upload: &pb.Upload{Path: fmt.Sprint(node)}}})
		}
		for _, query := range []*pb.Query{
			{Ref: "upload", Op: &pb.Query_ListParts{ListParts: &pb.ListParts{}}},
			{Op: &pb.Query_ListUploads{ListUploads: &pb.ListUploads{}}},
		} {
			if _, _, err := g.client.Query(g.t.Context(), g.ns, query); !errs.Is(err, errs.Unavailable) {
				g.t.Errorf("%v gave %v", query, err)
			}
		}
	})
}

// A replica that is behind has not reached the checkpoint either, and so knows of no dispute.
func TestInAnOutageADisputedReplicaStillObjectsToARemovedSnapshot(t *testing.T) {
	withTrio(t, func(g *trio) {
		removed := &pb.Answer{Error: errs.New(errs.NotFound, "it was removed"), Withdrawn: true, Disputed: true}
		for node, answer := range map[int]*pb.Answer{1: removed, 2: removed, 3: {Located: &pb.Located{File: &varvepb.File{}, At: 1}}} {
			g.answerAlways(node, answer)
		}
		if answer := g.client.QueryStale(g.t.Context(), g.ns, locating("paper", "a"), false); answer != nil {
			g.t.Errorf("a snapshot that two replicas know to be removed, by rows that are in doubt, gave %v", answer)
		}
	})
}

func TestWhileReplicasDifferEachKindOfReadIsComparedAndCanAgree(t *testing.T) {
	withRowsThatDiffer(t, time.Minute, func(g *trio) {
		time.Sleep(2 * g.compareEvery)
		for prefix, want := range map[string]string{"s": "", "": errs.Unavailable} {
			for _, query := range []*pb.Query{
				{Op: &pb.Query_List{List: &pb.List{Prefix: prefix}}},
				{Op: &pb.Query_ListObjects{ListObjects: &pb.ListObjects{Prefix: prefix, Limit: 10}}},
				{Op: &pb.Query_ListObjects{ListObjects: &pb.ListObjects{Prefix: prefix, Limit: 10, Versions: true}}},
				{Op: &pb.Query_Diff{Diff: &pb.Diff{Prefix: prefix, FromRef: "v0"}}},
			} {
				if _, _, err := g.client.Query(g.t.Context(), g.ns, query); errs.Code(err) != want {
					g.t.Errorf("%v gave %v", query, err)
				}
			}
		}
	})
}

func TestRowsThatHaveGoneWrongSinceTheLastComparisonAreNotRead(t *testing.T) {
	withRowsThatDiffer(t, 0, func(g *trio) {
		if err := g.list(false); !errs.Is(err, errs.Unavailable) {
			g.t.Errorf("a listing of rows that no other replica has gave %v", err)
		}
	})
}
