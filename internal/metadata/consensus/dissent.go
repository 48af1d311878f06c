package consensus

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// tellVerdict leaves it with the other voters, which is far quicker than a sync. A restart must hear from them before it serves.
func (r *replica) tellVerdict(mine digest) {
	for _, voter := range mine.voters {
		if voter != uint64(r.id) {
			verdict := &consensuspb.DigestQuery{Format: wireFormat, Group: r.group, Replica: voter, Outvoted: uint64(r.id)}
			r.host.config.Net.Send(ReplicaID(voter).Peer(), transport.Calls, kindDigest, verdict)
		}
	}
}

func (h *Host) hearVerdict(from transport.Peer, message []byte) {
	verdict := &consensuspb.DigestQuery{}
	if verdict.UnmarshalVT(message) != nil || verdict.Format != wireFormat {
		return
	}
	if r := h.replica(verdict.Group); r != nil {
		r.digests.outvoted.Store(from, ReplicaID(verdict.Outvoted))
	}
}

func (r *replica) knowsOutvoted(other ReplicaID) bool {
	id, _ := r.digests.outvoted.Load(other.Peer())
	return id == other
}

// obeyVerdict must not be called on the loop.
func (r *replica) obeyVerdict(why string) {
	defer r.host.lock(r.group)()
	r.host.condemn(r, why)
}

// followDissent is for a replica whose digest a majority shares. A voter that differs stops itself, but a crash may come before
// anyone knows of that. So those that were heard are asked until each agrees or has left, and the next checkpoint ends it too.
// One that has forgotten its digest has restarted, and is compared again at once.
func (r *replica) followDissent(ctx context.Context, mine digest, doubted map[uint64]bool) {
	h := r.host
	r.digests.awaited.CompareAndSwap(mine.index, 0)
	for pause, p := h.config.Tick, newPoll(); len(doubted) > 0 && sleep(ctx, pause); pause = min(2*pause, digestWait) {
		status, _ := h.Status(r.group)
		if r.stopped() != nil {
			return
		}
		maps.DeleteFunc(p.sums, func(voter uint64, _ []byte) bool { return doubted[voter] })
		r.ask(ctx, mine, p)
		maps.DeleteFunc(doubted, func(voter uint64, _ bool) bool {
			return bytes.Equal(p.sums[voter], mine.sum) || !slices.Contains(status.Voters, ReplicaID(voter))
		})
		if status.Leader == r.id && slices.ContainsFunc(p.lacking, func(voter uint64) bool { return doubted[voter] }) {
			h.CompareSoon(r.group)
		}
	}
}

// doubted returns the voters that were heard, and have not given this digest.
func (p *poll) doubted(sum []byte) map[uint64]bool {
	voters := maps.Clone(p.heard)
	maps.DeleteFunc(voters, func(voter uint64, _ bool) bool { return bytes.Equal(p.sums[voter], sum) })
	return voters
}
