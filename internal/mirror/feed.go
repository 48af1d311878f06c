package mirror

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// sink takes versions, or their parts, in order.
type sink func(*pb.FeedVersion) error

// readCommits gives each of the source's versions that follow one, up to another. The first begins at the path `from`.
func (j *job) readCommits(ctx context.Context, after uint64, from string, upTo uint64, give sink) error {
	if era.Of(after) == era.Of(upTo) && after < upTo { // Every gap leads into another era.
		return j.source.followAhead(ctx, after, from, upTo, give)
	}
	return j.source.follow(ctx, &pb.FeedRequest{After: after, From: from, UpTo: upTo}, give)
}

// readSkip gives one version, from a path on, with all that has changed since the mirror's head, which the source need not have any more.
func (j *job) readSkip(ctx context.Context, head uint64, from string, to uint64, give sink) error {
	request := &pb.FeedRequest{From: from, SkipTo: client.VersionRef(to)}
	err := j.source.checkRetained(ctx, head)
	if errs.Is(err, errs.NotFound) {
		return j.mirror.subtract(ctx, head, from, func(whole sink) error { return j.source.follow(ctx, request, whole) }, give)
	} else if err != nil {
		return err
	}
	request.After = head
	return j.source.follow(ctx, request, give)
}

// bringDeletions makes up for the skips, which had only what differs between the versions that are kept.
func (j *job) bringDeletions(ctx context.Context, upTo uint64, from []byte) error {
	for {
		page, err := ask[pb.FeedResponse](ctx, j.source, "Feed", &pb.FeedRequest{Namespace: j.Source, DeletionsUpTo: upTo, DeletionsFrom: from})
		if err == nil {
			_, err = j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Deletions{Deletions: page.Deletions}})
		}
		from = page.Deletions.GetNext()
		if err != nil || len(from) == 0 {
			return err
		}
	}
}

// follow gives all the pages that a request asks for.
func (s *site) follow(ctx context.Context, request *pb.FeedRequest, give sink) error {
	request.Namespace, request.TakesLabels = s.name, s.takesLabels
	for {
		page, err := ask[pb.FeedResponse](ctx, s, "Feed", request)
		if err != nil {
			return err
		}
		isWhole, err := s.givePage(request, page, give)
		if err != nil || isWhole {
			return err
		}
	}
}

// givePage moves a request on past a page, and reports whether that was its last.
func (s *site) givePage(request *pb.FeedRequest, page *pb.FeedResponse, give sink) (isWhole bool, _ error) {
	if len(page.Versions) == 0 {
		return false, s.blamed(errs.New(errs.NotFound, "there is no version after %d", request.After))
	}
	for _, part := range page.Versions {
		request.From = part.Next
		if part.Next == "" {
			request.After = part.Entry.GetVersion()
		}
		if err := give(part); err != nil {
			return false, err
		}
	}
	return request.From == "" && request.After >= request.UpTo, nil
}

// subtract turns all the files of a later version of the source into its changes to the mirror's head.
// A file that is older than that head must be in it, and a path of the head that the source lacks has been deleted.
func (s *site) subtract(ctx context.Context, head uint64, from string, whole func(sink) error, give sink) error {
	next, stop := iter.Pull2(s.paths(ctx, head, from))
	defer stop()
	own, err, _ := next()
	return whole(func(part *pb.FeedVersion) error {
		files := part.Changes
		deleteUpTo := func(end string) {
			for ; own != "" && (end == "" || own < end); own, err, _ = next() {
				part.Changes = append(part.Changes, &pb.FeedChange{File: &pb.File{Path: own}, Deleted: true})
			}
		}
		part.After, part.Changes = head, nil
		part.Gaps = slices.DeleteFunc(part.Gaps, func(gap *pb.Recovery) bool { return gap.ResumedVersion <= head })
		for _, change := range files {
			deleteUpTo(change.File.GetPath())
			if own != "" && own == change.File.GetPath() {
				own, err, _ = next()
			}
			if change.File.GetVersion() > head {
				part.Changes = append(part.Changes, change)
			}
		}
		deleteUpTo(part.Next)
		if err != nil {
			return err
		}
		return give(part)
	})
}

// paths yields those of a version, folder markers included. It yields an empty one with an error.
func (s *site) paths(ctx context.Context, version uint64, from string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		enough := errors.New("no more paths are wanted")
		err := s.follow(ctx, &pb.FeedRequest{From: from, SkipTo: client.VersionRef(version)}, func(part *pb.FeedVersion) error {
			for _, change := range part.Changes {
				if !yield(change.File.GetPath(), nil) {
					return enough
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, enough) {
			yield("", err)
		}
	}
}
