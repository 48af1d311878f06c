package namespace

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const fuzzGroup = 7

// twins are two replicas of one log. The first runs on, and the second is opened anew for each entry. Their rows lie in
// batches that are never committed, so each input starts from nothing.
type twins struct {
	t        *testing.T
	batches  [2]*tables.Batch
	machines [2]*Machine
	// maker only makes commands.
	maker        rig
	transactions []string
	log          [][]byte
	// toldMended is set once a command has said that all packs are mended since the newest trouble, which the log must take on trust.
	toldMended bool
}

func newTwins(t *testing.T, db *tables.DB) *twins {
	w := &twins{t: t, maker: rig{t: t}}
	t.Cleanup(func() {
		for i := 0; t.Failed() && i < len(w.log); i++ {
			command := &pb.Command{}
			t.Log(i+1, command.UnmarshalVT(w.log[i]), command)
		}
	})
	settings, err := FirstSettings(&varvepb.Settings{KeepVersions: new(uint64(2))}, 12)
	w.maker.must(err)
	for i := range w.batches {
		w.batches[i] = db.Batch(fuzzGroup)
		t.Cleanup(w.batches[i].Close)
		Seed(w.batches[i], settings)
		w.reopen(i)
	}
	tell := &pb.TellStores{Epoch: 1}
	for node := uint32(1); node <= 12; node++ {
		tell.Stores = append(tell.Stores, &pb.Store{Node: node, Incarnation: 1, Zone: fmt.Sprint(node % 4), Epoch: 1})
	}
	w.apply(fuzztest.Encode(&pb.Command{Op: &pb.Command_TellStores{TellStores: tell}}))
	w.apply(fuzztest.Encode(&pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 1000, NeedBytes: 1 << 20}}}))
	return w
}

func (w *twins) rows() *tables.Reader { return &w.batches[0].Reader }

func (w *twins) reopen(i int) {
	m, err := Open(&w.batches[i].Reader)
	w.maker.must(err)
	m.pieceWork, w.machines[i] = 40, m
}

func (w *twins) entry(command []byte) []byte {
	w.maker.index++
	return fuzztest.Encode(NewEntry(w.maker.level, w.maker.nowMs, command))
}

// apply fails the test for a batch that fails, as for a panic: either would stop every replica of the group, for good.
func (w *twins) apply(command []byte) *pb.Result {
	var results [2]*pb.Result
	entry, headBefore := w.entry(command), w.machines[0].header.Head
	w.log = append(w.log, command)
	if decoded := new(pb.Command); decoded.UnmarshalVT(command) == nil {
		told, h := decoded.GetMended().GetTroubleIndex(), w.machines[0].header
		w.toldMended = w.toldMended || told == h.TroubleIndex && told > h.MendedIndex
	}
	w.reopen(1)
	for i, m := range w.machines {
		results[i] = m.Apply(w.batches[i], w.maker.index, entry)
		m.Finish(w.batches[i])
		w.maker.must(w.batches[i].Err())
	}
	result := results[0]
	if !proto.Equal(result, results[1]) || w.machines[0].Progress() != w.machines[1].Progress() {
		w.t.Fatalf("replicas differ at entry %d: %v and %v", w.maker.index, result, results[1])
	}
	if head := w.machines[0].header.Head; result.Error != nil && result.Error.Code != errs.Unknown && head != headBefore {
		w.t.Fatalf("%v, and the head went from %d to %d", result.Error, headBefore, head)
	}
	if ref := result.Outcome.GetTransaction(); ref != "" {
		w.transactions = slices.Insert(w.transactions, 0, ref)
	}
	if result.Lease != nil && result.Lease.Transaction == nil {
		w.maker.lease = result.Lease.Id
	}
	return result
}

func rawRows(rows *tables.Reader) map[string][]byte {
	all, cursor := map[string][]byte{}, rows.Scan([]byte{1}, []byte{0xff})
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		all[string(cursor.Key())] = bytes.Clone(cursor.Raw())
	}
	return all
}

// play applies what a script asks for: sound commands, each with up to three edits.
func (w *twins) play(s *fuzztest.Script) {
	for s.More() {
		kind := s.Byte()
		command := w.command(int(kind%32), fuzztest.NewScript(s.Take(2), 2))
		for range max(0, int(kind/32)-4) {
			fuzztest.Edit(s, command)
		}
		if w.apply(fuzztest.Encode(command)); kind/32 > 4 {
			w.audit() // It costs as much as ten commands.
		}
	}
}

func (w *twins) audit() {
	// That a shard was reported is true of the disks, and no fault of the rows.
	reported := func(fault string) bool {
		return strings.Contains(fault, "was found missing or corrupt") || w.toldMended && strings.Contains(fault, "no repair is queued")
	}
	if faults := slices.DeleteFunc(audit.Recount(w.t.Context(), w.rows()), reported); len(faults) > 0 {
		w.t.Fatalf("the audit finds %q", faults)
	}
}

// checkEnd wants equal rows, and every file at the head in packs that hold it.
func (w *twins) checkEnd() {
	if !maps.EqualFunc(rawRows(w.rows()), rawRows(&w.batches[1].Reader), bytes.Equal) {
		w.t.Fatal("the replicas have different rows")
	}
	if w.machines[0].header.SealIndex != 0 {
		return // It answers nothing.
	}
	for _, pack := range w.packs() {
		checkShardNames(w.t, w.rows(), pack)
	}
	for _, file := range Answer(w.rows(), &pb.Query{Op: &pb.Query_List{List: &pb.List{Recursive: true}}}, 0).Listing.GetFiles() {
		answer := Answer(w.rows(), &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: file.Path, Length: file.Size}}}, 0)
		size := uint64(0)
		for _, place := range answer.Located.GetPlaces() {
			if size += uint64(place.Block.Size); uint64(place.Offset)+uint64(place.Block.Size) > uint64(place.Pack.Size) {
				w.t.Fatalf("%q has a block outside its pack: %v", file.Path, place)
			}
		}
		if answer.Error != nil || size != file.Size {
			w.t.Fatalf("%v is listed, and is located as %v", file, answer)
		}
	}
	w.maker.must(w.rows().Err())
}

// checkShardNames is rule 5 from the other side: no shard that a row names may be erased.
func checkShardNames(t *testing.T, rows *tables.Reader, pack *blockpb.Pack) {
	verdicts := Answer(rows, &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: shardNames(pack)}}}, 0).Verdicts
	if len(verdicts) != len(pack.Shards) || slices.Contains(verdicts, pb.Verdict_VERDICT_ERASE) {
		t.Fatalf("the shards of %v are judged %v", pack, verdicts)
	}
}

// FuzzNamespaceCommands holds the machine to this: whatever a peer proposes is applied or refused, alike on every
// replica, and leaves rows that pass the audit.
func FuzzNamespaceCommands(f *testing.F) {
	db := openTables(f)
	for _, story := range stories() {
		f.Add(story, []byte{}, []byte{})
		f.Add(story, []byte{}, story)
	}
	f.Add([]byte{}, fuzztest.Encode((&rig{lease: 2}).request(three(), put("a", "content"))), []byte{})
	f.Fuzz(func(t *testing.T, script, lastCommand, seed []byte) {
		w := newTwins(t, db)
		w.play(fuzztest.NewScript(script, 200))
		w.play(fuzztest.NewScript(fuzztest.Noise(seed, 200), 200))
		w.apply(lastCommand)
		w.audit()
		w.checkEnd()
	})
}

// FuzzNamespaceQueries asks two replicas in the middle of large work. They must agree, in little memory.
func FuzzNamespaceQueries(f *testing.F) {
	db := openTables(f)
	for i := range queries(nil, nil) {
		f.Add(uint8(i), uint8(i), []byte{}, []byte{})
	}
	f.Fuzz(func(t *testing.T, story, query uint8, edits, suffix []byte) {
		w := newTwins(t, db)
		w.play(fuzztest.NewScript(stories()[int(story)%len(stories())], 200))
		for _, ref := range append([]string{"", "s", "v2"}, w.transactions...) {
			all := queries(w.somePack(0), w.someBlocks())
			asked := all[int(query)%len(all)]
			asked.Ref = ref
			if asked = fuzztest.Edited(fuzztest.NewScript(edits, 30), asked); asked.UnmarshalVT(suffix) != nil {
				return
			}
			fuzztest.Bounded(t, 16<<20+1000*len(suffix), func() {
				first, second := Answer(w.rows(), asked, 0), Answer(&w.batches[1].Reader, asked, 0)
				DueForRenewal(w.rows(), asked.Ref, 1)
				if w.maker.must(w.rows().Err()); !proto.Equal(first, second) {
					t.Fatalf("%v is answered with %v and with %v", asked, first, second)
				}
			})
		}
	})
}

// FuzzNamespaceRows spoils a row under a good checksum. The audit and every query must then still return, since they run
// on goroutines whose panic would end the node; and a row that does not decode must fail the reader.
func FuzzNamespaceRows(f *testing.F) {
	db := openTables(f)
	for i := range uint8(12) {
		f.Add(i, 21*i, []byte{i, 0, 0}, []byte{})
	}
	f.Fuzz(func(t *testing.T, story, which uint8, edits, suffix []byte) {
		w := newTwins(t, db)
		w.play(fuzztest.NewScript(stories()[int(story)%len(stories())], 200))
		all, rows := queries(w.somePack(0), w.someBlocks()), rawRows(w.rows())
		key := []byte(slices.Sorted(maps.Keys(rows))[int(which)*len(rows)>>8])
		row := rowOf(key)
		w.rows().Get(key, row.(tables.Row))
		value := append(fuzztest.Encode(fuzztest.Edited(fuzztest.NewScript(edits, 12), row)), suffix...)
		w.batches[0].Put(key, rawRow(value))
		if w.rows().Get(key, row.(tables.Row)); (w.rows().Err() == nil) != (rowOf(key).UnmarshalVT(value) == nil) {
			t.Fatalf("reading %x gave %v", value, w.rows().Err())
		}
		fuzztest.Bounded(t, 64<<20, func() {
			audit.Recount(t.Context(), w.rows())
			for _, ref := range append([]string{"", "s", "v2"}, w.transactions...) {
				for _, asked := range all {
					asked.Ref = ref
					Answer(w.rows(), asked, 0)
				}
			}
		})
	})
}

// rawRow is stored as it is.
type rawRow []byte

func (r rawRow) SizeVT() int                                  { return len(r) }
func (r rawRow) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, r), nil }
func (r rawRow) UnmarshalVT([]byte) error                     { return nil }

func rowOf(key []byte) fuzztest.Message {
	row := map[byte]fuzztest.Message{
		schema.Header: &pb.Header{}, schema.Files: &pb.File{}, schema.DeadFiles: &pb.File{}, schema.Versions: &pb.History{},
		schema.Snapshots: &pb.Snapshot{}, schema.Blocks: &pb.Block{}, schema.Packs: &pb.Pack{}, schema.Contents: &pb.Contents{},
		schema.Stores: &pb.Store{}, schema.Layouts: &pb.Layout{}, schema.Replacements: &blockpb.PackId{}, schema.Leases: &pb.Lease{}, schema.TransactionOutcomes: &pb.TransactionOutcome{},
		schema.Intents: &pb.Intent{}, schema.Pins: &pb.Pin{}, schema.Kept: &pb.Changed{}, schema.PreviousCopies: &pb.PreviousCopy{},
		schema.Recodable: &pb.Contents{}, schema.Cleanups: &pb.Cleanup{}, schema.Outcomes: &pb.Outcomes{}, schema.SlowOutcomes: &pb.Result{}, schema.Keys: &pb.Key{},
		schema.Calls: &pb.Key{}, schema.Forgotten: &pb.Forgotten{}, schema.Places: &pb.Places{},
	}[key[0]]
	switch {
	case key[0] == schema.Versions && len(key) > schema.NumberedBytes && !tree.IsHistory(key):
		return &pb.Changed{}
	case key[0] == schema.PreviousCopies && len(key) == blocks.MovesKeyBytes:
		return &pb.Moves{}
	case row == nil:
		return &pb.Mark{}
	}
	return row
}
