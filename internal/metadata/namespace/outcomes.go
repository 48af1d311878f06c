package namespace

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// birthSpanMs is how far apart requests may be born and share a row. Indexing one span's takes about a millisecond
	// at 10,000 requests a second.
	birthSpanMs = 512
	// A span's index is dropped once it has gone unused for so long.
	indexLifeMs = 3000
	// An entry leaves this much memory for results to the next.
	keptResultBytes = 4 << 10
)

// outcomes finds and records what became of requests. An entry writes one row for all those that were born in the same
// span of time. Nearly every request is new and only just born, so memory has an index of the few spans in use, and any
// other is indexed from its rows when a request of that age comes. The index changes no result and no budget of work.
type outcomes struct {
	spans map[uint64]*spanIndex
	nowMs uint64
	// emptyFrom is the span after the newest that has an outcome.
	emptyFrom uint64
	// unsaved are the spans that the entry has added to.
	unsaved []*spanIndex
	// encoded holds their results.
	encoded []byte
}

type requestKey [8 + NonceBytes]byte

type spanIndex struct {
	span uint64
	// entries has the entry whose row has each request.
	entries map[requestKey]uint64
	usedMs  uint64
	unsaved pb.Outcomes
}

func loadOutcomes(rows *tables.Reader) outcomes {
	o := outcomes{spans: map[uint64]*spanIndex{}}
	newest := rows.Last(tableKey(tableOutcomes), tables.After(tableKey(tableOutcomes)))
	defer newest.Close()
	if newest.Valid() {
		o.emptyFrom = numberOf(newest.Key()) + 1
	}
	return o
}

func keyOfRequest(id *varvepb.RequestId) (key requestKey) {
	binary.BigEndian.PutUint64(key[:], id.BirthMs)
	copy(key[8:], id.Nonce)
	return key
}

func outcomesKey(span, entry uint64) []byte { return numberKey(tableOutcomes, span, entry) }

func (o *outcomes) indexOf(rows *tables.Reader, id *varvepb.RequestId) *spanIndex {
	span := id.BirthMs / birthSpanMs
	index := o.spans[span]
	if index == nil {
		index = &spanIndex{span: span, entries: make(map[requestKey]uint64, o.spans[span-1].requests())}
		if o.spans[span] = index; span < o.emptyFrom {
			rows.Uncounted(func() { index.load(rows) })
		}
	}
	index.usedMs = o.nowMs
	return index
}

// requests is 0 for a span that is not indexed.
func (index *spanIndex) requests() int {
	if index == nil {
		return 0
	}
	return len(index.entries)
}

func (index *spanIndex) load(rows *tables.Reader) {
	cursor := rows.ScanPrefix(numberKey(tableOutcomes, index.span))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := &pb.Outcomes{}
		cursor.Read(row)
		for key := range slices.Chunk(row.Requests, len(requestKey{})) {
			index.entries[requestKey(key)] = binary.BigEndian.Uint64(cursor.Key()[numberedBytes:])
		}
	}
}

// find returns a request's outcome, or nil. The request must not have been born before the floor.
func (o *outcomes) find(rows *tables.Reader, id *varvepb.RequestId) *pb.Result {
	if len(id.Nonce) != NonceBytes {
		return nil
	}
	index, key := o.indexOf(rows, id), keyOfRequest(id)
	entry, found := index.entries[key]
	if !found {
		return nil
	}
	encoded, found := resultIn(&index.unsaved, key)
	if row := (&pb.Outcomes{}); !found && rows.Get(outcomesKey(index.span, entry), row) {
		encoded, found = resultIn(row, key)
	}
	result := &pb.Result{}
	if !found || result.UnmarshalVT(encoded) != nil {
		rows.Fail(fmt.Errorf("the outcome that entry %d recorded cannot be read", entry))
	}
	return result
}

func resultIn(row *pb.Outcomes, key requestKey) (encoded []byte, found bool) {
	for i, encoded := range row.Results {
		if requestKey(row.Requests[i*len(key):]) == key {
			return encoded, true
		}
	}
	return nil, false
}

func (o *outcomes) add(rows *tables.Reader, entry uint64, id *varvepb.RequestId, result *pb.Result) {
	index, key := o.indexOf(rows, id), keyOfRequest(id)
	start, size := len(o.encoded), result.SizeVT()
	o.encoded = slices.Grow(o.encoded, size)[:start+size]
	encoded := o.encoded[start:]
	_, err := result.MarshalToSizedBufferVT(encoded)
	if rows.Fail(err); len(index.unsaved.Results) == 0 {
		o.unsaved = append(o.unsaved, index)
	}
	index.entries[key], o.emptyFrom = entry, max(o.emptyFrom, index.span+1)
	index.unsaved.Requests, index.unsaved.Results = append(index.unsaved.Requests, key[:]...), append(index.unsaved.Results, encoded)
}

// save ends an entry.
func (o *outcomes) save(batch *tables.Batch, entry uint64) {
	for _, index := range o.unsaved {
		row := &index.unsaved
		batch.Put(outcomesKey(index.span, entry), row)
		row.Requests, row.Results = row.Requests[:0], slices.Delete(row.Results, 0, len(row.Results))
	}
	o.unsaved = slices.Delete(o.unsaved, 0, len(o.unsaved))
	if o.encoded = o.encoded[:0]; cap(o.encoded) > keptResultBytes {
		o.encoded = nil
	}
}

// passTime begins an entry.
func (o *outcomes) passTime(nowMs uint64) {
	if nowMs/birthSpanMs != o.nowMs/birthSpanMs {
		maps.DeleteFunc(o.spans, func(_ uint64, index *spanIndex) bool { return later(index.usedMs, indexLifeMs) <= nowMs })
	}
	o.nowMs = nowMs
}
