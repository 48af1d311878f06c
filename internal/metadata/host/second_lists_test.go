package host

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// withRowsThatTheLeaderLacks has node 1 lead.
func withRowsThatTheLeaderLacks(t *testing.T, compareEvery time.Duration, seed func(*tables.Batch), test func(g *trio)) {
	withPreparedTrio(t, func(g *trio) {
		g.compareEvery, g.seed = compareEvery, func(node uint32, batch *tables.Batch) {
			editHeader(batch, func(h *pb.Header) {
				h.Settings = &varvepb.Settings{Copies: &block.Scheme{Data: 1, Parity: 2}, Stripe: &block.Scheme{Data: 2, Parity: 2}}
			})
			if node != 1 {
				seed(batch)
			}
		}
	}, func(g *trio) {
		for g.leaderNode() != 1 {
			g.hosts[g.leaderNode()].Transfer(g.ns.Id, consensus.ReplicaID(g.ns.Replicas[0]))
			time.Sleep(time.Second)
			g.isUp()
		}
		test(g)
	})
}

func rowKey(table byte, numbers ...uint64) []byte {
	key := []byte{table}
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func editHeader(batch *tables.Batch, edit func(*pb.Header)) {
	header := &pb.Header{}
	batch.Get([]byte("a"), header)
	edit(header)
	batch.Put([]byte("a"), header)
}

// seedAPack adds a block and its pack, a previous copy, stores that have crashed, and a setting.
func seedAPack(batch *tables.Batch) {
	b := block.Describe([]byte("cited"))
	pack := &blockpb.Pack{Id: &blockpb.PackId{Lease: 1, Writer: 1, Number: 1}, Scheme: &block.Scheme{Data: 1, Parity: 2}, Size: b.Size}
	for node := uint32(1); node <= 3; node++ {
		pack.Shards = append(pack.Shards, &blockpb.Shard{Node: node, Incarnation: 1, Send: node})
		batch.Put(rowKey('n', uint64(node)), &pb.Store{Node: node, Incarnation: 1, Layouts: 1, CrashIndex: 1})
	}
	batch.Put(rowKey('p', 1, 1, 1), &pb.Pack{Pack: pack, LiveBytes: b.Size})
	batch.Put(append([]byte("b"), b.Sha256...), &pb.Block{Pack: pack.Id, Size: b.Size})
	batch.Put(rowKey('F', 1, 1, 1, 1), &pb.PreviousCopy{Pack: pack})
	editHeader(batch, func(h *pb.Header) { h.Settings.KeepVersions = new(uint64(7)) })
}

func whatUpkeepAsks() []*pb.Query {
	return []*pb.Query{
		{Op: &pb.Query_ListReferences{ListReferences: &pb.ListReferences{Of: pb.ListReferences_OF_ALL}}},
		{Op: &pb.Query_Find{Find: &pb.Find{Blocks: []*blockpb.Block{block.Describe([]byte("cited"))}}}},
		{Op: &pb.Query_TakeInventory{TakeInventory: &pb.TakeInventory{}}},
		{Op: &pb.Query_Survey{Survey: &pb.Survey{PreviousCopies: []byte{}, MostBytes: 1 << 20}}},
		{Op: &pb.Query_Survey{Survey: &pb.Survey{Weak: &pb.PackOffset{}, MostBytes: 1 << 20}}},
		{Op: &pb.Query_Describe{Describe: &pb.Describe{OnlySettings: true}}},
	}
}

func TestAListOfShardsOrASettingThatTheVotersOpposeIsNotGiven(t *testing.T) {
	withRowsThatTheLeaderLacks(t, 0, seedAPack, func(g *trio) {
		for _, query := range whatUpkeepAsks() {
			if answer, _, err := g.client.Query(g.t.Context(), g.ns, query); !errs.Is(err, errs.Unavailable) {
				g.t.Errorf("%v gave %v, %v", query, answer, err)
			}
		}
	})
}

func TestListsOfShardsAndSettingsAreGivenWhileNoVoterCanAnswer(t *testing.T) {
	withRowsThatTheLeaderLacks(t, 0, seedAPack, func(g *trio) {
		for _, n := range g.nets[2:4] {
			n.Handle(route.KindMotion, func(transport.Peer, []byte, transport.Reply) {})
		}
		for _, query := range whatUpkeepAsks() {
			if _, _, err := g.client.Query(g.t.Context(), g.ns, query); err != nil {
				g.t.Errorf("%v gave %v", query, err)
			}
		}
	})
}

func TestSettingsAreGivenWhileOtherRowsDiffer(t *testing.T) {
	withRowsThatTheLeaderLacks(t, 0, func(batch *tables.Batch) { editHeader(batch, func(h *pb.Header) { h.Files = 1 }) }, func(g *trio) {
		answer, _, err := g.client.Query(g.t.Context(), g.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{OnlySettings: true}}})
		if err != nil || answer.Description.Settings == nil {
			g.t.Errorf("it gave %v, %v", answer, err)
		}
	})
}

func TestALeaderWhoseRowsShowNoTroubleIsStoppedAtItsNextCommand(t *testing.T) {
	for _, trouble := range []func(*pb.Header){func(h *pb.Header) { h.TroubleIndex = 1 }, func(h *pb.Header) { h.FaultyPacks = 1 }} {
		withRowsThatTheLeaderLacks(t, neverInATest, func(batch *tables.Batch) { editHeader(batch, trouble) }, func(g *trio) {
			command := &pb.Command{Op: &pb.Command_Checked{Checked: &pb.Checked{}}}
			if _, err := g.client.Propose(g.t.Context(), g.ns, command, new(route.Doubt)); err != nil {
				g.t.Errorf("the command gave %v", err)
			}
			time.Sleep(20 * time.Second)
			answer, _, err := g.client.Query(g.t.Context(), g.ns, &pb.Query{Op: &pb.Query_Find{Find: &pb.Find{}}})
			if status, _ := g.hosts[2].Status(g.ns.Id); err != nil || status.Leader.Peer().Node == 1 {
				g.t.Errorf("it is led by %v, and gave %v, %v", status.Leader, answer, err)
			}
		})
	}
}
