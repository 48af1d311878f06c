package namespace

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// watch keeps all the pages of a listing to one state of a transaction or a branch. These have no history to read, so a page
// that meets something written since the first is refused. What is written behind the listing, or beside it, does not matter.
type watch struct {
	// began is the last entry before the first page. It is 0 until the query is known to read a transaction that takes writes.
	began uint64
	// newest is the last entry that wrote anything which the page has looked at.
	newest uint64
}

// note does nothing outside a query.
func (w *watch) note(entry uint64) {
	if w != nil {
		w.newest = max(w.newest, entry)
	}
}

// follow watches a transaction's own layer. Its begin counts as a write, since a branch's name may have gone to another.
func (w *watch) follow(own *layer, applied uint64) {
	own.watch, w.began = w, applied
	w.note(own.lease)
}

// resume takes off a page's start what mark has added.
func (w *watch) resume(from []byte) []byte {
	path, mark, _ := bytes.Cut(from, []byte{0})
	began, err := strconv.ParseUint(string(mark), 10, 64)
	if err != nil {
		return from
	}
	w.began = began
	return path
}

// mark adds to the start of the next page. No path holds a NUL.
func (w *watch) mark(next []byte) []byte {
	if len(next) == 0 || w.began == 0 {
		return next
	}
	return fmt.Appendf(next, "\x00%d", w.began)
}

func (w *watch) verdict() error {
	if w.newest > w.began {
		return errs.New(errs.Conflict, "the transaction or branch has changed since this listing's first page, in a part that was still to come; list it again")
	}
	return nil
}

func (w *watch) list(t tree, asked *pb.List) (*varvepb.ListResponse, error) {
	q := cmp.Or(asked.CloneVT(), &pb.List{})
	q.From = w.resume(q.From)
	if len(q.Paths) > 0 {
		found, err := t.lookUp(q.Paths)
		if err != nil {
			return nil, err
		}
		found.State = fmt.Appendf(nil, "\x00%d", w.began)
		return found, w.verdict()
	}
	page, err := t.list(q)
	if err != nil {
		return nil, err
	}
	page.Next = w.mark(page.Next)
	return page, w.verdict()
}

func (w *watch) diff(t, before tree, asked *pb.Diff) (*varvepb.DiffResponse, error) {
	q := cmp.Or(asked.CloneVT(), &pb.Diff{})
	q.From = w.resume(q.From)
	page, err := t.diff(before, q)
	if err != nil {
		return nil, err
	}
	page.Next = w.mark(page.Next)
	return page, w.verdict()
}

func (w *watch) listObjects(t tree, asked *pb.ListObjects) (*pb.Listing, error) {
	page, err := t.listObjects(asked)
	if err != nil {
		return nil, err
	}
	w.began = cmp.Or(asked.GetBegan(), w.began)
	page.Began = w.began
	return page, w.verdict()
}
