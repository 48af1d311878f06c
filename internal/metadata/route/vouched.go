package route

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// What a snapshot or a numbered version holds never changes, so its files are found in one round trip, with no leader's round and no
// notary. A majority of the voters answer from their own rows, and each vouches that its log has no removal which those lack
// (consensus.Host.Vouch). One of any majority has every committed entry, so a removed snapshot is never found.
//
// But replicas that lag would agree that a new version is absent, and a reader may take a missing chunk for zeros. So only answers
// that have the version count, and everything else is left to the leader. model/vouch.pml checks this.

const (
	// vouchTimeout is how long the first voter has. The others have lateVoucher more, and twice what that one took.
	vouchTimeout, lateVoucher = 200 * time.Millisecond, 15 * time.Millisecond
	// Once the leader has answered, a follower has stalledVoucher more, and what the leader took, before another is asked as well.
	stalledVoucher = 2 * time.Millisecond
	// A node that was late, or would not vouch, is not asked again for this long. Its share of reads would else all wait for it.
	voucherRest = time.Second
)

// QueryVouched finds files at a ref that names a snapshot or a numbered version. It returns nil unless a majority has found the same,
// which proves nothing: the leader must then be asked. It also says if that is because the ref names a branch.
func (c *Client) QueryVouched(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (found *pb.Answer, branch bool) {
	vouchers := c.chooseVouchers(ns.Id)
	if len(vouchers) == 0 {
		return nil, false
	}
	request := &metapb.Request{Group: ns.Id, Body: EncodeBorrowing(query), ThisReplica: true, Vouch: true}
	defer recycle.Put(request.Body)
	needed, began, answers := len(vouchers), time.Now(), make(chan voucherAnswer, len(vouchers)+1)
	for place, voter := range vouchers {
		c.askToVouch(voter, place, request, answers)
	}
	late := time.NewTimer(vouchTimeout)
	defer late.Stop()
	var stalled <-chan time.Time
	given := make([]*pb.Answer, needed, needed+1)
	for heard := 0; heard < needed; {
		select {
		case a := <-answers:
			given[a.place] = a.answer
			if len(a.answer.GetVouchedAmong()) == 0 && !a.answer.GetWithdrawn() {
				c.restVoucher(vouchers[a.place])
			}
			if !hasVersion(a.answer, query) {
				return nil, a.answer.GetBranch()
			}
			if heard == 0 {
				late.Reset(lateVoucher + 2*time.Since(began))
			}
			if a.place == 0 {
				stalled = time.After(stalledVoucher + time.Since(began))
			}
			heard++
		case <-stalled:
			if spare := c.spareVoter(ns.Id, vouchers); spare != 0 {
				c.askToVouch(spare, len(vouchers), request, answers)
				vouchers, given = append(vouchers, spare), append(given, nil)
			}
		case <-late.C:
			c.restSilent(vouchers[:needed], given)
			return nil, false
		case <-ctx.Done():
			return nil, false
		}
	}
	c.restSilent(vouchers[:needed], given)
	if silent := slices.Index(given, nil); silent >= 0 {
		vouchers, given = slices.Delete(vouchers, silent, silent+1), slices.Delete(given, silent, silent+1)
	}
	if !vouchAlike(vouchers, given) {
		return nil, false
	}
	return given[0], false
}

func (c *Client) restSilent(vouchers []consensus.ReplicaID, given []*pb.Answer) {
	for i, voter := range vouchers {
		if given[i] == nil {
			c.restVoucher(voter)
		}
	}
}

// chooseVouchers returns just a majority, or nil. The leader is the first: it knows best where blocks lie, and which versions have expired.
func (c *Client) chooseVouchers(group uint64) []consensus.ReplicaID {
	leader, voters := c.Leader(group), c.maps.Map().Leaders(group)
	if !slices.Contains(voters, uint64(leader)) || !c.mayVouch(leader) {
		return nil
	}
	chosen := append(make([]consensus.ReplicaID, 0, len(voters)), leader)
	for !quorum.IsMajority(len(chosen), len(voters)) {
		spare := c.spareVoter(group, chosen)
		if spare == 0 {
			return nil
		}
		chosen = append(chosen, spare)
	}
	return chosen
}

// spareVoter returns one that has not been asked, or 0. A gateway keeps to one follower, so that its questions share their messages.
// Gateways differ in which.
func (c *Client) spareVoter(group uint64, asked []consensus.ReplicaID) consensus.ReplicaID {
	voters := c.maps.Map().Leaders(group)
	for i := range voters {
		voter := consensus.ReplicaID(voters[(i+int(c.net.Self().Node))%len(voters)])
		if !slices.Contains(asked, voter) && c.mayVouch(voter) {
			return voter
		}
	}
	return 0
}

func (c *Client) mayVouch(voter consensus.ReplicaID) bool {
	node := voter.Peer().Node
	until, rested := c.restingVouchers.Load(node)
	return !c.net.Suspect(node) && (!rested || time.Now().After(until.(time.Time)))
}

func (c *Client) restVoucher(voter consensus.ReplicaID) {
	c.restingVouchers.Store(voter.Peer().Node, time.Now().Add(voucherRest))
}

// voucherAnswer is that of the voucher at a place in their list, and nil if it has given none.
type voucherAnswer struct {
	place  int
	answer *pb.Answer
}

func (c *Client) askToVouch(voter consensus.ReplicaID, place int, request *metapb.Request, answers chan<- voucherAnswer) {
	c.net.Go(voter.Peer(), transport.Calls, KindQuery, request, AttemptTimeout, func(data []byte, err error) {
		answers <- voucherAnswer{place, ownAnswerIn(data, err)}
	})
}

// ownAnswerIn reads the reply to a query of one replica's own rows. It is nil if there is no answer in it.
func ownAnswerIn(data []byte, err error) *pb.Answer {
	if err != nil {
		return nil
	}
	defer recycle.Put(data)
	reply, answer := &metapb.Reply{}, &pb.Answer{}
	if reply.UnmarshalVTUnsafe(data) != nil || reply.Elsewhere || answer.UnmarshalVT(reply.Body) != nil {
		return nil
	}
	return answer
}

// hasVersion reports whether a replica has the version, and says of each file either where it is or that the version lacks it.
func hasVersion(answer *pb.Answer, query *pb.Query) bool {
	if answer == nil || answer.Error != nil || answer.Branch || answer.Disputed || !FitsQuery(answer, query) {
		return false
	}
	return !slices.ContainsFunc(answer.Many, func(file *pb.Located) bool { return file.Error != nil && file.Error.Code != errs.NotFound })
}

// vouchAlike reports whether the vouchers are a majority of the voters that they all name, and have found the same.
func vouchAlike(vouchers []consensus.ReplicaID, answers []*pb.Answer) bool {
	voters := answers[0].VouchedAmong
	slices.Sort(voters)
	for i, answer := range answers {
		slices.Sort(answer.VouchedAmong)
		if !slices.Equal(answer.VouchedAmong, voters) || !slices.Contains(voters, uint64(vouchers[i])) {
			return false
		}
		if i > 0 && sumOfFixed(answer) != sumOfFixed(answers[0]) {
			return false
		}
	}
	return quorum.IsMajority(len(vouchers), len(voters))
}

// Glimpse returns what the rows of a namespace's last known leader say, in one round trip, or nil. Nothing has confirmed that, so it
// is only a guess at what Query will answer: the stores may be read on it meanwhile, and nothing may be concluded.
func (c *Client) Glimpse(ns *clusterpb.Namespace, query *pb.Query) *pb.Answer {
	leader := c.Leader(ns.Id)
	if leader == 0 || c.net.Suspect(leader.Peer().Node) {
		return nil
	}
	request, answers := &metapb.Request{Group: ns.Id, Body: Encode(query), ThisReplica: true}, make(chan *pb.Answer, 1)
	c.net.Go(leader.Peer(), transport.Calls, KindQuery, request, AttemptTimeout, func(data []byte, err error) { answers <- ownAnswerIn(data, err) })
	return ifFitting(<-answers, query)
}
