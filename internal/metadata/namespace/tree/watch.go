package tree

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Watch keeps all the pages of a listing to one state of a transaction or a branch. These have no history to read, so a page
// that meets something written since the first is refused. What is written behind the listing, or beside it, does not matter.
type Watch struct {
	// Began is the last entry before the first page. It is 0 until the query is known to read a transaction that takes writes.
	Began uint64
	// newest is the last entry that wrote anything which the page has looked at.
	newest uint64
}

// note does nothing outside a query.
func (w *Watch) note(entry uint64) {
	if w != nil {
		w.newest = max(w.newest, entry)
	}
}

// Follow watches a transaction's own layer. Its begin counts as a write, since a branch's name may have gone to another.
func (w *Watch) Follow(t Tree) {
	own := &t.Layers[0]
	own.watch, w.Began = w, t.Header.Applied
	w.note(own.Lease)
}

// Resume takes off a page's start what mark has added.
func (w *Watch) Resume(from []byte) []byte {
	path, mark, _ := bytes.Cut(from, []byte{0})
	began, err := strconv.ParseUint(string(mark), 10, 64)
	if err != nil {
		return from
	}
	w.Began = began
	return path
}

// Mark adds to the start of the next page. No path holds a NUL.
func (w *Watch) Mark(next []byte) []byte {
	if len(next) == 0 || w.Began == 0 {
		return next
	}
	return fmt.Appendf(next, "\x00%d", w.Began)
}

// Verdict ends a page.
func (w *Watch) Verdict() error {
	if w.newest > w.Began {
		return errs.New(errs.Conflict, "the transaction or branch has changed since this listing's first page, in a part that was still to come; list it again")
	}
	return nil
}
