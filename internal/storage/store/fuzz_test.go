package store

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

func fuzzSizes() []int { return []int{1, 300, pieceBytes + 1, 70, SmallBytes + 1, 900} }

// loneRig is a rig whose store and client share one Net, which needs no socket.
func loneRig(t testing.TB, fs vfs.FS, mustExist bool) (*rig, error) {
	c := Config{FS: fs, Dir: "/store", MustExist: mustExist, TidyEvery: time.Hour, Log: slog.New(slog.DiscardHandler)}
	s, err := Open(c)
	if err != nil {
		return nil, err
	}
	net := transport.New(transport.Config{Self: transport.Peer{Node: 1, Incarnation: 1}})
	s.Serve(net)
	t.Cleanup(func() { net.Close(); _ = s.Close() })
	return &rig{t: t, config: c, store: s, net: net, client: NewClient(net), to: net.Self()}, nil
}

// FuzzDamagedStore damages any of a closed store's files: segments, large shards, index and notes. The store must refuse
// to open, or give only right bytes; and if a shard is gone, it must know of a loss or say that it lacks that one.
func FuzzDamagedStore(f *testing.F) {
	r, err := loneRig(f, vfs.NewMem(), false)
	must(f, err)
	for serial, size := range fuzzSizes() {
		must(f, r.put(serial, size))
	}
	must(f, r.store.Trash([]block.ShardName{nameOf(3)}))
	must(f, r.store.index.flushAndForget())
	r.store.disk.writeNote(scrubNote, binary.LittleEndian.AppendUint64(nameOf(2).Append(nil), 5))
	must(f, r.store.Close())
	image := fuzztest.TakeImage(f, r.config.FS, "/store")
	f.Add([]byte{})
	for file := range byte(len(image.Files())) {
		f.Add([]byte{file, 0, file, 25 * file, 9, 20})
	}
	f.Fuzz(func(t *testing.T, damage []byte) {
		r, err := loneRig(t, image.Damaged(fuzztest.NewScript(damage, 24)).Restore(t), true)
		if err != nil && len(damage) > 0 {
			return
		}
		must(t, err)
		(&scrubber{Store: r.store, every: time.Hour}).load()
		listed, listErr := r.store.List(block.ShardName{}, 100)
		for serial, size := range fuzzSizes() {
			if err := r.read(serial, size); len(damage) == 0 {
				must(t, err)
			}
			forgotten := listErr == nil && !slices.ContainsFunc(listed, func(sh Shard) bool { return sh.Name == nameOf(serial) })
			_, hasRow, _ := r.store.lookUp(nameOf(serial))
			// A large shard whose file is gone is found by its row, and one in the trash is not missed.
			if forgotten && !hasRow && serial != 3 && r.store.Losses() == 0 && !slices.Contains(r.store.Faults(), nameOf(serial)) {
				t.Fatalf("the store has forgotten shard %d, and knows of no loss", serial)
			}
		}
	})
}

// FuzzStoreRecords gives any bytes, with good checksums, to the decoders of a segment, an index row and a note. What
// they accept must encode to the same bytes.
func FuzzStoreRecords(f *testing.F) {
	at, data := position{segment: 3}, []byte("a shard")
	record := slices.Concat(header{kindBytes, len(data), nameOf(1)}.append(nil, at), seedOf(nameOf(1)).sums(data), data)
	f.Add(slices.Concat(record, header{kindFile, large, nameOf(2)}.append(nil, at), record, make([]byte, 9)))
	f.Add(place{at: at, kind: kindBytes, size: 9, trashed: 4}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parsePlace(data); err == nil && !bytes.HasPrefix(data, p.append(nil)) {
			t.Fatalf("the row reads as %+v", p)
		}
		d := &disk{fs: vfs.NewMem(), dir: "/", log: slog.New(slog.DiscardHandler)}
		d.writeNote(scrubNote, data)
		if body, _ := d.readNote(scrubNote); body != nil && !bytes.HasPrefix(data, body) {
			t.Fatalf("the note reads as %x", body)
		}

		data = bytes.Clone(data)
		for offset := 0; offset+headerBytes <= len(data); offset++ {
			if b := data[offset:]; bytes.HasPrefix(b, []byte(recordMagic)) {
				binary.LittleEndian.PutUint32(b[headerBytes-sumBytes:], headerSum(b[:headerBytes-sumBytes], position{at.segment, uint32(offset)}))
			}
		}
		var entries []entry
		fuzztest.Bounded(t, 1<<20+100*len(data), func() { entries, _, _ = scan(data, at) })
		end := 0
		for _, e := range entries {
			start := int(e.at.offset)
			if start < end || start+e.recordBytes() > len(data) || !bytes.HasPrefix(data[start:], e.append(nil, e.at)) {
				t.Fatalf("%+v is not there, or overlaps the record before", e)
			}
			end = start + e.recordBytes()
			if body := data[start+headerBytes : end]; e.kind == kindBytes && e.unsound == bytes.HasPrefix(body, seedOf(e.name).sums(body[len(body)-e.size:])) {
				t.Fatalf("%+v is misjudged", e)
			}
		}
	})
}

// FuzzStoreAnswers has a store's answer to a read edited, and then damaged on the way. The client must fail, or have
// the right bytes.
func FuzzStoreAnswers(f *testing.F) {
	whole := content(1, 2*pieceBytes+100)
	f.Add(uint16(0), uint16(len(whole)), []byte{}, []byte{})
	f.Add(uint16(pieceBytes+5), uint16(pieceBytes), []byte{1, 1, 0}, []byte{})
	f.Add(uint16(7), uint16(1), []byte{}, []byte{0, 1, 0, 0})
	f.Fuzz(func(t *testing.T, from, count uint16, edits, damage []byte) {
		offset := int(from) % len(whole)
		into := make([]byte, min(int(count), len(whole)-offset))
		start, end := cover(offset, len(into), len(whole))
		answer := &storepb.Pieces{Format: wireFormat, Size: uint32(len(whole)), Sums: seedOf(nameOf(1)).sums(whole)[sumsBytes(start):sumsBytes(end)]}
		var stream bytes.Buffer
		must(t, writeMessage(&stream, fuzztest.Edited(fuzztest.NewScript(edits, 12), answer)))
		wire := append(stream.Bytes(), whole[start:end]...)
		for s := fuzztest.NewScript(damage, 12); s.More(); {
			wire = fuzztest.Damage(s, wire)
		}
		fuzztest.Bounded(t, 4<<20, func() {
			err := readPieces(bytes.NewReader(wire), nameOf(1), offset, into)
			if err == nil && !bytes.Equal(into, whole[offset:][:len(into)]) || err != nil && len(edits)+len(damage) == 0 {
				t.Fatalf("%d bytes at %d were wrong, or refused with %v", len(into), offset, err)
			}
		})
	})
}
