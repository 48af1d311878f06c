package read

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// News asks for the versions that follow one, as one client's read.
func (rd *Reader) News(ctx context.Context, ns *clusterpb.Namespace, asked *pb.AskNews) (*pb.News, error) {
	answer, err := rd.askAdmitted(ctx, ns, &pb.Query{Op: &pb.Query_News{News: asked}})
	return answer.GetNews(), err
}

// SharedNews is News for all of a gateway's watchers. It waits in no client's queue, since a namespace has only one such at a time.
func (rd *Reader) SharedNews(ctx context.Context, ns *clusterpb.Namespace, asked *pb.AskNews) (*pb.News, error) {
	answer, err := rd.namespaces.Ask(ctx, ns, &pb.Query{Op: &pb.Query_News{News: asked}})
	return answer.GetNews(), err
}
