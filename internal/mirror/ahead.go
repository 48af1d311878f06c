package mirror

import (
	"context"
	"sync"

	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// One page after another would bring 6,000 small versions a second over a round trip of 80 ms, which a hot namespace outruns
// (journal 441). So the first pages of the next few spans of versions are asked for together.
const spanVersions, spansAhead = 500, 8

// span is some versions in a row. Its first page, or the error, is set before arrived is closed.
type span struct {
	request *pb.FeedRequest
	arrived chan struct{}
	page    *pb.FeedResponse
	err     error
}

// followAhead is follow for versions whose numbers have no gap. It holds at most one page of each span, however large they are.
func (s *site) followAhead(ctx context.Context, after uint64, from string, upTo uint64, give sink) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []*span
	for after < upTo || len(ahead) > 0 {
		for after < upTo && len(ahead) < spansAhead {
			request := &pb.FeedRequest{Namespace: s.name, TakesLabels: s.takesLabels, After: after, From: from, UpTo: min(upTo, after+spanVersions)}
			next := &span{request: request, arrived: make(chan struct{})}
			asking.Go(func() {
				defer close(next.arrived)
				next.page, next.err = ask[pb.FeedResponse](ctx, s, "Feed", request)
			})
			ahead, after, from = append(ahead, next), request.UpTo, ""
		}
		first := ahead[0]
		ahead = ahead[1:]
		<-first.arrived
		if first.err != nil {
			return first.err
		}
		isWhole, err := s.givePage(first.request, first.page, give)
		if err == nil && !isWhole {
			err = s.follow(ctx, first.request, give)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
