package namespace

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// failer is what a rig needs of testing.T or rapid.T.
type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// rig drives a real machine over real tables, as a log would. It has 12 stores in four zones
// (node n is in zone n%4), and one open lease.
type rig struct {
	t       failer
	db      *tables.DB
	group   uint64
	machine *Machine
	// level is what its entries ask for.
	level uint32

	index, nowMs, serial uint64
	work                 int // by the last entry
	lease, epoch         uint64
}

func openTables(t testing.TB) *tables.DB {
	db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func newRig(t testing.TB) *rig { return rigOn(t, openTables(t), 7) }

func newRigAt(t testing.TB, atLevel uint32) *rig { return rigAt(t, openTables(t), 7, nil, atLevel) }

func rigOn(t failer, db *tables.DB, group uint64) *rig { return rigWith(t, db, group, nil) }

func rigWith(t failer, db *tables.DB, group uint64, asked *varvepb.Settings) *rig {
	return rigAt(t, db, group, asked, level.Newest)
}

func rigAt(t failer, db *tables.DB, group uint64, asked *varvepb.Settings, atLevel uint32) *rig {
	b := &rig{t: t, db: db, group: group, index: 1, level: atLevel}
	settings, err := FirstSettings(asked, 12)
	b.must(err)
	batch := db.Batch(group)
	defer batch.Close()
	Seed(batch, settings)
	b.must(batch.Commit())
	b.restart()
	for node := uint32(1); node <= 12; node++ {
		b.tell(node, 1, false)
	}
	b.lease = b.openLease()
	return b
}

func (b *rig) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatalf("%v", err)
	}
}

// restart forgets all that is not in the rows.
func (b *rig) restart() {
	rows := b.db.View(b.group)
	defer rows.Close()
	var err error
	b.machine, err = Open(rows)
	b.must(err)
}

// entry is for a test that adds what a leader may, such as a clock.
func (b *rig) entry(command *pb.Command) *pb.Entry {
	return NewEntry(b.level, b.nowMs, fuzztest.Encode(command))
}

func (b *rig) stamp(command *pb.Command) []byte { return fuzztest.Encode(b.entry(command)) }

func (b *rig) apply(command *pb.Command) *pb.Result { return b.applyEntry(b.stamp(command)) }

// applyElected is apply by another leader.
func (b *rig) applyElected(command *pb.Command) *pb.Result {
	entry := b.entry(command)
	entry.Clock = 7
	return b.applyEntry(fuzztest.Encode(entry))
}

func (b *rig) applyEntry(entry []byte) *pb.Result {
	batch := b.db.Batch(b.group)
	defer batch.Close()
	b.index++
	result := b.machine.Apply(batch, b.index, entry)
	b.work = batch.Work()
	b.machine.Finish(batch)
	b.must(batch.Commit())
	return result
}

func (b *rig) ask(query *pb.Query) *pb.Answer {
	rows := b.db.View(b.group)
	defer rows.Close()
	answer := Answer(rows, query, b.nowMs)
	b.must(rows.Err())
	return answer
}

func (b *rig) locate(ref, path string) *pb.Answer {
	return b.ask(&pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: 1 << 60}}})
}

func (b *rig) packOf(path string) *blockpb.Pack { return b.locate("", path).Located.Places[0].Pack }

func (b *rig) describe() *varvepb.Namespace {
	return b.ask(&pb.Query{Op: &pb.Query_Describe{}}).Description
}

func (b *rig) tell(node, incarnation uint32, down bool) {
	b.epoch++
	store := &pb.Store{Node: node, Incarnation: incarnation, Down: down, Zone: fmt.Sprint(node % 4), Epoch: b.epoch}
	b.apply(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Since: b.epoch - 1, Epoch: b.epoch, Stores: []*pb.Store{store}}}})
}

func (b *rig) reserve(r *pb.Reserve) *pb.Result {
	return b.apply(&pb.Command{Op: &pb.Command_Reserve{Reserve: r}})
}

func (b *rig) openLease() uint64 {
	return b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: 1 << 20}).Lease.Id
}

func (b *rig) endLease(id uint64, seen *uint64) {
	b.apply(&pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: id, RenewalsSeen: seen}}})
}

func (b *rig) newID() *varvepb.RequestId {
	b.serial++
	return &varvepb.RequestId{BirthMs: b.nowMs, Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), b.serial)}
}

// pack lays blocks on the given nodes: as copies on three, else as a stripe with three parity shards.
func (b *rig) pack(blocks []*blockpb.Block, nodes ...uint32) *blockpb.Pack {
	b.serial++
	pack := &blockpb.Pack{Id: &blockpb.PackId{Lease: b.lease, Writer: 1, Number: b.serial}, Blocks: blocks, Scheme: &block.Scheme{Data: 1, Parity: 2}}
	if len(nodes) > 3 {
		pack.Scheme = &block.Scheme{Data: 6, Parity: 3}
	}
	for i, node := range nodes {
		pack.Shards = append(pack.Shards, &blockpb.Shard{Node: node, Incarnation: 1, Send: uint32(i)})
	}
	for _, each := range blocks {
		pack.Size += each.Size
	}
	return pack
}

// request makes a commit whose puts all lie in one pack on the given nodes.
func (b *rig) request(nodes []uint32, changes ...*pb.Change) *pb.Command {
	commit := &pb.Commit{Changes: changes}
	var blocks []*blockpb.Block
	for _, change := range changes {
		blocks = append(blocks, change.Blocks...)
	}
	if len(blocks) > 0 {
		commit.Packs = []*blockpb.Pack{b.pack(blocks, nodes...)}
	}
	if len(nodes) > 3 {
		commit.Protection = block.Erasure
	}
	return &pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: commit}}
}

func three() []uint32 { return []uint32{1, 2, 3} }
func nine() []uint32  { return []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9} }

func (b *rig) commit(changes ...*pb.Change) *pb.Result {
	return b.apply(b.request(three(), changes...))
}

func (b *rig) snapshot(name, ref string) *pb.Result {
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: name, Ref: ref}}})
}

func put(path string, contents ...string) *pb.Change {
	change := &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}}
	for _, content := range contents {
		change.Blocks = append(change.Blocks, block.Describe([]byte(content)))
	}
	return change
}

func del(path string) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}}
}

func cp(from, to string, move bool) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: to, Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: from, Move: move}}}}
}

func ifVersion(version uint64, change *pb.Change) *pb.Change {
	change.Change.IfVersion = &version
	return change
}

func (b *rig) wantVersion(result *pb.Result, version uint64) {
	b.t.Helper()
	if result.Error != nil || result.Outcome.GetVersion() != version {
		b.t.Fatalf("got %v, want version %d", result, version)
	}
}

func (b *rig) wantCode(err *errs.Error, code string) {
	b.t.Helper()
	if err.GetCode() != code {
		b.t.Fatalf("got %v, want %s", err, code)
	}
}

// resultsOf spells out those of a batch's commits.
func resultsOf(batch *pb.Result) (results []*pb.Result) {
	for version, result := range ResultsOf(batch) {
		if result == nil {
			result = &pb.Result{Outcome: &varvepb.Outcome{Version: version, LoggedMs: batch.LoggedMs}}
		}
		results = append(results, result)
	}
	return results
}

// inlineFiles returns the dead files that lie in rows of history, and still hold their blocks.
func inlineFiles(rows *tables.Reader) (files []*pb.File) {
	for _, changed := range tree.ChangesFrom(rows, tree.FirstUndisposed(schema.ReadHeader(rows)), schema.Never) {
		if file := (&pb.File{}); len(changed.File) > 0 {
			rows.Fail(file.UnmarshalVT(changed.File))
			files = append(files, file)
		}
	}
	return files
}
