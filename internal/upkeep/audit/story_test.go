package audit

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const storyGroup = 7

// story drives a real state machine that keeps one version, and wants a clean recount after every entry.
type story struct {
	t            *testing.T
	db           *tables.DB
	machine      *namespace.Machine
	index, lease uint64
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStory(t *testing.T) *story {
	db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	must(t, err)
	t.Cleanup(func() { _ = db.Close() })
	settings, err := namespace.FirstSettings(&varvepb.Settings{KeepVersions: new(uint64(1)), KeepForMs: new(uint64(0))}, 12)
	must(t, err)
	s, batch := &story{t: t, db: db}, db.Batch(storyGroup)
	defer batch.Close()
	namespace.Seed(batch, settings)
	s.machine, err = namespace.Open(&batch.Reader)
	must(t, err)
	must(t, batch.Commit())
	tell := &pb.TellStores{Epoch: 1}
	for node := uint32(1); node <= 3; node++ {
		tell.Stores = append(tell.Stores, &pb.Store{Node: node, Incarnation: 1, Zone: fmt.Sprint(node), Epoch: 1})
	}
	s.apply(&pb.Command{Op: &pb.Command_TellStores{TellStores: tell}})
	s.lease = s.apply(&pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 1000, NeedBytes: 1 << 20}}}).Lease.Id
	return s
}

func (s *story) apply(command *pb.Command) *pb.Result {
	s.t.Helper()
	data, _ := command.MarshalVT()
	entry, _ := namespace.NewEntry(level.Newest, 0, data).MarshalVT()
	batch := s.db.Batch(storyGroup)
	defer batch.Close()
	s.index++
	result := s.machine.Apply(batch, s.index, entry)
	s.machine.Finish(batch)
	must(s.t, batch.Commit())
	if result.Error != nil && !result.Error.InProgress {
		s.t.Fatalf("entry %d: %v", s.index, result.Error)
	}
	if faults := s.faults(func(*tables.Batch) {}); faults != "" {
		s.t.Fatalf("false alarms after entry %d, a %T:\n%s", s.index, command.Op, faults)
	}
	return result
}

// faults recounts the rows as they would be after some doctoring, which does not last.
func (s *story) faults(doctor func(*tables.Batch)) string {
	batch, r := s.db.Batch(storyGroup), newReport()
	defer batch.Close()
	doctor(batch)
	recount(s.t.Context(), &batch.Reader, r)
	must(s.t, batch.Err())
	return strings.Join(r.Faults, "\n")
}

func (s *story) request(command *pb.Command) *pb.Result {
	s.t.Helper()
	command.Request = &varvepb.RequestId{Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), s.index)}
	return s.apply(command)
}

func (s *story) pack(blocks ...*blockpb.Block) []*blockpb.Pack {
	pack := &blockpb.Pack{Id: &blockpb.PackId{Lease: s.lease, Writer: 1, Number: s.index}, Blocks: blocks, Scheme: &block.Scheme{Data: 1, Parity: 2}}
	for i := range uint32(3) {
		pack.Shards = append(pack.Shards, &blockpb.Shard{Node: i + 1, Incarnation: 1, Send: i})
	}
	for _, b := range blocks {
		pack.Size += b.Size
	}
	if pack.Size == 0 {
		return nil
	}
	return []*blockpb.Pack{pack}
}

// write commits, or with a transaction stages. What it puts lies in one pack.
func (s *story) write(transaction string, changes ...*pb.Change) {
	s.t.Helper()
	var blocks []*blockpb.Block
	for _, change := range changes {
		blocks = append(blocks, change.Blocks...)
	}
	s.request(&pb.Command{Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: transaction, Changes: changes, Packs: s.pack(blocks...)}}})
}

func (s *story) hold(transaction, content string) {
	s.request(&pb.Command{Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: transaction, Packs: s.pack(blockOf(content))}}})
}

func (s *story) begin() string {
	return s.request(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 1000}}}).Outcome.Transaction
}

func (s *story) abort(transaction string) {
	s.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: transaction}}})
}

func (s *story) commit(transaction string) {
	s.request(&pb.Command{Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: transaction}}})
}

func (s *story) snapshot(name string) {
	s.request(&pb.Command{Op: &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: name}}})
}

func (s *story) advance() { s.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}) }

func (s *story) settle() {
	for p := s.machine.Progress(); p.Urgent || p.DueMs == 0; p = s.machine.Progress() {
		s.advance()
	}
}

func (s *story) header() *pb.Header {
	rows, h := s.db.View(storyGroup), &pb.Header{}
	defer rows.Close()
	rows.Get(keyOf(tableHeader), h)
	return h
}

func blockOf(content string) *blockpb.Block { return block.Describe([]byte(content)) }

func put(path, content string) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, Blocks: []*blockpb.Block{blockOf(content)}}
}

func remove(path string) *pb.Change {
	recursive := strings.HasSuffix(path, "/")
	return &pb.Change{Change: &varvepb.Change{Path: path, Recursive: recursive, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}}
}

func TestEveryStateOfLargeWorkIsClean(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	fill := func(transaction, content string, pieces int) {
		for piece := range pieces {
			var changes []*pb.Change
			for i := range 700 {
				changes = append(changes, put(fmt.Sprintf("d/%d-%03d", piece, i), fmt.Sprint(content, piece, i%500)))
			}
			s.write(transaction, changes...)
		}
	}
	fill("", "old", 2)
	s.snapshot("s")
	reader, large := s.begin(), s.begin()
	fill(large, "new", 3)
	s.write(large, remove("d/1-699"))
	s.commit(large)
	for s.header().StagedCommit.GetVersion() == 0 {
		s.advance()
	}
	s.advance()
	if s.header().StagedCommit.GetFrom() == "" {
		t.Fatal("the staged commit was never seen half done")
	}
	s.write("", put("d/2-600", "overtakes the staged commit"), remove("d/2-601"))
	s.settle()

	emptier := s.begin()
	s.write(emptier, remove("d/"))
	s.settle()
	s.commit(emptier)
	s.settle()
	s.request(&pb.Command{Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: "s"}}})
	s.abort(reader)
	s.settle()
	if h := s.header(); h.RawBytes != 0 {
		t.Fatalf("the story should end with nothing: %v", h)
	}
}

func TestEveryStateOfRandomHistoriesIsClean(t *testing.T) {
	t.Parallel()
	s, random := newStory(t), rand.New(rand.NewPCG(1, 2))
	var open, snapshots []string
	take := func(list *[]string) string {
		i := random.IntN(len(*list))
		taken := (*list)[i]
		*list = slices.Delete(*list, i, i+1)
		return taken
	}
	for range 300 {
		path, content := fmt.Sprint("f", random.IntN(4)), fmt.Sprint(random.IntN(12))
		switch n := random.IntN(12); {
		case n == 0 && len(snapshots) < 3:
			snapshots = append(snapshots, fmt.Sprint("s", s.index))
			s.snapshot(snapshots[len(snapshots)-1])
		case n == 1 && len(snapshots) > 0:
			s.request(&pb.Command{Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: take(&snapshots)}}})
		case n == 2 && len(open) < 3:
			open = append(open, s.begin())
			s.write(open[len(open)-1], put(path, content))
			s.hold(open[0], content+"held")
		case n == 3 && len(open) > 0:
			s.abort(take(&open))
		case n < 7:
			s.advance()
		case n == 7:
			s.write("", put(path, content))
			s.write("", remove(path))
		default:
			s.write("", put(path, content), put("neighbour", path))
		}
	}
}
