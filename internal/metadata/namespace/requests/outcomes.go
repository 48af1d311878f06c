package requests

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// BirthSpanMs is how far apart requests may be born and share a row. Indexing one span's takes about a millisecond
	// at 10,000 requests a second.
	BirthSpanMs = 512
	// A span's index is dropped once it has gone unused for so long.
	IndexLifeMs = 3000
	// An entry leaves this much memory for results to the next.
	keptResultBytes = 64 << 10
)

// Outcomes finds and records what became of requests. An entry writes one row for all those that were born in the same
// span of time. Nearly every request is new and only just born, so memory has an index of the few spans in use, and any
// other is indexed from its rows when a request of that age comes. The index changes no result and no budget of work.
type Outcomes struct {
	// spans are in order.
	spans []spanIndex
	seed  maphash.Seed
	nowMs uint64
	// emptyFrom is the span after the newest that has an outcome.
	emptyFrom uint64
}

type requestKey [8 + NonceBytes]byte

// LoadOutcomes resumes from the rows.
func LoadOutcomes(rows *tables.Reader) Outcomes {
	o := Outcomes{seed: maphash.MakeSeed()}
	newest := rows.Last(schema.TableKey(schema.Outcomes), tables.After(schema.TableKey(schema.Outcomes)))
	defer newest.Close()
	if newest.Valid() {
		o.emptyFrom = schema.NumberOf(newest.Key()) + 1
	}
	return o
}

func keyOfRequest(id *varvepb.RequestId) (key requestKey) {
	binary.BigEndian.PutUint64(key[:], id.BirthMs)
	copy(key[8:], id.Nonce)
	return key
}

func outcomesKey(span, entry uint64) []byte { return schema.NumberKey(schema.Outcomes, span, entry) }

// indexOf returns one that is good until the next call.
func (o *Outcomes) indexOf(rows *tables.Reader, span uint64) *spanIndex {
	at := len(o.spans) - 1
	if found := at >= 0 && o.spans[at].span == span; !found {
		at, found = slices.BinarySearchFunc(o.spans, span, func(index spanIndex, span uint64) int { return cmp.Compare(index.span, span) })
		if !found {
			o.spans = slices.Insert(o.spans, at, spanIndex{span: span})
			rows.Uncounted(func() { o.load(rows, at) })
		}
	}
	o.spans[at].usedMs = o.nowMs
	return &o.spans[at]
}

func (o *Outcomes) load(rows *tables.Reader, at int) {
	index := &o.spans[at]
	if index.span >= o.emptyFrom {
		if at > 0 && o.spans[at-1].span+1 == index.span {
			index.makeRoom(o.spans[at-1].requests)
			index.entries = make([]uint64, 0, len(o.spans[at-1].entries)*5/4)
		}
		return
	}
	cursor := rows.ScanPrefix(schema.NumberKey(schema.Outcomes, index.span))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := &pb.Outcomes{}
		cursor.Read(row)
		for key := range slices.Chunk(row.Requests, len(requestKey{})) {
			index.add(tagOf(o.seed, (*requestKey)(key)), binary.BigEndian.Uint64(cursor.Key()[schema.NumberedBytes:]))
		}
	}
}

// ExpectSpans asks the processor for the newest spans, which Expect will need.
func (o *Outcomes) ExpectSpans() { prefetch.Slice(o.spans[max(0, len(o.spans)-2):]) }

// Indexed counts the spans that have an index in memory.
func (o *Outcomes) Indexed() int { return len(o.spans) }

// Expect asks for the line of the processor's cache that a request of the newest spans will need.
func (o *Outcomes) Expect(id *varvepb.RequestId) {
	for at := max(0, len(o.spans)-2); at < len(o.spans) && id != nil; at++ {
		if index := &o.spans[at]; index.span == id.BirthMs/BirthSpanMs && len(index.slots) > 0 {
			key := keyOfRequest(id)
			prefetch.Object(&index.slots[int(tagOf(o.seed, &key))&(len(index.slots)-1)])
			prefetch.Slice(index.entries[max(0, len(index.entries)-1):])
		}
	}
}

// findOutcome returns a request's, or nil. The request must not have been born before the floor.
func (s *Step) findOutcome(id *varvepb.RequestId) *pb.Result {
	if len(id.Nonce) != NonceBytes {
		return nil
	}
	span, key := id.BirthMs/BirthSpanMs, keyOfRequest(id)
	for entry := range s.outcomes.indexOf(s.Rows, span).candidates(tagOf(s.outcomes.seed, &key)) {
		// Tags differ between replicas, so only the look that finds it may count.
		var found *pb.Result
		s.Rows.Uncounted(func() { found = s.outcomeIn(span, entry, key) })
		if found != nil {
			return s.outcomeIn(span, entry, key)
		}
	}
	return nil
}

// outcomeIn returns what an entry answered to a request, or nil if it only had others of that span.
func (s *Step) outcomeIn(span, entry uint64, key requestKey) *pb.Result {
	row, result := &pb.Outcomes{}, &pb.Result{}
	if at := slices.Index(s.answered.spans, span); at >= 0 && entry == s.Index {
		row = s.answered.rows[at]
	} else {
		s.Rows.Get(outcomesKey(span, entry), row)
	}
	encoded, found := resultIn(row, key)
	if len(row.Results) == 0 || result.UnmarshalVT(encoded) != nil {
		s.Rows.Fail(fmt.Errorf("the outcome that entry %d recorded cannot be read", entry))
	} else if !found {
		return nil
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

func (s *Step) addOutcome(id *varvepb.RequestId, result *pb.Result) {
	o, span, key := s.outcomes, id.BirthMs/BirthSpanMs, keyOfRequest(id)
	o.indexOf(s.Rows, span).add(tagOf(o.seed, &key), s.Index)
	o.emptyFrom = max(o.emptyFrom, span+1)
	s.Rows.Fail(s.answered.add(span, &key, result))
}

// passTime begins an entry.
func (o *Outcomes) passTime(nowMs uint64) {
	if nowMs/BirthSpanMs != o.nowMs/BirthSpanMs {
		o.spans = slices.DeleteFunc(o.spans, func(index spanIndex) bool { return schema.Later(index.usedMs, IndexLifeMs) <= nowMs })
	}
	o.nowMs = nowMs
}

// unsavedOutcomes are the rows that an entry has yet to write.
type unsavedOutcomes struct {
	spans []uint64
	// rows has spare ones beyond those of the spans.
	rows []*pb.Outcomes
	// encoded holds their results.
	encoded []byte
}

func (u *unsavedOutcomes) rowOf(span uint64) *pb.Outcomes {
	at := slices.Index(u.spans, span)
	if at < 0 {
		at, u.spans = len(u.spans), append(u.spans, span)
	}
	if at == len(u.rows) {
		u.rows = append(u.rows, &pb.Outcomes{})
	}
	return u.rows[at]
}

func (u *unsavedOutcomes) add(span uint64, key *requestKey, result *pb.Result) error {
	row, start, size := u.rowOf(span), len(u.encoded), result.SizeVT()
	u.encoded = slices.Grow(u.encoded, size)[:start+size]
	row.Requests, row.Results = append(row.Requests, key[:]...), append(row.Results, u.encoded[start:])
	_, err := result.MarshalToSizedBufferVT(u.encoded[start:])
	return err
}

// Save ends an entry.
func (s *Step) Save() {
	for at, span := range s.answered.spans {
		s.Batch.Put(outcomesKey(span, s.Index), s.answered.rows[at])
	}
}

func (u *unsavedOutcomes) reset() {
	for _, row := range u.rows[:len(u.spans)] {
		row.Requests, row.Results = row.Requests[:0], row.Results[:0]
	}
	u.spans, u.encoded = u.spans[:0], u.encoded[:0]
	if cap(u.encoded) > keptResultBytes {
		*u = unsavedOutcomes{}
	}
}
