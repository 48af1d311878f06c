package read

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// This file is how a download of a small file uses the cache.

// fixedKey reports false unless the address can only ever mean one file. Only the namespace can tell a snapshot from a branch.
func (d *Download) fixedKey() (cacheKey, bool) {
	a := &d.address
	return cacheKey{d.ns.Id, a.Ref, a.Path, a.Detail}, !names.IsMoving(a.Ref) && !names.IsTransaction(a.Ref) && !d.branch && a.Etag == ""
}

// findCached is find for a busy gateway. Of a file that it has, it asks only whether the snapshot or the version still exists.
func (d *Download) findCached(ctx context.Context) error {
	d.mayCache = true
	var entry *cached
	if key, fixed := d.fixedKey(); fixed {
		entry = d.rd.cache.get(key)
	}
	if entry == nil {
		return d.find(ctx, d.address.Ref)
	}
	if _, branch, err := d.locate(ctx, d.address.Ref, nil); err != nil {
		return err
	} else if branch {
		return d.find(ctx, d.address.Ref)
	}
	d.take(entry.found, false)
	d.Offset, d.Length = d.address.clip(d.File.Size)
	d.whole = entry.data
	return nil
}

// fitsCache reports whether the file is one small block, of which some bytes are wanted.
func (d *Download) fitsCache() bool {
	return d.mayCache && d.File.Size <= maxCachedBytes && len(d.first.Places) == 1 && uint64(d.first.Places[0].Block.Size) == d.File.Size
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
	place := d.first.Places[0]
	key, fixed := d.fixedKey()
	if !fixed {
		key = cacheKey{namespace: d.ns.Id, name: string(place.Block.Sha256)}
		if entry := d.rd.cache.get(key); entry != nil && len(entry.data) == int(d.File.Size) {
			return entry.data, nil
		}
	}
	entry := &cached{key: key, data: make([]byte, d.File.Size), readAt: time.Now()}
	if err := d.read(ctx, piece{place: place, bytes: len(entry.data)}, entry.data); err != nil {
		return nil, err
	}
	if fixed {
		entry.found, entry.key.ref, entry.key.name = d.first, strings.Clone(key.ref), strings.Clone(key.name) // They are parts of a request.
	}
	d.rd.cache.put(entry)
	return entry.data, nil
}
