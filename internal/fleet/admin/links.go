package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// Nothing uses the link between two followers until their leader stops. So before a stop, the voters that stay call each other.

const maxReached = 4096

func serveReach(net *transport.Net) {
	net.Handle(kindReach, func(_ transport.Peer, request []byte, reply transport.Reply) {
		switch asked := new(fleetpb.Reach); {
		case reply == nil:
		case asked.UnmarshalVT(request) != nil || len(asked.Disks) > maxReached:
			reply(nil, errs.New(errs.Invalid, "malformed list of nodes"))
		default:
			go func() { reply(&fleetpb.Reach{Disks: unreached(net, asked.Disks)}, nil) }()
		}
	})
}

func unreached(net *transport.Net, disks []uint32) (silent []uint32) {
	results := make(chan uint32, len(disks))
	for _, disk := range disks {
		net.Go(cluster.DiskOf(disk), transport.Control, kindReplicas, transport.Raw(nil), answerTimeout, func(_ []byte, err error) {
			if err == nil {
				disk = 0
			}
			results <- disk
		})
	}
	for range disks {
		disk := <-results
		silent = appendIf(disk != 0, silent, disk)
	}
	return silent
}

// links has the pairs of disks of which the first cannot call the second.
type links map[[2]uint32]bool

// splitGroups names the groups that lose a voter to a stop, and in which no other would reach a majority.
func (f *Fleet) splitGroups(ctx context.Context, m *cluster.Map, t turnout, stopping map[uint32]bool) (names []string) {
	staying, fellows := map[uint64][]uint32{}, map[uint32][]uint32{}
	for _, g := range groups(m) {
		voters := t.leader(g.id).GetVoters()
		if !slices.ContainsFunc(voters, func(voter uint64) bool { return stopping[peerOf(voter).Node] }) {
			continue
		}
		for _, voter := range voters {
			peer := peerOf(voter)
			staying[g.id] = appendIf(t.answered[peer.Node] && !stopping[peer.Node], staying[g.id], cluster.DiskNumber(peer))
		}
		for _, disk := range staying[g.id] {
			fellows[disk] = append(fellows[disk], staying[g.id]...)
		}
	}
	broken := f.brokenLinks(ctx, m, fellows)
	for _, g := range groups(m) {
		disks, voters := staying[g.id], len(t.leader(g.id).GetVoters())
		couldLead := func(one uint32) bool {
			linked := countFunc(disks, func(other uint32) bool { return !broken[[2]uint32{one, other}] && !broken[[2]uint32{other, one}] })
			return quorum.IsMajority(linked, voters)
		}
		names = appendIf(quorum.IsMajority(len(disks), voters) && !slices.ContainsFunc(disks, couldLead), names, g.name)
	}
	return names
}

// brokenLinks takes a node that does not say to reach nobody, unless it may be of a build that cannot.
func (f *Fleet) brokenLinks(ctx context.Context, m *cluster.Map, fellows map[uint32][]uint32) links {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout+time.Second)
	defer cancel()
	broken := links{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for disk, others := range fellows {
		calls.Go(func() {
			asked, silent := &fleetpb.Reach{Disks: slices.Compact(slices.Sorted(slices.Values(others)))}, &fleetpb.Reach{}
			response, err := f.net.Call(ctx, cluster.DiskOf(disk), transport.Calls, kindReach, asked)
			if err != nil || silent.UnmarshalVT(response) != nil {
				silent = asked
			}
			mu.Lock()
			defer mu.Unlock()
			for _, other := range silent.Disks {
				broken[[2]uint32{disk, other}] = true
			}
		})
	}
	calls.Wait()
	return broken
}
