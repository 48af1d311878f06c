package route

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Replicas that differ may wait long for a majority to say which is right, and for ever if a voter is gone for good. To refuse
// all reads meanwhile would lock every file away for one row. So a client's read is answered if the replicas give it the same answer.

// corroborate is nil if an answer is not in dispute, or if all the replicas that answer give it too, and there are several.
// A majority is not enough, since it may be a replica and its copy. Those count as one, also while nobody else answers.
func (c *Client) corroborate(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query, answer *pb.Answer) error {
	if !answer.Disputed || !ReadsForClient(query) {
		return nil
	}
	// The head may have moved on by the time that the others are asked.
	at := cmp.Or(answer.Located.GetAt(), answer.Listing.GetAt(), answer.Objects.GetAt())
	if len(answer.Many) > 0 {
		at = answer.Many[0].At
	}
	if query.Ref == "" && at != 0 {
		query = query.CloneVT()
		query.Ref = names.VersionRef(at)
	}
	// A follower may be a moment behind.
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < AttemptTimeout; background.Sleep(ctx, LongestPause) {
		answers := c.askAll(ctx, ns, query)
		several := slices.ContainsFunc(answers, func(other *pb.Answer) bool { return other.Origin != answers[0].Origin })
		if several && !slices.ContainsFunc(answers, func(other *pb.Answer) bool { return !proto.Equal(substance(answer), substance(other)) }) {
			return nil
		}
	}
	return errs.New(errs.Unavailable, "the replicas of namespace %s hold different rows, and do not agree on this answer; see `varve status`", ns.Name)
}

// ReadsForClient reports whether a query is a client's read. That leaves out what depends on the moment or the replica, and so cannot be compared.
func ReadsForClient(query *pb.Query) bool {
	switch query.Op.(type) {
	case *pb.Query_Locate, *pb.Query_LocateMany, *pb.Query_List, *pb.Query_ListObjects, *pb.Query_Log, *pb.Query_Diff, *pb.Query_ListSnapshots,
		*pb.Query_ListParts, *pb.Query_ListUploads, *pb.Query_CheckDate, *pb.Query_Feed, *pb.Query_News, *pb.Query_Review:
		return true
	}
	return false
}

// substance is an answer without what its replica says of itself.
func substance(answer *pb.Answer) *pb.Answer {
	answer = answer.CloneVT()
	answer.Disputed, answer.Renew, answer.VouchedAmong, answer.Origin = false, false, nil, 0
	return answer
}

// askAll returns what those replicas that answer say from their own rows.
func (c *Client) askAll(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) []*pb.Answer {
	replicas := c.unsuspected(ns)
	answers := make([]*pb.Answer, len(replicas))
	var calls sync.WaitGroup
	for i, replica := range replicas {
		calls.Go(func() { answers[i], _ = c.queryReplica(ctx, ns, replica, query, &metapb.Request{}) }) // A replica that fails has no answer.
	}
	calls.Wait()
	return slices.DeleteFunc(answers, func(answer *pb.Answer) bool { return answer == nil })
}
