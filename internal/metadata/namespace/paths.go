package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const maxPathsLookedUp = 1000

// lookUp finds several files in one view of the rows. A transaction or a branch has no version to pin, so separate queries
// could miss a file that is being moved between the paths.
func (t tree) lookUp(paths []string) (*varvepb.ListResponse, error) {
	if len(paths) > maxPathsLookedUp {
		return nil, errs.New(errs.Invalid, "ask for at most %d paths at once", maxPathsLookedUp)
	}
	found, seen := &varvepb.ListResponse{At: t.at}, map[string]*varvepb.File{}
	for _, path := range paths {
		if err := names.CheckPath(path); err != nil {
			return nil, err
		}
		listed, again := seen[path]
		if !again {
			if file := t.file(path); file != nil {
				listed = t.stamped(path, file)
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
func (t tree) locateMany(scratch *QueryScratch, asked *pb.LocateMany) []*pb.Located {
	files, versions := asked.GetFiles(), asked.GetVersions()
	many, bytes := scratch.many.Take(len(files))[:0], 0
	for i, file := range files {
		if i > 0 {
			if bytes += many[i-1].SizeVT(); bytes > maxPageBytes || schema.PageIsSpent(t.rows) {
				break
			}
		}
		var found *pb.Located
		var err error
		if i < len(versions) {
			t, err = retainedTree(t.rows, t.header, versions[i])
		}
		if err == nil {
			found, err = t.locate(scratch, file)
		}
		if err != nil {
			found = &pb.Located{At: t.at, Error: errs.From(err, errs.Invalid)}
		}
		many = append(many, found)
	}
	return many
}
