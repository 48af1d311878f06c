package host

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// openNotaries makes the four nodes four machines, whose notaries are the group's set, so that a replica can be read alone.
func (g *trio) openNotaries() (stop func()) {
	ctx, cancel := context.WithCancel(g.t.Context())
	var running sync.WaitGroup
	members := &clusterpb.Delta{ClusterId: "c", Epoch: 1}
	for _, n := range g.nets[1:] {
		self := n.Self()
		members.Nodes = append(members.Nodes, &clusterpb.Node{Id: self.Node, Incarnation: self.Incarnation, Name: fmt.Sprint(self.Node), Meta: true, Epoch: 1})
		config := notary.Config{FS: vfs.NewMem(), Dir: "/", Net: n, Log: slog.New(slog.DiscardHandler), Deleted: func(uint64) bool { return false }}
		running.Go(func() { notary.Serve(ctx, config) })
	}
	for _, maps := range g.maps[1:] {
		maps.Merge(members)
	}
	set := quorum.StrictNotaries(g.maps[1].Map().Machines(), quorum.Silence{}, func(transport.Peer) string { return "" })
	for node := 0; g.hosts[1+node%3].NameNotaries(ctx, g.ns.Id, set) != nil; node++ {
		time.Sleep(time.Second)
	}
	time.Sleep(time.Second) // The followers apply the naming.
	return func() {
		cancel()
		running.Wait()
	}
}

// stopReplicas leaves the notaries of these nodes running.
func (g *trio) stopReplicas(nodes ...int) {
	for _, node := range nodes {
		g.hosts[node].Stop()
		g.nets[node].Handle(route.KindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) { reply(nil, consensus.ErrNoGroup) })
	}
}

func (g *trio) readsAlone() bool {
	answer := g.client.QueryStale(g.t.Context(), g.ns, &pb.Query{Ref: "v0", Op: &pb.Query_List{List: &pb.List{}}}, false)
	return answer != nil && answer.Error == nil
}

func TestAReplicaServesAloneOnlyWhileMostMachinesAnswer(t *testing.T) {
	withTrio(t, func(g *trio) {
		defer g.openNotaries()()
		g.stopReplicas(2, 3)
		g.nets[3].Close()
		if !g.readsAlone() {
			g.t.Error("three machines of four do not confirm the last replica")
		}
		g.nets[2].Close()
		if g.readsAlone() {
			g.t.Error("two machines of four confirm the last replica")
		}
	})
}

// slowNotary answers a question as a notary that knows of no removal, half a second after it has come.
func (g *trio) slowNotary(node int) {
	g.nets[node].Handle(notary.KindNotes, func(_ transport.Peer, request []byte, reply transport.Reply) {
		unchanged := transport.Raw(slices.Clone(request))
		time.AfterFunc(time.Second/2, func() { reply(unchanged, nil) })
	})
}

// The replica is not told of the removal, as if a copy of its disk had answered for it.
func TestAReadThatComesAfterARemovalIsNotConfirmedByARoundFromBefore(t *testing.T) {
	withTrio(t, func(g *trio) {
		defer g.openNotaries()()
		g.stopReplicas(2, 3)
		g.nets[3].Close()
		g.slowNotary(2)
		before := make(chan bool)
		go func() { before <- g.readsAlone() }()
		time.Sleep(time.Second / 10) // Its round has heard nodes 1 and 4, and waits for node 2.

		status, _ := g.hosts[1].Status(g.ns.Id)
		notary.RecordRemoval(g.t.Context(), g.nets[4], []transport.Peer{g.nets[4].Self()}, g.ns.Id, status.Applied+1, "")
		if g.readsAlone() {
			g.t.Error("a replica that lacks a removal is read")
		}
		if !<-before {
			g.t.Error("the read that came before the removal is refused")
		}
	})
}
