package audit

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// richStory has a row in every table that has to do with blocks.
func richStory(t *testing.T) *story {
	s := newStory(t)
	s.write("", put("kept", "for a snapshot"), put("same", "all along"))
	s.snapshot("s")
	open, aborted := s.begin(), s.begin()
	s.write("", put("brief", "leaves a hole"), put("kept", "second"), put("neighbour", "stays"))
	s.write("", remove("brief"))
	s.settle()
	s.write("", put("kept", "third"))
	s.write(open, put("staged", "an intent"))
	s.write(open, remove("same"))
	s.write(open, put("folder/a", "claimed"))
	s.write(open, remove("folder/"))
	s.hold(open, "held")
	s.write(aborted, put("dropped", "left to a cleanup"))
	s.abort(aborted)
	return s
}

func firstKey(b *tables.Batch, table byte) []byte {
	cursor := b.ScanPrefix(keyOf(table))
	defer cursor.Close()
	if !cursor.Valid() {
		b.Fail(fmt.Errorf("table %c is empty", table))
		return keyOf(table)
	}
	return bytes.Clone(cursor.Key())
}

func edit[T any, Row interface {
	*T
	tables.Row
}](table byte, change func(*T)) func(*tables.Batch) {
	return func(b *tables.Batch) { editAt[T, Row](firstKey(b, table), change)(b) }
}

func editAt[T any, Row interface {
	*T
	tables.Row
}](key []byte, change func(*T)) func(*tables.Batch) {
	return func(b *tables.Batch) {
		row := new(T)
		b.Get(key, Row(row))
		change(row)
		b.Put(key, Row(row))
	}
}

func insert(key []byte, row tables.Row) func(*tables.Batch) {
	return func(b *tables.Batch) { b.Put(key, row) }
}

func drop(table byte) func(*tables.Batch) {
	return func(b *tables.Batch) { b.Delete(firstKey(b, table)) }
}

type doctoring struct {
	want   string
	doctor func(*tables.Batch)
}

func (s *story) expect(cases []doctoring) {
	for i, c := range cases {
		if faults := s.faults(c.doctor); !strings.Contains(faults, c.want) {
			s.t.Errorf("case %d: no fault says %q:\n%s", i, c.want, faults)
		}
	}
}

func TestDoctoredBlocksAndPacksAreCaught(t *testing.T) {
	richStory(t).expect([]doctoring{
		{"references in its row: 2", edit(tableBlocks, func(b *pb.Block) { b.References++ })},
		{"has a row and no reference", edit(tableBlocks, func(b *pb.Block) { b.References = 0 })},
		{"references in its row: 0", drop(tableBlocks)},
		{"in the contents of its pack: 0", edit(tableBlocks, func(b *pb.Block) { b.Offset++ })},
		{"in the contents of its pack: 0", edit(tableBlocks, func(b *pb.Block) { b.Pack.Number += 100 })},
		{"name it with that size: 0", edit(tableBlocks, func(b *pb.Block) { b.Size++ })},
		{"asked to survive 3 losses", edit(tableBlocks, func(b *pb.Block) { b.ParityAsked = 3 })},
		{"live bytes, and the blocks in it have", edit(tablePacks, func(p *pb.Pack) { p.LiveBytes-- })},
		{"has 2 of its 3 shards", edit(tablePacks, func(p *pb.Pack) { p.Pack.Shards = p.Pack.Shards[1:] })},
		{"two shards on one node", edit(tablePacks, func(p *pb.Pack) { p.Pack.Shards[2].Node = 1 })},
		{"is malformed", edit(tablePacks, func(p *pb.Pack) { p.Pack = nil })},
		{"rows: 0; lists of its contents: 1", drop(tablePacks)},
		{"its contents have 0", drop(tableRecodable)},
		{"index of sparse packs: 0", drop(tableSparse)},
		{"index of sparse packs: 1", insert(keyOf(tableSparse, 3, 1, 2, 3), &pb.Mark{})},
		{"unknown table", insert([]byte("Z"), &pb.Mark{})},
		{"places in the index by layout: 1", insert(append(keyOf(tableMembers, 1, 2, 3), 0), &pb.Mark{})},
		{"places in the index by layout: 0", drop(tableMembers)},
		{"places in the index by layout: 0", edit(tablePacks, func(p *pb.Pack) { p.Pack.Shards[0].Faulty = true })},
		{"counted in its row: 0", drop(tableLayouts)},
		{"counted in its row: 99", edit(tableLayouts, func(l *pb.Layout) { l.Packs = 99 })},
		{"bytes of one shard of each pack", edit(tableLayouts, func(l *pb.Layout) { l.ShardBytes++ })},
		{"layouts that name it", edit(tableStores, func(s *pb.Store) { s.Layouts = 0 })},
		{"entries that lead to such a pack: 0", edit(tablePacks, func(p *pb.Pack) { p.Pack.Shards[0].Replacement = p.Pack.Id })},
		{"lists of its contents: 1", insert(keyOf(tableRecodable, 9, 1, 2, 3), &pb.Contents{})},
		{"lists of its contents: 1", insert(keyOf(tableContents, 1, 2, 3), &pb.Contents{})},
		{"lists of its contents: 0", edit(tablePacks, func(p *pb.Pack) { p.RecodableMs = 0 })},
		{"no repair is queued", edit(tableStores, func(s *pb.Store) { s.Down = true })},
		{"malformed key", insert([]byte("p1"), &pb.Mark{})},
	})
}

func TestDoctoredHistoryIsCaught(t *testing.T) {
	header := func(change func(*pb.Header)) func(*tables.Batch) { return edit(tableHeader, change) }
	history := append(keyOf(tableVersions, 4), historyMark...)
	richStory(t).expect([]doctoring{
		{"name it with that size: 0", drop(tableFiles)},
		{"and its blocks have", edit(tableFiles, func(f *pb.File) { f.Size++ })},
		{"which there is not", edit(tableFiles, func(f *pb.File) { f.Birth = 99 })},
		{"rows that expiry has passed: 0", drop(tableDeadFiles)},
		{"among the kept files: 0", drop(tableKept)},
		{"among the kept files: 0", func(b *tables.Batch) { b.Delete(append(keyOf(tableKept, 2), "kept"...)) }},
		{"among the kept files: 0", edit(tableKept, func(c *pb.Changed) { c.Hashes[0]++ })},
		{"expiry will find it by: 0", insert(append(keyOf(tableVersions, 4), historyMark...), &pb.History{Versions: []*pb.Version{{}}})},
		{"rows that wait for expiry: 0", editAt(inTable(tableFiles, []byte("kept")), func(f *pb.File) { f.Earlier = nil })},
		{"cannot have lived", editAt(inTable(tableFiles, []byte("kept")), func(f *pb.File) { f.Earlier = []byte{9} })},
		{"not the file that its change speaks of", editAt(history, func(h *pb.History) { h.Versions[0].Listed[0].File = []byte{8, 1} })},
		{"name it with that size: 0", editAt(history, func(h *pb.History) { h.Versions[0].Listed[0].File = nil })},
		{"rows that wait for expiry: 0", editAt(history, func(h *pb.History) { h.Versions[0].Listed[0] = &pb.Changed{Path: "rowless", Birth: 1} })},
		{"; traces: 0", drop(tableTraces)},
		{"; traces: 1", insert(append(keyOf(tableTraces, 2), "never"...), &pb.Mark{})},
		{"a trace that nothing needs", insert(append(keyOf(tableTraces, 1), "kept"...), &pb.Mark{})},
		{"as its oldest pin", header(func(h *pb.Header) { h.OldestPin++ })},
		{"is forgotten", insert(append(keyOf(tableVersions, 1), historyMark...), &pb.History{})},
		{"retained versions", drop(tableVersions)},
		{"retained versions", header(func(h *pb.Header) {
			h.Gaps = []*pb.Gap{{Recovery: &varvepb.Recovery{LastVersion: h.Head, ResumedVersion: h.Head + 9}}}
		})},
		{"no pin needs it", drop(tablePins)},
		{"counted in the pin: 3", edit(tablePins, func(p *pb.Pin) { p.Count++ })},
		{"bases counted in the pin: 0", edit(tablePins, func(p *pb.Pin) { p.Bases = 0 })},
		{"snapshots, transactions and kept hours: 1", drop(tableSnapshots)},
		{"no header", drop(tableHeader)},
		{"4 files", header(func(h *pb.Header) { h.Files++ })},
		{"bytes of files", header(func(h *pb.Header) { h.Bytes++ })},
		{"bytes of dead files", header(func(h *pb.Header) { h.HistoricalBytes++ })},
		{"live bytes in packs", header(func(h *pb.Header) { h.StoredBytes++ })},
		{"bytes of packs", header(func(h *pb.Header) { h.PackBytes++ })},
		{"bytes of shards", header(func(h *pb.Header) { h.RawBytes++ })},
		{"2 snapshots", header(func(h *pb.Header) { h.Snapshots++ })},
		{"expiry has gone beyond", header(func(h *pb.Header) { h.Oldest-- })},
	})
}

func TestDoctoredTransactionsAreCaught(t *testing.T) {
	s := richStory(t)
	open := s.lease + 3
	s.expect([]doctoring{
		{"intents: 2; counted in its transaction: 3", drop(tableIntents)},
		{"name it with that size: 0", drop(tableHolds)},
		{"the claim of lease 99", insert(append(keyOf(tableClaims, 99), "a/"...), &pb.Mark{})},
		{"the hold of lease", func(b *tables.Batch) { b.Delete(keyOf(tableLeases, open)) }},
		{`on "dropped" has outlived its transaction`, drop(tableCleanups)},
		{`on "dropped" has outlived its transaction`, edit(tableCleanups, func(c *pb.Cleanup) { c.From = append(c.From, 'z') })},
		{"still needed", edit(tableCleanups, func(c *pb.Cleanup) { c.From, c.To = keyOf(tableIntents, open), keyOf(tableIntents, open+1) })},
		{"still needed", edit(tableCleanups, func(c *pb.Cleanup) { c.To = keyOf(tableClaims) })},
		{"not in the queue", edit(tableHeader, func(h *pb.Header) { h.CleanupsDone++ })},
		{"open transactions: 0", insert([]byte("ttxn-other"), &pb.TransactionOutcome{Lease: open})},
		{"turns at work: 1", edit(tableHeader, func(h *pb.Header) { h.Working = []uint64{open} })},
		{"turns to commit: 1", edit(tableHeader, func(h *pb.Header) { h.Committing = []uint64{open} })},
		{"has the staged commit", edit(tableHeader, func(h *pb.Header) { h.StagedCommit = &pb.StagedCommit{Lease: 99} })},
	})
}

func TestErrorsThatWouldCancelInAPlainSumAreNamedAndTheRestCounted(t *testing.T) {
	l, r := newLedger(), newReport()
	post := func() {
		for i := range uint64(200_000) {
			counted := uint64(1)
			if i < 1000 {
				counted = 2 * (i % 2)
			}
			l.add(bookPins, keyOf(tablePins, i), 1)
			l.take(bookPins, keyOf(tablePins, i), counted)
		}
	}
	if post(); !l.needsSecondPass() {
		t.Fatal("the sums agree")
	}
	post()
	l.settle(r)
	// A few of the thousand share a bucket that is not opened.
	if r.FaultCount < 950 || r.FaultCount > 1000 || len(r.Faults) < maxOpenBuckets || len(l.totals) > 1000 {
		t.Fatalf("%d faults, %d in words, and %d keys were kept", r.FaultCount, len(r.Faults), len(l.totals))
	}
}
