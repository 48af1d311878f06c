package load

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

const (
	largeFileBytes = 1 << 20
	scratchBytes   = 256 << 10
)

// read fetches its files one after another. It has found nothing only if all of them are absent.
func (o *operation) read(ctx context.Context) {
	view := o.namespace.View(o.group.At, o.random)
	var total int64
	var absent error
	found := false
	for _, slot := range o.slots(o.files()) {
		bytes, err := o.readOne(ctx, view, slot)
		switch {
		case err == nil:
			total, found = total+bytes, true
		case errs.Is(err, errs.NotFound):
			absent = err
		default:
			o.finish(ctx, time.Now(), 0, err)
			return
		}
	}
	if found {
		absent = nil
	}
	o.finish(ctx, time.Now(), total, absent)
}

func (o *operation) readOne(ctx context.Context, view ledger.View, slot uint32) (int64, error) {
	n := o.namespace
	size := n.LikelySize(view, slot)
	if limit := o.abilities.MaxFileBytes; limit > 0 && size > limit {
		return 0, target.ErrCannot
	}
	read := target.Read{Large: size >= largeFileBytes}
	if o.group.Range != nil {
		read.Length = max(o.group.Range.Draw(o.random), 1)
		read.Offset = o.random.Int64N(max(size-read.Length, 0) + 1)
		read.Large = read.Large && read.Length >= largeFileBytes
	}
	ctx = o.limiter.begin(ctx, o.timeout(o.largestFile))
	defer o.limiter.end()
	for {
		bytes, err := o.check(ctx, o.conn, view, ledger.Path{Namespace: n, Key: workload.Key{Slot: slot}}, read)
		switch {
		case !errors.Is(err, target.ErrPastEnd) || read.Length == 0:
			return bytes, err
		case read.Offset > 0:
			// The file is shorter than was thought.
			read.Offset = 0
		default:
			// An empty file has no range at all.
			read.Length = 0
		}
	}
}

// check reads a file or a range of it, and has the ledger judge the answer.
func (r *run) check(ctx context.Context, conn target.Conn, view ledger.View, path ledger.Path, read target.Read) (int64, error) {
	n := path.Namespace
	read.Namespace, read.Path, read.At = n.Name, r.ledger.Tree.Path(path.Key), view.Ref
	file, err := conn.Read(ctx, read)
	if errs.Is(err, errs.NotFound) {
		return 0, cmp.Or(n.CheckAbsent(view, path.Key), err)
	}
	if err != nil {
		return 0, err
	}
	defer file.Body.Close()
	scratch, _ := r.scratch.Get().(*[scratchBytes]byte)
	if scratch == nil {
		scratch = new([scratchBytes]byte)
	}
	defer r.scratch.Put(scratch)
	bytes, err := n.CheckFile(view, path.Key, read, file, scratch[:])
	if errs.Is(err, errs.NotFound) {
		// A file that vanishes in mid-read was not found absent.
		err = errors.New(err.Error())
	}
	return bytes, err
}

// list asks for the first files of the smallest folder above the picked path that can fill the limit.
func (o *operation) list(ctx context.Context) {
	view := o.namespace.View(o.group.At, o.random)
	folder := o.ledger.Tree.Folder(o.slots(1)[0], o.group.Limit)
	bounded, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	ended, err := o.listOnce(bounded, view, folder, o.group.Limit)
	o.finish(ctx, ended, 0, err)
}

// listOnce also returns when the answer came, since judging it is not the store's time.
func (o *operation) listOnce(ctx context.Context, view ledger.View, folder workload.Folder, limit int) (time.Time, error) {
	n := o.namespace
	listing, err := o.conn.List(ctx, n.Name, view.Ref, folder.Prefix, limit)
	ended := time.Now()
	switch {
	case err == nil:
		err = n.CheckListing(view, folder, limit, listing)
	case errs.Is(err, errs.NotFound):
		err = cmp.Or(n.CheckUnlisted(view, err), err)
	}
	return ended, err
}

// largestFile returns the most that one read can have to move.
func largestFile(w *workload.Workload) int64 {
	var bytes int64
	if w.Preload.Size != nil {
		bytes = w.Preload.Size.Max()
	}
	for _, g := range w.Groups {
		if g.Size != nil {
			bytes = max(bytes, g.Size.Max())
		}
	}
	return bytes
}
