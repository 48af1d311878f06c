package consensus

import (
	"bytes"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// A replica whose rows take more than the log's limit keeps a tally, and counts them anew again and again. Each step counts one range
// in a view of its own, so no view is open for long, and a restart goes on where the last step ended.
//
// A round begins at most once in CompareEvery. It goes at leastRecountRate, or as much faster as ends it in half of ScrubEvery.
// So wrong rows are found within ScrubEvery, while the cost of an hour does not grow until the rows take 600 GB.
const (
	leastRecountRate = 1 << 20
	// A range takes about one part in rangesPerLog of the log's limit, which is two seconds of hashing.
	rangesPerLog = 4
	// recountLookEvery is the longest time between two looks at the replicas' sizes.
	recountLookEvery = 10 * time.Second
)

// machineKeys are the bounds of the rows that replicas have in common.
func machineKeys() (lower, upper []byte) { return []byte{1}, []byte{0xff} }

// recountTurn is when a replica is next looked at.
type recountTurn struct {
	at, roundBegan time.Time
	// A small one is measured again only once it has applied something.
	small   bool
	applied uint64
}

func (h *Host) recountLoop() {
	lookEvery := max(min(h.config.CompareEvery/roundsPerPeriod, recountLookEvery), h.config.Tick)
	turns := map[*replica]recountTurn{}
	for pause := lookEvery; sleep(h.ctx, pause); {
		pause = lookEvery
		if !h.config.AtLevelThree() {
			continue
		}
		next := make(map[*replica]recountTurn, len(turns))
		for _, r := range h.allReplicas() {
			turn := turns[r]
			if r.lostTally.Swap(false) {
				turn = recountTurn{}
			}
			if !time.Now().Before(turn.at) && (!turn.small || turn.applied != r.applied.Load()) {
				turn = r.takeRecountTurn(turn)
			}
			next[r] = turn
			if !turn.small {
				pause = min(pause, time.Until(turn.at))
			}
		}
		turns = next
	}
}

// takeRecountTurn counts a range if the replica is large, and says when the next is due.
func (r *replica) takeRecountTurn(turn recountTurn) recountTurn {
	c, began, applied := &r.host.config, time.Now(), r.applied.Load()
	rowsBytes := r.host.db.Bytes(r.group)
	t := r.fitTally(rowsBytes)
	if t == nil {
		return recountTurn{small: true, applied: applied}
	}
	if turn.roundBegan.IsZero() {
		turn.roundBegan = began
	}
	wasKnown, ended, err := r.recountRange(t)
	if err != nil && r.host.stopped() == nil {
		r.host.inbox.post(func() { r.stop(r.refusal(err)) })
	}
	switch {
	case ended || err != nil:
		return recountTurn{at: turn.roundBegan.Add(min(c.CompareEvery, c.ScrubEvery/2))}
	case !wasKnown:
		return recountTurn{roundBegan: turn.roundBegan} // Until it has a tally, each checkpoint costs a whole count.
	}
	rate := max(leastRecountRate, float64(rowsBytes)/(c.ScrubEvery/2).Seconds())
	pause := time.Duration(float64(c.MaxLogBytes/rangesPerLog) / rate * float64(time.Second))
	return recountTurn{at: began.Add(pause), roundBegan: turn.roundBegan}
}

// fitTally gives a replica that has grown large a tally, takes it from one that has shrunk to half of that, and returns it.
func (r *replica) fitTally(rowsBytes int64) *rowTally {
	r.applying.Lock()
	defer r.applying.Unlock()
	switch largeBytes := r.host.config.MaxLogBytes; {
	case r.machine == nil || r.stopped() != nil:
		return nil
	case r.tally == nil && rowsBytes >= largeBytes:
		r.tally = &rowTally{}
	case r.tally != nil && rowsBytes < largeBytes/2:
		r.tally = nil
		r.saveTally()
	}
	return r.tally
}

// recountRange counts the next one, and reports whether that has ended the round.
func (r *replica) recountRange(t *rowTally) (wasKnown, ended bool, err error) {
	h := r.host
	lower, upper := machineKeys()
	r.applying.Lock()
	from := t.recountedTo
	r.applying.Unlock()
	if from != nil {
		lower = from
	}
	cuts, err := h.db.Cuts(r.group, lower, h.config.MaxLogBytes/rangesPerLog, 1)
	if err != nil {
		return false, false, err
	}
	if len(cuts) > 0 {
		upper = cuts[0]
	}

	r.applying.Lock()
	if r.tally != t || r.stopped() != nil || !bytes.Equal(t.recountedTo, from) {
		r.applying.Unlock()
		return false, false, nil
	}
	t.countingTo, t.changedSince, wasKnown = upper, tables.Sum{}, t.known
	rows := h.db.View(r.group)
	r.applying.Unlock()

	counted, err := h.sumRows(h.ctx, rows, lower, upper, false)
	rows.Close()
	if err != nil {
		return wasKnown, false, err
	}
	ended, wrong := r.endRange(t, counted.lasting, len(cuts) == 0)
	if wrong {
		r.urgeCheckpoint()
	}
	return wasKnown, ended, nil
}

// endRange takes a count in, unless the tally has been corrected or given up meanwhile.
func (r *replica) endRange(t *rowTally, counted tables.Sum, last bool) (ended, wrong bool) {
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.tally != t || t.countingTo == nil || r.stopped() != nil {
		return false, false
	}
	t.recounted = t.recounted.Plus(counted).Plus(t.changedSince)
	t.recountedTo, t.countingTo = t.countingTo, nil
	if last {
		wrong = r.claim().isRefutedBy(t.recounted)
		if wrong {
			r.correctTally(r.claim(), t.recounted)
		}
		if !t.known {
			t.known, t.whole = true, t.recounted
		}
		t.recountedTo, t.recounted = nil, tables.Sum{}
		r.host.integrity.recounts.Add(1)
	}
	r.saveTally()
	return last, wrong
}
