package namespace

import (
	"cmp"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// These keep all the pages of a listing to one state of a transaction or a branch.

func watchedList(w *tree.Watch, t tree.Tree, asked *pb.List) (*varvepb.ListResponse, error) {
	q := cmp.Or(asked.CloneVT(), &pb.List{})
	q.From = w.Resume(q.From)
	if len(q.Paths) > 0 {
		found, err := lookUp(t, q.Paths)
		if err != nil {
			return nil, err
		}
		found.State = fmt.Appendf(nil, "\x00%d", w.Began)
		return found, w.Verdict()
	}
	page, err := listFiles(t, q)
	if err != nil {
		return nil, err
	}
	page.Next = w.Mark(page.Next)
	return page, w.Verdict()
}

func watchedDiff(w *tree.Watch, t, before tree.Tree, asked *pb.Diff) (*varvepb.DiffResponse, error) {
	q := cmp.Or(asked.CloneVT(), &pb.Diff{})
	q.From = w.Resume(q.From)
	page, err := t.Diff(before, q)
	if err != nil {
		return nil, err
	}
	page.Next = w.Mark(page.Next)
	return page, w.Verdict()
}

func watchedListObjects(w *tree.Watch, t tree.Tree, asked *pb.ListObjects) (*pb.Listing, error) {
	page, err := listObjects(t, asked)
	if err != nil {
		return nil, err
	}
	w.Began = cmp.Or(asked.GetBegan(), w.Began)
	page.Began = w.Began
	return page, w.Verdict()
}
