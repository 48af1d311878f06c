package leases

import (
	"cmp"
	"hash/fnv"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file tells clients and operators of the transactions that pile up: when they will make room, and whose they are.

// manyTransactions are worth an operator's look.
const manyTransactions = 1000

// foreseeRoom gives a refusal for want of staging room its true time to retry, if the idle transactions of the asker's own access key
// are enough to cause it. Other room may come free at any moment.
func (s Step) foreseeRoom(err error, lease *pb.Lease, extra uint64) error {
	if s.Header.Level < level.Three || !errs.Is(err, errs.Overloaded) || !lease.Own || lease.Upkeep {
		return err
	}
	holder := holderOf(cmp.Or(s.leases.Open[lease.ForTransaction], lease))
	whole := s.Header.Settings.GetMaxStagedBytes()
	limit := whole - whole/KeptShare
	// bearable is the most that they could hold, and the upload still be let in once all other uploads have ended.
	bearable := schema.Less(limit, extra)
	if holder != "" {
		bearable = max(schema.Less(limit-limit/KeyShare, extra), min(bearable, schema.Less(halfKept(whole), extra)))
	}
	if !hasHardCap(s.Header.Settings) {
		bearable = max(bearable, limit/2)
	}
	idle, dueMs := s.idleBytes(holder, lease.ForTransaction), uint64(0)
	for c := range s.leases.expiring() {
		if idle <= bearable {
			break
		}
		dueMs = c.dueMs
		isIdle := c.usedMs < schema.Less(s.Header.LoggedMs, IdleAfterMs) && c.lease.Id != lease.ForTransaction
		if isIdle && holderOf(c.lease) == holder {
			idle = schema.Less(idle, c.transactionBytes())
		}
	}
	return withExpiry(errs.From(err, errs.Overloaded), dueMs, s.Header.LoggedMs)
}

// holdings are what the transactions of each access key hold, ranked so that no entry need go through the keys.
// A cluster without keys has all under "".
type holdings struct {
	// byID has the keys by a hash of their names, which breaks ties alike on every replica.
	byID             map[uint64]*varvepb.OpenTransactions
	byCount, byBytes sets.Ordered
}

// add counts a transaction in, or out again. A branch is not left behind by mistake, and so is left out.
func (h *holdings) add(c counted, in bool) {
	if c.lease.Transaction == nil || c.lease.Transaction.Branch {
		return
	}
	name, hash := holderOf(c.lease), fnv.New64a()
	_, _ = hash.Write([]byte(name)) // It cannot fail.
	id := hash.Sum64()
	held := h.byID[id]
	if held == nil {
		held = &varvepb.OpenTransactions{AccessKey: name}
		h.byID[id] = held
	}
	h.rank(id, held, false)
	held.Count += signOf(in)
	held.StagedBytes += signOf(in) * c.transactionBytes()
	h.rank(id, held, held.Count > 0)
	if held.Count == 0 {
		delete(h.byID, id)
	}
}

func (h *holdings) rank(id uint64, held *varvepb.OpenTransactions, in bool) {
	h.byCount.Set(sets.Rank{Value: ^held.Count, ID: id}, in)
	h.byBytes.Set(sets.Rank{Value: ^held.StagedBytes, ID: id}, in)
}

func (h *holdings) first(ranked *sets.Ordered) *varvepb.OpenTransactions {
	for r := range ranked.All() {
		return h.byID[r.ID]
	}
	return nil
}

// largestHolder is nil unless transactions are many, or stage much. It uses the memory of the last, which may be nil.
func (s Step) largestHolder(last *varvepb.OpenTransactions) *varvepb.OpenTransactions {
	t, whole := s.leases.totals, s.Header.Settings.GetMaxStagedBytes()
	transactions := t.holds + t.Writers - t.Branches
	if transactions < manyTransactions && t.jobs.transactionBytes < whole/2 {
		return nil
	}
	fewPlaces, littleRoom := len(t.counted) > Places/4*3, t.jobs.transactionBytes > whole/4*3
	ranked := &t.held.byCount
	if transactions < manyTransactions || littleRoom && !fewPlaces {
		ranked = &t.held.byBytes
	}
	held := t.held.first(ranked)
	if last == nil {
		last = &varvepb.OpenTransactions{}
	}
	last.AccessKey, last.Count, last.StagedBytes, last.NearLimit = held.GetAccessKey(), held.GetCount(), held.GetStagedBytes(), fewPlaces || littleRoom
	return last
}
