package tree

import (
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxNewsVersions = 4000
	maxNewsBytes    = 512 << 10
	// A version that is beyond either of these does not list its folders.
	maxFolderedChanges = 1000
	maxFoldersBytes    = 64 << 10
)

// News lists the versions that follow one, oldest first, up to this tree's.
func (t Tree) News(asked *pb.AskNews) (*pb.News, error) {
	h := t.Header
	t.Versions = &VersionReader{Rows: t.Rows}
	if asked == nil || asked.After == nil {
		return &pb.News{Reached: h.Head}, nil
	}
	page, bytes := &pb.News{Reached: max(*asked.After, h.Origin)}, 0
	if err := checkFollowed(h, *asked.After); err != nil {
		return nil, err
	}
	for passed := 0; page.Reached < h.Head; passed++ {
		isFull := len(page.Versions) == maxNewsVersions || bytes > maxNewsBytes || schema.PageIsSpent(t.Rows)
		if passed > 0 && isFull {
			page.More = true
			break
		}
		page.Reached = schema.VersionAfter(h, page.Reached)
		if version := t.newsOf(page.Reached, asked); version != nil {
			page.Versions, bytes = append(page.Versions, version), bytes+version.SizeVT()
		}
	}
	return page, nil
}

// checkFollowed fails unless every version after one can be listed, now or once it is made.
func checkFollowed(h *pb.Header, after uint64) error {
	if err := schema.CheckNotLost(h, after); err != nil {
		return err
	}
	switch {
	case after > h.Head && h.Mirror == nil: // A mirror may yet get what a watcher has seen at its source.
		return errs.New(errs.NotFound, "there is no version %d: the newest is %d", after, h.Head)
	case after != 0 && after < h.Origin:
		return errs.New(errs.NotFound, "there is no version %d: this namespace began at %d, above those of a deleted one that had its name", after, h.Origin)
	case schema.VersionAfter(h, max(after, h.Origin)) < h.Oldest:
		return errs.New(errs.NotFound, "some versions after %d have expired, and cannot be listed: versions are kept from %d on", after, h.Oldest)
	}
	return nil
}

// newsOf is nil for a version that is nothing to the asker. A loss is news in every folder, since what was lost may have changed any.
func (t Tree) newsOf(version uint64, asked *pb.AskNews) *pb.NewVersion {
	loss := schema.LossBefore(t.Header, version)
	if loss == nil && asked.Folder != "" && !t.changedIn(asked.Folder, version) {
		return nil
	}
	news := &pb.NewVersion{Watched: &varvepb.WatchedVersion{Entry: t.Entry(version), Recovery: loss}}
	if asked.ListFolders && loss == nil {
		news.Folders, news.Unlisted = t.foldersOf(version)
	}
	return news
}

// foldersOf returns those in which a version has changed a file, unless it is too large for that.
func (t Tree) foldersOf(version uint64) (folders []string, tooLarge bool) {
	row := t.ReadVersion(version)
	if row.GetChanges() > maxFolderedChanges || version == t.Header.StagedCommit.GetVersion() {
		return nil, true
	}
	add := func(path string) {
		if folder := path[:strings.LastIndexByte(path, '/')+1]; folder != "" && (len(folders) == 0 || folders[len(folders)-1] != folder) {
			folders = append(folders, strings.Clone(folder))
		}
	}
	for _, changed := range row.GetListed() {
		add(changed.Path)
	}
	if len(row.GetListed()) == 0 {
		for _, changed := range ChangesFrom(t.Rows, schema.NumberKey(schema.Versions, version), version) {
			add(changed.Path)
		}
	}
	slices.Sort(folders)
	folders = slices.Compact(folders)
	if len(strings.Join(folders, "")) > maxFoldersBytes {
		return nil, true
	}
	return folders, false
}
