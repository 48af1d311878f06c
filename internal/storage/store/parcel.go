package store

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// parcel is records on their way into one end of the log. done gets nil once all are synced and in the index.
type parcel struct {
	entries []entry
	// records are followed by endBytes. They are written from where they lie, once each has been given its header.
	records []byte
	life    Life
	claim   claim
	done    func(error)

	refusal error
	// So many of the entries have been written, and of the records' bytes.
	written, writtenBytes int
}

func (p *parcel) copies() bool { return p.entries[0].from != position{} }

func (p *parcel) shardBytes() (bytes int64) {
	for _, e := range p.entries {
		if e.kind == kindBytes {
			bytes += int64(e.size)
		}
	}
	return bytes
}

// take returns the next entries, as many as fit, and their records, made for that position and followed by endBytes.
func (p *parcel) take(at position, roomBytes int) (entries []entry, ended []byte) {
	first, bytes := p.written, 0
	for ended = p.records[p.writtenBytes:]; p.written < len(p.entries); p.written++ {
		e := &p.entries[p.written]
		if bytes+e.recordBytes() > roomBytes {
			break
		}
		e.at = position{at.segment, at.offset + uint32(bytes)}
		e.append(ended[bytes:bytes], e.at)
		bytes += e.recordBytes()
	}
	p.writtenBytes += bytes
	clear(ended[bytes:][:endBytes]) // That is at most the next header.
	return p.entries[first:p.written], ended[:bytes+endBytes]
}

// parseRecords checks the records of a Put.
func parseRecords(ended []byte) ([]entry, error) {
	const usualRecords = 64
	entries := make([]entry, 0, usualRecords)
	for len(entries) == 0 || len(ended) != endBytes {
		if !hasHeader(ended, position{}) {
			return nil, errs.New(errs.Invalid, "the store got a shard without a header")
		}
		h, understood := parseHeader(ended)
		if !understood || h.kind != kindBytes || h.size > SmallBytes || h.recordBytes() > len(ended) {
			return nil, errs.New(errs.Invalid, "shard %v cannot have the %d bytes announced in a call", h.name, h.size)
		}
		if !soundRecord(h, ended) {
			return nil, errUnsound(h.name)
		}
		entries, ended = append(entries, entry{header: h}), ended[h.recordBytes():]
	}
	return slices.Clone(entries), nil
}

// putAll is a Put whose records are made as it is encoded.
type putAll struct {
	front  storepb.Put
	shards []Put
}

const recordsField = 4

func (m *putAll) recordsBytes() int {
	bytes := endBytes
	for _, s := range m.shards {
		bytes += header{kind: kindBytes, size: len(s.Data)}.recordBytes()
	}
	return bytes
}

func (m *putAll) SizeVT() int {
	return m.front.SizeVT() + protowire.SizeTag(recordsField) + protowire.SizeBytes(m.recordsBytes())
}

func (m *putAll) MarshalToSizedBufferVT(b []byte) (int, error) {
	n, err := m.front.MarshalToVT(b)
	b = protowire.AppendVarint(protowire.AppendTag(b[:n], recordsField, protowire.BytesType), uint64(m.recordsBytes()))
	for _, s := range m.shards {
		sums := header{kindBytes, len(s.Data), s.Name}.append(b, position{})
		// The copy comes first, since it fetches cold bytes faster than the checksum does.
		b = append(sums[:len(sums)+sumsBytes(len(s.Data))], s.Data...)
		seedOf(s.Name).appendSums(sums, 0, s.Data)
	}
	return len(append(b, make([]byte, endBytes)...)), err
}
