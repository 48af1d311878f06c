package read

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file is how a download of a small file uses the cache.

// findCached is find for a busy gateway. Of a file that it has, it asks only whether that is still the one at the ref. In a snapshot
// or a numbered version it must be, as long as that exists.
func (d *Download) findCached(ctx context.Context) error {
	a := &d.address
	entry := d.rd.cache.of(a.Ref).get(cacheKey{d.ns.Id, a.Ref, a.Path, a.Detail})
	if d.mayCache = true; entry == nil || !entry.fixed {
		return d.find(ctx, a.Ref, entry)
	}
	now, branch, err := d.locate(ctx, a.Ref, nil)
	switch {
	case err != nil:
		return err
	case branch || now.At != entry.found.At: // A recovery may have lost the snapshot, and so freed its name.
		return d.find(ctx, a.Ref, nil)
	}
	d.takeCached(entry, now.At)
	return nil
}

func (d *Download) takeCached(entry *cached, at uint64) {
	d.first, d.File, d.At, d.whole = &entry.found, entry.found.File, at, entry.data
	d.Offset, d.Length = d.address.clip(d.File.Size)
}

// fitsCache reports whether the file has a version, and is one small block of which some bytes are wanted.
func (d *Download) fitsCache() bool {
	file, places := d.File, d.first.Places
	return d.mayCache && file.Version != 0 && file.Size <= maxCachedBytes && len(places) == 1 && uint64(places[0].Block.Size) == file.Size
}

func (d *Download) sendCached(ctx context.Context, w io.Writer) (err error) {
	if d.whole == nil {
		d.whole, err = d.fetchWhole(ctx)
	}
	if errs.Is(err, errs.Damaged) && d.Length < d.File.Size {
		return d.sendPieces(ctx, w) // The range may be sound.
	}
	if err == nil {
		_, err = w.Write(d.whole[d.Offset:][:d.Length])
	}
	return err
}

func (d *Download) fetchWhole(ctx context.Context) ([]byte, error) {
	a := &d.address
	entry := &cached{
		key:    cacheKey{d.ns.Id, strings.Clone(a.Ref), d.File.Path, a.Detail}, // The address's strings are parts of a request.
		fixed:  !names.IsMoving(a.Ref) && !names.IsTransaction(a.Ref) && !d.branch,
		found:  pb.Located{File: d.File, At: d.At, Object: d.first.Object, Blocks: d.first.Blocks},
		data:   make([]byte, d.File.Size),
		readAt: time.Now(),
	}
	if err := d.read(ctx, piece{place: d.first.Places[0], bytes: len(entry.data)}, entry.data); err != nil {
		return nil, err
	}
	d.rd.cache.of(a.Ref).put(entry)
	return entry.data, nil
}
