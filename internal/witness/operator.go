package witness

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const (
	kindVisit  = transport.KindWitness + iota // Visit, answered by a Memory
	kindExcuse                                // Word, answered by nothing
	kindWaits                                 // nothing, answered by Waits
)

// answerTime is how long a node that is silent may hold up an operator, or a stop.
const answerTime = time.Second

// callTries outlast the first two back-offs of a link, and cost a stop little if the peer is dead.
const callTries = 5

// Excuse takes the operator's word that an incarnation is gone for good straight to the nodes of the root's
// replicas, since the root may be the very group that waits for it. They keep it in memory only, so call it before
// each attempt to have the root record it.
func Excuse(ctx context.Context, net *transport.Net, m *cluster.Map, gone transport.Peer) {
	tellRoot(ctx, net, m, &pb.Word{Peer: toWire(gone)})
}

// ExcuseReplica is Excuse for a lost replica of the root, whose node runs on.
func ExcuseReplica(ctx context.Context, net *transport.Net, m *cluster.Map, lost consensus.ReplicaID) {
	tellRoot(ctx, net, m, &pb.Word{Peer: toWire(lost.Peer()), Replica: uint64(lost)})
}

func tellRoot(ctx context.Context, net *transport.Net, m *cluster.Map, word *pb.Word) {
	var peers []transport.Peer
	for _, replica := range m.Leaders(cluster.RootGroup) {
		if peer := consensus.ReplicaID(replica).Peer(); peer != fromWire(word.Peer) {
			peers = append(peers, peer)
		}
	}
	callAll(ctx, net, peers, kindExcuse, func(transport.Peer) transport.Message { return word })
}

// Wait is a replica that rule 8 keeps from voting.
type Wait struct {
	// Node is the one that waits.
	Node  uint32
	Group uint64
	// Clean says that the node stopped cleanly, but that too few others have run ever since to prove it.
	Clean bool
	// For are those whose return, or removal, would end the wait.
	For []transport.Peer
	// Lost are the voters among them that will never answer in full, and Vacated those at whose address another disk
	// asks for their name.
	Lost    []consensus.ReplicaID
	Vacated []transport.Peer
}

// AskWaits asks nodes what they wait for, and needs no group to work. It takes at most a second, leaves out
// those that do not answer, and sorts by group and node.
func AskWaits(ctx context.Context, net *transport.Net, nodes []*clusterpb.Node) []Wait {
	var peers []transport.Peer
	for _, node := range nodes {
		peers = append(peers, cluster.Peer(node))
	}
	var waits []Wait
	for peer, response := range callAll(ctx, net, peers, kindWaits, func(transport.Peer) transport.Message { return nil }) {
		answer := &pb.Waits{}
		if answer.UnmarshalVT(response) != nil {
			continue
		}
		for _, wait := range answer.Waits {
			waits = append(waits, Wait{
				Node: peer.Node, Group: wait.Group, Clean: answer.Clean, For: convert(wait.Missing, fromWire), Vacated: convert(wait.Vacated, fromWire),
				Lost: convert(wait.Lost, func(id uint64) consensus.ReplicaID { return consensus.ReplicaID(id) }),
			})
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Node, b.Node)) })
	return waits
}

// callAll returns the responses that come within answerTime.
func callAll(
	ctx context.Context, net *transport.Net, peers []transport.Peer, kind transport.Kind, request func(transport.Peer) transport.Message,
) map[transport.Peer][]byte {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	responses := map[transport.Peer][]byte{}
	for _, peer := range peers {
		calls.Go(func() {
			// The first call to a node that has just restarted may go down its old link.
			response, err := net.Call(ctx, peer, transport.Control, kind, request(peer))
			for try := 1; err != nil && try < callTries && pause(ctx, lookEvery/4); try++ {
				response, err = net.Call(ctx, peer, transport.Control, kind, request(peer))
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				responses[peer] = response
			}
		})
	}
	calls.Wait()
	return responses
}

func toWire(p transport.Peer) *pb.Peer { return &pb.Peer{Node: p.Node, Incarnation: p.Incarnation} }

func fromWire(p *pb.Peer) transport.Peer {
	return transport.Peer{Node: p.GetNode(), Incarnation: p.GetIncarnation()}
}

func convert[A, B any](from []A, one func(A) B) []B {
	to := make([]B, len(from))
	for i, a := range from {
		to[i] = one(a)
	}
	return to
}
