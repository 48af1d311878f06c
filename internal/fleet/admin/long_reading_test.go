package admin

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestOkToStopLeavesMostOfAStoresReadersToItsClients(t *testing.T) {
	r := newRig(t)
	r.wantFewReadings(func(shard *blockpb.Shard) { r.wantLeaveToStop(shard) })
}

func TestARemovalLeavesMostOfAStoresReadersToItsClients(t *testing.T) {
	r := newRig(t)
	r.wantFewReadings(func(shard *blockpb.Shard) {
		r.markDown(shard.Node)
		must(t, r.remove(shard.Node))
	})
}

// A store has 16 readers, for its clients too, and each namespace that is being gone through could hold one for seconds.
func (r *rig) wantFewReadings(askAbout func(*blockpb.Shard)) {
	t, shard := r.t, r.publish("cited").Shards[0]
	for i := range leastAskedAtOnce {
		settings := &varvepb.Settings{Protection: new(block.Replicated), Copies: &block.Scheme{Data: 1, Parity: 4}}
		_, err := r.gateway.CreateNamespace(t.Context(), &varvepb.CreateNamespaceRequest{Name: fmt.Sprint("ns", i), Settings: settings})
		must(t, err)
		r.ns = r.maps.Map().Namespace(fmt.Sprint("ns", i))
		r.publish("cited")
	}
	var mu sync.Mutex
	reading, most := map[uint32]int{}, 0
	count := func(node uint32, more int) {
		mu.Lock()
		defer mu.Unlock()
		reading[node] += more
		most = max(most, reading[node])
	}
	r.onRead.Store(new(func(node uint32) {
		if !bytes.Contains(debug.Stack(), []byte("serveLacks")) {
			return // The store's tidying reads too, but holds none of its readers.
		}
		count(node, 1)
		time.Sleep(20 * time.Millisecond)
		count(node, -1)
	}))
	askAbout(shard)
	mu.Lock()
	defer mu.Unlock()
	if most == 0 || most > 2 {
		t.Fatalf("a store was busy with %d readings at once", most)
	}
}

// longReading is as a sounding that has been going on for an hour.
func (r *rig) longReading(stopping ...*blockpb.Shard) removal {
	reading := removal{Fleet: r.Fleet, answered: r.callOut(r.maps.Map()).answered, passing: true, began: time.Now().Add(-time.Hour)}
	for _, shard := range stopping {
		reading.nodes = append(reading.nodes, shard.Node)
	}
	return reading
}

func TestALongReadingIsNotLostToAStoreThatIsAwayForAMoment(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	reading, last, why := r.longReading(pack.Shards[0], pack.Shards[1]), pack.Shards[2].Node, make(chan reasons, 1)
	r.mesh.Stop(last)
	go func() { why <- reading.objections(t.Context(), r.maps.Map(), longestSounding) }()
	select {
	case why := <-why:
		t.Fatalf("the only other copy is away, and the reading has ended with %q", why)
	case <-time.After(time.Second):
	}
	r.stores[last].Serve(r.mesh.Restart(last, 1))
	if why := <-why; len(why) > 0 {
		t.Fatal(why)
	}
}

func TestALongReadingIsNotLostToANamespaceThatIsDeletedMeanwhile(t *testing.T) {
	r := newRig(t)
	reading, m := r.longReading(r.publish("cited").Shards[0]), r.maps.Map()
	_, err := r.gateway.DeleteNamespace(t.Context(), &varvepb.DeleteNamespaceRequest{Name: r.ns.Name, Id: r.ns.Id})
	must(t, err)
	r.eventually("the namespace has stopped answering", func() bool {
		_, err := r.settings(t.Context(), r.ns)
		return err != nil
	})
	if why := reading.objections(t.Context(), m, longestSounding); len(why) > 0 {
		t.Fatal(why)
	}
}

func TestAStoreThatFailsAfterItHasReadItsShardsIsNotCountedOn(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0], pack.Shards[1])
	// The store reads its shard, slowly, but is gone by the next roll call.
	last, slow := pack.Shards[2].Node, sync.OnceFunc(func() { time.Sleep(answerPatience) })
	var read atomic.Bool
	r.onRead.Store(new(func(uint32) {
		slow()
		read.Store(true)
	}))
	net := r.mesh.Restart(last, 1)
	r.stores[last].Serve(net)
	net.Handle(kindReplicas, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		if !read.Load() {
			reply(transport.Raw(nil), nil)
		}
	})
	r.eventually("the store has been asked for its shard", func() bool {
		r.wantWords(r.whyNotStop(pack.Shards[0], pack.Shards[1]), "packs would become unreadable")
		return read.Load()
	})
}
