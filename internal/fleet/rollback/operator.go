package rollback

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const (
	kindVisit  = transport.KindWitness + iota // Visit, answered by a Memory
	kindGiveUp                                // GiveUp, answered by nothing
	kindWaits                                 // Absent, answered by Waits
)

// answerTime is how long a node that is silent may hold up an operator.
const answerTime = time.Second

// wordLife is how long the root's replicas keep an operator's word that has not let them go on. It leaves time to name a second node.
const wordLife = time.Minute

// lastWord is an operator's about an incarnation.
type lastWord struct {
	forced bool
	given  time.Time
}

// callTries outlast the first two back-offs of a link, and cost little if the peer is dead.
const callTries = 5

// GiveUp takes the operator's word that an incarnation is gone for good straight to the root's replicas, since the
// root may be the very group that waits for it. They keep it only for that wait, so call it before each attempt to
// have the root record it. One that goes on by it sees to that too.
func GiveUp(ctx context.Context, net *transport.Net, m *cluster.Map, gone transport.Peer, force bool) {
	word := &pb.GiveUp{Node: gone.Node, Incarnation: gone.Incarnation, Unforced: !force}
	peers := convert(m.Leaders(cluster.RootGroup), func(id uint64) transport.Peer { return consensus.ReplicaID(id).Peer() })
	callAll(ctx, net, slices.DeleteFunc(peers, func(peer transport.Peer) bool { return peer == gone }), kindGiveUp, word)
}

func (w *Witness) handleGiveUp(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	word := &pb.GiveUp{}
	if err := word.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable peer: %v", err))
		return
	}
	if host := w.hostIfAny(); host != nil {
		gone := transport.Peer{Node: word.Node, Incarnation: word.Incarnation}
		w.Log.Warn("an operator says that a node is gone for good", "peer", gone)
		w.mu.Lock()
		w.words[gone] = lastWord{forced: !word.Unforced, given: time.Now()}
		w.mu.Unlock()
		host.GiveUp(cluster.RootGroup, gone)
	}
	reply(nil, nil)
}

// DoneWithout is that of consensus.Directory.
func (w *Witness) DoneWithout(peer transport.Peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.doneWithout, peer) {
		w.doneWithout = append(w.doneWithout, peer)
	}
}

// finishRemovals has the root record the words that it has gone on by. The operator's request may have ended long before,
// while the root waited for another node too, and a member that the root has done without must not come back as a voter.
// That is the lesser harm, though, if a group would lose its majority for good, and the operator has not said that it may.
func (w *Witness) finishRemovals(ctx context.Context) {
	for pause(ctx, pulse.Next(lookEvery)) {
		m := w.Maps.Map()
		w.mu.Lock()
		w.doneWithout = slices.DeleteFunc(w.doneWithout, func(peer transport.Peer) bool { return replaced(m, peer) })
		maps.DeleteFunc(w.words, func(peer transport.Peer, word lastWord) bool {
			lapsed := time.Since(word.given) > wordLife && !slices.Contains(w.doneWithout, peer)
			if lapsed {
				w.host.TakeBack(cluster.RootGroup, peer)
			}
			return lapsed || replaced(m, peer)
		})
		peers, words := slices.Clone(w.doneWithout), maps.Clone(w.words)
		w.mu.Unlock()
		for _, peer := range peers {
			node := m.Current(peer)
			if node == nil {
				continue // This node's map is behind.
			}
			removal := &clusterpb.RemoveNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Force: words[peer].forced}
			_, err := w.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removal}})
			if errs.Is(err, errs.Invalid) {
				// To ask again would remove it some day, when it is back at work.
				w.Log.Warn("a node that the root has done without is not removed", "peer", peer, "error", err)
				w.mu.Lock()
				w.doneWithout = slices.DeleteFunc(w.doneWithout, func(other transport.Peer) bool { return other == peer })
				w.mu.Unlock()
			} else if err != nil {
				w.Log.Debug("cannot remove a node that the root has done without yet", "peer", peer, "error", err)
			}
		}
	}
}

// Wait is a replica that rule 8 keeps from voting, or from deciding.
type Wait struct {
	// Node is the one that waits.
	Node  uint32
	Group uint64
	// For are those whose return, or removal, would end the wait.
	For []transport.Peer
	// Early says that it may well end by itself.
	Early bool
	// LacksCommits says that it waits for nobody: the notaries know of commits that no voter has.
	// BehindNotes says so too, or that only one of those that are waited for may have them.
	LacksCommits, BehindNotes bool
}

func (w *Witness) handleWaits(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	absent := &pb.Absent{}
	if err := absent.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable nodes: %v", err))
		return
	}
	away := map[uint32]bool{}
	for _, node := range absent.Nodes {
		away[node] = true
	}
	go func() { reply(w.waits(away), nil) }()
}

func (w *Witness) waits(away map[uint32]bool) *pb.Waits {
	waits := &pb.Waits{}
	if host := w.hostIfAny(); host != nil {
		jammed := w.jammedNotaries(host, away)
		for _, group := range host.Groups() {
			missing, early := waitsOf(host, group)
			if len(missing) == 0 {
				missing = wouldWaitFor(host, group, away, jammed)
			}
			if status, _ := host.Status(group); status.LacksCommits && status.Stopped == nil {
				waits.Waits = append(waits.Waits, &pb.Wait{Group: group, LacksCommits: true})
			} else if len(missing) > 0 {
				waits.Waits = append(waits.Waits, &pb.Wait{Group: group, Missing: convert(missing, toWire), Early: early, LacksCommits: status.BehindNotes})
			}
		}
	}
	return waits
}

// AskWaits asks nodes what they wait for, or would with those that are away, and needs no group to work. It takes at most
// a second, leaves out those that do not answer, and sorts by group and node.
func AskWaits(ctx context.Context, net *transport.Net, nodes []*clusterpb.Node, away ...uint32) []Wait {
	var peers []transport.Peer
	for _, node := range nodes {
		if node.Meta { // Only replicas wait.
			peers = append(peers, cluster.Peer(node))
		}
	}
	var waits []Wait
	for peer, response := range callAll(ctx, net, peers, kindWaits, &pb.Absent{Nodes: away}) {
		answer := &pb.Waits{}
		if answer.UnmarshalVT(response) != nil {
			continue
		}
		for _, wait := range answer.Waits {
			waits = append(waits, Wait{
				Node: peer.Node, Group: wait.Group, For: convert(wait.Missing, fromWire), Early: wait.Early,
				LacksCommits: wait.LacksCommits && len(wait.Missing) == 0, BehindNotes: wait.LacksCommits,
			})
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Node, b.Node)) })
	return waits
}

// callAll returns the responses that come within answerTime.
func callAll(ctx context.Context, net *transport.Net, peers []transport.Peer, kind transport.Kind, request transport.Message) map[transport.Peer][]byte {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	responses := map[transport.Peer][]byte{}
	for _, peer := range peers {
		calls.Go(func() {
			// The first call to a node that has just restarted may go down its old link.
			response, err := net.Call(ctx, peer, transport.Control, kind, request)
			for try := 1; err != nil && try < callTries && pause(ctx, lookEvery/4); try++ {
				response, err = net.Call(ctx, peer, transport.Control, kind, request)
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
