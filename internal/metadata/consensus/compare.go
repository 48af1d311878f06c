package consensus

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	kindDigest = transport.KindConsensus + 8
	// disputedKey names a row of the replica's own. It goes when a snapshot replaces the rows that were in doubt.
	disputedKey = "\x00disputed"
	// copiedKey names another, which a snapshot brings.
	copiedKey = "\x00copied"

	digestWait = time.Second
	// A replica asks again, after longer and longer pauses, for CompareEvery or for leastCompareWait.
	maxComparePause  = 5 * time.Second
	leastCompareWait = time.Minute
	// roundsPerPeriod is how finely checkpoints are spread over CompareEvery.
	roundsPerPeriod = 64
)

// poll is what the voters said of one checkpoint.
type poll struct {
	sums            map[uint64][]byte // by voter
	origins         map[uint64]uint64 // likewise
	heard           map[uint64]bool   // voters that have had a digest, or were making one
	pending, silent int
	lacking         []uint64 // will never have a digest
	hashing         int
	disputed        bool // some voter with the asker's digest is in dispute
}

func newPoll() *poll {
	return &poll{sums: map[uint64][]byte{}, origins: map[uint64]uint64{}, heard: map[uint64]bool{}}
}

// ask calls the voters that have not given a digest yet.
func (r *replica) ask(ctx context.Context, mine digest, p *poll) {
	ctx, cancel := context.WithTimeout(ctx, digestWait)
	defer cancel()
	answers := make([]*consensuspb.Digest, len(mine.voters))
	var calls sync.WaitGroup
	for i, voter := range mine.voters {
		if voter == uint64(r.id) {
			p.sums[voter], p.origins[voter] = mine.sum, r.origin()
		}
		if p.sums[voter] != nil {
			continue
		}
		calls.Go(func() {
			query := &consensuspb.DigestQuery{Format: wireFormat, Group: r.group, Replica: voter, Index: mine.index}
			response, err := r.host.config.Net.Call(ctx, ReplicaID(voter).Peer(), transport.Calls, kindDigest, query)
			if answer := (&consensuspb.Digest{}); err == nil && answer.UnmarshalVT(response) == nil {
				answers[i] = answer
			}
		})
	}
	calls.Wait()
	p.pending, p.silent, p.lacking, p.hashing = 0, 0, nil, 0
	for i, voter := range mine.voters {
		if answers[i].GetHashing() {
			p.hashing++
		}
		switch answer := answers[i]; {
		case p.sums[voter] != nil:
		case answer == nil:
			p.silent++
		case answer.Pending:
			p.pending, p.heard[voter] = p.pending+1, true
		case len(answer.Sum) == 0:
			p.lacking = append(p.lacking, voter)
		default:
			p.sums[voter], p.origins[voter], p.heard[voter] = answer.Sum, cmp.Or(answer.Origin, voter), true
			p.disputed = p.disputed || answer.Disputed && bytes.Equal(answer.Sum, mine.sum)
		}
	}
}

func (p *poll) count(sum []byte) (agreeing int) {
	for _, other := range p.sums {
		if bytes.Equal(sum, other) {
			agreeing++
		}
	}
	return agreeing
}

// majority returns the digest that more than half of the voters have, or nil.
func (p *poll) majority(voters int) []byte {
	for _, sum := range p.sums {
		if quorum.IsMajority(p.count(sum), voters) {
			return sum
		}
	}
	return nil
}

// proves reports whether all the voters have a digest, or a majority in which a replica and its copies count as one.
// Else rows that had gone wrong before a snapshot was taken of them would outvote the right ones.
func (p *poll) proves(sum []byte, voters int) bool {
	origins := map[uint64]bool{}
	for voter, other := range p.sums {
		if bytes.Equal(sum, other) {
			origins[p.origins[voter]] = true
		}
	}
	return quorum.IsMajority(len(origins), voters) || p.count(sum) == voters
}

func (h *Host) answerDigest(from transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		h.hearVerdict(from, request)
		return
	}
	query := &consensuspb.DigestQuery{}
	if query.UnmarshalVT(request) != nil || query.Format != wireFormat {
		reply(nil, errs.New(errs.Invalid, "the query for a digest is not understood"))
	} else if r := h.replica(query.Group); r != nil && uint64(r.id) == query.Replica {
		reply(r.digestAt(query.Index), nil)
	} else {
		reply(&consensuspb.Digest{}, nil)
	}
}

// compare asks until a majority agrees, be it with this replica or against it, or no more can be learned.
func (r *replica) compare(ctx context.Context, mine digest) {
	h, p, differs := r.host, newPoll(), false
	ctx, cancel := context.WithTimeout(ctx, max(h.config.CompareEvery, leastCompareWait))
	defer cancel()
	for pause := h.config.Tick; r.stopped() == nil; pause = min(2*pause, maxComparePause) {
		r.ask(ctx, mine, p)
		if p.pending == 0 {
			r.digests.awaited.CompareAndSwap(mine.index, 0)
		}
		if !differs && p.count(mine.sum) < len(p.sums) {
			differs = true
			h.integrity.mismatches.Add(1)
			h.config.Log.Error("the replicas of a group differ", "group", fmt.Sprintf("%x", r.group), "replica", r.id,
				"entry", mine.index, "digests", p.String())
		}
		right := p.majority(len(mine.voters))
		agreed, proven := bytes.Equal(right, mine.sum), right != nil && p.proves(right, len(mine.voters))
		// A replica and its copy end no doubt between them, since the one that differed may only be away. If either has heard it, both have.
		doubted := differs || p.disputed || r.digests.disputed.Load()
		switch {
		case agreed && (proven || !doubted && p.pending == 0):
			if proven {
				r.confirm()
				r.setDisputed(mine.index, false)
			}
			h.integrity.agreements.Add(1)
			r.digests.noteCompared(mine.index)
			r.awaitSlower(ctx, mine, p)
			if proven {
				r.followDissent(ctx, mine, p.doubted(mine.sum))
			}
			return
		case proven:
			r.tellVerdict(mine)
			r.obeyVerdict(fmt.Sprintf("its rows at entry %d differ from those of a majority", mine.index))
			return
		case differs || p.disputed:
			r.setDisputed(mine.index, true)
		}
		// A learner need not wait for a voter that may never catch up. Its rows will count as a copy.
		if p.pending == 0 || agreed {
			r.digests.noteCompared(mine.index)
		}
		if p.pending+p.silent == 0 || !sleep(ctx, pause) {
			return
		}
	}
}

// awaitSlower holds a leader's next checkpoint back while a voter hashes. Otherwise one that takes longer than a
// period would begin again each time, and never be compared.
func (r *replica) awaitSlower(ctx context.Context, mine digest, p *poll) {
	h := r.host
	if status, _ := h.Status(r.group); status.Leader != r.id {
		return
	}
	for pause := h.config.Tick; p.hashing > 0 && sleep(ctx, pause); pause = min(2*pause, maxComparePause) {
		r.ask(ctx, mine, p)
	}
}

func (p *poll) String() string {
	short := map[string]string{}
	for voter, sum := range p.sums {
		short[ReplicaID(voter).String()] = fmt.Sprintf("%.6x", sum)
	}
	return fmt.Sprint(short)
}

// setDisputed is durable, so that a restart does not make a source of a replica that was in doubt.
// Comparisons can overlap, and an earlier checkpoint says nothing of the rows at a later one.
func (r *replica) setDisputed(checkpoint uint64, disputed bool) {
	h, d := r.host, &r.digests
	r.applying.Lock()
	d.judged = max(d.judged, checkpoint)
	if r.stopped() != nil || checkpoint < d.judged || d.disputed.Load() == disputed {
		r.applying.Unlock()
		return
	}
	batch := h.db.Batch(r.group)
	if disputed {
		batch.Put([]byte(disputedKey), &consensuspb.Disputed{})
	} else {
		batch.Delete([]byte(disputedKey))
	}
	err := batch.Commit()
	batch.Close()
	d.saved.Store(false)
	d.turns++
	turn := d.turns
	// Only now, so that a stop which follows flushes the row.
	d.disputed.Store(disputed)
	if disputed {
		h.inbox.post(func() { r.do(r.cancelSnapshots) })
	}
	r.applying.Unlock()
	// If either fails, so has the host.
	if err != nil || h.db.Flush(h.ctx) != nil {
		return
	}
	r.applying.Lock()
	defer r.applying.Unlock()
	if d.turns == turn {
		d.saved.Store(disputed)
	}
}

// confirm gives a copy a vote of its own. If a crash undoes that, the next checkpoint does it again.
func (r *replica) confirm() {
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.stopped() == nil && r.digests.origin.Swap(0) != 0 {
		batch := r.host.db.Batch(r.group)
		defer batch.Close()
		batch.Delete([]byte(copiedKey))
		_ = batch.Commit() // If it fails, so has the host.
	}
}

// CompareSoon has a group that this node leads compared out of turn, unless that is under way or has found a difference already.
func (h *Host) CompareSoon(group uint64) {
	r := h.replica(group)
	if r == nil || h.config.CompareEvery == 0 || r.digests.awaited.Load() != 0 || r.digests.disputed.Load() {
		return
	}
	now, last := time.Now(), r.digests.urged.Load()
	if (last == nil || now.Sub(*last) > maxComparePause) && r.digests.urged.CompareAndSwap(last, &now) {
		h.submit(group, &proposal{kind: entryCheckpoint, done: func(any, error) {}}) // If it is refused, the next difference asks again.
	}
}

// compareIfDisputed follows the removal of a member. That is how an operator takes a side, and it need not wait for the period.
func (r *replica) compareIfDisputed() {
	if r.leads() && r.digests.disputed.Load() {
		go r.host.submit(r.group, &proposal{kind: entryCheckpoint, done: func(any, error) {}}) // If it is refused, the period brings another.
	}
}

// checkpointLoop gives each group that this node leads a turn once in CompareEvery, at a time of its own.
func (h *Host) checkpointLoop() {
	period, due := h.config.CompareEvery, map[*replica]time.Time{}
	for sleep(h.ctx, max(period/roundsPerPeriod, h.config.Tick)) {
		next := make(map[*replica]time.Time, len(due))
		for _, r := range h.allReplicas() {
			at, known := due[r]
			if !known {
				at = time.Now().Add(rand.N(period))
			}
			if time.Now().After(at) {
				at = time.Now().Add(period)
				if r.needsCheckpoint() {
					// If it is refused, it is still needed at the next turn.
					r.proposeRoutineCheckpoint(func(any, error) {})
				}
			}
			next[r] = at
		}
		due = next
	}
}

// needsCheckpoint lets a group sleep on if nothing has happened since all who can be reached agreed. A voter
// that has restarted has forgotten its digest, so what was done to its disk meanwhile is found.
func (r *replica) needsCheckpoint() bool {
	h := r.host
	status, _ := h.Status(r.group)
	if status.Leader != r.id || r.digests.awaited.Load() != 0 {
		return false
	}
	last, _ := r.digests.latest()
	if last.index != status.Applied || status.InDoubt || time.Since(last.madeAt)+h.config.CompareEvery >= h.config.ScrubEvery {
		return true
	}
	p := newPoll()
	r.ask(h.ctx, last, p)
	return len(p.lacking) > 0 || p.count(last.sum) < len(p.sums)
}
