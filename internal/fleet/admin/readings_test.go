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
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestOkToStopHasOnlyPacksWithNoMarginRead(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	var read atomic.Bool
	r.onRead.Store(new(func(uint32) {
		if bytes.Contains(debug.Stack(), []byte("Store).unsound")) {
			read.Store(true)
		}
	}))
	if r.wantLeaveToStop(pack.Shards[0]); read.Load() {
		t.Error("a pack that could lose another copy is read")
	}
	if why := r.askStores(t.Context(), []uint32{pack.Shards[0].Node, pack.Shards[1].Node}, r.callOut(r.maps.Map())); len(why) > 0 || !read.Load() {
		t.Errorf("the last copy is read: %v, and the objections are %v", read.Load(), why)
	}
}

func TestARemovalsReadingIsNotLostToANamespaceThatIsDeletedMeanwhile(t *testing.T) {
	r := newRig(t)
	r.runNotaries()
	m := r.maps.Map()
	reading := removal{Fleet: r.Fleet, nodes: []uint32{r.publish("cited").Shards[0].Node}, answered: r.callOut(m).answered}
	_, err := r.gateway.DeleteNamespace(t.Context(), &varvepb.DeleteNamespaceRequest{Name: r.ns.Name, Id: r.ns.Id})
	must(t, err)
	r.eventually("the namespace has stopped answering", func() bool {
		_, err := r.settings(t.Context(), r.ns)
		return err != nil
	})
	if why := reading.objections(t.Context(), m, orderTimeout); len(why) > 0 {
		t.Fatal(why)
	}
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

func TestAStoreThatDoesNotAnswerTheRollCallIsNotCountedOn(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0], pack.Shards[1])
	r.mesh.Stop(pack.Shards[2].Node)
	r.wantWords(r.whyNotStop(pack.Shards[0], pack.Shards[1]), "packs would become unreadable")
}

func TestAnotherMachineDoesNotTakeANameBecauseTheOtherCopiesAreSlowToRead(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	for i := range 20 {
		r.publish(fmt.Sprint("sound-", i))
	}
	r.lose(pack, 1, 2)
	r.markDown(pack.Shards[0].Node)
	slow := sync.OnceFunc(func() { time.Sleep(6 * time.Second) })
	r.onRead.Store(new(func(uint32) {
		if bytes.Contains(debug.Stack(), []byte("serveLacks")) {
			slow()
		}
	}))
	r.wantWords(r.CheckReplaceable(t.Context(), r.maps.Map().Node(pack.Shards[0].Node)), lackShards)
}
