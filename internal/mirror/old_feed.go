package mirror

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// A window is the versions whose paths are looked for together. It has about so many changes, unless one version has more.
const windowVersions, windowChanges = 1000, 20_000

// oldFeed makes a feed out of Log, Diff, List and Stat, which every build since format 1 has. None of those has had gaps.
type oldFeed struct{ source, mirror *site }

// oldCommit is a version, and whether it deleted each of the paths that it is known to have changed.
type oldCommit struct {
	entry *pb.LogEntry
	paths map[string]bool
}

func (f oldFeed) commits(ctx context.Context, after uint64, from string, upTo uint64, give sink) error {
	for after < upTo {
		window, err := f.readWindow(ctx, after, upTo)
		if err != nil {
			return err
		}
		var parts []*pb.FeedVersion
		for _, c := range window {
			parts = append(parts, partsOf(&pb.FeedVersion{Entry: c.entry, After: after, From: from}, c.paths)...)
			after, from = c.entry.Version, ""
		}
		if err := f.describe(ctx, parts, "", give); err != nil {
			return err
		}
	}
	return nil
}

func (f oldFeed) skip(ctx context.Context, head uint64, from string, to uint64, give sink) error {
	entries, err := f.log(ctx, "", to-1, to)
	if err != nil {
		return err
	}
	whole := func(give sink) error {
		start := from
		return f.source.list(ctx, client.VersionRef(to), from, false, func(page *pb.ListResponse) error {
			part := &pb.FeedVersion{Entry: entries[0], From: start, Next: string(page.Next)}
			for _, file := range page.Files {
				part.Changes = append(part.Changes, &pb.FeedChange{File: file})
			}
			start = part.Next
			return give(part)
		})
	}
	return f.mirror.subtract(ctx, head, from, whole, func(part *pb.FeedVersion) error { return f.describe(ctx, []*pb.FeedVersion{part}, "", give) })
}

func (f oldFeed) branch(ctx context.Context, branch *pb.Transaction, give sink) error {
	paths, err := f.source.diff(ctx, branch.Base, branch.Ref, math.MaxInt)
	if err != nil {
		return err
	}
	// A diff leaves out what was written again with the same contents. A branch's own files have no version.
	err = f.source.list(ctx, branch.Ref, "", false, func(page *pb.ListResponse) error {
		for _, file := range page.Files {
			if file.Version == 0 {
				paths[file.Path] = false
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.describe(ctx, partsOf(&pb.FeedVersion{After: branch.Base}, paths), branch.Ref, give)
}

// log returns the commits to a path, or all, that follow one version up to another. They are oldest first.
func (f oldFeed) log(ctx context.Context, path string, after, upTo uint64) (entries []*pb.LogEntry, _ error) {
	request := &pb.LogRequest{Namespace: f.source.name, Ref: client.VersionRef(upTo), Path: path, From: upTo, Limit: uint32(upTo - after)}
	for request.From > after {
		page, err := ask[pb.LogResponse](ctx, f.source, "Log", request)
		if err != nil {
			return nil, err
		}
		entries, request.From = append(entries, page.Entries...), page.Next
	}
	entries = slices.DeleteFunc(entries, func(e *pb.LogEntry) bool { return e.Version <= after || e.Version > upTo })
	if slices.Reverse(entries); path == "" && uint64(len(entries)) != upTo-after {
		return nil, f.source.blamed(errs.New(errs.NotFound, "version %d has expired", after+1))
	}
	return entries, nil
}

func (f oldFeed) readWindow(ctx context.Context, after, upTo uint64) (window []*oldCommit, _ error) {
	entries, err := f.log(ctx, "", after, min(upTo, after+windowVersions))
	if err != nil {
		return nil, err
	}
	for i, changes := 0, uint64(0); i < len(entries) && changes < windowChanges; i++ {
		window, changes = append(window, &oldCommit{entry: entries[i]}), changes+entries[i].Changes
	}
	err = forEach(ctx, window, func(ctx context.Context, c *oldCommit) (err error) {
		c.paths, err = f.source.diff(ctx, c.entry.Version-1, client.VersionRef(c.entry.Version), math.MaxInt)
		return err
	})
	if err == nil && slices.ContainsFunc(window, lacksPaths) {
		err = f.findRewrites(ctx, window)
	}
	return window, err
}

func lacksPaths(c *oldCommit) bool { return uint64(len(c.paths)) < c.entry.Changes }

// findRewrites adds the files that were written again with the same contents, which a diff leaves out. Such a path either
// has a file of the window at its end, or is in some diff of it. Its own log has the rest.
func (f oldFeed) findRewrites(ctx context.Context, window []*oldCommit) error {
	after, last := window[0].entry.Version-1, window[len(window)-1].entry.Version
	err := f.source.list(ctx, client.VersionRef(last), "", false, func(page *pb.ListResponse) error {
		for _, file := range page.Files {
			if after < file.Version && file.Version <= last {
				window[file.Version-after-1].paths[file.Path] = false
			}
		}
		return nil
	})
	first := slices.IndexFunc(window, lacksPaths)
	if err != nil || first < 0 {
		return err
	}
	changedLater := map[string]bool{}
	for _, c := range window[first+1:] {
		maps.Copy(changedLater, c.paths)
	}
	var mu sync.Mutex
	err = forEach(ctx, slices.Sorted(maps.Keys(changedLater)), func(ctx context.Context, path string) error {
		entries, err := f.log(ctx, path, after, last)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range entries {
			window[e.Version-after-1].paths[path] = e.Action == "deleted"
		}
		return err
	})
	if err != nil {
		return err
	}
	return f.source.checkRetained(ctx, after) // A path's log ends without a word where versions have expired.
}

// partsOf lists the paths from the first part's on, a batch's worth in each part.
func partsOf(first *pb.FeedVersion, paths map[string]bool) []*pb.FeedVersion {
	parts, last := []*pb.FeedVersion{first}, first
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		if len(last.Changes) == batchChanges {
			last.Next, last = path, &pb.FeedVersion{Entry: first.Entry, After: first.After, From: path}
			parts = append(parts, last)
		}
		if path >= first.From {
			last.Changes = append(last.Changes, &pb.FeedChange{File: &pb.File{Path: path}, Deleted: paths[path]})
		}
	}
	return parts
}

// describe completes the files of some parts, and gives those. They are read in the branch, if one is named.
func (f oldFeed) describe(ctx context.Context, parts []*pb.FeedVersion, branch string, give sink) error {
	type question struct {
		ref    string
		change *pb.FeedChange
	}
	for len(parts) > 0 {
		var questions []question
		n := 0
		for ; n < len(parts) && len(questions) < batchChanges; n++ {
			for _, change := range parts[n].Changes {
				questions = append(questions, question{refOf(parts[n], branch), change})
			}
		}
		err := forEach(ctx, questions, func(ctx context.Context, q question) error { return f.source.stat(ctx, q.ref, q.change) })
		if err == nil {
			_, err = f.source.describe(ctx) // All of that was the same namespace's.
		}
		for i := 0; i < n && err == nil; i++ {
			err = give(parts[i])
		}
		if clear(parts[:n]); err != nil {
			return err
		}
		parts = parts[n:]
	}
	return nil
}
