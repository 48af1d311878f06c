package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// receiveSnapshot gathers the rows in files while the replica goes on as it was, and then installs them.
// It need not ask whether the sender still leads: applied rows are committed, whoever sends them.
func (h *Host) receiveSnapshot(ctx context.Context, from transport.Peer, encoded []byte, body io.Reader, _ io.Writer) error {
	header := &consensuspb.SnapshotHeader{}
	if header.UnmarshalVT(encoded) != nil {
		return errs.New(errs.Invalid, "the snapshot's header is not understood")
	}
	if needed, err := h.admitSnapshot(from, header); !needed {
		return err
	}
	select {
	case h.receiving <- struct{}{}:
	default:
		return errs.New(errs.Overloaded, "too many snapshots are on their way in")
	}
	defer func() { <-h.receiving }()

	rows := h.db.Import(header.Group)
	defer rows.Close()
	if err := putOwnRows(rows, header); err != nil {
		return err
	}
	chunks, in := 0, importer{rows: rows, body: body}
	for last := false; !last; chunks++ {
		var err error
		if last, err = in.next(); err != nil {
			return err
		}
		if err := h.stopped(); err != nil {
			return err
		}
	}
	h.saveStarts()
	h.config.Log.Info("a snapshot has arrived", "group", header.Group, "index", header.Applied.Index, "chunks", chunks)
	return h.install(ctx, header, rows)
}

// admitSnapshot reports whether a replica here needs the rows, and can take them.
func (h *Host) admitSnapshot(from transport.Peer, header *consensuspb.SnapshotHeader) (needed bool, err error) {
	if header.GetFormat() != wireFormat || header.Applied == nil || ReplicaID(header.From).Peer() != from {
		return false, errs.New(errs.Invalid, "the snapshot's header is not understood")
	}
	// No log gets so far, and the index after the last would wrap around.
	if header.Applied.Index > math.MaxInt64 {
		return false, errs.New(errs.Invalid, "the snapshot claims to be at entry %d", header.Applied.Index)
	}
	h.learnStarts(header.Starts)
	r, err := h.behind(header)
	if r != nil {
		err = h.mayCreate()
	}
	return r != nil && err == nil, err
}

// putOwnRows begins an import.
func putOwnRows(rows *tables.Import, header *consensuspb.SnapshotHeader) error {
	err := rows.Put([]byte(appliedKey), header.Applied)
	if err == nil && header.Origin != 0 {
		err = rows.Put([]byte(copiedKey), &consensuspb.Copied{Origin: header.Origin})
	}
	return err
}

// behind returns the replica that the snapshot is for, or nil with no error if that has no need of it.
func (h *Host) behind(header *consensuspb.SnapshotHeader) (*replica, error) {
	r, err := h.running(header.Group)
	switch {
	case err != nil:
		return nil, err
	case uint64(r.id) != header.Applied.Replica:
		return nil, ErrNoGroup
	case r.barred.Load():
		return nil, errs.New(errs.Unavailable, "this replica of group %x is in recovery", r.group)
	case r.applied.Load() >= header.Applied.Index:
		return nil, nil
	}
	return r, nil
}

// importer takes a stream's rows in, with the same memory for each chunk.
type importer struct {
	rows    *tables.Import
	body    io.Reader
	payload []byte
	chunk   consensuspb.SnapshotChunk
	slice   background.Slice
}

// readChunk returns the next one's payload, which is good until the next call.
func (in *importer) readChunk() ([]byte, error) {
	var head [chunkHeaderBytes]byte
	if _, err := io.ReadFull(in.body, head[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(head[:])
	if size > maxChunkBytes {
		return nil, errs.New(errs.Damaged, "a chunk of the snapshot claims %d bytes", size)
	}
	in.payload = slices.Grow(in.payload[:0], int(size))
	payload := in.payload[:size]
	if _, err := io.ReadFull(in.body, payload); err != nil {
		return nil, err
	}
	if checksum(payload) != binary.LittleEndian.Uint32(head[4:]) {
		return nil, errs.New(errs.Damaged, "a chunk of the snapshot is damaged")
	}
	return payload, nil
}

func (in *importer) next() (last bool, err error) {
	payload, err := in.readChunk()
	if err != nil {
		return false, err
	}
	chunk := &in.chunk
	chunk.Keys, chunk.Values = chunk.Keys[:0], chunk.Values[:0]
	if chunk.UnmarshalVT(payload) != nil || len(chunk.Keys) != len(chunk.Values) {
		return false, errs.New(errs.Damaged, "a chunk of the snapshot is damaged")
	}
	for i, key := range chunk.Keys {
		if err := in.rows.PutRaw(key, chunk.Values[i]); err != nil {
			return false, err
		}
	}
	in.slice.GiveWay()
	return chunk.Last, nil
}

// install stops the replica, notes the snapshot in the log, replaces the rows, and starts the replica as if
// after a crash. A real crash between any two of these steps therefore takes no other path.
func (h *Host) install(ctx context.Context, header *consensuspb.SnapshotHeader, rows *tables.Import) error {
	defer h.lock(header.Group)()
	r, err := h.behind(header)
	if r == nil {
		return err
	}
	h.halt(r, "is taking a snapshot in")
	if r.applied.Load() < header.Applied.Index {
		err = h.log.Update(header.Group, func(s *raftlog.State) bool {
			s.IncomingIndex = header.Applied.Index
			return false
		})
		if err == nil {
			err = rows.Commit(ctx)
		}
	}
	return errors.Join(err, h.start(header.Group, false))
}
