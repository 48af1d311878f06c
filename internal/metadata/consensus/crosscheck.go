package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A replica's rows can go wrong under a good checksum, by a fault of memory or of the code. So ProposeChecked gives a result
// only once another voter has come to the same from its own rows. Each follower sends its leader the sums of the entries that
// it has applied, be it ahead (ahead.go), unasked, with the turn's other messages. They are asked for only if they are late.
const (
	// CheckWait outlasts a slow sync and a slow entry, and ends before the caller's search does.
	CheckWait = 6500 * time.Millisecond
	// UnaidedWait is what the voters have all the same, when none seems to be in a state to answer.
	UnaidedWait = 250 * time.Millisecond
	// keptSums is for how long a replica can be asked again.
	keptSums = 10 * time.Second
	// askTicks lie between two requests for sums that are late.
	askTicks = 2
)

// Checked is what a Machine's Apply returns for a command whose result the replicas are to compare. The proposer gets only Result.
type Checked struct {
	Result any
	// Sum is of a canonical encoding of the result. A difference in StateSum has the rows compared, and holds no result back.
	Sum, StateSum uint64
}

type entrySum struct{ index, sum, stateSum uint64 }

type ownSum struct {
	entrySum
	tick uint64
}

// opinion is another voter's word on an entry. origin and inDoubt are as in its Status.
type opinion struct {
	entrySum
	voter, origin ReplicaID
	inDoubt       bool
	// ahead says that it is about this leader's entry, which another may yet replace.
	ahead bool
}

// crossCheck belongs to the loop.
type crossCheck struct {
	own   []ownSum    // oldest first
	early []opinion   // on entries that this replica has yet to apply
	held  []*proposal // applied and not yet confirmed, in order
	// The leader of toldTerm has been sent the sums up to toldIndex, before those entries were committed.
	toldTerm, toldIndex uint64
}

// forgetAhead is for a leader that has stepped down.
func (c *crossCheck) forgetAhead() {
	c.early = slices.DeleteFunc(c.early, func(o opinion) bool { return o.ahead })
}

// verdicts are what a held proposal has heard.
type verdicts struct {
	heldAt   uint64      // the tick
	passed   []ReplicaID // those that have not confirmed it, and will not
	differed bool
	unaided  bool // the leader was, when it applied the entry
}

// ProposeChecked is Propose for a result that must not rest on one replica's rows. If no other voter confirms it, the error is
// errs.Unknown, since the entry is applied. That may take CheckWait longer.
func (h *Host) ProposeChecked(group uint64, command []byte, done func(result any, err error)) {
	h.propose(group, &proposal{data: command, done: done, checked: true})
}

// ProposeBatch is ProposeChecked for what a gateway has gathered in a beat of its own.
func (h *Host) ProposeBatch(group uint64, command []byte, gateway uint32, done func(result any, err error)) {
	h.propose(group, &proposal{data: command, done: done, checked: true, sender: senderOf(gateway)})
}

// Differs has a group's rows compared, which stops the replica that is wrong.
func (h *Host) Differs(group, index uint64) {
	if status, _ := h.Status(group); !status.InDoubt {
		h.config.Log.Warn("another replica gives another answer", "group", group, "entry", index)
	}
	h.CompareSoon(group)
}

// noteSums takes those of a batch that has been applied, and sends them to the leader.
func (r *replica) noteSums(o *outcome) {
	c, now := &r.checks, r.host.loop.ticks
	before := len(c.own)
	for i, result := range o.results {
		if checked, ok := result.(Checked); ok {
			c.own = append(c.own, ownSum{entrySum{o.entries[i].GetIndex(), checked.Sum, checked.StateSum}, now})
			o.results[i] = checked.Result
		}
	}
	untold := c.own[before:]
	for len(untold) > 0 && c.toldTerm == r.term && untold[0].index <= c.toldIndex {
		untold = untold[1:]
	}
	if len(untold) > 0 && r.leader != 0 && r.leader != r.id {
		r.sendSums(r.leader, untold[0].index, o.rows.Index, untold, 0)
	}
}

func (r *replica) sendSums(to ReplicaID, first, last uint64, own []ownSum, aheadInTerm uint64) {
	sums := consensuspb.SumsFromVTPool()
	sums.AheadInTerm = aheadInTerm
	sums.First, sums.Last, sums.Origin, sums.InDoubt = first, last, r.origin(), r.digests.disputed.Load()
	for _, s := range own {
		sums.Triples = append(sums.Triples, s.index, s.sum, s.stateSum)
	}
	r.post(to, sums)
}

func (r *replica) post(to ReplicaID, sums *consensuspb.Sums) {
	if !r.overtaken() {
		m := r.newMessage(to)
		m.Sums = sums
		r.host.loop.enqueue(m, nil)
	}
}

// from returns the place of the first own sum at or after an entry.
func (c *crossCheck) from(index uint64) (at int, found bool) {
	if n := len(c.own) - 1; n >= 0 && c.own[n].index == index {
		return n, true
	}
	return slices.BinarySearchFunc(c.own, index, func(s ownSum, index uint64) int { return cmp.Compare(s.index, index) })
}

func (r *replica) hearSums(from ReplicaID, sums *consensuspb.Sums) {
	c := &r.checks
	if sums.Asks {
		if last := min(sums.Last, r.seen.Index); sums.First <= last {
			begin, _ := c.from(sums.First)
			end, _ := c.from(last + 1)
			r.sendSums(from, sums.First, last, c.own[begin:end], 0)
		}
		return
	}
	ahead := sums.AheadInTerm != 0
	if ahead && (!r.leads() || r.term != sums.AheadInTerm) {
		return
	}
	for triple := sums.Triples; len(triple) >= 3; triple = triple[3:] {
		o := opinion{entrySum{triple[0], triple[1], triple[2]}, from, ReplicaID(sums.Origin), sums.InDoubt, ahead}
		if o.index <= r.seen.Index {
			r.weigh(o)
		} else if o.index <= r.last && len(c.early) < maxUnapplied {
			c.early = append(c.early, o)
		}
	}
	// A voter that has restarted, or has taken a snapshot, has no sums of what it had applied before.
	for _, p := range c.held {
		if sums.First <= p.index && p.index <= sums.Last && !slices.Contains(p.passed, from) {
			p.passed = append(p.passed, from)
		}
	}
}

// weighEarly follows a batch, once its proposals are held.
func (r *replica) weighEarly() {
	r.checks.early = slices.DeleteFunc(r.checks.early, func(o opinion) bool {
		due := o.index <= r.seen.Index
		if due {
			r.weigh(o)
		}
		return due
	})
}

// weigh compares an opinion with this replica's own, also if another has confirmed the result already.
func (r *replica) weigh(o opinion) {
	c := &r.checks
	at, found := c.from(o.index)
	// While rows are in doubt, a replica and its copy would share their mistakes.
	dependent := o.origin == ReplicaID(r.origin()) && (o.inDoubt || r.digests.disputed.Load())
	if !found || dependent || !slices.Contains(r.seen.Voters, uint64(o.voter)) {
		return
	}
	own := c.own[at]
	if own.entrySum != o.entrySum {
		r.host.Differs(r.group, o.index)
	}
	at, found = slices.BinarySearchFunc(c.held, o.index, func(p *proposal, index uint64) int { return cmp.Compare(p.index, index) })
	switch {
	case !found:
	case own.sum == o.sum:
		r.host.loop.answers = append(r.host.loop.answers, c.held[at])
		c.held = slices.Delete(c.held, at, at+1)
	default:
		c.held[at].differed = true
	}
}

// answerOrHold takes a proposal whose entry has been applied.
func (r *replica) answerOrHold(p *proposal) {
	l := &r.host.loop
	if !p.checked || r.allOthers(func(ReplicaID) bool { return false }) {
		l.answers = append(l.answers, p)
		return
	}
	p.verdicts = verdicts{heldAt: l.ticks, unaided: r.unaided}
	p.deadline = l.now.Add(CheckWait)
	r.checks.held = append(r.checks.held, p)
}

func (r *replica) allOthers(test func(ReplicaID) bool) bool {
	return !slices.ContainsFunc(r.seen.Voters, func(id uint64) bool { return ReplicaID(id) != r.id && !test(ReplicaID(id)) })
}

// tickChecks ends the waits that nobody will end, and asks for the sums that are late. They may have been lost, or sent to a new leader.
func (r *replica) tickChecks(now time.Time) {
	c, l := &r.checks, &r.host.loop
	for kept := uint64(keptSums / r.host.config.Tick); len(c.own) > 0 && l.ticks-c.own[0].tick > kept; {
		c.own = c.own[1:]
	}
	c.held = slices.DeleteFunc(c.held, func(p *proposal) bool { return r.endUnconfirmed(p, now) })
	if len(c.held) == 0 || l.ticks-c.held[0].heldAt < askTicks || l.ticks%askTicks != 0 {
		return
	}
	for _, id := range r.seen.Voters {
		if ReplicaID(id) != r.id {
			r.post(ReplicaID(id), &consensuspb.Sums{Asks: true, First: c.held[0].index, Last: c.held[len(c.held)-1].index})
		}
	}
}

// endUnconfirmed reports whether it has answered the proposal. A voter that is full, or far behind, makes a majority and has no opinion,
// maybe for hours. The loss of the other must not lock the files away, so the leader is then believed, as the last replica of an outage is.
func (r *replica) endUnconfirmed(p *proposal, now time.Time) bool {
	l, left := &r.host.loop, p.deadline.Sub(now)
	hopeless := left < 0 || r.allOthers(func(id ReplicaID) bool { return slices.Contains(p.passed, id) || l.peer(id.Peer()).suspect })
	alone := r.unaided && !p.differed && !r.digests.disputed.Load()
	switch {
	case alone && (hopeless || p.unaided && CheckWait-left >= UnaidedWait):
		l.answers = append(l.answers, p)
	case hopeless:
		p.finish(nil, errs.New(errs.Unknown, "the command was applied, but no other replica has confirmed its result"))
	default:
		return false
	}
	return true
}
