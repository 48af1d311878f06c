package witness

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

// Excused reports whether a replica on probation may stop waiting for a voter. Unless that has left the group, the
// replica's own log then stands in for what it knew. So the watchers must have found nothing against this disk, and
// since that is no proof, it also takes an operator's word (rule 8).
func (w *Witness) Excused(a consensus.Absence) bool {
	m := w.Maps.Map()
	if left(m, a) {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cleared && w.givenUp(m, a.Group, a.Voter, a.Lost || m.Lost(a.Group, a.Voter))
}

// Forgoes is that of consensus.Records: for a voter that is lost, a clean stop stands in for the operator's word.
//
// The root also counts as lost a voter whose name a blank disk asks for at its very address. For a namespace
// the root's admission of that disk says as much, but the root cannot admit anyone while it waits itself.
func (w *Witness) Forgoes(a consensus.Absence) bool {
	m := w.Maps.Map()
	w.mu.Lock()
	defer w.mu.Unlock()
	lost := a.Lost || m.Lost(a.Group, a.Voter) || a.Group == cluster.RootGroup && w.vacated[a.Voter.Peer()]
	forgoes := lost && w.cleared && w.uncontested()
	w.trusted = w.trusted || forgoes
	return forgoes
}

// left reports whether the map proves that a voter has left, and the replica knows of all who took over from it.
// An image so old that all its fellows have moved on would else have nobody to ask.
func left(m *cluster.Map, a consensus.Absence) bool {
	return m.Left(a.Group, a.Voter) &&
		!slices.ContainsFunc(m.Leaders(a.Group), func(id uint64) bool { return !slices.Contains(a.Voters, consensus.ReplicaID(id)) })
}

// givenUp reports whether an operator's word covers a voter. It needs the lock.
func (w *Witness) givenUp(m *cluster.Map, group uint64, voter consensus.ReplicaID, lost bool) bool {
	peer := voter.Peer()
	return w.dismissed[peer] || m.Node(peer.Node).GetGivenUp() >= peer.Incarnation ||
		lost && (m.Seat(group, voter).GetGivenUp() || group == cluster.RootGroup && w.unseated[voter])
}

// gone reports whether an incarnation has been replaced or removed. It needs the lock.
func (w *Witness) gone(m *cluster.Map, peer transport.Peer) bool {
	return w.dismissed[peer] || m.Node(peer.Node).GetIncarnation() > peer.Incarnation
}

func (w *Witness) handleExcuse(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	word := &pb.Word{}
	if err := word.UnmarshalVT(request); err != nil || w.Maps.Map().Node(word.Peer.GetNode()) == nil {
		reply(nil, errs.New(errs.Invalid, "node %d is not known here", word.Peer.GetNode()))
		return
	}
	w.mu.Lock()
	before := len(w.dismissed) + len(w.unseated)
	if before < maxWatched && word.Replica != 0 {
		w.unseated[consensus.ReplicaID(word.Replica)] = true
	} else if before < maxWatched {
		w.dismissed[fromWire(word.Peer)] = true
	}
	news := len(w.dismissed)+len(w.unseated) > before
	w.mu.Unlock()
	if news {
		w.Log.Warn("an operator says that a voter is gone for good", "peer", fromWire(word.Peer), "only_its_replica", word.Replica != 0)
	}
	w.nudge()
	reply(nil, nil)
}

// findVacated looks for blank disks at the addresses of those whom this node, or one of its replicas, waits for.
func (w *Witness) findVacated(ctx context.Context) {
	greeter := membership.NewGreeter(w.Dial)
	for pause(ctx, 2*lookEvery) {
		m := w.Maps.Map()
		awaited := w.awaited(m)
		addresses := convert(awaited, func(peer transport.Peer) string {
			address, _ := w.Addresses.Lookup(peer.Node)
			return address
		})
		vacated := map[transport.Peer]bool{}
		for i, standing := range greeter.GreetAll(ctx, addresses, &membershippb.Greeting{}) {
			node := m.Current(awaited[i])
			if node != nil && standing != nil && standing.ClusterId == "" && standing.Name == node.Name && standing.DiskId != node.DiskId {
				vacated[awaited[i]] = true
			}
		}
		w.mu.Lock()
		w.vacated = vacated
		w.mu.Unlock()
	}
}

// awaited includes those found vacated before, whose disks may have come back since.
func (w *Witness) awaited(m *cluster.Map) []transport.Peer {
	var peers []transport.Peer
	for _, status := range w.waiting() {
		peers = append(peers, convert(status.WaitingFor, consensus.ReplicaID.Peer)...)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.cleared && len(peers) > 0 {
		peers = append(peers, w.silentWatchers(m)...)
	}
	for peer := range w.vacated {
		peers = append(peers, peer)
	}
	return distinct(peers)
}

// waiting returns how those replicas stand that wait for a voter, by group.
func (w *Witness) waiting() map[uint64]consensus.Status {
	w.mu.Lock()
	host := w.host
	w.mu.Unlock()
	if host == nil || host.Settled() {
		return nil
	}
	waiting := map[uint64]consensus.Status{}
	for _, group := range host.Groups() {
		if status, _ := host.Status(group); len(status.WaitingFor) > 0 && status.Stopped == nil {
			waiting[group] = status
		}
	}
	return waiting
}

func (w *Witness) handleWaits(_ transport.Peer, _ []byte, reply transport.Reply) {
	if reply != nil {
		reply(w.waits(), nil)
	}
}

func (w *Witness) waits() *pb.Waits {
	m := w.Maps.Map()
	w.mu.Lock()
	waits := &pb.Waits{Clean: w.stop != nil && !w.overtaken}
	w.mu.Unlock()
	for group, status := range w.waiting() {
		waits.Waits = append(waits.Waits, w.describeWait(m, group, status))
	}
	return waits
}

func (w *Witness) describeWait(m *cluster.Map, group uint64, status consensus.Status) *pb.Wait {
	w.mu.Lock()
	defer w.mu.Unlock()
	wait, missing := &pb.Wait{Group: group}, convert(status.WaitingFor, consensus.ReplicaID.Peer)
	for _, voter := range status.WaitingFor {
		lost := slices.Contains(status.Lost, voter) || m.Lost(group, voter)
		if lost {
			wait.Lost = append(wait.Lost, uint64(voter))
		}
		if w.vacated[voter.Peer()] {
			wait.Vacated = append(wait.Vacated, toWire(voter.Peer()))
		}
		// It would be excused by now, but for the watchers.
		if !w.cleared && w.givenUp(m, group, voter, lost) {
			missing = append(missing, w.silentWatchers(m)...)
		}
	}
	wait.Missing = convert(distinct(missing), toWire)
	return wait
}

func distinct(peers []transport.Peer) []transport.Peer {
	var once []transport.Peer
	for _, peer := range peers {
		if !slices.Contains(once, peer) {
			once = append(once, peer)
		}
	}
	return once
}
