package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	kindReplicas = transport.KindFleet + iota // empty, answered by Replicas
	kindReport                                // Branch, answered by Reports
	kindReach                                 // Reach, answered by a Reach

	answerTimeout = 2 * time.Second
	// syncTimeout is the longest sync under which commits go on.
	syncTimeout   = 5 * time.Second
	handOverPause = 5 * time.Millisecond
	// A transfer that has not worked after this many pauses is tried with the next voter.
	pausesPerHeir = 40
)

// Serve has a node say what its replicas are fit for, and give its report, to which is added what is wrong with them.
// The server is nil without the meta role. storeInDoubt says whether its store may lack shards that nobody has been told of,
// and storeDead whether it has failed.
func Serve(net *transport.Net, server *host.Server, storeInDoubt, storeDead func() bool, report func() *fleetpb.Report) {
	var groups *consensus.Host
	if server != nil {
		groups = server.Host()
	}
	low := func() bool { return server != nil && server.LowOnRoom(net.Self().Node) }
	net.Handle(kindReplicas, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		if reply != nil {
			replicas := replicasOf(groups)
			replicas.StoreInDoubt, replicas.StoreDead, replicas.MetaLow = storeInDoubt(), storeDead(), low()
			reply(replicas, nil)
		}
	})
	serveReach(net)
	serveReports(net, func() *fleetpb.Report {
		said := withSoundness(report(), groups)
		said.MetaLow, said.StoreDead = low(), storeDead()
		return said
	})
}

func replicasOf(groups *consensus.Host) *fleetpb.Replicas {
	replicas := &fleetpb.Replicas{}
	if groups == nil {
		return replicas
	}
	replicas.MetaFull, replicas.MetaStopped = groups.DiskFull(), groups.Soundness().Failure != nil
	for _, group := range groups.Groups() {
		status, held := groups.Status(group)
		if !held || status.Stopped != nil || status.Recovering {
			continue
		}
		replica := &fleetpb.Replica{Group: group, Id: uint64(status.Self), Term: status.Term}
		if status.Leader == status.Self {
			replica.Voters, replica.CaughtUp = numbers(status.Voters), numbers(status.InStep)
			replica.Notaries = numbers(status.Notaries)
		}
		replicas.Replicas = append(replicas.Replicas, replica)
	}
	return replicas
}

func numbers(replicas []consensus.ReplicaID) []uint64 {
	all := make([]uint64, len(replicas))
	for i, replica := range replicas {
		all[i] = uint64(replica)
	}
	return all
}

// turnout is what the members say of themselves just now. The map's marks come seconds later.
type turnout struct {
	answered map[uint32]bool
	inDoubt  map[uint32]bool               // of stores
	replicas map[uint64][]*fleetpb.Replica // by group
	// Replicas on full disks take no commit, and those on low ones none that adds files. Those on failed ones have stopped.
	full, low, stopped map[uint32]bool
	failed             failedStores
}

func (f *Fleet) callOut(m *cluster.Map) turnout { return f.callOutWithin(m, answerTimeout) }

// callOutWithin gives the nodes that are marked down a time of their own.
func (f *Fleet) callOutWithin(m *cluster.Map, markedDown time.Duration) turnout {
	t := turnout{answered: map[uint32]bool{}, inDoubt: map[uint32]bool{}, replicas: map[uint64][]*fleetpb.Replica{}}
	t.full, t.low, t.stopped, t.failed = map[uint32]bool{}, map[uint32]bool{}, map[uint32]bool{}, failedStores{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range m.Members() {
		calls.Add(1)
		timeout := answerTimeout
		if node.Down {
			timeout = markedDown
		}
		f.net.Go(cluster.Peer(node), transport.Calls, kindReplicas, transport.Raw(nil), timeout, func(response []byte, err error) {
			defer calls.Done()
			answer := &fleetpb.Replicas{}
			if err != nil || answer.UnmarshalVT(response) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			t.answered[node.Id], t.inDoubt[node.Id] = true, answer.StoreInDoubt
			t.full[node.Id], t.low[node.Id], t.stopped[node.Id] = answer.MetaFull, answer.MetaLow, answer.MetaStopped
			t.failed[cluster.Peer(node)] = answer.StoreDead
			for _, replica := range answer.Replicas {
				t.replicas[replica.Group] = append(t.replicas[replica.Group], replica)
			}
		})
	}
	calls.Wait()
	return t
}

func (t turnout) leader(group uint64) (leader *fleetpb.Replica) {
	for _, replica := range t.replicas[group] {
		if len(replica.Voters) > 0 && replica.Term >= leader.GetTerm() {
			leader = replica
		}
	}
	return leader
}

// keepsMajority reports whether a group has a leader now, and enough voters that keep pace and may vote
// on the nodes that stay.
func (t turnout) keepsMajority(group uint64, leaves func(node uint32) bool) bool {
	leader := t.leader(group)
	losses, _ := voterMargin(leader.GetVoters(), leader.GetCaughtUp(), func(voter uint64) bool {
		answered := slices.ContainsFunc(t.replicas[group], func(replica *fleetpb.Replica) bool { return replica.Id == voter })
		return answered && !leaves(peerOf(voter).Node)
	})
	return losses >= 0
}

// jammedNotaries returns those that answer, but cannot save a note.
func (f *Fleet) jammedNotaries(ctx context.Context, t turnout) map[transport.Peer]error {
	var notaries []transport.Peer
	for group := range t.replicas {
		for _, notary := range t.leader(group).GetNotaries() {
			notaries = appendIf(t.answered[peerOf(notary).Node], notaries, peerOf(notary))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	return notary.Try(ctx, f.net, notaries)
}

// keepsNotaries reports whether a group would have enough voters and notaries to hold what it decides.
func (t turnout) keepsNotaries(group uint64, leaves func(node uint32) bool, jammed map[transport.Peer]error) bool {
	leader := t.leader(group)
	lacks := func(voter uint64) bool {
		return leaves(peerOf(voter).Node) || !slices.Contains(leader.GetCaughtUp(), voter)
	}
	stays := func(notary transport.Peer) bool { return !leaves(notary.Node) && jammed[notary] == nil }
	set := quorum.NotariesFromWire(leader.GetNotaries())
	if !set.Strict() {
		return !slices.ContainsFunc(leader.GetVoters(), lacks) || set.CanNote(stays)
	}
	return set.CanNote(func(peer transport.Peer) bool {
		return stays(peer) || slices.ContainsFunc(leader.GetVoters(), func(voter uint64) bool { return peerOf(voter) == peer && !lacks(voter) })
	})
}

// crampedBy reports whether a stop would cost a group its room. One that takes none of its running voters changes nothing.
func (t turnout) crampedBy(group uint64, stopping map[uint32]bool) bool {
	stops := func(voter uint64) bool { return stopping[peerOf(voter).Node] && t.answered[peerOf(voter).Node] }
	return slices.ContainsFunc(t.leader(group).GetVoters(), stops) &&
		!t.keepsRoom(group, func(node uint32) bool { return stopping[node] || !t.answered[node] })
}

// keepsRoom reports whether a group would still take what it takes now. It does not hold it against a stop that the group is full already.
func (t turnout) keepsRoom(group uint64, leaves func(node uint32) bool) bool {
	voters := t.leader(group).GetVoters()
	keeps := func(unfit func(node uint32) bool) bool {
		// A voter that lags, or is slow to answer, still has its room.
		fullAlready := quorum.Blocks(countFunc(voters, func(voter uint64) bool { return unfit(peerOf(voter).Node) }), len(voters))
		return fullAlready || t.keepsMajority(group, func(node uint32) bool { return unfit(node) || leaves(node) })
	}
	return keeps(func(node uint32) bool { return t.full[node] }) &&
		(group == cluster.RootGroup || keeps(func(node uint32) bool { return t.full[node] || t.low[node] }))
}

// HandOver gives the groups that a node leads to other voters, so that its stop costs them no election.
// It returns once it leads none that has an heir, or ctx has ended.
func HandOver(ctx context.Context, server *host.Server) {
	groups := server.Host()
	groups.Retire()
	ticker := time.NewTicker(handOverPause)
	defer ticker.Stop()
	for pauses := 0; ; pauses++ {
		leads := false
		for _, group := range groups.Groups() {
			status, _ := groups.Status(group)
			heirs := slices.DeleteFunc(slices.Clone(status.CaughtUp), func(id consensus.ReplicaID) bool {
				return id == status.Self || !slices.Contains(status.Voters, id)
			})
			if roomy := filter(heirs, func(id consensus.ReplicaID) bool { return !server.LowOnRoom(id.Peer().Node) }); len(roomy) > 0 {
				heirs = roomy
			}
			leads = leads || len(heirs) > 0
			if len(heirs) > 0 && pauses%pausesPerHeir == 0 {
				groups.Transfer(group, heirs[(group+uint64(pauses/pausesPerHeir))%uint64(len(heirs))])
			}
		}
		if !leads {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
