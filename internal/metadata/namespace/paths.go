package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const maxPathsLookedUp = 1000

// lookUp finds several files in one view of the rows. A transaction or a branch has no version to pin, so separate queries
// could miss a file that is being moved between the paths.
func lookUp(t tree.Tree, paths []string) (*varvepb.ListResponse, error) {
	if len(paths) > maxPathsLookedUp {
		return nil, errs.New(errs.Invalid, "ask for at most %d paths at once", maxPathsLookedUp)
	}
	found, seen := &varvepb.ListResponse{At: t.Version}, map[string]*varvepb.File{}
	for _, path := range paths {
		if err := names.CheckPath(path); err != nil {
			return nil, err
		}
		listed, again := seen[path]
		if !again {
			if file := t.File(path); file != nil {
				listed = stamped(t, path, file)
				listed.Etag = etag(file)
			}
			seen[path] = listed
		}
		if listed != nil {
			found.Files = append(found.Files, listed)
		}
	}
	return found, nil
}

// locateMany ends as a page does. The files may be for several clients, so each has its own error.
func locateMany(t tree.Tree, scratch *QueryScratch, asked *pb.LocateMany) []*pb.Located {
	files, versions := asked.GetFiles(), asked.GetVersions()
	many, bytes := scratch.many.Take(len(files))[:0], 0
	for i, file := range files {
		if i > 0 {
			bytes += many[i-1].SizeVT()
			if bytes > maxPageBytes || schema.PageIsSpent(t.Rows) {
				break
			}
		}
		var found *pb.Located
		var err error
		if i < len(versions) {
			t, err = tree.Retained(t.Rows, t.Header, versions[i])
		}
		if err == nil {
			found, err = locateFile(t, scratch, file)
		}
		if err != nil {
			found = &pb.Located{At: t.Version, Error: errs.From(err, errs.Invalid)}
		}
		many = append(many, found)
	}
	return many
}
