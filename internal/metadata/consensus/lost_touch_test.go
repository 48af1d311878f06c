package consensus

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

// soonTicks are an election's time-out and the first follower's turn. Raft alone leaves about a third of the groups waiting for longer.
const soonTicks = electionTicks + 4

// busyNode has node 1 lead many groups, each with a command in every tick.
type busyNode struct {
	*cluster
	groups []uint64
	// These delay the batches from and to each node, in nanoseconds.
	delayFrom, delayTo [4]atomic.Int64
}

func onBusyNode(t *testing.T, play func(b *busyNode)) {
	synctest.Test(t, func(t *testing.T) {
		b := &busyNode{cluster: newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{Tick: defaultTick, Beat: time.Millisecond, AtLevelThree: always})}
		var running sync.WaitGroup
		over := make(chan struct{})
		defer running.Wait()
		defer close(over)
		for _, n := range upTo(3) {
			b.delayBatchesTo(n, &running, over)
		}
		for group := range uint64(30) {
			b.found(1+group, 1, 2, 3)
			b.groups = append(b.groups, 1+group)
		}
		for _, group := range b.groups {
			b.eventually("node 1 leads", func() bool {
				b.host(b.leader(group)).Transfer(group, id(1))
				return b.leader(group) == 1
			})
		}
		running.Go(func() { b.proposeUntil(over) })
		time.Sleep(time.Second)
		play(b)
	})
}

func (b *busyNode) proposeUntil(over <-chan struct{}) {
	for {
		select {
		case <-over:
			return
		case <-time.After(defaultTick):
		}
		for _, group := range b.groups {
			for _, n := range upTo(3) {
				b.host(n).CommitEmpty(group, func(error) {})
			}
		}
	}
}

// delayBatchesTo keeps each sender's order. Calls are still answered at once.
func (b *busyNode) delayBatchesTo(n int, running *sync.WaitGroup, over <-chan struct{}) {
	type delayed struct {
		due     time.Time
		request []byte
	}
	var lines [4]chan delayed
	for _, from := range upTo(3) {
		lines[from] = make(chan delayed, 1<<16)
		running.Go(func() {
			for {
				select {
				case d := <-lines[from]:
					time.Sleep(time.Until(d.due))
					b.host(n).receive(id(from).Peer(), d.request, nil)
				case <-over:
					return
				}
			}
		})
	}
	b.mesh.Net(uint32(n)).Handle(kindBatch, func(from transport.Peer, request []byte, reply transport.Reply) {
		if reply != nil {
			reply(transport.Raw(nil), nil)
		}
		lines[from.Node] <- delayed{time.Now().Add(time.Duration(b.delayFrom[from.Node].Load() + b.delayTo[n].Load())), request}
	})
}

// slowDown has some nodes' links fall behind by most of each tick, as they do under a load that is far too much for them.
func (b *busyNode) slowDown(ticks int, nodes ...int) {
	for range ticks * 10 {
		for _, n := range nodes {
			b.delayFrom[n].Add(int64(defaultTick / 2))
		}
		time.Sleep(defaultTick / 10)
	}
}

// countMoved returns how many groups another node leads.
func (b *busyNode) countMoved() int {
	return len(slices.DeleteFunc(slices.Clone(b.groups), func(group uint64) bool {
		return b.status(2, group).Leader != id(2) && b.status(3, group).Leader != id(3)
	}))
}

func (b *busyNode) wantMoved(count int) {
	b.t.Helper()
	if moved := b.countMoved(); moved != count {
		b.t.Errorf("%d of %d groups have another leader, want %d", moved, len(b.groups), count)
	}
}

func TestAllTheGroupsOfANodeThatIsCutOffElectSoonAfterOneTimeOut(t *testing.T) {
	onBusyNode(t, func(b *busyNode) {
		b.mesh.Cut(1)
		time.Sleep((electionTicks - 2) * defaultTick)
		b.wantMoved(0)
		time.Sleep((soonTicks - electionTicks + 2) * defaultTick)
		b.wantMoved(len(b.groups))
	})
}

func TestALeaderThatHearsNobodyHasAFollowerStand(t *testing.T) {
	onBusyNode(t, func(b *busyNode) {
		b.mesh.Deafen(1)
		time.Sleep(soonTicks * defaultTick)
		b.wantMoved(len(b.groups))
	})
}

func TestALeaderWhoseMessagesComeEverLaterIsReplaced(t *testing.T) {
	onBusyNode(t, func(b *busyNode) {
		b.slowDown(2*electionTicks-2, 1)
		b.wantMoved(len(b.groups))
	})
}

func TestNoLeaderIsReplacedForATroubleThatIsShortOrShared(t *testing.T) {
	for name, trouble := range map[string]func(*busyNode){
		"a cut for less than a time-out": func(b *busyNode) {
			b.mesh.Cut(1)
			time.Sleep((electionTicks - 3) * defaultTick)
			b.mesh.Heal(1)
		},
		"a follower that is cut off": func(b *busyNode) { b.mesh.Cut(2) },
		"a follower that is deaf":    func(b *busyNode) { b.mesh.Deafen(2) },
		"links that are all late": func(b *busyNode) {
			for _, n := range upTo(3)[1:] { // The followers have heard each other before.
				b.onLoop(n, func() { b.host(n).replica(1).nudge() })
			}
			for range 3 * electionTicks {
				time.Sleep(defaultTick)
				for _, n := range upTo(3) {
					b.delayFrom[n].Add(int64(defaultTick / 2))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onBusyNode(t, func(b *busyNode) {
				trouble(b)
				time.Sleep(2 * time.Second)
				b.wantMoved(0)
			})
		})
	}
}

func TestALeaderWhoseRoundTripOutlastsAnElectionsTimeStillHandsOver(t *testing.T) {
	onBusyNode(t, func(b *busyNode) {
		for range 3 * electionTicks {
			time.Sleep(defaultTick)
			b.delayTo[1].Add(int64(defaultTick / 2))
		}
		time.Sleep(time.Second)
		b.wantMoved(0)
		b.host(1).Transfer(1, id(2))
		time.Sleep(3 * time.Second)
		if leader := b.status(2, 1).Leader; leader != id(2) {
			t.Errorf("%v leads", leader)
		}
	})
}
