package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/backuppb"
)

// Ask has a store check its backup of a namespace, and returns what that holds.
func Ask(ctx context.Context, net *transport.Net, store transport.Peer, group uint64) (*backuppb.Holding, error) {
	holding := deliverEach(ctx, net, store, &backuppb.Parcel{Items: []*backuppb.Item{{Group: group}}, Verify: true})[0]
	if holding.Failure != "" {
		return nil, errors.New(holding.Failure)
	}
	return holding, nil
}

// Reader is a consensus.Backup that lies on a store.
type Reader struct {
	Net   *transport.Net
	Store transport.Peer
	Group uint64

	files []uint64
	// index is the last entry that has been read.
	index uint64
}

// Open has the store check the backup.
func (r *Reader) Open(ctx context.Context) error {
	holding, err := Ask(ctx, r.Net, r.Store, r.Group)
	if r.files = holding.GetFiles(); len(r.files) == 0 {
		return errors.Join(fmt.Errorf("node %v gives no backup", r.Store), err)
	}
	return nil
}

// Rows reads the base.
func (r *Reader) Rows(ctx context.Context, put func([]consensus.Row) error) error {
	var base part
	var rows []consensus.Row
	add := func(key, value []byte) error { rows = append(rows, consensus.Row{Key: key, Value: value}); return nil }
	err := r.eachRecord(ctx, r.files[0], func(h header, contents pairs) error {
		if rows = rows[:0]; !base.add(h, headerBytes) || contents.each(add) != nil {
			return errDamaged
		}
		return put(rows)
	})
	if r.index = base.index; err == nil && base.kind != lastRows {
		return errDamaged
	}
	return err
}

// Commands reads what follows the base, and returns the last entry.
func (r *Reader) Commands(ctx context.Context, apply func([]consensus.Command) error) (uint64, error) {
	for _, file := range r.files[1:] {
		err := r.eachRecord(ctx, file, func(h header, contents pairs) error {
			commands, err := r.unread(h, contents)
			if err != nil {
				return err
			}
			return apply(commands)
		})
		if err != nil {
			return 0, err
		}
	}
	return r.index, nil
}

// unread passes over the entries that a record shares with the base, or with the record before it.
func (r *Reader) unread(h header, contents pairs) (commands []consensus.Command, err error) {
	if h.kind != someEntries || h.after > r.index {
		return nil, errDamaged
	}
	err = contents.each(func(key, data []byte) error {
		if offset, _ := binary.Uvarint(key); h.after+offset > r.index {
			commands = append(commands, consensus.Command{Index: h.after + offset, Data: data})
		}
		return nil
	})
	r.index = max(r.index, h.index)
	return commands, err
}

func (r *Reader) eachRecord(ctx context.Context, file uint64, visit func(header, pairs) error) error {
	for fetch := (&backuppb.Fetch{Group: r.Group, File: file}); ; {
		calling, cancel := context.WithTimeout(ctx, callTimeout)
		records, err := r.Net.Call(calling, r.Store, transport.Calls, kindFetch, fetch)
		if cancel(); err != nil || len(records) == 0 {
			return err
		}
		for fetch.Offset += int64(len(records)); len(records) > 0; {
			h, record, err := firstRecord(records, r.Group)
			if err != nil {
				return err
			}
			contents, err := contentsOf(record)
			if err != nil {
				return err
			}
			if err := visit(h, contents); err != nil {
				return err
			}
			records = records[len(record):]
		}
	}
}
